"""Runs one seed of `pomona sim explore` for the scripts in this directory."""
import subprocess
import sys

from map_support import IS_CONTROL


def explore_seed(seed, violation_text):
    """Return 1 if `seed` has the violation, and 0 if it passes. CONTROL=1 explores the next seed instead."""
    seed += IS_CONTROL
    result = subprocess.run([sys.argv[1], "sim", "explore", f"--first-seed={seed}", "--seed-count=1"],
                            capture_output=True, text=True, check=False)
    print(result.stdout)
    if result.returncode != 0 and violation_text not in result.stdout:
        raise RuntimeError(f"seed {seed} failed for another reason: {result.stderr}")
    return 1 if result.returncode else 0
