# starved_writers_report_failed_disks
Status: fixed
- **Found by:** a developer, a model, with 600 routers on 4 cores, of which the 80 most central ones failed in a burst.
- **Symptom:** 2,772 alarms `storage_failed` on a healthy disk, 1,998 sessions with replicas closed, 220 writes of the burst failed with `storage_failure`, and routers lost their quorum. The closed sessions added 35,000 TLS handshakes to the load. On 8 cores there were 38 such alarms.
- **Cause:** The threads that write files had the priority of the event loops. A sync sleeps several times, and each wake-up waited for a round of 150 runnable loops on its core. A waiting writer probably also held up the file system's journal for all others. The writers got 2 to 7% of the CPU time. The liveness threads, the first suspects, took about 30%.
- **Fix:** The writers of the saved requests, the outage file and the log take nice −15. The same run then had no `storage_failed`, 4 closed sessions, and 4,057 violations instead of 15,435, none of them a working tunnel that read `unconfirmed`. Each figure is one run, and the second had some other changes.
- **Cost:** Writers take up to 10% of a saturated machine. A daemon without `CAP_SYS_NICE` or the unit's `LimitNICE` gains nothing.
- **Test:** `test_threads_that_write_files_run_before_the_event_loop` in `tests/lab/test_overload.py`, which needs root.
