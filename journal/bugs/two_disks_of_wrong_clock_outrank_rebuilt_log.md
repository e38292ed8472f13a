# two_disks_of_wrong_clock_outrank_rebuilt_log
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a write under a clock that was ahead, and a rebuild, the old disks of the owner and of one replica erased the later writes.
- **Cause:** The first fix of `epoch_of_wrong_clock_outranks_rebuilt_log` decided a tie by the indexes, which were ahead too.
- **Fix:** That of `write_under_wrong_clock_outranks_rebuilt_log`.
- **Test:** `DisksFromAClockThatWasAheadOverwriteNoRebuiltLog` in tests/unit/core/request_log/copy_identity_test.cc.
