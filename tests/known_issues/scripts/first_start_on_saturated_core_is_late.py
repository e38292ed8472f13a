"""With about 75 simulated routers on one core, some are not ready 2 s after their first start.

Trigger: three seeds of `sim explore`.
Expected: no violation.
"""
import subprocess
import sys

from clients_support import run_case


def has_bug():
    command = [sys.argv[1], "sim", "explore", "--seed-count", "1", "--first-seed"]
    return any(subprocess.run([*command, seed]).returncode != 0 for seed in ["1114953", "1127909", "1129655"])


run_case(has_bug)
