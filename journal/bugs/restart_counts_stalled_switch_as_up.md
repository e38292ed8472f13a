# restart_counts_stalled_switch_as_up
Status: open for a path that the tunnel has left; fixed for its present path
- **Found by:** a tester (a model), on `602c7d30`.
- **Trigger:** a head-end restarts gracefully while a switch on its tunnel's path is stalled, and before that switch's router has noticed.
- **Symptom:** the stall's time before the restart counts as up: 8 of 22 s.
- **Cause:** the new process dated each route from its own start.
- **Fix:** it dates each route from the tunnel's last change of path, which is handed over.
- **Remains, by reading:** the routes that tunnels have left are not handed over. A tunnel that leaves the stalled switch just before such a restart can still have up to 20 s of it counted as up.
- **Test:** `Forwarding.TimeOnAnUnverifiedSwitchIncludesThatBeforeARestartOfTheHeadEnd`.
