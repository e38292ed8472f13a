#!/usr/bin/python3
"""Measure the longest packet gaps of two tunnels that share switches with many drained tunnels.

Needs root and Open vSwitch. Prints one JSON object for a period without a change, and for each drain and its
end. The exit status is 1 if one of the two loses a packet.
"""
from __future__ import annotations

import argparse
import json
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from running_lab import print_result, run_pomona, start_lab

# The switches delete the old paths' flows 2 s after the moves.
SETTLING_TIME_S = 5
LINK_METRICS = {"ab": 10, "bc": 10, "ad": 20, "dc": 20, "ec": 10, "fa": 10}
# The drained tunnels lead from a to c, over b or d.
PROBE_TAIL_ENDS = {"e": "c", "f": "d"}


def write_workload(directory: Path, tunnel_count: int) -> None:
    links = [{"name": name, "a": name[0], "b": name[1], "capacity_mbps": 100_000, "metric": metric}
             for name, metric in LINK_METRICS.items()]
    (directory / "topology.json").write_text(json.dumps(
        {"name": "large-drain", "routers": [{"name": name} for name in "abcdef"], "links": links}))
    (directory / "tunnels.csv").write_text("".join([
        "head_end,name,tail_end,bandwidth_mbps,prefixes\n",
        *(f"{head_end},probe,{tail_end},1,\n" for head_end, tail_end in PROBE_TAIL_ENDS.items()),
        *(f"a,t{index},c,1,10.{index >> 8}.{index & 255}.0/24\n" for index in range(tunnel_count))]))


def measure_gap(arguments: argparse.Namespace, directory: Path, command: str) -> int:
    """Return the number of packets that the probes have lost during `command`."""
    pings = [subprocess.Popen([arguments.pomona, "--lab", directory, "--json", "lab", "ping",
                               f"{head_end}/probe", "--count", "1000000000", "--interval", "1ms"],
                              stdout=subprocess.PIPE) for head_end in PROBE_TAIL_ENDS]
    try:
        time.sleep(1)
        started_at = time.monotonic()
        run_pomona(arguments, directory, *command.split())
        duration_s = time.monotonic() - started_at
        time.sleep(SETTLING_TIME_S)
    finally:
        for ping in pings:
            ping.send_signal(signal.SIGINT)
    results = [json.loads(ping.communicate()[0]) for ping in pings]
    lost_count: int = sum(result["sent"] - result["received"] for result in results)
    print_result(command, duration_s=duration_s, sent=sum(result["sent"] for result in results),
                 lost=lost_count, longest_gaps_ms=[result["longest_gap_ms"] for result in results])
    return lost_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pomona", default="build/bin/pomona")
    parser.add_argument("--base-port", default="10000")
    parser.add_argument("--tunnels", type=int, default=20_000, help="at most 65,536")
    parser.add_argument("--drains", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as workload:
        arguments.workload = Path(workload) / "topology.json"
        write_workload(Path(workload), arguments.tunnels)
        with start_lab(arguments, "up", "--forwarding") as directory:
            run_pomona(arguments, directory, "tunnel", "apply", Path(workload) / "tunnels.csv")
            run_pomona(arguments, directory, "check", "--wait")
            commands = ["status", *arguments.drains * ["drain router b --wait", "undrain router b --wait"]]
            return 1 if sum(measure_gap(arguments, directory, command) for command in commands) else 0


if __name__ == "__main__":
    sys.exit(main())
