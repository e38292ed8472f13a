"""Runs routers from hand-written configuration files, for a script that edits those files."""
import http.client
import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from lab_support import wait_until

TOKEN = "token-0123456789abcdef"
FIRST_PORT = 12000


class Network:
    """Runs one pomonad for each router of `links`."""

    def __init__(self, links):
        self.links = links
        self.names = sorted({link[end] for link in links for end in "ab"})
        self.directory = Path(tempfile.mkdtemp(prefix="network-", dir=os.environ.get("SCRATCH_DIRECTORY")))
        self.processes = {}
        for file_name, secret in (("network.key", "key-0123456789abcdef"), ("admin.token", TOKEN)):
            (self.directory / file_name).write_text(secret + "\n")
            (self.directory / file_name).chmod(0o600)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for name in list(self.processes):
            self.kill_router(name)
        shutil.rmtree(self.directory)

    def get_link_port(self, name):
        return FIRST_PORT + 2 * self.names.index(name) + 1

    def write_config(self, name):
        port = self.get_link_port(name)
        lines = [
            f'name = "{name}"',
            f'data_directory = "{name}"',
            f'listen = "127.0.0.1:{port}"',
            'network_key_file = "network.key"',
            "replicas = []",
            "emulation = true",
            "[api]",
            f'listen = "127.0.0.1:{port - 1}"',
            'admin_token_file = "admin.token"',
        ]
        for link in self.links:
            if name in (link["a"], link["b"]):
                neighbor = link["b"] if link["a"] == name else link["a"]
                address = f"127.0.0.1:{self.get_link_port(neighbor)}"
                fields = {"neighbor": neighbor, "address": address, **link}
                lines += [
                    "[[links]]",
                    *(
                        f"{key} = {json.dumps(value)}"
                        for key, value in fields.items()
                        if key not in ("a", "b")
                    ),
                ]
        (self.directory / f"{name}.toml").write_text("\n".join(lines) + "\n")

    def start_router(self, name):
        self.write_config(name)
        program = Path(sys.argv[1]).resolve().with_name("pomonad")
        with open(self.directory / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                [program, "--config", self.directory / f"{name}.toml"], stderr=log
            )

    def start_routers(self, timeout_s=30):
        for name in self.names:
            self.start_router(name)
        if wait_until(self.is_converged, timeout_s, 0.2) is None:
            raise RuntimeError(
                f"the network has not converged after {timeout_s} s: {self.read_log(self.names[0])[-500:]}"
            )

    def kill_router(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def is_converged(self):
        statuses = [self.get_status(name) for name in self.processes]
        return all(
            status["ready"]
            and status["up_link_count"] == status["link_count"]
            and not status["has_unadvertised_changes"]
            for status in statuses
        )

    def call_api(self, name, method, path, body=None, timeout_s=30):
        connection = http.client.HTTPConnection("127.0.0.1", self.get_link_port(name) - 1, timeout=timeout_s)
        try:
            connection.request(
                method, path, None if body is None else json.dumps(body), {"Authorization": f"Bearer {TOKEN}"}
            )
            response = connection.getresponse()
            payload = response.read()
            return response.status, (
                [json.loads(line) for line in payload.splitlines()]
                if "batches" in path
                else json.loads(payload or "null")
            )
        finally:
            connection.close()

    def get_status(self, name):
        return self.call_api(name, "GET", "/v1/status")[1]

    def add_tunnels(self, head_end, tail_end, count, prefix="t", **fields):
        for start in range(0, count, 500):
            tunnels = [
                {"name": f"{prefix}{index}", "tail_end": tail_end, "bandwidth_mbps": 1, **fields}
                for index in range(start, min(count, start + 500))
            ]
            results = self.call_api(head_end, "POST", "/v1/tunnel-batches", {"tunnels": tunnels})[1]
            if failures := [result for result in results if result.get("status") != 201]:
                raise RuntimeError(f"{len(failures)} tunnels were not created: {failures[0]}")

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()
