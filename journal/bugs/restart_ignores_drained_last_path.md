# restart_ignores_drained_last_path
Status: fixed
- **Found by:** a model that tested restarts of whole networks.
- **Symptom:** After a restart of all routers with a drain in force, a tunnel that had been up stayed down.
- **Cause:** A tunnel that was stuck on a drained link did not try its saved path. Its search, and those of the others, gave another packing, in which not all fitted.
- **Fix:** After a start, the saved path may be drained, as that of a backup may. The drain move follows 5 s later, when the other tunnels have returned. So a tunnel whose path was drained while its head-end was down crosses the drain for that long.
- **Test:** `Outages.TunnelsThatAreStuckOnADrainReturnToTheirPathsAfterARestart` in `tests/scenarios/restoration/outage_test.cc`.
