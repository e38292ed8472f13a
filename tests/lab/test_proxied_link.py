"""A link whose connection passes through a plain TCP proxy."""
import contextlib
import queue
import re
import socket
import threading
import time

import pytest

from lab_harness import make_link, make_topology, wait_until


def receive_chunks(source, chunks, delay_s):
    with contextlib.suppress(OSError):
        while chunk := source.recv(65536):
            chunks.put((time.monotonic() + delay_s, chunk))
    chunks.put(None)


def copy_stream(source, destination, delay_s):
    chunks = queue.SimpleQueue()
    threading.Thread(target=receive_chunks, args=(source, chunks, delay_s), daemon=True).start()
    with contextlib.suppress(OSError):
        for due_time, chunk in iter(chunks.get, None):
            time.sleep(max(0, due_time - time.monotonic()))
            destination.sendall(chunk)
        destination.shutdown(socket.SHUT_WR)


def run_proxy(listener, target_port, connections, delay_s):
    with contextlib.suppress(OSError):
        while True:
            client, _ = listener.accept()
            server = socket.create_connection(("127.0.0.1", target_port))
            connections += [client, server]
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy_stream, args=(source, destination, delay_s), daemon=True).start()


@pytest.fixture
def proxied_lab(create_lab, request):
    """Router a has one link, a_b, which is proxied. b reaches c directly, and over d.

    The parameter is the one-way delay that the proxy adds, in seconds.
    """
    lab = create_lab(make_topology([make_link(*ends, delay_us=1000) for ends in ("ab", "bc", "bd", "dc")]))
    config = lab.get_config_path("a").read_text()
    port = re.search(r'\[\[links\]\][^\[]*?address = "127.0.0.1:(\d+)"', config)
    connections = []
    with socket.create_server(("127.0.0.1", 0)) as listener:
        arguments = (listener, int(port[1]), connections, getattr(request, "param", 0))
        threading.Thread(target=run_proxy, args=arguments, daemon=True).start()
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


@pytest.mark.parametrize("proxied_lab", [0.05], indirect=True)
def test_a_delay_bound_counts_the_delay_of_a_proxy(proxied_lab):
    def get_measured_delays_us():
        links = proxied_lab.fetch("b", "links")["links"] + proxied_lab.fetch("a", "links")["links"]
        return [(link["name"], link["measured_delay_us"]) for link in links if "measured_delay_us" in link]

    wait_until(lambda: len(get_measured_delays_us()) == 2, timeout_s=60)

    assert get_measured_delays_us() == [("a_b", pytest.approx(55_000, abs=5000))] * 2
    result = proxied_lab.run("tunnel", "add", "voice", "--from", "a", "--to", "b", "--bandwidth", "1M",
                             "--max-delay", "10ms", expected_status=None)
    assert "refused (max_delay)" in result.stderr
    proxied_lab.run("check", "--wait")
