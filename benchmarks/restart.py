#!/usr/bin/python3
"""Time `router restart --all` under churn, and check that no tunnel and no write was harmed.

Prints one JSON object. The exit status is 1 after any harm. With --new-pomonad, the run is an upgrade.
"""
from __future__ import annotations

import argparse
import collections
import json
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

from running_lab import Json, RunningLab, add_lab_arguments, print_result, run_pomona, start_lab

TunnelKey = tuple[str, str]
RETRY_DELAY_S = 0.05


class Churn:
    """Adds, resizes and deletes tunnels as `workload generate` does. It repeats an unanswered write."""

    def __init__(self, lab: RunningLab, tunnels: dict[TunnelKey, Json]) -> None:
        self.lab = lab
        self.tunnels = list(tunnels.values())
        self.keys = random.Random(1).sample(list(tunnels), len(tunnels))
        self.expected_mbps: dict[TunnelKey, int | None] = {}  # None after a deletion.
        self.outcomes: collections.Counter[str] = collections.Counter()
        self.is_done = threading.Event()

    def send_write(self, key: TunnelKey, method: str, body: Json | None) -> bool:
        while True:
            connection = self.lab.open_connection(key[0])
            try:
                text = json.dumps(body) if body else None
                connection.request(method, f"/v1/tunnels/{key[1]}", text, self.lab.headers)
                outcome = str(connection.getresponse().status)
            except OSError as error:
                outcome = type(error).__name__
            finally:
                connection.close()
            self.outcomes[outcome] += 1
            if outcome.isdigit() and outcome != "503":
                return outcome != "409"
            time.sleep(RETRY_DELAY_S)

    def write_tunnels(self, seed: int, interval_s: float) -> None:
        generator = random.Random(seed)
        while self.keys and not self.is_done.wait(generator.expovariate(1 / interval_s)):
            model = generator.choice(self.tunnels)
            method = generator.choice(["PUT", "PUT", "DELETE", "DELETE", "PATCH"])
            body: Json | None = None if method == "DELETE" else {"bandwidth_mbps": model["bandwidth_mbps"]}
            key = self.keys.pop()
            if body and method == "PUT":
                key = (model["head_end"], f"churn-{key[1]}")
                body["tail_end"] = model["tail_end"]
            if self.send_write(key, method, body):
                self.expected_mbps[key] = body["bandwidth_mbps"] if body else None


def call_pomona(arguments: argparse.Namespace, directory: Path, *command: str) -> Any:
    result = subprocess.run([arguments.pomona, "--lab", directory, "--json", *command], check=False,
                            stdout=subprocess.PIPE)
    return json.loads(result.stdout)


def list_tunnels(arguments: argparse.Namespace, directory: Path) -> dict[TunnelKey, Json]:
    tunnels = call_pomona(arguments, directory, "tunnel", "list")["tunnels"]
    return {(tunnel["head_end"], tunnel["name"]): tunnel for tunnel in tunnels}


def measure_restart(arguments: argparse.Namespace, directory: Path) -> bool:
    """Return whether the restart was harmless."""
    before = list_tunnels(arguments, directory)
    churn = Churn(RunningLab(directory), before)
    writer_count = 8
    writers = [threading.Thread(target=churn.write_tunnels, args=(seed, writer_count / arguments.churn))
               for seed in range(writer_count)]
    for writer in writers:
        writer.start()
    started_at = time.monotonic()
    run = call_pomona(arguments, directory, "router", "restart", "--all")
    duration_s = time.monotonic() - started_at
    churn.is_done.set()
    for writer in writers:
        writer.join()
    after = list_tunnels(arguments, directory)
    changed_count = sum(after[key]["path_changed_unix_us"] != tunnel["path_changed_unix_us"]
                        for key, tunnel in before.items() if key not in churn.expected_mbps)
    lost_count = sum(after.get(key, {}).get("bandwidth_mbps") != mbps
                     for key, mbps in churn.expected_mbps.items())
    durations_ms = sorted(entry["duration_ms"] for entry in run["restarted"]) or [0]
    print_result("restart_all", router_count=len(run["restarted"]), duration_s=duration_s,
                 median_router_ms=durations_ms[len(durations_ms) // 2], max_router_ms=durations_ms[-1],
                 stop_cause=run["stop_cause"], changed_paths=changed_count, lost_writes=lost_count,
                 write_outcomes=churn.outcomes)
    run_pomona(arguments, directory, "check", "--wait")
    return not (run["stop_cause"] or changed_count or lost_count)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_lab_arguments(parser)
    parser.add_argument("--churn", type=float, default=20, help="writes a second")
    parser.add_argument("--new-pomonad", type=Path, help="the program that replaces the one beside --pomona")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as installation:
        daemon = Path(shutil.copy(Path(arguments.pomona).with_name("pomonad"), installation))
        arguments.pomona = shutil.copy(arguments.pomona, installation)
        with start_lab(arguments, "up") as directory:
            call_pomona(arguments, directory, "tunnel", "apply", str(arguments.workload / "tunnels.csv.gz"))
            run_pomona(arguments, directory, "check", "--wait")
            if arguments.new_pomonad:
                daemon.unlink()
                shutil.copy(arguments.new_pomonad, daemon)
            return 0 if measure_restart(arguments, directory) else 1


if __name__ == "__main__":
    sys.exit(main())
