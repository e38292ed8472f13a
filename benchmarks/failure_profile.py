#!/usr/bin/python3
"""Profile all processes of a lab with `perf`, from each failure to its 99th percentile of restoration.

It needs the right to trace the kernel, and programs with frame pointers. It records only the cores on which
it may run. For each failure it prints the CPU time by class and function, the system calls and wake-ups, the
hops of slow tunnels, and the time budget of journal/time-budget.md. The output directory also gets the
stacks, in the folded format of flame graphs.
"""
from __future__ import annotations

import argparse
import json
import os
import shlex
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from failure_profile_budget import print_time_budget
from failure_profile_output import Failure, print_failure
from failure_profile_trace import TRACEPOINTS, read_trace
from running_lab import Json, RunningLab, add_lab_arguments, run_pomona

# In seconds from a failure. The queries avoid the interval in which the lab reads the routers' counters.
CURSOR_TIME_S = -2.5
ENABLE_TIME_S = -0.1
EVENTS_TIME_S = 1.3


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


def list_failure_times(workload: Path) -> list[float]:
    events = map(json.loads, (workload / "events.jsonl").read_text().splitlines())
    return sorted({event["at_ms"] / 1000 for event in events if event["type"] in ("cut", "kill_router")})


def query_running_routers(lab: RunningLab, paths: dict[str, str]) -> dict[str, Json]:
    replies = {}
    for router, path in paths.items():
        lab.connections[router] = lab.open_connection(router)
        try:
            replies[router] = lab.query_router(router, path)
        except ConnectionError:
            pass  # The workload has killed it.
        lab.connections[router].close()
    return replies


def find_router_pids(lab_directory: Path) -> dict[int, str]:
    """The lab's own process is named "driver"."""
    routers = {}
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            for word in path.read_text().split("\0"):
                if word.startswith(str(lab_directory)) and word.endswith(".toml"):
                    routers[int(path.parent.name)] = Path(word).parent.name
                elif word == str(lab_directory):
                    routers[int(path.parent.name)] = "driver"
        except OSError:
            pass  # The process has ended.
    return routers


def record_failure(arguments: argparse.Namespace, lab: RunningLab, lab_directory: Path, unix_time: float,
                   perf_path: Path) -> Failure:
    sleep_until(unix_time + CURSOR_TIME_S)
    command = ["perf", "record", "--quiet", "--clockid", "monotonic", "--mmap-pages", "16M", "--no-buildid",
               "--cpu", ",".join(map(str, os.sched_getaffinity(0))), "--output", str(perf_path),
               "--delay", "-1", "--control", "fd:0",
               "--event", f"cpu-clock/period={arguments.period_us * 1000},call-graph=fp/I",
               *(f"--event={name}" for name in TRACEPOINTS)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as perf:
        assert perf.stdin is not None
        cursors = query_running_routers(lab, dict.fromkeys(lab.routers, f"/v1/events?after={2 ** 62}"))
        router_pids = find_router_pids(lab_directory)
        sleep_until(unix_time + ENABLE_TIME_S)
        perf.stdin.write(b"enable\n")
        sleep_until(unix_time + arguments.record_ms / 1000)
        perf.stdin.write(b"disable\n")
        sleep_until(unix_time + EVENTS_TIME_S)
        perf.stdin.write(b"stop\n")
        perf.wait()
    pages = query_running_routers(lab, {router: f"/v1/events?after={cursor['last_number']}"
                                        for router, cursor in cursors.items()})
    return Failure(unix_time, router_pids, {router: page["events"] for router, page in pages.items()})


def record_run(arguments: argparse.Namespace, directory: Path) -> list[Failure]:
    """Leave the lab's report and one perf file for each failure in the output directory."""
    output: Path = arguments.output_directory
    workload = directory / "workload"
    lab_directory = directory / "lab"
    run_pomona(arguments, directory, "workload", "generate", arguments.workload, "--keep-tunnels",
               "--phases", ",".join(arguments.phases), "--output", workload)
    failures = []
    command = [arguments.pomona, "--lab", lab_directory, "lab", "run", workload, "--base-port",
               arguments.base_port, "--report", output / "report.json", *shlex.split(arguments.run_options)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as run:
        assert run.stderr is not None
        lines = []
        for line in run.stderr:
            lines.append(line)
            if "initial tunnels are up" in line:
                break
        else:
            sys.exit("".join(lines))
        origin = time.time()
        lab = RunningLab(lab_directory)
        for index, time_s in enumerate(list_failure_times(workload)):
            failures.append(record_failure(arguments, lab, lab_directory, origin + time_s,
                                           output / f"{index}.perf"))
        run.communicate()
    return failures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_lab_arguments(parser)
    parser.add_argument("--phases", nargs="+", default=["link:quiet", "conduit:quiet"],
                        metavar="ELEMENT:MOMENT", help="those of `pomona workload generate`")
    parser.add_argument("--run-options", default="", metavar="TEXT", help="for `lab run`")
    parser.add_argument("--period-us", type=int, default=200, help="between the samples of a core")
    parser.add_argument("--record-ms", type=float, default=600, help="the longest window")
    parser.add_argument("--output-directory", type=Path, default=Path("build/benchmark/failure-profile"))
    arguments = parser.parse_args()
    output: Path = arguments.output_directory
    output.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as directory:
        failures = record_run(arguments, Path(directory))
        links = json.loads((Path(directory) / "workload" / "topology.json").read_text())["links"]
    report = json.loads((output / "report.json").read_text())
    print(f"{len(os.sched_getaffinity(0))} cores, {report['violation_count']} violations", flush=True)
    for index, (failure, cut) in enumerate(zip(failures, report["cuts"], strict=True)):
        start = failure.find_start_time()
        end = start + min(cut["restore_ms"]["p99"] or arguments.record_ms, arguments.record_ms) / 1000
        trace = read_trace(output / f"{index}.perf", start, end, arguments.period_us)
        trace.samples = [sample for sample in trace.samples if sample.pid in failure.router_pids]
        (output / f"{index}.folded").write_text(trace.format_folded_stacks(failure.router_pids))
        print_failure(failure, cut, trace, links)
        print_time_budget(failure, cut, trace)


if __name__ == "__main__":
    main()
