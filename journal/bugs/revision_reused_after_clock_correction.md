# revision_reused_after_clock_correction
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a recovery on an old disk, a new write had the revision of a lost one, so a stale `If-Match` succeeded.
- **Cause:** An index that is ahead of the clock was continued as a plain counter.
- **Fix:** Such a start skips a random number of indexes, between 2^30 and 2^31. With no readable copy and a wrong clock, a reuse is
  improbable but not impossible.
- **Test:** `ReusesNoIndexFromAClockThatWasAhead` in tests/unit/core/request_log/recovery_test.cc.
