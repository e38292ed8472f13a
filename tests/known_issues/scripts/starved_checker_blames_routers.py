#!/usr/bin/env python3
"""Expected: `lab run` reports no violation of the routers for its own lateness.

Trigger: `lab run` is paused for 4 s of every 5 during a workload of faults. The routers keep running.

With CONTROL=1, it is not paused.
"""
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from clients_support import run_case

WORKLOAD = Path(__file__).resolve().parents[3] / "workloads/pomona-60"


def has_bug():
    with tempfile.TemporaryDirectory(dir=os.environ.get("SCRATCH_DIRECTORY")) as directory:
        pomona = [os.path.abspath(sys.argv[1]), "--lab", "lab"]
        subprocess.run([*pomona, "workload", "generate", WORKLOAD, "--tunnels", "300", "--phases", "faults",
                        "--faults", "20", "--output", "faults"], cwd=directory, check=True)
        with subprocess.Popen([*pomona, "lab", "run", "faults", "--report", "report.json"],
                              cwd=directory) as run:
            time.sleep(5)
            while run.poll() is None and os.environ.get("CONTROL") != "1":
                run.send_signal(signal.SIGSTOP)
                time.sleep(4)
                run.send_signal(signal.SIGCONT)
                time.sleep(1)
        return json.loads((Path(directory) / "report.json").read_text())["violation_count"] > 0


run_case(has_bug)
