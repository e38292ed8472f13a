#!/usr/bin/python3
"""Measure idle cost and restoration from outside, as a check on the figures of `pomona lab run`.

Plays a workload, keeps its lab, and reads the idle routers' CPU time and memory from the kernel. Then it
follows the head-ends' event streams, sends a cut, and timestamps each event on arrival. `external_ms` comes
from those times, and `router_ms` from the routers' own timestamps of the same events. Streaming costs the
routers CPU time, so both exceed the figure of an unobserved cut. Prints one JSON object for each measurement.
"""
from __future__ import annotations

import argparse
import contextlib
import heapq
import json
import math
import os
import selectors
import statistics
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from running_lab import (Json, RunningLab, add_lab_arguments, make_emulation_bodies, print_result,
                         run_pomona, start_lab)

RESTORATION_DEADLINE_S = 2.0
IDLE_WINDOW_S = 10.0
FOLLOW_PATH = f"/v1/events?kind=tunnel&follow=true&after={2**62}"

Segments = list[tuple[float, bytes]]  # Each with the Unix time of its arrival.
Neighbors = dict[str, list[tuple[str, int]]]  # Each with the delay of the link to it.


def read_cpu_s(pid: int) -> float:
    """Return the time on a CPU of all threads. Unlike /proc/PID/stat, it is not rounded to clock ticks."""
    paths = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def read_pss_mb(pid: int) -> float:
    fields = Path(f"/proc/{pid}/smaps_rollup").read_text().split()
    return int(fields[fields.index("Pss:") + 1]) * 1024 / 1e6


def measure_idle(lab: RunningLab) -> None:
    pids = [router["pid"] for router in lab.routers.values()]
    started_at, initial_cpu_s = time.monotonic(), sum(map(read_cpu_s, pids))
    time.sleep(IDLE_WINDOW_S)
    elapsed_s = time.monotonic() - started_at
    cores = (sum(map(read_cpu_s, pids)) - initial_cpu_s) / elapsed_s
    pss_mb = list(map(read_pss_mb, pids))
    up_tunnel_count = sum(status["up_tunnel_count"] for status in lab.query_routers("/v1/status").values())
    print_result("idle", up_tunnels=up_tunnel_count, cores=cores, mean_pss_mb=statistics.mean(pss_mb),
                 max_pss_mb=max(pss_mb))


def compute_delays_us(neighbors: Neighbors, sources: Iterable[str]) -> dict[str, int]:
    delays_us: dict[str, int] = {}
    queue = sorted((0, source) for source in sources)
    while queue:
        delay_us, router = heapq.heappop(queue)
        if router not in delays_us:
            delays_us[router] = delay_us
            for neighbor, link_delay_us in neighbors[router]:
                heapq.heappush(queue, (delay_us + link_delay_us, neighbor))
    return delays_us


def compute_floors_ms(lab: RunningLab, cut_links: list[Json], tunnels: list[Json]) -> list[float]:
    """Return the floor of each tunnel. The cut must leave the network connected."""
    neighbors: Neighbors = {router: [] for router in lab.routers}
    for link in lab.links:
        if link not in cut_links:
            neighbors[link["a"]].append((link["b"], link["delay_us"]))
            neighbors[link["b"]].append((link["a"], link["delay_us"]))
    notice_us = compute_delays_us(neighbors, (link[end] for link in cut_links for end in "ab"))
    delays_us = {router: compute_delays_us(neighbors, [router]) for router in lab.routers}
    return [(notice_us[tunnel["head_end"]] + 2 * delays_us[tunnel["head_end"]][tunnel["tail_end"]]) / 1e3
            for tunnel in tunnels]


