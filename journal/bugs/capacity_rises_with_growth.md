# capacity_rises_with_growth
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `capacity --growth 20` offered a whole link whose tunnel had outgrown it.
- **Cause:** A grown tunnel without a path was removed from the model, and the command did not report it.
- **Fix:** Growth is a table of resizes that runs through the dry run of `apply`, so a refused tunnel keeps both its paths. `capacity` lists the unplaced tunnels. See [planning.md](../planning.md#assumed-changes).
- **Cost:** `--growth` takes as long as a dry run of a table of all tunnels.
- **Test:** `PlannedNetworks.GrowthThatDoesNotFitFreesNeitherPath` and `RandomPlans` in tests/unit/cli/planning/planned_network_test.cc.
- **Also covers:** `capacity_sells_bandwidth_of_unplaced_tunnels`, and the standbys that `plan --growth` dropped.
