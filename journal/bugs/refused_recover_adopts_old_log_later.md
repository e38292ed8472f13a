# refused_recover_adopts_old_log_later
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `recover` failed on two tied logs. When a replica with the current log later restarted, the owner adopted the old one by itself.
- **Cause:** The fix of `rebuild_with_slow_clock_counts_as_predecessor` left the quorum waived, and the replica's absence ended the tie.
- **Fix:** The refusal ends the recovery.
- **Test:** `expect_added_entry_to_survive`, in the cases of `RebuildTest` in tests/unit/core/request_log/copy_identity_test.cc.
