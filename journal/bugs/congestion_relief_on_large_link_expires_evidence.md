# congestion_relief_on_large_link_expires_evidence
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** While 80,000 of a link's 100,000 tunnels moved, some of the others read `unconfirmed`.
- **Cause:** So many ages take turns behind a cursor. The last label filled the index of a removed one, which could be behind the cursor, and so missed a pass.
- **Fix:** A label that has had its turn fills such an index.
- **Test:** `EvidenceTableTest.RemovalsMakeNoLabelMissItsTurn`.
