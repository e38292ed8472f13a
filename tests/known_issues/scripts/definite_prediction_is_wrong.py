"""An `exact` prediction, or an all-clear of `config check`, differs from what the simulated routers do.

Trigger: the seeds of RandomPredictions.DISABLED_AnswersForKnownSeedsAreRight. It needs `make build-tests`.
Expected (C5, O4): every definite answer is right.
"""
import subprocess
import sys
from pathlib import Path

from clients_support import run_case


def has_bug():
    program = Path(sys.argv[1]).parents[1] / "test-bin" / "scenario_test"
    options = ["--gtest_also_run_disabled_tests", "--gtest_filter=*AnswersForKnownSeedsAreRight*"]
    return subprocess.run([program, *options]).returncode != 0


run_case(has_bug)
