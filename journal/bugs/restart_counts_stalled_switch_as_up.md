# restart_counts_stalled_switch_as_up
Status: fixed
- **Found by:** a tester (a model), on `602c7d30`.
- **Trigger:** a head-end restarts gracefully while a switch on its tunnel's path is stalled, and before that switch's router has noticed.
- **Symptom:** the stall's time before the restart counts as up: 8 of 22 s.
- **Cause:** the new process dated each route from its own start.
- **Fix:** it dates each route from the tunnel's last change of path, which is handed over. So are the routes that tunnels have left in the last 20 s.
- **Test:** `Forwarding.TimeOnAnUnverifiedSwitchIncludesThatBeforeARestartOfTheHeadEnd` and `Forwarding.TimeOnAnUnverifiedSwitchIncludesAPathThatWasLeftBeforeARestart`.
