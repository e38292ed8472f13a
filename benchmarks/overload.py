#!/usr/bin/python3
"""Run a workload, and print its violations, lost adjacencies and restoration times, and then the idle cores.

Confine it with `taskset` to measure an overloaded machine. Further options go to `pomona lab run`.
"""
from __future__ import annotations

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

from running_lab import RunningLab, add_lab_arguments, print_result, run_pomona

SETTLING_TIME_S = 5
IDLE_TIME_S = 10


def read_cpu_time_s(lab: RunningLab) -> float:
    statuses = lab.query_routers("/v1/status").values()
    return float(sum(status["counters"]["cpu_time_us"] for status in statuses)) / 1e6


def measure_idle_cores(directory: Path) -> float:
    lab = RunningLab(directory)
    time.sleep(SETTLING_TIME_S)
    start_time, start_cpu_time_s = time.monotonic(), read_cpu_time_s(lab)
    time.sleep(IDLE_TIME_S)
    return (read_cpu_time_s(lab) - start_cpu_time_s) / (time.monotonic() - start_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_lab_arguments(parser)
    arguments, options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        report_path = directory / "report.json"
        try:
            # A violation makes the exit status 1, and is in the report.
            subprocess.run([arguments.pomona, "--lab", directory / "lab", "lab", "run", arguments.workload,
                            "--keep", "--base-port", arguments.base_port, "--report", report_path, *options],
                           stdout=subprocess.DEVNULL, check=False)
            report = json.loads(report_path.read_text())
            print_result("overload", cores=report["cores"], violations=report["violation_count"],
                         lost_adjacencies=report["unexpected_adjacency_losses"], cpu_s=report["cpu_s"],
                         p99_ms=[round(cut["restore_ms"]["p99"]) for cut in report["cuts"]],
                         alarms=report["alarms"])
            for violation in report["violations"]:
                print_result("violation", **violation)
            print_result("idle", cores=measure_idle_cores(directory / "lab"))
        finally:
            run_pomona(arguments, directory / "lab", "lab", "down")


if __name__ == "__main__":
    main()
