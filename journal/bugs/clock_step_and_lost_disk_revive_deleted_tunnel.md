# clock_step_and_lost_disk_revive_deleted_tunnel
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A tunnel is added, the clock steps back by 5 s, the tunnel is deleted, and the head-end loses its disk. 3 s of service read 23 s.
- **Cause:** From reading: `replay_saved_period` drops a change whose time precedes the last one.
- **Fix:** The changes of one boot get the intervals of its monotonic clock, and a replayed change never precedes the one before it. See [record-clock](../record-clock.md#times-from-outside-the-file).
- **Test:** `Availability.LostFileAndClockStepChangeNoServiceTime`.
