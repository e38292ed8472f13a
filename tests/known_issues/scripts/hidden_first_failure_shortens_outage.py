"""A stored outage starts at a second failure that hides the first (simulator).

Expected: the scenario that asserts this symptom fails.
"""
from map_support import exit_with_verdict
from scenario_support import run_symptom_scenario

TEST_FILTER = "OutageRecords.StillStartAtASecondFailureThatHidesTheFirst"

exit_with_verdict(lambda: run_symptom_scenario("restoration_scenario_test", TEST_FILTER))
