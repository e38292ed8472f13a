"""Runs `pomona sim explore` for the scripts in this directory."""
import itertools
import subprocess
import sys

from map_support import IS_CONTROL

SEEDS_PER_RUN = 500


def run_exploration(first_seed, seed_count):
    result = subprocess.run([sys.argv[1], "sim", "explore", f"--first-seed={first_seed}",
                             f"--seed-count={seed_count}"], capture_output=True, text=True, check=False)
    print(f"from seed {first_seed}: {result.stdout}", end="", flush=True)
    if "seeds explored" not in result.stdout:
        raise RuntimeError(f"the exploration from seed {first_seed} has no verdict: {result.stderr}")
    return result.stdout


def explore_seed(seed, violation_text):
    """Return 1 once `seed`, or else any later one, has the violation. CONTROL=1 explores only the next seed.

    A seed that passes proves no fix, since any change of the routers alters its timing.
    """
    if IS_CONTROL:
        return int(violation_text in run_exploration(seed + 1, 1))
    first_seeds = itertools.count(seed + 1, SEEDS_PER_RUN)
    output = run_exploration(seed, 1)
    while violation_text not in output:
        output = run_exploration(next(first_seeds), SEEDS_PER_RUN)
    return 1
