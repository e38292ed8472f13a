#!/usr/bin/python3
"""Compare the CPU time of several builds of pomonad that share one lab, on a machine that may be busy.

Each router runs one of the builds, and the assignment rotates from lab to lab, so each build runs each router
once. All builds then meet the same noise, and a difference of about 1% shows. A change that saves work at
other routers does not. It needs `perf` and the right to trace the kernel, and samples the cores on which it
may run. It prints the CPU time of each build in % of the first one's.
"""
from __future__ import annotations

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

SAMPLE_PERIOD_NS = 250_000
REPAIR_WINDOW_S = 0.06
# The lab runs the program `pomonad` beside `pomona`. Its last argument is in the router's directory.
LAUNCHER = """#!/bin/bash
hash=$(basename "$(dirname "${@: -1}")" | cksum)
exec "$(dirname "$0")/build-$(( (${hash%% *} + ROTATION) % BUILD_COUNT ))" "$@"
"""


def record_lab(directory: Path, workload: Path, rotation: int, build_count: int) -> None:
    subprocess.run(["perf", "record", "--quiet", "--clockid", "monotonic", "--no-buildid",
                    "--cpu", ",".join(map(str, os.sched_getaffinity(0))), "--output", directory / "perf.data",
                    "--event", f"cpu-clock/period={SAMPLE_PERIOD_NS}/I", "--",
                    directory / "pomona", "--lab", directory / "lab", "lab", "run", workload, "--fresh",
                    "--report", directory / "report.json"],
                   env=os.environ | {"ROTATION": str(rotation), "BUILD_COUNT": str(build_count)},
                   stdout=subprocess.DEVNULL, check=True)


def count_samples(directory: Path) -> dict[str, Counter[str]]:
    """Return the samples of each build from the workload's time 0 on, by thread and during repairs."""
    report = json.loads((directory / "report.json").read_text())
    start = report["time_0_unix_us"] / 1e6 - time.time() + time.monotonic()
    cut_times = [start + cut["at_ms"] / 1000 for cut in report["cuts"]]
    lines = subprocess.check_output(["perf", "script", "--input", directory / "perf.data",
                                     "--fields", "comm,pid,tid,time"], text=True).splitlines()
    samples: list[tuple[str, str, str, float]] = []
    for line in lines:
        name, ids, time_text = line.strip().rsplit(maxsplit=2)
        pid, thread_id = ids.split("/")
        samples.append((name, pid, thread_id, float(time_text.rstrip(":"))))
    builds = {pid: name for name, pid, _, _ in samples if name.startswith("build-")}
    counts: dict[str, Counter[str]] = defaultdict(Counter)
    for name, pid, thread_id, sample_time in samples:
        if pid in builds and sample_time >= start:
            thread = "event loop" if thread_id == pid else name if name == "liveness" else "other threads"
            is_repair = any(0 <= sample_time - cut_time < REPAIR_WINDOW_S for cut_time in cut_times)
            for row in ["all", thread] + ["during repairs"] * is_repair:
                counts[row][builds[pid]] += 1
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("daemons", type=Path, nargs="+", metavar="POMONAD", help="the first is the baseline")
    parser.add_argument("--pomona", type=Path, default=Path("build/bin/pomona"))
    arguments = parser.parse_args()
    builds = [f"build-{index}" for index in range(len(arguments.daemons))]
    shares: dict[str, dict[str, float]] = defaultdict(lambda: dict.fromkeys(builds, 0.0))
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        shutil.copy(arguments.pomona, directory / "pomona")
        (directory / "pomonad").write_text(LAUNCHER)
        (directory / "pomonad").chmod(0o755)
        for build, daemon in zip(builds, arguments.daemons, strict=True):
            (directory / build).symlink_to(daemon.resolve())
        for rotation in range(len(builds)):
            record_lab(directory, arguments.workload, rotation, len(builds))
            for row, counts in count_samples(directory).items():
                for build, count in counts.items():
                    shares[row][build] += count / counts.total()
    for row, row_shares in sorted(shares.items()):
        if baseline := row_shares[builds[0]]:
            print(f"{row:16}", *(f"{100 * share / baseline:6.1f}" for share in row_shares.values()))


if __name__ == "__main__":
    main()
