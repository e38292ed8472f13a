"""A minimal client for the routers of a lab, which shares no code with the lab's own driver."""
from __future__ import annotations

import argparse
import contextlib
import json
import resource
import select
import subprocess
import tempfile
import time
from collections.abc import Iterator, Mapping
from http.client import HTTPConnection, HTTPResponse
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

Json = dict[str, Any]

TIMEOUT_S = 60


def decode_reply(router: str, response: HTTPResponse) -> Any:
    body = response.read()
    if response.status >= 300:
        raise RuntimeError(f"router {router} replied with status {response.status}: {body!r}")
    return json.loads(body) if body else None


class RunningLab:
    """Holds one open API connection for each router, so that no measurement includes a handshake."""

    def __init__(self, directory: Path) -> None:
        inventory = json.loads((directory / "inventory.json").read_text())
        self.authorization = f"Bearer {inventory['token']}"
        self.headers = {"Authorization": self.authorization}
        self.routers: dict[str, Json] = {router["name"]: router for router in inventory["routers"]}
        self.links: list[Json] = json.loads((directory / "topology.json").read_text())["links"]
        descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
        self.connections = {name: self.open_connection(name) for name in self.routers}
        for router in self.routers:
            self.query_router(router, "/v1/ping")

    def open_connection(self, router: str) -> HTTPConnection:
        return HTTPConnection(urlsplit(self.routers[router]["api"]).netloc, timeout=TIMEOUT_S)

    def read_reply(self, router: str) -> Any:
        return decode_reply(router, self.connections[router].getresponse())

    def query_router(self, router: str, path: str) -> Any:
        self.connections[router].request("GET", path, headers=self.headers)
        return self.read_reply(router)

    def query_routers(self, path: str) -> dict[str, Any]:
        return self.time_query(path)[1]

    def time_query(self, path: str) -> tuple[float, dict[str, Any]]:
        """Query all routers at once; return the seconds until the last reply began, and the replies."""
        # HTTPConnection.request needs longer to encode the requests than the routers need to answer them.
        request = f"GET {path} HTTP/1.1\r\nHost: lab\r\nAuthorization: {self.authorization}\r\n\r\n".encode()
        with select.epoll() as poller:
            for connection in self.connections.values():
                poller.register(connection.sock, select.EPOLLIN | select.EPOLLONESHOT)
            started_at = time.time()
            for connection in self.connections.values():
                connection.sock.sendall(request)
            pending_count = len(self.connections)
            while pending_count:
                events = poller.poll(TIMEOUT_S)
                if not events:
                    raise TimeoutError(f"{pending_count} routers did not answer {path} in {TIMEOUT_S} s")
                pending_count -= len(events)
            duration_s = time.time() - started_at
        replies = {}
        for router, connection in self.connections.items():
            response = HTTPResponse(connection.sock)
            response.begin()
            replies[router] = decode_reply(router, response)
        return duration_s, replies

    def send_updates(self, path: str, bodies_by_router: Mapping[str, Json]) -> float:
        """Send each PUT without waiting for its reply; return the Unix time just before the first."""
        encoded_bodies = {router: json.dumps(body).encode() for router, body in bodies_by_router.items()}
        started_at = time.time()
        for router, body in encoded_bodies.items():
            self.connections[router].request("PUT", path, body, self.headers)
        return started_at

    def put_updates(self, path: str, bodies_by_router: Mapping[str, Json]) -> float:
        """Like send_updates, and wait for the replies."""
        started_at = self.send_updates(path, bodies_by_router)
        for router in bodies_by_router:
            self.read_reply(router)
        return started_at

    def find_srlg_links(self, srlg: str) -> list[Json]:
        links = [link for link in self.links if srlg in link["srlgs"]]
        if not links:
            raise ValueError(f"no link belongs to the SRLG {srlg}")
        return links


def make_emulation_bodies(links: list[Json], state: str) -> dict[str, Json]:
    """Return the body of PUT /v1/emulation for each router at an end of `links`."""
    bodies: dict[str, Json] = {}
    for link in links:
        for router in (link["a"], link["b"]):
            bodies.setdefault(router, {"links": []})["links"].append({"link": link["name"], "state": state})
    return bodies


def add_lab_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("workload", type=Path)
    parser.add_argument("--pomona", default="build/bin/pomona")
    parser.add_argument("--base-port", default="10000")


def run_pomona(arguments: argparse.Namespace, directory: Path, *command: str | Path) -> None:
    subprocess.run([arguments.pomona, "--lab", directory, *command], check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def start_lab(arguments: argparse.Namespace, subcommand: str, *options: str) -> Iterator[Path]:
    """Run `lab SUBCOMMAND` on the workload in a new directory, and stop its routers on exit."""
    with tempfile.TemporaryDirectory() as directory:
        try:
            run_pomona(arguments, Path(directory), "lab", subcommand, arguments.workload,
                       "--base-port", arguments.base_port, *options)
            yield Path(directory)
        finally:
            run_pomona(arguments, Path(directory), "lab", "down")


def print_result(measurement: str, **fields: object) -> None:
    rounded = {key: round(value, 2) if isinstance(value, float) else value for key, value in fields.items()}
    print(json.dumps({"measurement": measurement, **rounded}), flush=True)
