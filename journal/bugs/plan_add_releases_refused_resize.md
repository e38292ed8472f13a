# plan_add_releases_refused_resize
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `plan --add` gave away the bandwidth of a tunnel whose resize `apply` refuses, or evicted another tunnel for that resize.
- **Cause:** It overwrote the saved request with the row, and then placed all tunnels anew.
- **Fix:** The table runs through the dry run of `apply`. See [planning.md](../planning.md#assumed-changes).
- **Test:** `PlannedNetworks.RefusedResizeKeepsItsBandwidthAndEvictsNothing` and `RandomPlans` in tests/unit/cli/planning/planned_network_test.cc.
- **Also covers:** `plan_add_evicts_tunnel_for_refused_resize`.
