# sigterm_hangs_with_stalled_log
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With a full pipe as standard error, the process never exited after SIGTERM.
- **Cause:** The log's destructor joined a thread that was blocked in `write`. A stalled disk blocks the storage thread in the same way.
- **Fix:** The process exits 5 s after it has stopped serving, whatever its destructors wait for.
- **Test:** `test_sigterm_ends_a_router_whose_log_is_stalled` in `tests/lab/test_daemon.py`.
