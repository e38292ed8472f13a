"""Restored tunnels read `unconfirmed` on links that fill a shared bottleneck (simulator).

Expected: the scenario that asserts this symptom fails.
"""
from map_support import exit_with_verdict
from scenario_support import run_symptom_scenario

TEST_FILTER = "*SharedBottleneck.StillReportsRestoredTunnelsUnconfirmed*"

exit_with_verdict(lambda: run_symptom_scenario("overload_scenario_test", TEST_FILTER))
