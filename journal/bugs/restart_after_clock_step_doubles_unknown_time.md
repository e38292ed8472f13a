# restart_after_clock_step_doubles_unknown_time
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A switch is unverified for 10 s, the clock steps back by 10 s, and the router restarts. The report has 20 s of unknown time.
- **Cause:** From reading: Since `731c30ac`, the advertised gap is stored again, without the correction.
- **Fix:** `UnverifiedTimeRecorder` converts a gap's times once, moves all of its times with each step, and hands them over. A step during a gap, or before another router's gap, had doubled the time without any restart.
- **Test:** `Forwarding.TimeOnAnUnverifiedSwitchMovesWithAStepOfTheClock`.
