#!/usr/bin/python3
"""Record one host of a lab on several machines, for time_budget.py.

`record PREFIX` samples all cores with `perf`, and the network and disk counters, until SIGTERM.
It needs root, and programs with frame pointers. `fold PREFIX` then reduces both files, also truncated ones,
to PREFIX.json.xz.
"""
from __future__ import annotations

import argparse
import json
import lzma
import os
import re
import signal
import subprocess
from pathlib import Path
from time import time

from failure_profile_trace import FRAME, shorten_function

SAMPLE_PERIOD_MS = 4
COUNTER_INTERVAL_S = 0.05
HEADER = re.compile(r"\s*(.*?)\s+(-?\d+)\s+([\d.]+):")
# The first pattern that matches a function or a file of a sample's stack names its activity.
ACTIVITIES = [("disk", re.compile(r"sqlite|ext4|jbd2|blk_mq|sys_f(data)?sync")),
              ("sending", re.compile(r"libssl|libcrypto|sock_|tcp_|udp_|tun_|net_rx_action"))]


def read_table(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def read_counters(interface: str, disk: str) -> dict[str, float]:
    traffic = next(row for row in read_table("/proc/net/dev") if row[0] == f"{interface}:")
    requests = next(row for row in read_table("/proc/diskstats") if row[2] == disk)
    return {"time": round(time(), 3), "received_bytes": int(traffic[1]), "sent_bytes": int(traffic[9]),
            "sent_packets": int(traffic[10]), "disk_writes": int(requests[7]),
            "disk_busy_ms": int(requests[12]), "stolen_ticks": int(read_table("/proc/stat")[0][8]),
            "runnable_threads": int(read_table("/proc/loadavg")[0][3].split("/")[0])}


def record_host(arguments: argparse.Namespace) -> None:
    # The routers of a saturated machine would starve the recorder.
    os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(1))
    command = ["perf", "record", "--quiet", "--all-cpus", "--clockid", "realtime", "--no-buildid",
               "--output", "-", "--event", f"cpu-clock/period={SAMPLE_PERIOD_MS * 1_000_000},call-graph=fp/I"]
    with (open(f"{arguments.prefix}.perf", "wb") as samples,
          open(f"{arguments.prefix}.counters", "w", buffering=1) as counters,
          subprocess.Popen(command, stdout=samples) as perf):
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        try:
            while not signal.sigtimedwait([signal.SIGTERM], COUNTER_INTERVAL_S):
                print(json.dumps(read_counters(arguments.interface, arguments.disk)), file=counters)
        finally:
            perf.terminate()


def fold_stack(program: str, frames: list[str]) -> str:
    """Join the program, the activity, Pomona's functions from the outermost on, and the innermost one."""
    text = "".join(frames)
    activity = next((name for name, pattern in ACTIVITIES if pattern.search(text)), "computing")
    matches = [match for match in map(FRAME.match, frames) if match]
    names = [Path(match[2]).name if match[1] == "[unknown]" else shorten_function(match[1])
             for match in matches]
    callers = [name for name in names[:0:-1] if name.startswith("p::")]
    return ";".join([program, activity, *callers, *names[:1]])


def fold_recording(arguments: argparse.Namespace) -> None:
    text = subprocess.run(["perf", "script", "--input", f"{arguments.prefix}.perf", "--no-inline",
                           "--fields", "comm,pid,time,ip,sym,dso"], check=False, text=True, errors="replace",
                          stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout
    stack_indices: dict[str, int] = {}
    samples = []
    for block in text.split("\n\n"):
        first_line, *frames = block.split("\n")
        if header := HEADER.match(first_line):
            index = stack_indices.setdefault(fold_stack(header[1], frames), len(stack_indices))
            samples.append([round(float(header[3]), 3), int(header[2]), index])
    lines = Path(f"{arguments.prefix}.counters").read_text().split("\n")[:-1]
    with lzma.open(f"{arguments.prefix}.json.xz", "wt", preset=3) as output:
        output.write(json.dumps({"cores": os.cpu_count(), "stacks": list(stack_indices), "samples": samples,
                                 "counters": list(map(json.loads, lines))}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["record", "fold"])
    parser.add_argument("prefix")
    parser.add_argument("--interface", default="eth0", help="the one that reaches the other hosts")
    parser.add_argument("--disk", default="vda", help="the one with the routers' data directories")
    arguments = parser.parse_args()
    (record_host if arguments.action == "record" else fold_recording)(arguments)


if __name__ == "__main__":
    main()
