"""An adjacency ends if its link loses all datagrams for about 300 ms and then gets a queue (simulator).

Expected: no round of the scenario loses the adjacency. It needs the test programs beside `pomona`.
CONTROL=1 runs the scenario in which the queue comes first.
"""
import subprocess
import sys
from pathlib import Path

from map_support import IS_CONTROL, exit_with_verdict

SCENARIO = "FirewallAfterALongQueue" if IS_CONTROL else "QueueAfterLostDatagrams"


def run_scenario():
    program = Path(sys.argv[1]).resolve().parents[1] / "test-bin/faults_scenario_test"
    result = subprocess.run([program, f"--gtest_filter=Keepalives.{SCENARIO}EndsNoAdjacency"],
                            capture_output=True, text=True, check=False)
    print(result.stdout)
    if "Running 1 test" not in result.stdout:
        raise RuntimeError(f"{program} lacks the scenario {SCENARIO}")
    # The scenario with the trigger expects the loss, so it passes while the bug exists.
    return 0 if (result.returncode == 0) == IS_CONTROL else 1


exit_with_verdict(run_scenario)
