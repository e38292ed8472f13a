"""Helpers for the scripts in this directory: a shaping TCP proxy, configuration edits and the exit status."""
import contextlib
import os
import queue
import re
import socket
import sys
import threading
import time

IS_CONTROL = bool(os.environ.get("CONTROL"))
# Differs from the routers' address, so that they treat the link like one between two machines.
PROXY_HOST = "127.0.0.2"


class Shaper:
    """One direction of a bottleneck: a FIFO queue with a bit rate. rate_kbit_per_s = None is unlimited."""

    def __init__(self, rate_kbit_per_s=None):
        self.rate_kbit_per_s, self.idle_time, self.lock = rate_kbit_per_s, 0.0, threading.Lock()

    def get_chunk_bytes(self):
        return min(65536, self.rate_kbit_per_s or 65536)  # 8 ms of data.

    def schedule_chunk(self, byte_count):
        """Return the time at which the last byte of the chunk has been transmitted."""
        with self.lock:
            duration_s = byte_count * 8 / (1000 * self.rate_kbit_per_s) if self.rate_kbit_per_s else 0.0
            self.idle_time = max(self.idle_time, time.monotonic()) + duration_s
            return self.idle_time


class Proxy:
    """A loopback TCP proxy with one Shaper for each direction and a one-way delay."""

    def __init__(
        self, listen_port, target_port, shapers=None, delay_s=0.0, connect_delay_s=0.0, host=PROXY_HOST
    ):
        self.listener = socket.create_server((host, listen_port))
        self.host, self.port, self.target_port = host, listen_port, target_port
        self.shapers, self.delay_s, self.connect_delay_s = (
            shapers or (Shaper(), Shaper()),
            delay_s,
            connect_delay_s,
        )
        self.sockets = []
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            try:
                client, _ = self.listener.accept()
            except OSError:
                return
            threading.Thread(target=self.connect_target, args=(client,), daemon=True).start()

    def connect_target(self, client):
        time.sleep(self.connect_delay_s)
        try:
            server = socket.create_connection(("127.0.0.1", self.target_port), source_address=(self.host, 0))
        except OSError:
            client.close()
            return
        self.sockets += [client, server]
        for source, destination, shaper in (
            (client, server, self.shapers[0]),
            (server, client, self.shapers[1]),
        ):
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            chunks = queue.SimpleQueue()
            threading.Thread(target=self.read_chunks, args=(source, shaper, chunks), daemon=True).start()
            threading.Thread(target=self.write_chunks, args=(destination, chunks), daemon=True).start()

    def read_chunks(self, source, shaper, chunks):
        with contextlib.suppress(OSError):
            while chunk := source.recv(shaper.get_chunk_bytes()):
                transmitted_time = shaper.schedule_chunk(len(chunk))
                chunks.put((transmitted_time + self.delay_s, chunk))
                time.sleep(max(0.0, transmitted_time - 0.016 - time.monotonic()))
        chunks.put((time.monotonic() + self.delay_s, b""))

    def write_chunks(self, destination, chunks):
        with contextlib.suppress(OSError):
            while True:
                due_time, chunk = chunks.get()
                time.sleep(max(0.0, due_time - time.monotonic()))
                if not chunk:
                    break
                destination.sendall(chunk)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def reset_connections(self):
        sockets, self.sockets = self.sockets, []
        for connection in sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def get_config_path(lab, router):
    return lab.directory / "routers" / router / "pomonad.toml"


def set_link_address(lab, router, link_name, address):
    """Edit the address of one link in the configuration of `router`. It applies to the next connection after
    a reload."""
    path = get_config_path(lab, router)
    sections = re.split(r"(?m)^(?=\[\[)", path.read_text())
    path.write_text(
        "".join(
            (
                re.sub(r'address = "[^"]*"', f'address = "{address}"', section)
                if section.startswith("[[links]]") and f'name = "{link_name}"' in section
                else section
            )
            for section in sections
        )
    )


def reload_router(lab, router):
    status, body = lab.call_api(router, "POST", "/v1/reload")
    if status >= 300:
        raise RuntimeError(f"the reload of {router} got {status}: {body}")


def set_link_emulation(lab, router, link_name, state):
    status, body = lab.call_api(router, "PUT", f"/v1/links/{link_name}/emulation", {"state": state})
    if status >= 300:
        raise RuntimeError(f"setting {link_name} to {state} at {router} got {status}: {body}")


def insert_proxies(lab, proxy_options_by_link, first_port):
    """Move each named link onto a Proxy with these options, which costs it one adjacency loss. Return the
    proxies by link."""
    proxies, links_by_dialer = {}, {}
    for link in lab.topology["links"]:
        if link["name"] in proxy_options_by_link:
            dialer, acceptor = sorted((link["a"], link["b"]))
            proxy = Proxy(
                first_port + len(proxies), lab.get_port(acceptor) + 1, **proxy_options_by_link[link["name"]]
            )
            proxies[link["name"]] = proxy
            set_link_address(lab, dialer, link["name"], f"{proxy.host}:{proxy.port}")
            links_by_dialer.setdefault(dialer, []).append(link["name"])
    for dialer, link_names in links_by_dialer.items():
        reload_router(lab, dialer)
        for link_name in link_names:
            set_link_emulation(lab, dialer, link_name, "signal")
            set_link_emulation(lab, dialer, link_name, "up")
    return proxies


def get_first_free_port(lab):
    return max(lab.get_port(router) for router in lab.routers) + 2


def get_counter(lab, router, name):
    return lab.get_status(router)["counters"][name]


def is_link_up(lab, router, link_name):
    links = lab.call_api(router, "GET", "/v1/links?reservations=false")[1]["links"]
    return any(link["name"] == link_name and link["state"] == "up" for link in links)


def exit_with_verdict(run_scenario):
    """Exit with the status that run_scenario() returns, or with 2 if its set-up raises an error."""
    try:
        status = run_scenario()
    except (RuntimeError, OSError) as error:
        print(f"set-up failed: {error}")
        status = 2
    sys.exit(status)
