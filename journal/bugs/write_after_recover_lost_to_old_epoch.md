# write_after_recover_lost_to_old_epoch
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A replica that returned after a recovery superseded the owner, and a restart undid an acknowledged write.
- **Cause:** One start with a fast clock left epochs in the future, so the recovered epoch was below the abandoned copy's.
- **Fix:** A recovery adds 2^44 to the clock's milliseconds, also if round 1 had already chosen an epoch. Two recoveries of one log are
  still ordered by their clocks.
- **Test:** `OutranksAnEpochFromAClockThatWasAhead` in tests/unit/core/request_log/recovery_test.cc.
