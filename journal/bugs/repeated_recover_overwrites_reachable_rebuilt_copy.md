# repeated_recover_overwrites_reachable_rebuilt_copy
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `recover` was refused for two tied logs. With one current replica stopped, a repeat adopted the old log, and overwrote the other current replica.
- **Cause:** The refusal needed equally many copies of both logs.
- **Fix:** That of `first_start_under_wrong_clock_outranks_rebuilt_log`: two copies do not show that a log is current.
- **Test:** `expect_added_entry_to_survive`, in the cases of `RebuildTest` in tests/unit/core/request_log/copy_identity_test.cc.
