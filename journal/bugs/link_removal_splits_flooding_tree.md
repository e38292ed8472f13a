# link_removal_splits_flooding_tree
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a dead router was retired, some routers received no bandwidth records, and refused requests that fit.
- **Cause:** The root is the router with the most configured links, but only a change of usable links started a new search. Digests repair nothing while records keep changing.
- **Fix:** Any change of the graph's structure starts the search. Links outside the tree also announce a sample of versions 2 s late, and carry records if the neighbor still lacks one. That costs at most 64 announcements a second on a link, only while its digests differ, and needs no new message. Announcing every pending record was rejected by calculation: on 600 routers with a load feed, it is 2 million entries each time.
- **Test:** `StarvationTest.RemovalOfDownLinksMovesTheRootAtEveryRouter`, `RecordThatTheTreeLosesArrivesUnderChurn` and `ChurnOnAWorkingTreeSendsEachRecordOnceToEachRouter` in tests/unit/core/link_state/starvation_test.cc.
