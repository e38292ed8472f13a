"""Prints where the CPU time of one failure went, and where its slow tunnels waited."""
from __future__ import annotations

import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

import xxhash

from failure_profile_trace import Sample, Trace, measure_overlap_ms
from running_lab import Json

# The first pattern that matches a sample's innermost function or its file names the sample's layer.
LAYERS = [("TLS", r"libssl|libcrypto"), ("protobuf", r"protobuf|^p::wire::"),
          ("allocator", r"malloc|free|operator new|operator delete|unlink_chunk"), ("SQLite", r"sqlite"),
          ("other libraries", r" lib| \[vdso")]
KERNEL_LAYERS = [("kernel: page faults", r"page_fault"), ("kernel: send", r"sys_sendto"),
                 ("kernel: receive", r"sys_recvfrom"), ("kernel: epoll, sleep", r"epoll|nanosleep")]


@dataclass
class Failure:
    approximate_time: float
    router_pids: dict[int, str]
    events: dict[str, list[Json]]  # By router.

    def list_events(self, kind: str, start: float, end: float) -> list[tuple[float, str, Json]]:
        entries = ((get_time(event), router, event) for router, events in self.events.items()
                   for event in events if event["kind"] == kind)
        return sorted((entry for entry in entries if start <= entry[0] <= end), key=lambda entry: entry[0])

    def find_start_time(self) -> float:
        """An event has the time at which its slice ended, so this is late by the shortest first slice."""
        return self.list_events("adjacency", self.approximate_time - 0.1, float("inf"))[0][0]


def get_time(event: Json) -> float:
    return float(event["time_unix_us"]) / 1e6


def hash_name(name: str, seed: str = "0") -> str:
    """Return the ID that ledger events have for `name`. A tunnel's seed is the ID of its head-end."""
    return f"{xxhash.xxh3_64_intdigest(name, int(seed, 16)):016x}"


def find_layer(sample: Sample) -> str:
    function, file = sample.stack[0] if sample.stack else ("", "")
    if "kernel" in file:
        text = " ".join(name for name, _ in sample.stack)
        return next((name for name, pattern in KERNEL_LAYERS if re.search(pattern, text)), "kernel: other")
    return next((name for name, pattern in LAYERS if re.search(pattern, f"{function} {file}")), "own code")


def find_class(sample: Sample) -> str:
    names = (re.match(r"p::([A-Z]\w+)::", function) for function, _ in sample.stack)
    return next((name[1] for name in names if name), f"({find_layer(sample)})")


def print_shares(title: str, names: Iterable[str], trace: Trace, row_count: int) -> None:
    shares = (f"{name[:70]} {100 * count / len(trace.samples):.1f}"
              for name, count in Counter(names).most_common(row_count))
    print(f"- {title}, %: {'; '.join(shares)}")


def print_processes(failure: Failure, trace: Trace) -> None:
    signaling = {router for _, router, _ in failure.list_events("ledger", trace.start, trace.end)}
    router_samples = Counter(sample.pid for sample in trace.samples)
    for title, is_signaling in [("change a reservation", True), ("change none", False)]:
        pids = [pid for pid, router in failure.router_pids.items() if (router in signaling) == is_signaling]
        counts = sum((trace.counts[pid] for pid in pids), Counter[str]())
        wait_ms = sum(measure_overlap_ms(trace.runnable[pid], trace.start, trace.end) for pid in pids)
        print(f"- {len(pids)} routers that {title}: "
              f"{sum(router_samples[pid] for pid in pids) * trace.sample_ms:.0f} CPU ms, "
              f"{wait_ms:.0f} ms runnable; {', '.join(f'{n} {name}' for name, n in sorted(counts.items()))}")
    print("- Busiest routers, CPU ms (runnable ms): " + "; ".join(
        f"{failure.router_pids[pid]} {count * trace.sample_ms:.1f} "
        f"({measure_overlap_ms(trace.runnable[pid], trace.start, trace.end):.1f})"
        for pid, count in router_samples.most_common(10)))
    step_s = (trace.end - trace.start) / 10
    steps = Counter(int((sample.time - trace.start) / step_s) for sample in trace.samples)
    print("- Busy cores in each tenth of the window: " +
          " ".join(f"{steps[step] * trace.sample_ms / 1000 / step_s:.1f}" for step in range(10)))


def print_slow_tunnels(failure: Failure, trace: Trace, links: list[Json]) -> None:
    """A row has a router's event, and the times for which it ran and was runnable since the row above."""
    delays_ms = {hash_name(link["name"]): link["delay_us"] / 1000 for link in links}
    pids = {router: pid for pid, router in failure.router_pids.items()}
    steps = defaultdict(list)
    for time, router, event in failure.list_events("ledger", trace.start, trace.end):
        action = "reserves" if event["bandwidth_mbps"] else "releases"
        steps[event["tunnel_id"]].append((time, router, f"{action}, delay {delays_ms[event['link_id']]:.1f}"))
    restorations = [entry for entry in failure.list_events("tunnel", trace.start, trace.end)
                    if entry[2]["cause"] == "restoration"]
    for end, head_end, event in restorations[-1::-max(1, len(restorations) // 30)][:3]:
        print(f"- {head_end}/{event['name']}, in ms: time, router, ran, runnable")
        previous = trace.start
        tunnel_id = hash_name(event["name"], hash_name(head_end))
        for time, router, text in [*steps[tunnel_id], (end, head_end, "is up")]:
            if time <= end:
                print(f"    {1000 * (time - trace.start):6.1f} {router:8}",
                      *(f"{measure_overlap_ms(intervals[pids[router]], previous, time):5.1f}"
                        for intervals in (trace.running, trace.runnable)), text)
                previous = time


def print_failure(failure: Failure, cut: Json, trace: Trace, links: list[Json]) -> None:
    print(f"\n## {cut['target'][:60]}: {cut['affected_tunnels']} tunnels, p50 {cut['restore_ms']['p50']} ms, "
          f"p99 {cut['restore_ms']['p99']} ms, {len(trace.samples) * trace.sample_ms:.0f} CPU ms")
    print(f"- Counters over {cut['cost']['window_ms']:.0f} ms: " +
          ", ".join(f"{name} {value}" for name, value in cut["cost"]["counters"].items() if value))
    print_processes(failure, trace)
    print_shares("Programs", (sample.program for sample in trace.samples), trace, 5)
    print_shares("Layers", map(find_layer, trace.samples), trace, 12)
    print_shares("Innermost classes", map(find_class, trace.samples), trace, 30)
    print_shares("Functions with their callees",
                 (name for sample in trace.samples for name in {name for name, _ in sample.stack}
                  if name.startswith("p::")), trace, 60)
    print_shares("Functions alone", (sample.stack[0][0] for sample in trace.samples if sample.stack),
                 trace, 30)
    print_slow_tunnels(failure, trace, links)