def record_cut(lab: RunningLab, links: list[Json], head_ends: set[str]) -> tuple[float, dict[str, Segments]]:
    """Cut `links`; return the Unix time before the first command, and each head-end's unparsed stream."""
    streams: dict[str, Segments] = {head_end: [] for head_end in head_ends}
    with contextlib.ExitStack() as stack:
        selector = stack.enter_context(selectors.DefaultSelector())
        for head_end in head_ends:
            connection = stack.enter_context(contextlib.closing(lab.open_connection(head_end)))
            connection.request("GET", FOLLOW_PATH, headers=lab.headers)
            selector.register(connection.sock, selectors.EVENT_READ, streams[head_end])

        def receive_segments(duration_s: float) -> None:
            deadline = time.monotonic() + duration_s
            while (timeout_s := deadline - time.monotonic()) > 0:
                for key, _ in selector.select(timeout_s):
                    segment = os.read(key.fd, 1 << 16)
                    key.data.append((time.time(), segment))

        receive_segments(1.0)
        bodies = make_emulation_bodies(links, "signal")
        started_at = lab.send_updates("/v1/emulation", bodies)
        receive_segments(RESTORATION_DEADLINE_S)
    for router in bodies:
        lab.read_reply(router)
    return started_at, streams


def parse_events(segments: Segments) -> Iterator[tuple[float, Json]]:
    """Yield each event with the arrival of its page's last byte. A page is one line of one HTTP chunk."""
    partial_line = b""
    for arrived_at, segment in segments:
        *lines, partial_line = (partial_line + segment).split(b"\n")
        for line in lines:
            if line.startswith(b"{"):
                yield from ((arrived_at, event) for event in json.loads(line)["events"])


def compute_percentiles(values: list[float]) -> dict[str, float]:
    return {name: round(sorted(values)[math.ceil(fraction * len(values)) - 1], 1)
            for name, fraction in (("p50", 0.5), ("p99", 0.99), ("max", 1.0))}


def measure_cut(lab: RunningLab, srlg: str) -> None:
    links = lab.find_srlg_links(srlg)
    link_names = {link["name"] for link in links}
    tunnels = [tunnel for reply in lab.query_routers("/v1/tunnels").values() for tunnel in reply["tunnels"]
               if tunnel["state"] == "up" and link_names.intersection(tunnel["path"])]
    floors_ms = compute_floors_ms(lab, links, tunnels)
    started_at, streams = record_cut(lab, links, {tunnel["head_end"] for tunnel in tunnels})

    # A tunnel's last event counts, so one that is restored twice gets the later time.
    last_events = {(head_end, event["name"]): (arrived_at, event)
                   for head_end, segments in streams.items() for arrived_at, event in parse_events(segments)}
    external_ms, router_ms = [], []
    for tunnel in tunnels:
        arrived_at, event = last_events.get((tunnel["head_end"], tunnel["name"]), (0.0, {"state": "down"}))
        is_restored = event["state"] == "up" and link_names.isdisjoint(event["path"])
        external_ms.append((arrived_at - started_at) * 1e3 if is_restored else math.inf)
        router_ms.append(event["time_unix_us"] / 1e3 - started_at * 1e3 if is_restored else math.inf)
    print_result("external_cut", target=srlg, affected=len(tunnels), missing=external_ms.count(math.inf),
                 external_ms=compute_percentiles(external_ms), router_ms=compute_percentiles(router_ms),
                 floor_ms=compute_percentiles(floors_ms),
                 min_ms_above_floor=min(time_ms - floor for time_ms, floor in zip(router_ms, floors_ms)))
    lab.put_updates("/v1/emulation", make_emulation_bodies(links, "up"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_lab_arguments(parser)
    parser.add_argument("--cut", nargs="+", default=[], metavar="SRLG", help="cut each with loss of signal")
    parser.add_argument("--report", default="build/external-check.json", help="receives the lab's own report")
    arguments = parser.parse_args()
    with start_lab(arguments, "run", "--keep", "--report", arguments.report) as directory:
        lab = RunningLab(directory)
        measure_idle(lab)
        measure_idle(lab)
        for srlg in arguments.cut:
            measure_cut(lab, srlg)
            run_pomona(arguments, directory, "check", "--wait")


if __name__ == "__main__":
    main()
