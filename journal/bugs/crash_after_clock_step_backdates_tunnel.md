# crash_after_clock_step_backdates_tunnel
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The clock steps back by 15 s, a tunnel is added, and the head-end crashes at once. 3 s of service read 18 s, against 6 s in 0.3.0.
- **Cause:** From reading: `OutageStore::start_session` replays the change with its time from after the step, and `follow_clock` then moves it again.
- **Fix:** A change record has the identity and the reading of the monotonic clock, and the replay dates it by the offset that the file has for that clock. See [record-clock](../record-clock.md#times-from-outside-the-file).
- **Cost:** 11 bytes in each change record. Release 0.3.0 ignores them.
- **Test:** `Availability.AgreesWithTheSimulatorUnderRandomFaults`, whose odd seeds write under a wrong clock and crash before the next pass.
