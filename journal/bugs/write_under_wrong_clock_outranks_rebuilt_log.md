# write_under_wrong_clock_outranks_rebuilt_log
Status: fixed
- **Found by:** two testers (as `two_disks_of_wrong_clock_outrank_rebuilt_log`), both models.
- **Symptom:** After a write under a clock that was ahead, two disks from before a rebuild erased the later writes. After a `recover`, one did.
- **Cause:** The first fix of `epoch_of_wrong_clock_outranks_rebuilt_log` decided a tie by the indexes, and compared no origins after a recovery.
- **Fix:** The origins are compared as times, which a later clock error does not change. That bug's entry has the rule.
- **Test:** `DisksFromAClockThatWasAheadOverwriteNoRebuiltLog` in tests/unit/core/request_log/copy_identity_test.cc.
