#!/usr/bin/python3
"""Send real packets through tunnels during resizes, a drain, restarts, cuts, switchovers and random faults.

Needs root and Open vSwitch. Prints one JSON object for each measurement. The exit status is 1 if a planned
change loses a packet, or if any packet reaches a wrong tail-end.
"""
from __future__ import annotations

import argparse
import collections
import json
import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from running_lab import Json, RunningLab, add_lab_arguments, print_result, run_pomona, start_lab

PING_START_TIME_S = 1.5
SETTLING_TIME_S = 0.5


def format_name(tunnel: Json) -> str:
    return f"{tunnel['head_end']}/{tunnel['name']}"


class PacketBenchmark:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments = arguments
        self.command = [arguments.pomona, "--lab", str(directory), "--json"]
        self.links = RunningLab(directory).links
        self.generator = random.Random(arguments.seed)

    def call_pomona(self, *command: str) -> Any:
        return json.loads(subprocess.check_output([*self.command, *command]))

    def select_tunnels(self, is_eligible: Callable[[Json], bool] = lambda _: True) -> list[Json]:
        self.call_pomona("check", "--wait")
        tunnels = [tunnel for tunnel in self.call_pomona("tunnel", "list")["tunnels"]
                   if tunnel["state"] == "up" and is_eligible(tunnel)]
        return self.generator.sample(tunnels, min(self.arguments.tunnels, len(tunnels)))

    def ping_during(self, name: str, tunnels: list[Json],
                    run_action: Callable[[], object]) -> tuple[int, int]:
        """Return the numbers of lost and of misdelivered packets."""
        options = ["--count", "1000000000", "--interval", self.arguments.interval]
        pings = [subprocess.Popen([*self.command, "lab", "ping", format_name(tunnel), *options],
                                  stdout=subprocess.PIPE) for tunnel in tunnels]
        try:
            time.sleep(PING_START_TIME_S)
            run_action()
            time.sleep(SETTLING_TIME_S)
        finally:
            for ping in pings:
                ping.send_signal(signal.SIGINT)
        results = [json.loads(ping.communicate()[0]) for ping in pings]
        sent, received, misdelivered = (sum(result[key] for result in results)
                                        for key in ("sent", "received", "misdelivered"))
        gaps_ms = sorted(result["longest_gap_ms"] for result in results)
        print_result(name, tunnel_count=len(tunnels), sent=sent, lost=sent - received,
                     misdelivered=misdelivered, median_gap_ms=gaps_ms[len(gaps_ms) // 2],
                     max_gap_ms=gaps_ms[-1])
        return sent - received, misdelivered

    def measure_resize(self) -> int:
        tunnels = self.select_tunnels()
        return sum(self.ping_during("resize", tunnels, lambda: [
            self.call_pomona("tunnel", "resize", format_name(tunnel), str(tunnel["bandwidth_mbps"] + 1))
            for tunnel in tunnels]))

    def measure_drain(self) -> int:
        transit_counts = collections.Counter(
            router for tunnel in self.call_pomona("tunnel", "list")["tunnels"]
            for router in self.list_transit_routers(tunnel))
        router = transit_counts.most_common(1)[0][0]
        tunnels = self.select_tunnels(lambda tunnel: router in self.list_transit_routers(tunnel))
        return sum(self.ping_during("drain", tunnels, lambda: [
            self.call_pomona(command, "router", router, "--wait") for command in ("drain", "undrain")]))

    def list_transit_routers(self, tunnel: Json) -> set[str]:
        ends = {link[end] for link in self.links if link["name"] in tunnel["path"] for end in "ab"}
        return ends - {tunnel["head_end"], tunnel["tail_end"]}

    def measure_restart(self) -> int:
        return sum(self.ping_during("restart", self.select_tunnels(),
                                    lambda: self.call_pomona("router", "restart", "--all")))

    def list_conduits(self) -> list[str]:
        return sorted({srlg for link in self.links for srlg in link["srlgs"]})

    def select_conduit_tunnels(self, conduit: str) -> list[Json]:
        names = {link["name"] for link in self.links if conduit in link["srlgs"]}
        return self.select_tunnels(lambda tunnel: not names.isdisjoint(tunnel["path"]))

    def measure_conduit_cut(self, conduit: str, tunnels: list[Json], name: str = "cut") -> int:
        _, misdelivered_count = self.ping_during(f"{name} {conduit}", tunnels,
                                                 lambda: self.call_pomona("lab", "cut", "srlg", conduit))
        self.call_pomona("lab", "repair", "srlg", conduit)
        return misdelivered_count

    def list_busiest_conduits(self) -> list[str]:
        srlgs = {link["name"]: link["srlgs"] for link in self.links}
        counts = collections.Counter(srlg for tunnel in self.call_pomona("tunnel", "list")["tunnels"]
                                     for srlg in {srlg for link in tunnel["path"] for srlg in srlgs[link]})
        return [srlg for srlg, _ in counts.most_common(self.arguments.cuts)]

    def measure_cut(self) -> int:
        return sum(self.measure_conduit_cut(conduit, self.select_conduit_tunnels(conduit))
                   for conduit in self.list_busiest_conduits())

    def measure_standby(self) -> int:
        """Protect tunnels of the busiest conduit, switch them twice on request, and then cut the conduit."""
        conduit = self.list_busiest_conduits()[0]
        tunnels = [tunnel for tunnel in self.select_conduit_tunnels(conduit) if subprocess.run(
            [*self.command, "tunnel", "set", format_name(tunnel), "--protection", "standby"],
            capture_output=True, check=False).returncode == 0]
        harmed_count = sum(self.ping_during("switch", tunnels, lambda: [
            self.call_pomona("tunnel", "switch", format_name(tunnel)) for tunnel in 2 * tunnels]))
        return harmed_count + self.measure_conduit_cut(conduit, tunnels, "protected cut")

    def inject_fault(self) -> None:
        conduit = self.generator.choice(self.list_conduits())
        router = self.generator.choice(self.links)[self.generator.choice("ab")]
        mode = self.generator.choice(["signal", "silent", "one_way"])
        disk = self.generator.choice(["kept", "empty"])
        begin, end = self.generator.choice([
            (f"cut srlg {conduit} --mode {mode}", f"repair srlg {conduit}"),
            (f"kill {router}", f"start {router} --disk {disk}"), (f"pause {router}", f"resume {router}")])
        self.call_pomona("lab", *begin.split())
        time.sleep(self.generator.uniform(0, 2))
        self.call_pomona("lab", *end.split())

    def inject_faults(self) -> None:
        for _ in range(self.arguments.faults):
            self.inject_fault()

    def measure_faults(self) -> int:
        return self.ping_during("faults", self.select_tunnels(), self.inject_faults)[1]


def main() -> int:
    measurements = ["resize", "drain", "restart", "cut", "standby", "faults"]
    parser = argparse.ArgumentParser(description=__doc__)
    add_lab_arguments(parser)
    parser.add_argument("--measure", nargs="+", choices=measurements, default=measurements)
    parser.add_argument("--tunnels", type=int, default=20, help="how many tunnels carry packets")
    parser.add_argument("--interval", default="1ms", help="between two packets of one tunnel")
    parser.add_argument("--cuts", type=int, default=5)
    parser.add_argument("--faults", type=int, default=50)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with start_lab(arguments, "up", "--forwarding") as directory:
        run_pomona(arguments, directory, "tunnel", "apply", arguments.workload / "tunnels.csv.gz")
        benchmark = PacketBenchmark(arguments, directory)
        harmed_counts = [getattr(benchmark, f"measure_{name}")() for name in arguments.measure]
        return 1 if any(harmed_counts) else 0


if __name__ == "__main__":
    sys.exit(main())
