"""Prints the time budget of one failure: its limits, its phases, the routers' states, and its long tail."""
from __future__ import annotations

import math
import os
from collections import Counter, defaultdict
from collections.abc import Iterable
from statistics import fmean

from failure_profile_output import Failure, find_layer, hash_name
from failure_profile_trace import Trace, measure_overlap_ms
from running_lab import Json

RESTORATION_DEADLINE_S = 2
NETWORK_LAYERS = {"kernel: send", "kernel: receive", "TLS"}

Step = tuple[float, str]  # A Unix time and a router.


def find_percentile(values: Iterable[float], percent: int) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(len(ordered) * percent / 100) - 1]


def list_restoration_steps(failure: Failure, start: float) -> list[list[Step]]:
    """Return each restored tunnel's reservations, followed by its head-end's event, fastest tunnel first."""
    reservations = defaultdict(list)
    for time, router, event in failure.list_events("ledger", start, start + RESTORATION_DEADLINE_S):
        if event["bandwidth_mbps"]:
            reservations[event["tunnel_id"]].append((time, router))
    restorations: dict[str, list[Step]] = {}
    for end, head_end, event in failure.list_events("tunnel", start, start + RESTORATION_DEADLINE_S):
        if event["cause"] == "restoration":
            tunnel_id = hash_name(event["name"], hash_name(head_end))
            steps = [step for step in reservations[tunnel_id] if step[0] <= end]
            restorations.setdefault(tunnel_id, [*steps, (end, head_end)])
    return list(restorations.values())


def find_finish_times(steps: Iterable[Step]) -> dict[str, float]:
    return {router: time for time, router in sorted(steps)}


def print_phase(title: str, times: Iterable[float], start: float) -> None:
    times_ms = [1000 * (time - start) for time in times]
    if times_ms:
        print(f"- {title} ({len(times_ms)}), ms: " + ", ".join(
            f"{percent}% {find_percentile(times_ms, percent):.1f}" for percent in (50, 90, 99, 100)))


def print_states(failure: Failure, trace: Trace, finish_times: dict[str, float]) -> None:
    end = min(find_percentile(finish_times.values(), 90), trace.end)
    window_ms = 1000 * (end - trace.start)
    pids = {pid for pid, router in failure.router_pids.items() if router in finish_times}
    samples = [sample for sample in trace.samples if sample.time <= end]
    layers = Counter(find_layer(sample) in NETWORK_LAYERS for sample in samples if sample.pid in pids)
    times_ms = {"computing": layers[False] * trace.sample_ms,
                "sending and receiving": layers[True] * trace.sample_ms,
                "waiting for a core": sum(measure_overlap_ms(trace.runnable[pid], trace.start, end)
                                          for pid in pids)}
    total_ms = window_ms * len(pids)
    times_ms["waiting for a message or timer"] = total_ms - sum(times_ms.values())
    times_ms["any thread on disk"] = sum(measure_overlap_ms(trace.disk_waits[pid], trace.start, end)
                                         for pid in pids)
    print(f"- {len(pids)} routers that restore, in the first {window_ms:.1f} ms, %: " +
          ", ".join(f"{name} {100 * time_ms / total_ms:.1f}" for name, time_ms in times_ms.items()))
    print(f"- Busy cores in that time: {len(samples) * trace.sample_ms / window_ms:.1f}, of which "
          f"{(len(samples) - layers.total()) * trace.sample_ms / window_ms:.1f} for other processes")


def print_critical_paths(title: str, restorations: list[list[Step]], failure: Failure, trace: Trace) -> None:
    """Each interval between two steps is attributed to the router of the later step."""
    pids = {router: pid for pid, router in failure.router_pids.items()}
    totals_ms: dict[str, float] = defaultdict(float)
    for steps in restorations:
        previous = trace.start
        for time, router in steps:
            for name, intervals in [("ran", trace.running), ("waited for a core", trace.runnable)]:
                totals_ms[name] += measure_overlap_ms(intervals[pids[router]], previous, time)
            previous = time
    print(f"- {title}, means: {fmean(len(steps) - 1 for steps in restorations):.1f} reservations, the first "
          f"at {1000 * fmean(steps[0][0] - trace.start for steps in restorations):.1f} ms, up at "
          f"{1000 * fmean(steps[-1][0] - trace.start for steps in restorations):.1f} ms; the next router " +
          ", ".join(f"{name} {time_ms / len(restorations):.1f} ms" for name, time_ms in totals_ms.items()))


def print_time_budget(failure: Failure, cut: Json, trace: Trace) -> None:
    restorations = list_restoration_steps(failure, trace.start)
    if not restorations:
        return
    cpu_ms = len(trace.samples) * trace.sample_ms
    print(f"- Limits, ms: link delay {cut['floor_ms']['p99']}, this CPU time on all cores "
          f"{cpu_ms / len(os.sched_getaffinity(0)):.1f}")
    reserving = find_finish_times(step for steps in restorations for step in steps[:-1])
    confirming = find_finish_times(steps[-1] for steps in restorations)
    print_phase("Routers that have made their last reservation", reserving.values(), trace.start)
    print_phase("Head-ends that have all their tunnels up", confirming.values(), trace.start)
    print_phase("Tunnels that are up", (steps[-1][0] for steps in restorations), trace.start)
    print_states(failure, trace, find_finish_times(step for steps in restorations for step in steps))
    # The trace ends at the 99th percentile.
    traced = [steps for steps in restorations if steps[-1][0] <= trace.end]
    for title, first_percent, last_percent in [("Typical tunnels", 45, 55), ("The slowest 5%", 95, 100)]:
        if selected := traced[len(traced) * first_percent // 100:len(traced) * last_percent // 100]:
            print_critical_paths(title, selected, failure, trace)
