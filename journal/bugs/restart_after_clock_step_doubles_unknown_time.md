# restart_after_clock_step_doubles_unknown_time
Status: open
- **Found by:** a tester, a model.
- **Symptom:** A switch is unverified for 10 s, the clock steps back by 10 s, and the router restarts. The report has 20 s of unknown time.
- **Cause:** From reading: Since `731c30ac`, the advertised gap is stored again, without the correction.
- **Tried:** Nothing yet.
- **Test:** `tests/known_issues/scripts/restart_after_clock_step_doubles_unknown_time.py`.
