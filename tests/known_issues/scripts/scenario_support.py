"""Runs a simulator scenario that asserts the symptom of a bug, for the scripts in this directory."""
import subprocess
import sys
from pathlib import Path


def run_symptom_scenario(program_name, test_filter):
    """Return 1 while the scenario passes, and 0 otherwise. It needs the test programs beside `pomona`."""
    program = Path(sys.argv[1]).resolve().parents[1] / "test-bin" / program_name
    result = subprocess.run([program, f"--gtest_filter={test_filter}"], capture_output=True, text=True,
                            check=False)
    print(result.stdout)
    if "Running 1 test" not in result.stdout:
        raise RuntimeError(f"{program} has no test that matches {test_filter}")
    return 1 if result.returncode == 0 else 0
