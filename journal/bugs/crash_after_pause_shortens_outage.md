# crash_after_pause_shortens_outage
Status: fixed
- **Found by:** a model, with random faults on 12 real routers.
- **Symptom:** A head-end was paused for 5 s, and killed 70 ms after it resumed. For one tunnel, 3.1 s of the pause counted as up.
- **Cause:** The overdue pass ran at once, before the router had listed its own lost links. So the outage started 1.9 s before its detection, and the crash kept that provisional start.
- **Fix:** A pass that is over 0.4 s late waits 0.4 s more. A crash before it leaves the heartbeat from before the pause.
- **Test:** `test_a_pause_is_stored_only_once_its_losses_are_listed` in tests/lab/test_records.py. It checks the wait. A plain pause and kill did not repeat the symptom, so the cause is inferred from the run's times.
