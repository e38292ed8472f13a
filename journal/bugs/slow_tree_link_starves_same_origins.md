# slow_tree_link_starves_same_origins
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Behind a saturated tree link, the records of the same routers never arrived, although a fast link existed too.
- **Cause:** Each frame took pending records from the lowest index. In the same way, requested records could starve pending ones, and topology records bandwidth records.
- **Fix:** Origins, and these classes, take turns. The delivery check moves the records to a faster link, and a request that a slow link leaves unanswered for 2 s also goes to another neighbor.
- **Test:** `SlowTreeLinkTest.*` and `StarvationTest.DatabaseRequestedOverASlowLinkArrivesOverALaterFastOne` in tests/unit/core/link_state/starvation_test.cc.
