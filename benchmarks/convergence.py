#!/usr/bin/python3
"""Measure link-state convergence without link delay or tunnels: cold start, cuts and bandwidth rounds.

Prints one JSON object for each measurement. `flooded_ms` ends when the last router has installed the last
record. A router computes its routes only when it is asked, so `spf_ms` is the time that all routers then
need to answer simultaneous queries for one destination, each of which runs a complete SPF. `converged_ms` is
the sum. That is an upper bound, since it includes this client's time, which `ping_ms` measures with empty
queries. After each event, `pomona check` audits routes and databases.
"""
from __future__ import annotations

import argparse
import time
from pathlib import Path

from running_lab import (Json, RunningLab, add_lab_arguments, make_emulation_bodies, print_result,
                         run_pomona, start_lab)

# No query disturbs the routers for this long after an event. It exceeds the bandwidth pacing interval.
QUIET_S = 2.0


def read_flooding_time_ms(lab: RunningLab, field: str, digest: str, started_at: float) -> float:
    """Return the time from `started_at` to the latest status `field`, which every router must have passed."""
    statuses = lab.query_routers("/v1/status").values()
    times_ms = [status[field] / 1e3 - started_at * 1e3 for status in statuses]
    digest_count = len({status[digest] for status in statuses})
    if min(times_ms) < 0 or digest_count != 1:
        raise RuntimeError(f"not converged: earliest {field} at {min(times_ms)} ms, {digest_count} digests")
    return float(max(times_ms))


def measure_routes(lab: RunningLab, started_at: float) -> dict[str, float]:
    flooded_ms = read_flooding_time_ms(lab, "routes_changed_unix_us", "topology_digest", started_at)
    spf_ms = lab.time_query(f"/v1/routes?destination={next(iter(lab.routers))}")[0] * 1e3
    ping_ms = lab.time_query("/v1/ping")[0] * 1e3
    return {"flooded_ms": flooded_ms, "spf_ms": spf_ms, "ping_ms": ping_ms,
            "converged_ms": flooded_ms + spf_ms}


def sum_counters(lab: RunningLab) -> dict[str, int]:
    statuses = lab.query_routers("/v1/status").values()
    return {name: sum(status["counters"][name] for status in statuses)
            for name in ("flood_frames", "record_copies", "cpu_time_us")}


def measure_bandwidth_round(lab: RunningLab, load_percent: int) -> None:
    """Change the load of every direction. A step of 10% is not urgent, so it waits for the pacing tick."""
    loads_mbps = {link["name"]: link["capacity_mbps"] * load_percent // 100 for link in lab.links}
    bodies: dict[str, Json] = {router: {"loads": []} for router in lab.routers}
    for link in lab.links:
        for router in (link["a"], link["b"]):
            bodies[router]["loads"].append({"link": link["name"], "load_mbps": loads_mbps[link["name"]]})
    counters = sum_counters(lab)
    time.sleep(1.005 - time.time() % 1)  # The worst phase: just after a tick, which is on the whole second.
    started_at = lab.put_updates("/v1/loads", bodies)
    time.sleep(QUIET_S)
    flooded_ms = read_flooding_time_ms(lab, "database_changed_unix_us", "database_digest", started_at)
    deltas = {name: total - counters[name] for name, total in sum_counters(lab).items()}
    directions = lab.query_router(next(iter(lab.routers)), "/v1/database")["links"]
    updated_count = sum(direction["load_mbps"] == loads_mbps[direction["name"]] for direction in directions)
    if updated_count != 2 * len(lab.links):
        raise RuntimeError(f"{updated_count} of {2 * len(lab.links)} directions have their new load")
    print_result("bandwidth_round", directions=updated_count, flooded_ms=flooded_ms, **deltas)


def measure_cut(arguments: argparse.Namespace, directory: Path, lab: RunningLab, srlg: str) -> None:
    links = lab.find_srlg_links(srlg)
    started_at = lab.put_updates("/v1/emulation", make_emulation_bodies(links, "signal"))
    time.sleep(QUIET_S)
    print_result("cut", target=srlg, links=len(links), **measure_routes(lab, started_at))
    run_pomona(arguments, directory, "check", "--wait")
    lab.put_updates("/v1/emulation", make_emulation_bodies(links, "up"))
    run_pomona(arguments, directory, "check", "--wait")


def measure_lab(arguments: argparse.Namespace) -> None:
    # The cold start includes writing the configurations, starting the processes and creating their databases.
    started_at = time.time()
    with start_lab(arguments, "up", "--no-delay") as directory:
        lab_up_ms = (time.time() - started_at) * 1e3
        lab = RunningLab(directory)
        print_result("cold_start", **measure_routes(lab, started_at), lab_up_ms=lab_up_ms)
        run_pomona(arguments, directory, "check", "--wait")
        for srlg in arguments.cut:
            measure_cut(arguments, directory, lab, srlg)
        for load_percent in (10, 20, 10):
            measure_bandwidth_round(lab, load_percent)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_lab_arguments(parser)
    parser.add_argument("--cut", nargs="+", default=[], metavar="SRLG", help="cut each with loss of signal")
    parser.add_argument("--runs", type=int, default=3, help="each starts a new lab")
    arguments = parser.parse_args()
    for _ in range(arguments.runs):
        measure_lab(arguments)


if __name__ == "__main__":
    main()
