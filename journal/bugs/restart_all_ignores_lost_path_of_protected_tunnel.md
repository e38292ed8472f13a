# restart_all_ignores_lost_path_of_protected_tunnel
Status: fixed
- **Found by:** A model, on real processes with a slow start.
- **Symptom:** `router restart --all` went on, and exited with 0, after a protected tunnel had lost its active path, or a changed link had taken a tunnel down.
- **Cause:** It looked only for `down` events with two causes. A switch to the standby path has no such event.
- **Fix:** Every `down` event counts unless a client has caused it, and so does a restoration without a setup, which is a switch or a repair.
- **Test:** `DescribeHarm.CountsEveryLostPath` fails without the fix.
