# index_gap_outranks_rebuilt_log
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Two disks from before a rebuild, whose indexes were ahead of the clock, blocked the start, and `recover` adopted the old log.
- **Cause:** The first fix of `epoch_of_wrong_clock_outranks_rebuilt_log` took their higher indexes for later writes.
- **Fix:** That of `write_under_wrong_clock_outranks_rebuilt_log`: the origins order two logs.
- **Test:** `TwoOldDisksWithHigherIndexesAreRefilled` in tests/unit/core/request_log/copy_identity_test.cc.
