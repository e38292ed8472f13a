# clock_step_and_lost_disk_revive_deleted_tunnel
Status: open
- **Found by:** a tester, a model.
- **Symptom:** A tunnel is added, the clock steps back by 5 s, the tunnel is deleted, and the head-end loses its disk. 3 s of service read 23 s.
- **Cause:** From reading: `replay_saved_period` drops a change whose time precedes the last one.
- **Tried:** Nothing yet.
- **Test:** `tests/known_issues/scripts/clock_step_and_lost_disk_revive_deleted_tunnel.py`.
