# recovery_epoch_on_minority_erases_later_writes
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A recovery reached one replica, and the owner lost its disk. That replica later outranked writes that the other two had
  acknowledged.
- **Cause:** The fix of `write_after_recover_lost_to_old_epoch` stored its high epoch on a replica before a majority had promised it.
- **Fix:** A recovery writes only the own copy, and then repeats both rounds with a majority. Until then no replica is `caught_up`.
- **Test:** `OutranksNoLaterWriteIfItReachedOnlyAMinority` in tests/unit/core/request_log/recovery_test.cc.
