# log_without_origin_counts_as_predecessor
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A log was rebuilt under 0.2.0. Two older disks with an origin then blocked the start, and `recover` adopted the old log.
- **Cause:** The fix of `write_under_wrong_clock_outranks_rebuilt_log` took a missing origin for the earliest one.
- **Fix:** Against a log without an origin, the other one must also have a higher index.
- **Test:** `RebuiltLogWithoutAnOriginRefillsTwoOldDisks` in tests/unit/core/request_log/copy_identity_test.cc.
