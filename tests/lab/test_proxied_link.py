"""A link whose connection passes through a plain TCP proxy."""
import contextlib
import re
import socket
import threading

import pytest

from lab_harness import make_link, make_topology, wait_until


def copy_stream(source, destination):
    with contextlib.suppress(OSError):
        while chunk := source.recv(65536):
            destination.sendall(chunk)
        destination.shutdown(socket.SHUT_WR)


def run_proxy(listener, target_port, connections):
    with contextlib.suppress(OSError):
        while True:
            client, _ = listener.accept()
            server = socket.create_connection(("127.0.0.1", target_port))
            connections += [client, server]
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy_stream, args=(source, destination), daemon=True).start()


@pytest.fixture
def proxied_lab(create_lab):
    """Router a has one link, a_b, which is proxied. b reaches c directly, and over d."""
    lab = create_lab(make_topology([make_link(*ends, delay_us=1000) for ends in ("ab", "bc", "bd", "dc")]))
    config = lab.get_config_path("a").read_text()
    port = re.search(r'\[\[links\]\][^\[]*?address = "127.0.0.1:(\d+)"', config)
    connections = []
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=run_proxy, args=(listener, int(port[1]), connections), daemon=True).start()
        proxy_port = listener.getsockname()[1]
        lab.get_config_path("a").write_text(f"{config[:port.start(1)]}{proxy_port}{config[port.end(1):]}")
        lab.run("lab", "kill", "a")
        lab.run("lab", "start", "a")
        lab.run("check", "--wait")
        assert connections
        yield lab
        listener.shutdown(socket.SHUT_RDWR)
    for connection in connections:
        connection.close()


def test_failure_notice_and_keepalives_pass_through_a_proxy(proxied_lab):
    def get_counter(name):
        return proxied_lab.fetch("a", "status")["counters"][name]

    proxied_lab.add_tunnel("a", "video", "c", 1000)
    proxied_lab.run("lab", "cut", "b_c")
    wait_until(lambda: proxied_lab.fetch("a", "tunnels/video").get("path") == ["a_b", "b_d", "d_c"])
    history = proxied_lab.fetch("a", "tunnels/video")["history"]

    keepalive_count = get_counter("keepalives_sent")
    wait_until(lambda: get_counter("keepalives_sent") > keepalive_count + 12)  # Longer than evidence lasts.
    assert proxied_lab.fetch("a", "tunnels/video")["history"] == history
    assert get_counter("adjacency_losses") == 0
