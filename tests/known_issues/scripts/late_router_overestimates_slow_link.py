"""A router that runs late probes a link of 256 kbit/s with a frame that ends its adjacency (simulator).

Expected: the seed breaks no promise. CONTROL=1 explores the next seed, which lacks the trigger.
"""
import subprocess
import sys

from map_support import IS_CONTROL, exit_with_verdict


def run_scenario():
    seed = 5049232 if IS_CONTROL else 5049231
    result = subprocess.run([sys.argv[1], "sim", "explore", f"--first-seed={seed}", "--seed-count=1"],
                            capture_output=True, text=True, check=False)
    print(result.stdout)
    if result.returncode != 0 and "no fault explains the loss" not in result.stdout:
        raise RuntimeError(f"seed {seed} failed for another reason: {result.stderr}")
    return 1 if result.returncode else 0


exit_with_verdict(run_scenario)
