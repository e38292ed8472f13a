# commit_index_sync_delays_next_write
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With syncs of 100 ms, sequential writes took 205 ms each.
- **Cause:** The fix of `no_preemption_without_quorum` wrote the commit index at once, so the next append waited for that sync.
- **Fix:** The index waits for the next append for as long as the last sync took, at most 1 s. The median is 106 ms. Cost: a crash within two
  syncs of a commit, not one, leaves the last batch unknown until catch-up. A write between one and two syncs after a commit still waits for the rest of the second.
- **Test:** `SequentialWritesTakeOneSyncEach` in tests/unit/core/request_log/commit_index_test.cc.
