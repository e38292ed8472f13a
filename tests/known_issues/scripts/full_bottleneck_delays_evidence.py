"""Restored tunnels read `unconfirmed` on links that fill a shared bottleneck (simulator).

Expected: the scenario that asserts this symptom fails. It needs the test programs beside `pomona`.
"""
import subprocess
import sys
from pathlib import Path

from map_support import exit_with_verdict

TEST_FILTER = "*SharedBottleneck.StillReportsRestoredTunnelsUnconfirmed*"


def run_scenario():
    program = Path(sys.argv[1]).resolve().parents[1] / "test-bin/overload_scenario_test"
    result = subprocess.run([program, f"--gtest_filter={TEST_FILTER}"], capture_output=True, text=True,
                            check=False)
    print(result.stdout)
    if "Running 1 test" not in result.stdout:
        raise RuntimeError(f"{program} has no test that matches {TEST_FILTER}")
    return 1 if result.returncode == 0 else 0


exit_with_verdict(run_scenario)
