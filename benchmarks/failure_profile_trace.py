"""Reads the samples, system calls and context switches of one window from a file of `perf record`."""
from __future__ import annotations

import re
import subprocess
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

SYSTEM_CALLS = ["sendto", "recvfrom", "epoll_pwait2", "epoll_wait", "clock_nanosleep", "futex"]
TRACEPOINTS = ["sched:sched_switch", "sched:sched_wakeup", "exceptions:page_fault_user",
               *(f"syscalls:sys_enter_{name}" for name in SYSTEM_CALLS)]

HEADER = re.compile(r"\s*(.*?)\s+(-?\d+)/(-?\d+)\s+([\d.]+):\s+(\S+):\s*(.*)")
FRAME = re.compile(r"\t\s*[0-9a-f]+ (.*) \((.*)\)")
SWITCH = re.compile(r".*prev_pid=(\d+) .*prev_state=(\S+) .*next_pid=(\d+)")
WAKEUP = re.compile(r".* pid=(\d+)")

Interval = tuple[float, float]


@dataclass
class Sample:
    time: float
    pid: int
    program: str
    stack: list[tuple[str, str]] = field(default_factory=list)  # Functions and their files, innermost first.


@dataclass
class Trace:
    """Times are Unix times in seconds. The dictionaries' keys are thread IDs."""
    start: float
    end: float
    sample_ms: float
    samples: list[Sample] = field(default_factory=list)
    counts: dict[int, Counter[str]] = field(default_factory=lambda: defaultdict(Counter))
    running: dict[int, list[Interval]] = field(default_factory=lambda: defaultdict(list))
    runnable: dict[int, list[Interval]] = field(default_factory=lambda: defaultdict(list))
    # The uninterruptible sleeps of all threads, by process ID.
    disk_waits: dict[int, list[Interval]] = field(default_factory=lambda: defaultdict(list))

    def format_folded_stacks(self, router_pids: dict[int, str]) -> str:
        stacks = Counter(";".join([sample.program, router_pids[sample.pid],
                                   *(function for function, _ in reversed(sample.stack))])
                         for sample in self.samples)
        return "".join(f"{stack} {count}\n" for stack, count in stacks.items())


def measure_overlap_ms(intervals: list[Interval], start: float, end: float) -> float:
    return 1000 * sum(max(0.0, min(end, last) - max(start, first)) for first, last in intervals)


def shorten_function(name: str) -> str:
    name = name.replace("(anonymous namespace)::", "").replace("pomona::", "p::")
    while (shorter := re.sub(r"<[^<>]*>", "", name)) != name:
        name = shorter
    return name


def read_trace(path: Path, start: float, end: float, period_us: int) -> Trace:
    trace = Trace(start, end, period_us / 1000)
    offset = time.time() - time.monotonic()
    text = subprocess.run(
        ["perf", "script", "--input", path, "--no-inline",
         "--time", f"{start - offset:.6f},{end - offset:.6f}",
         "--fields", "sw:comm,pid,tid,time,event,ip,sym,dso",
         "--fields", "trace:comm,pid,tid,time,event,trace"],
        check=True, text=True, errors="replace", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout
    running_since: dict[int, float] = {}
    runnable_since: dict[int, float] = {}
    disk_wait_since: dict[int, tuple[int, float]] = {}
    for line in text.splitlines():
        if frame := FRAME.match(line):
            trace.samples[-1].stack.append((shorten_function(frame[1]), Path(frame[2]).name))
        elif header := HEADER.match(line):
            now, event = offset + float(header[4]), header[5]
            if event.startswith("cpu-clock"):
                trace.samples.append(Sample(now, int(header[2]), header[1]))
            elif event == "sched:sched_switch" and (switch := SWITCH.match(header[6])):
                old_thread, new_thread = int(switch[1]), int(switch[3])
                trace.running[old_thread].append((running_since.pop(old_thread, start), now))
                if switch[2].startswith("R"):
                    trace.counts[old_thread]["preemptions"] += 1
                    runnable_since[old_thread] = now
                elif switch[2].startswith("D"):
                    disk_wait_since[old_thread] = (int(header[2]), now)
                trace.runnable[new_thread].append((runnable_since.pop(new_thread, now), now))
                running_since[new_thread] = now
            elif event == "sched:sched_wakeup" and (wakeup := WAKEUP.match(header[6])):
                if (thread := int(wakeup[1])) not in running_since:
                    trace.counts[thread]["wake-ups"] += 1
                    runnable_since.setdefault(thread, now)
                if thread in disk_wait_since:
                    pid, since = disk_wait_since.pop(thread)
                    trace.disk_waits[pid].append((since, now))
            else:
                trace.counts[int(header[3])][event.split(":")[1].removeprefix("sys_enter_")] += 1
    return trace
