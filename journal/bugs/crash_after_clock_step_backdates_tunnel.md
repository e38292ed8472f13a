# crash_after_clock_step_backdates_tunnel
Status: open
- **Found by:** a tester, a model.
- **Symptom:** The clock steps back by 15 s, a tunnel is added, and the head-end crashes at once. 3 s of service read 18 s, against 6 s in 0.3.0.
- **Cause:** From reading: `OutageStore::start_session` replays the change with its time from after the step, and `follow_clock` then moves it again.
- **Tried:** Nothing yet.
- **Test:** `tests/known_issues/scripts/crash_after_clock_step_backdates_tunnel.py`.
