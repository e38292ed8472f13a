# ready_notification_is_dropped
Status: fixed
- **Symptom:** If systemd's queue was full at a router's start, the unit timed out although the router worked.
- **Cause:** The router sent `READY=1` once, without blocking.
- **Fix:** It calls `sd_notify`, which blocks. A thread makes the call, so a slow service manager delays no link. `STOPPING=1` is sent under the limit on the exit time.
- **Test:** `tests/lab/test_service_manager.py`.
- **Cost:** libsystemd and the six libraries that it loads take 134 kB of PSS in each router of an idle `pomona-60`, whose total is 2.6 MB (one run, `-O1`).
