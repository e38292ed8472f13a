# rebuild_with_slow_clock_counts_as_predecessor
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A log was rebuilt under a clock that was behind. Two earlier disks then blocked the start, and the advised `recover` adopted the old log.
- **Cause:** At two copies each, the headers equal those of `write_under_wrong_clock_outranks_rebuilt_log`, so `recover` guessed.
- **Fix:** In such a tie `recover` adopts nothing. The message names the holders of each log, and asks to move the old directories away. Cost: that step.
- **Test:** `LogThatWasRebuiltUnderAClockThatWasBehindIsNotOverwritten` in tests/unit/core/request_log/copy_identity_test.cc.
