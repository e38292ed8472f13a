#!/usr/bin/python3
"""Print where the time of each phase went in a lab on several machines.

It joins the report of `pomona lab run` with the files of host_profile.py, which are named after their hosts:
HOST.json.xz, and HOST.SUFFIX.json.xz for a further recording. A phase is profiled until 90% of its hosts
are done.
"""
from __future__ import annotations

import argparse
import bisect
import json
import lzma
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from operator import itemgetter
from pathlib import Path

from host_profile import SAMPLE_PERIOD_MS
from running_lab import Json

ACTIVITIES = ["computing", "sending", "disk"]


@dataclass
class Host:
    cores: int = 0
    samples: list[tuple[float, int, str]] = field(default_factory=list)  # Unix time, process ID and stack.
    counters: list[Json] = field(default_factory=list)

    def list_samples(self, start: float, end: float) -> list[tuple[float, int, str]]:
        return self.samples[bisect.bisect(self.samples, (start,)):bisect.bisect(self.samples, (end,))]

    def compute_busy_share(self, start: float, end: float) -> float:
        return len(self.list_samples(start, end)) * SAMPLE_PERIOD_MS / 1000 / self.cores / (end - start)

    def compute_rate(self, name: str, start: float, end: float) -> float:
        times = [row["time"] for row in self.counters]
        first = self.counters[max(0, bisect.bisect(times, start) - 1)]
        last = self.counters[min(len(times) - 1, bisect.bisect(times, end))]
        return float((last[name] - first[name]) / max(last["time"] - first["time"], 0.001))


@dataclass
class Phase:
    name: str
    start: float  # Unix time.
    completions: dict[str, Json]  # The report's `hosts`.

    def get_completion_s(self, share: float) -> float:
        times = sorted(completion["last_ms"] for completion in self.completions.values())
        return float(times[math.ceil(share * len(times)) - 1] / 1000)


def read_hosts(paths: list[Path]) -> dict[str, Host]:
    hosts: dict[str, Host] = defaultdict(Host)
    for path in paths:
        recording = json.loads(lzma.decompress(path.read_bytes()))
        host = hosts[path.name.split(".")[0]]
        host.cores = recording["cores"]
        host.samples += [(time, pid, recording["stacks"][index]) for time, pid, index in recording["samples"]]
        host.samples.sort()
        host.counters = sorted(host.counters + recording["counters"], key=itemgetter("time"))
    return hosts


def list_phases(report: Json) -> list[Phase]:
    entries = [("load", report["initial"]), *(("burst", burst) for burst in report["bursts"]),
               *((f"{cut['mode']}, {cut['affected_tunnels']} tunnels", cut) for cut in report["cuts"])]
    phases = [Phase(name, report["time_0_unix_us"] / 1e6 + entry["at_ms"] / 1000, entry["hosts"])
              for name, entry in entries if entry["hosts"]]
    return sorted(phases, key=lambda phase: phase.start)


def format_shares(counts: Counter[str], total: int, row_count: int) -> str:
    return "; ".join(f"{name[:80]} {100 * count / total:.1f}"
                     for name, count in counts.most_common(row_count))


def print_profile(hosts: dict[str, Host], start: float, end: float, row_count: int) -> None:
    stacks = Counter(stack for host in hosts.values() for _, _, stack in host.list_samples(start, end))
    programs, activities, innermost, inclusive = (Counter[str]() for _ in range(4))
    for stack, count in stacks.items():
        program, activity, *functions = stack.split(";")
        programs[program] += count
        activities[activity] += count
        innermost.update(dict.fromkeys(functions[-1:], count))
        inclusive.update(dict.fromkeys(functions, count))
    capacity = sum(host.cores for host in hosts.values()) * (end - start) * 1000 / SAMPLE_PERIOD_MS
    print(f"- {stacks.total() * SAMPLE_PERIOD_MS / 1000:.1f} CPU s in {end - start:.3f} s. Cores, %: "
          + ", ".join(f"{name} {100 * activities[name] / capacity:.0f}" for name in ACTIVITIES)
          + f", idle {100 - 100 * stacks.total() / capacity:.0f}")
    for title, name, scale in [("Mbit/s sent", "sent_bytes", 8e-6),
                               ("Mbit/s received", "received_bytes", 8e-6),
                               ("Disk busy, %", "disk_busy_ms", 0.1)]:
        rates = sorted(scale * host.compute_rate(name, start, end) for host in hosts.values())
        print(f"- {title}: median {rates[len(rates) // 2]:.0f}, at most {rates[-1]:.0f}")
    for title, counts in [("Programs", programs), ("Innermost", innermost), ("With callees", inclusive)]:
        print(f"- {title}, % of the CPU time: {format_shares(counts, stacks.total(), row_count)}")


def print_phase(phase: Phase, hosts: dict[str, Host], row_count: int) -> None:
    half_s, most_s, last_s = map(phase.get_completion_s, (0.5, 0.9, 1))
    print(f"\n## {phase.name}\n- {len(phase.completions)} hosts: half are done after {half_s:.3f} s, "
          f"90% after {most_s:.3f} s, and the last after {last_s:.3f} s")
    print_profile(hosts, phase.start, phase.start + most_s, row_count)
    latest = sorted(phase.completions.items(), key=lambda entry: -float(entry[1]["last_ms"]))[:3]
    print("- Last hosts: " + "; ".join(
        f"{name} with {completion['tunnels']} tunnels at {completion['last_ms']:.0f} ms, "
        f"{hosts[name].compute_busy_share(phase.start, phase.start + completion['last_ms'] / 1000):.0%} busy"
        for name, completion in latest if name in hosts))
    shares = {name: host.compute_busy_share(phase.start, phase.start + most_s)
              for name, host in hosts.items()}
    print("- Busiest hosts: " + "; ".join(f"{name} {shares[name]:.0%}"
                                          for name in sorted(shares, key=lambda name: -shares[name])[:3]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("recordings", type=Path, nargs="+")
    parser.add_argument("--window", type=float, nargs=2, action="append", metavar=("START_S", "END_S"),
                        help="profile this interval, relative to time 0, instead of the phases")
    parser.add_argument("--functions", type=int, default=12, help="how many to list")
    arguments = parser.parse_args()
    report = json.loads(arguments.report.read_text())
    hosts = read_hosts(arguments.recordings)
    origin = report["time_0_unix_us"] / 1e6
    for start_s, end_s in arguments.window or []:
        print(f"\n## From {start_s} to {end_s} s")
        print_profile(hosts, origin + start_s, origin + end_s, arguments.functions)
    for phase in [] if arguments.window else list_phases(report):
        print_phase(phase, hosts, arguments.functions)


if __name__ == "__main__":
    main()
