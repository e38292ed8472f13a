# recovered_log_outranks_rebuilt_log
Status: fixed
- **Found by:** a tester (a model), by reading; then reproduced on real processes.
- **Symptom:** A log that had once been recovered was rebuilt on four empty or restored disks. When one earlier disk returned, it erased the new writes.
- **Cause:** The rebuilt log cannot know that the earlier epochs had the offset of a recovery.
- **Fix:** A start stays not ready, and names the copy, if as many other copies have later writes. It does not choose, because the same
  headers result from copies that a recovery abandoned after a clock error. With one replica, only a write that the remaining copy knows as committed counts.
- **Test:** `ReturningDiskOverwritesNoLogThatWasRestoredFromSnapshots` in tests/unit/core/request_log/recovery_test.cc.
