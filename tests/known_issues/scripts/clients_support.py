"""Helpers of the scripts in this directory: the exit status convention, a topology, and an HTTP proxy."""
import contextlib
import json
import os
import socket
import sys
import threading
import traceback

from lab_support import make_link, make_topology

IS_CONTROL = os.environ.get("CONTROL") == "1"


def run_case(has_bug):
    """Exit with 1 if has_bug() is true, with 0 if it is false, and with 2 if it raises an exception."""
    try:
        result = has_bug()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("FAIL" if result else "PASS")
    sys.exit(1 if result else 0)


def require(condition, message):
    if not condition:
        raise RuntimeError(f"set-up failed: {message}")


def make_diamond(capacity_mbps=10_000):
    """Two paths from a to d: ab, bd (metric 10 each) and ac, cd (20 each). Link NAME has the SRLG
    duct-NAME."""
    return make_topology(
        [
            make_link(
                name[0], name[1], name, capacity_mbps=capacity_mbps, metric=metric, srlgs=[f"duct-{name}"]
            )
            for name, metric in (("ab", 10), ("bd", 10), ("ac", 20), ("cd", 20))
        ]
    )


class ResponseDroppingProxy:
    """Forwards TCP connections to target_port. If should_drop(request_bytes) is true, it forwards the
    request, waits for the response, and closes the client's connection instead of delivering the response."""

    def __init__(self, target_port, should_drop):
        self.target_port, self.should_drop = target_port, should_drop
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            drop_event = threading.Event()
            threading.Thread(
                target=self.copy_requests, args=(client, server, drop_event), daemon=True
            ).start()
            threading.Thread(
                target=self.copy_responses, args=(client, server, drop_event), daemon=True
            ).start()

    def copy_requests(self, client, server, drop_event):
        with contextlib.suppress(OSError):
            while chunk := client.recv(65536):
                if self.should_drop(chunk):
                    drop_event.set()
                server.sendall(chunk)
            server.shutdown(socket.SHUT_WR)

    def copy_responses(self, client, server, drop_event):
        with contextlib.suppress(OSError):
            while (chunk := server.recv(65536)) and not drop_event.is_set():
                client.sendall(chunk)
        with contextlib.suppress(OSError):
            client.shutdown(socket.SHUT_RDWR)


def write_proxied_inventory(lab, ports_by_router):
    """Return the path of an inventory in which the given routers have other API ports."""
    routers = [
        {"name": name, "api": f"http://127.0.0.1:{ports_by_router.get(name, lab.get_port(name))}"}
        for name in lab.routers
    ]
    path = lab.directory / "proxied-inventory.json"
    path.write_text(json.dumps({"token": lab.token, "routers": routers}))
    path.chmod(0o600)
    return str(path)
