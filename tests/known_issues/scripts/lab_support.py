"""Starts a temporary Pomona lab and calls its API. Every script in this directory imports this module.

A script takes the path of the pomona binary as its first argument. BASE_PORT and SCRATCH_DIRECTORY in the
environment override the first port and the parent directory of the lab.
"""
import collections
import http.client
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path


def make_link(a, b, name=None, **fields):
    return {"name": name or f"{a}_{b}", "a": a, "b": b, "capacity_mbps": 100_000, **fields}


def make_topology(links):
    router_names = sorted({link[end] for link in links for end in "ab"})
    return {"name": "stress", "routers": [{"name": name} for name in router_names], "links": links}


def get_integer_argument(index, default):
    return int(sys.argv[index]) if len(sys.argv) > index else default


def wait_until(predicate, timeout_s, interval_s=0.05):
    """Return the seconds until predicate() was true, or None after timeout_s."""
    start_time = time.monotonic()
    while time.monotonic() - start_time < timeout_s:
        try:
            if predicate():
                return time.monotonic() - start_time
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(interval_s)
    return None


class Lab:
    def __init__(self, topology, base_port, up_options=()):
        self.binary = os.path.abspath(sys.argv[1])
        self.directory = Path(tempfile.mkdtemp(prefix="lab-", dir=os.environ.get("SCRATCH_DIRECTORY")))
        self.topology = topology
        self.up_options = [
            "--base-port",
            os.environ.get("BASE_PORT", str(base_port)),
            "--timeout",
            "60",
            *up_options,
        ]

    def __enter__(self):
        try:
            self.up_output = self.run_cli(
                "lab", "up", self.write_topology(self.topology), *self.up_options, check=True
            ).stdout
        except BaseException:
            self.__exit__()
            raise
        self.read_inventory()
        return self

    def __exit__(self, *exception):
        self.run_cli("lab", "down")
        if not os.environ.get("KEEP_LAB_DIRECTORY"):
            shutil.rmtree(self.directory)

    def write_topology(self, topology, file_name="input.json"):
        (self.directory / file_name).write_text(json.dumps(topology))
        return str(self.directory / file_name)

    def read_inventory(self):
        inventory = json.loads((self.directory / "inventory.json").read_text())
        self.token = inventory["token"]
        self.routers = {router["name"]: router for router in inventory["routers"]}

    def make_command(self, *arguments):
        return [self.binary, "--lab", str(self.directory), *map(str, arguments)]

    def run_cli(self, *arguments, check=False, **options):
        result = subprocess.run(self.make_command(*arguments), capture_output=True, text=True, **options)
        if check and result.returncode != 0:
            raise RuntimeError(
                f"pomona {arguments} exited with {result.returncode}: {result.stdout}{result.stderr}"
            )
        return result

    def get_port(self, router):
        return int(self.routers[router]["api"].rsplit(":", 1)[1])

    def send_request(self, router, method, path, body=None, timeout_s=60):
        connection = http.client.HTTPConnection("127.0.0.1", self.get_port(router), timeout=timeout_s)
        try:
            payload = (
                body if body is None or isinstance(body, bytes) else json.dumps(body, separators=(",", ":"))
            )
            connection.request(method, path, payload, {"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def call_api(self, router, method, path, body=None, timeout_s=60):
        status, payload = self.send_request(router, method, path, body, timeout_s)
        return status, json.loads(payload or "null")

    def get_status(self, router):
        return self.call_api(router, "GET", "/v1/status")[1]

    def put_tunnels(self, router, tunnels, batch_size=2000):
        """Return a Counter of the HTTP status of each tunnel."""
        statuses = collections.Counter()
        for index in range(0, len(tunnels), batch_size):
            status, payload = self.send_request(
                router, "POST", "/v1/tunnel-batches", {"tunnels": tunnels[index:index + batch_size]}
            )
            if status != 200:
                raise RuntimeError(f"the batch at index {index} got {status}: {payload[:300]}")
            statuses.update(json.loads(line)["status"] for line in payload.splitlines())
        return statuses

    def count_adjacency_losses(self, routers=None):
        return {
            name: count
            for name in routers or self.routers
            if (count := self.get_status(name)["counters"]["adjacency_losses"])
        }

    def get_memory_mib(self, router, field="VmRSS"):
        lines = Path(f"/proc/{self.routers[router]['pid']}/status").read_text().splitlines()
        return next(int(line.split()[1]) // 1024 for line in lines if line.startswith(field))

    def get_cpu_seconds(self, router):
        fields = Path(f"/proc/{self.routers[router]['pid']}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def read_log(self, router):
        return (self.directory / "routers" / router / "pomonad.log").read_text()


class PingMonitor:
    """Measures the longest GET /v1/ping of a router, which is the longest stall of its event loop."""

    def __init__(self, lab, router):
        self.lab, self.router, self.max_latency_s, self.stop_event = lab, router, 0.0, threading.Event()
        self.thread = threading.Thread(target=self.send_pings)

    def send_pings(self):
        while not self.stop_event.wait(0.02):
            start_time = time.monotonic()
            try:
                self.lab.send_request(self.router, "GET", "/v1/ping")
            except (OSError, http.client.HTTPException):
                pass
            self.max_latency_s = max(self.max_latency_s, time.monotonic() - start_time)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *exception):
        self.stop_event.set()
        self.thread.join()
