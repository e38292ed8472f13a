# congestion_relief_on_large_link_expires_evidence
Status: open in part. With both changes, an unoptimized build on a busy machine passed one round and failed the next, with 50,000 outages. That was not traced: the ages share the window with 80,000 setups, and the list is too long for the liveness thread.
- **Found by:** a tester, a model.
- **Symptom:** While 80,000 of a link's 100,000 tunnels moved, some of the others read `unconfirmed`.
- **Cause:** So many ages take turns behind a cursor. The last label filled the index of a removed one, which could be behind the cursor, and so missed a pass.
- **Tried:** A label that has had its turn fills such an index. That alone left 4,978 outages. A link whose window admits 16,384 ages also completes a pass in 200 ms instead of 750.
- **Test:** `EvidenceTableTest.RemovalsMakeNoLabelMissItsTurn`. `tests/known_issues/scripts/congestion_relief_on_large_link_expires_evidence.py` shows the open bug.
