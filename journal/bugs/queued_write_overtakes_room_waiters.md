# queued_write_overtakes_room_waiters
Status: fixed
- **Found by:** fault exploration.
- **Symptom:** New tunnels that waited for room under `max_tunnels` timed out.
- **Cause:** Later writes that were queued on a refused tunnel took its room first, each for 2 s.
- **Fix:** The room goes to the earliest write.
- **Test:** `Scenario.QueuedWriteOvertakesNoneThatWaitsForMaxTunnels` in `tests/scenarios/admission/competing_setups_test.cc`.
