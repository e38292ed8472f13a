# assume_down_hides_tunnel_at_risk
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `plan --assume-down` said that a customer's tunnel has a path, and in the real work another tunnel took it first.
- **Cause:** The displaced tunnels were placed once, in the nominal order.
- **Fix:** Random runs follow. The output lists the tunnels at risk, and says whether it is exact. See [planning.md](../planning.md#assumed-changes).
- **Test:** `PlannedNetworks.MaintenanceNamesTheTunnelsThatRace` and `RandomPlans` in tests/unit/cli/planning/planned_network_test.cc.
