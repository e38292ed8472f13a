# pause_raises_storage_failed
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A pause of 6 s during a sync raised `storage_failed` on a healthy disk.
- **Cause:** The stall timer counted the time in which the process did not run.
- **Fix:** The timer runs ten times in each timeout, and does not count the time by which a run is late.
- **Test:** `PauseDuringASyncIsNoStall` in tests/unit/core/request_log/request_log_test.cc.
