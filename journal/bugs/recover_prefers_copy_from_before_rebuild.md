# recover_prefers_copy_from_before_rebuild
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After the start had stopped as in `recovered_log_outranks_rebuilt_log`, `recover` adopted the old copy and erased the later writes.
- **Cause:** Only the check knew that the copy was outdated, and not the ranking.
- **Fix:** The ranking uses the same rule. A running owner that meets such a copy still reports `log_superseded`, since a successor that was recovered under a slow clock looks the same.
- **Test:** `ReturningDiskOverwritesNoLogThatWasRestoredFromSnapshots` in tests/unit/core/request_log/recovery_test.cc.
