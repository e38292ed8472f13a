# congestion_relief_on_large_link_expires_evidence
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** While 80,000 of a link's 100,000 tunnels moved, some of the others read `unconfirmed`.
- **Cause:** The [liveness thread](../liveness-thread.md) sent no list of over 8,192 ages, so the busy loop sent them, in a window that they shared with 80,000 setups. So many ages take turns behind a cursor. The last label filled the index of a removed one, which could be behind the cursor, and so missed a pass.
- **Tried:** In the loop, a label that has had its turn fills such an index. That alone left 4,978 outages. A link whose window admits 16,384 ages also completes a pass in 200 ms instead of 750. With both, one round of two still had 50,000 outages. Both stay, for links without UDP.
- **Fix:** The thread sends a list of any length, in parts of 4,096 ages that are 6 ms apart. Its cursor runs from the last entry to the first, so a removal moves only an entry that has had its turn. A receiver that gets 64 KiB in 100 ms reads each datagram at once.
- **Cost:** An age takes 5 to 7 bytes there instead of 4, so 100,000 LSPs take about 21 Mbit/s.
- **Test:** `LivenessThreadTest.ListOfSeveralPartsOutlastsLateLoops`, `LivenessAgentTest.LongListLeavesInPartsAndRemovalsMakeNoLabelMissItsTurn` and `EvidenceTableTest.RemovalsMakeNoLabelMissItsTurn`.
