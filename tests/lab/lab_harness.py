"""Runs `pomona` and small labs for the tests. conftest.py offers these as fixtures."""
import json
import os
import shutil
import socket
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(os.environ.get("POMONA_BIN", SOURCE_DIRECTORY / "build" / "bin")).resolve()
POMONA = BIN_DIRECTORY / "pomona"
POMONAD = BIN_DIRECTORY / "pomonad"
HAS_SWITCH = os.geteuid() == 0 and shutil.which("ovs-vswitchd", path=os.environ["PATH"] + ":/usr/sbin")

# The tests listen below the kernel's ephemeral ports. POMONA_TEST_PORTS=FIRST-LAST chooses another range.
FIRST_PORT, LAST_PORT = map(int, os.environ.get("POMONA_TEST_PORTS", "27000-31999").split("-"))
PORT_BLOCK_SIZE = 50


def run_pomona(*arguments, expected_status=0, timeout_s=180, **options):
    """Return the completed process. Fails unless its status is `expected_status`; None accepts any."""
    result = subprocess.run([POMONA, *map(str, arguments)], capture_output=True, text=True, timeout=timeout_s,
                            **options)
    assert expected_status in (None, result.returncode), (
        f"pomona {arguments} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result


def wait_until(get_value, timeout_s=30, description=""):
    """Return the first true result of `get_value`."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timed out after {timeout_s} s: {description or get_value}"
        time.sleep(0.02)
    return value


def make_link(a, b, **fields):
    """Return the link "A_B" of 10 Gbit/s."""
    return {"name": f"{a}_{b}", "a": a, "b": b, "capacity_mbps": 10000, **fields}


def make_topology(links):
    """Return the topology of `links` and the routers that they join."""
    names = dict.fromkeys(link[end] for link in links for end in "ab")
    return {"name": "test", "routers": [{"name": name} for name in names], "links": links}


def make_ring(router_count=4, **link_fields):
    """Return the routers r0, r1, ... with the links r0_r1, r1_r2, ... and one from the last router to r0."""
    return make_topology([make_link(f"r{index}", f"r{(index + 1) % router_count}", **link_fields)
                          for index in range(router_count)])


def write_workload(directory, topology, tunnels=(), events=()):
    """`tunnels` are tuples (name, head_end, tail_end, bandwidth_mbps). Returns `directory`."""
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "topology.json").write_text(json.dumps(topology))
    rows = [("name", "head_end", "tail_end", "bandwidth_mbps"), *tunnels]
    (directory / "tunnels.csv").write_text("".join(",".join(map(str, row)) + "\n" for row in rows))
    (directory / "events.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events))
    return directory


def is_port_free(port):
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


def reserve_port_block():
    """Return a socket that reserves a free block of ports against other test processes, and its first port.

    The socket is bound to the block's last port, so PORT_BLOCK_SIZE - 1 ports are usable.
    """
    for first_port in range(FIRST_PORT, LAST_PORT + 2 - PORT_BLOCK_SIZE, PORT_BLOCK_SIZE):
        last_port = first_port + PORT_BLOCK_SIZE - 1
        reservation = socket.socket()
        try:
            reservation.bind(("127.0.0.1", last_port))
            if all(map(is_port_free, range(first_port, last_port))):
                return reservation, first_port
        except OSError:
            pass
        reservation.close()
    raise RuntimeError(f"no block of {PORT_BLOCK_SIZE} ports is free from {FIRST_PORT} to {LAST_PORT}")


class Lab:
    """A lab directory, with ports for up to 24 routers."""

    def __init__(self, directory, base_port):
        self.directory = directory
        self.base_port = base_port

    def run(self, *arguments, **options):
        """Run `pomona --lab DIRECTORY ARGUMENTS`, with the options of run_pomona."""
        return run_pomona("--lab", self.directory, *arguments, **options)

    def run_json(self, *arguments, **options):
        return json.loads(self.run("--json", *arguments, **options).stdout)

    def write_topology(self, topology):
        path = self.directory.with_name(self.directory.name + "-topology.json")
        path.write_text(json.dumps(topology))
        return path

    def start(self, topology, *arguments, **options):
        """Run `lab up`."""
        return self.run("lab", "up", self.write_topology(topology), "--base-port", self.base_port, *arguments,
                        **options)

    def read_inventory(self):
        return json.loads((self.directory / "inventory.json").read_text())

    def get_router(self, router):
        """Return the entry of the inventory: name, api, pid and data_dir."""
        return next(entry for entry in self.read_inventory()["routers"] if entry["name"] == router)

    def get_config_path(self, router):
        return self.directory / "routers" / router / "pomonad.toml"

    def read_log(self, router):
        return self.get_config_path(router).with_suffix(".log").read_text()

    def call_api(self, router, method, path, body=None, headers=None):
        """Return the HTTP status and the body, decoded if it is JSON. Raises OSError without an answer."""
        inventory = self.read_inventory()
        request = urllib.request.Request(
            self.get_router(router)["api"] + path, None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {inventory['token']}", "Content-Type": "application/json",
             **(headers or {})}, method=method)
        handlers = [urllib.request.ProxyHandler({})]
        if inventory.get("ca_file"):
            context = ssl.create_default_context(cafile=self.directory / inventory["ca_file"])
            handlers.append(urllib.request.HTTPSHandler(context=context))
        try:
            response = urllib.request.build_opener(*handlers).open(request, timeout=30)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            text = response.read().decode()
            is_json = response.headers.get_content_type() == "application/json"
            return response.status, json.loads(text) if is_json and text else text

    def fetch(self, router, resource):
        """Return the body of GET /v1/RESOURCE, which must succeed."""
        status, body = self.call_api(router, "GET", f"/v1/{resource}")
        assert status == 200, f"{router}: GET /v1/{resource} returned {status}: {body}"
        return body

    def fetch_link(self, router, link):
        return next(entry for entry in self.fetch(router, "links")["links"] if entry["name"] == link)

    def add_tunnel(self, head_end, name, tail_end, bandwidth_mbps, **fields):
        """Return the tunnel, which must come up."""
        status, body = self.call_api(head_end, "PUT", f"/v1/tunnels/{name}",
                                     {"tail_end": tail_end, "bandwidth_mbps": bandwidth_mbps, **fields})
        assert status in (200, 201), f"{head_end}/{name}: {status}: {body}"
        return body

    def is_ready(self, router):
        try:
            return self.fetch(router, "status")["ready"]
        except OSError:
            return False

    def wait_until_ready(self, router):
        wait_until(lambda: self.is_ready(router), description=f"{router} is ready")

    def list_process_ids(self):
        """Return the live processes whose command line names this lab, whatever the lab has recorded."""
        process_ids = []
        for command_line in Path("/proc").glob("[0-9]*/cmdline"):
            try:
                if f"{self.directory}/routers/".encode() in command_line.read_bytes():
                    process_ids.append(int(command_line.parent.name))
            except OSError:
                pass  # The process has exited.
        return sorted(process_ids)
