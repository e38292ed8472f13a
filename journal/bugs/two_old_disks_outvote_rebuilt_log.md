# two_old_disks_outvote_rebuilt_log
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With two replicas and right clocks, two disks from before a rebuild blocked the start, and `recover` adopted the old log.
- **Cause:** The first fix of `epoch_of_wrong_clock_outranks_rebuilt_log` took the origin with more copies for the current one.
- **Fix:** The origins are compared as times, which a later clock error does not change. That bug's entry has the rule.
- **Test:** `TwoDisksFromBeforeARebuildAreRefilled` in tests/unit/core/request_log/copy_identity_test.cc.
