"""Keepalive datagrams between real processes, and the timers of one link."""
import contextlib
import ctypes
import json
import os
import re
import signal
import socket
import time
from pathlib import Path

import pytest
from lab_harness import make_link, make_topology, wait_until

PTRACE_DETACH = 17
PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207


@contextlib.contextmanager
def stall_main_thread(process_id):
    """Stop the event loop, but no other thread, as a long wait for a core does."""
    ptrace = ctypes.CDLL(None).ptrace
    if ptrace(PTRACE_SEIZE, process_id, None, None) != 0:
        pytest.skip("needs the right to trace a router")
    ptrace(PTRACE_INTERRUPT, process_id, None, None)
    os.waitpid(process_id, 0)
    try:
        yield
    finally:
        ptrace(PTRACE_DETACH, process_id, None, None)


@pytest.mark.parametrize("timers", [{}, {"keepalive_interval_ms": 100, "hold_time_ms": 400}])
def test_adjacency_outlasts_a_stall_of_the_event_loop_but_not_a_hang(create_lab, timers):
    lab = create_lab(make_topology([make_link("a", "b", **timers), make_link("b", "c", **timers)]))
    process_id = next(process_id for process_id in lab.list_process_ids()
                      if str(lab.get_config_path("b")) in Path(f"/proc/{process_id}/cmdline").read_text())
    time.sleep(1)

    with stall_main_thread(process_id):
        time.sleep(2)
    time.sleep(1)
    assert [lab.fetch(router, "status")["counters"]["adjacency_losses"] for router in "abc"] == [0, 0, 0]

    with stall_main_thread(process_id):
        wait_until(lambda: lab.fetch("a", "status")["counters"]["adjacency_losses"] == 1, timeout_s=10)


@pytest.mark.parametrize("router", ["b", "c"])
def test_tunnel_reads_down_within_two_seconds_of_a_hang(create_lab, router):
    lab = create_lab(make_topology([make_link("a", "b"), make_link("b", "c")]))
    lab.add_tunnel("a", "t", "c", 10)
    wait_until(lambda: lab.fetch("b", "status")["counters"]["relayed_links"] == 2)

    for phase_s in (0.3, 0.37, 0.44):  # The loop hangs at different points of its sleep.
        wait_until(lambda: lab.fetch("a", "tunnels/t")["state"] == "up")
        time.sleep(phase_s)
        with stall_main_thread(lab.get_router(router)["pid"]):
            time.sleep(2)
            assert lab.fetch("a", "tunnels/t")["state"] == "down"


def test_thread_keeps_its_ticks_while_its_process_is_mostly_stopped(create_lab):
    lab = create_lab(make_topology([make_link("a", "b")]))
    process_id = lab.get_router("b")["pid"]

    def is_relayed_after_pause():
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(0.19)
        os.kill(process_id, signal.SIGCONT)
        time.sleep(0.01)
        return lab.fetch("a", "status")["counters"]["relayed_links"] == 1

    # A link stays relayed for at most 500 ms after each datagram of the neighbor's thread.
    wait_until(lambda: lab.fetch("a", "status")["counters"]["relayed_links"] == 1)
    assert any(all(is_relayed_after_pause() for _ in range(8)) for _ in range(30))


def test_long_link_keeps_its_adjacency_under_packet_loss(create_lab):
    lab = create_lab(make_topology([make_link("a", "b", delay_us=150_000)]))
    time.sleep(2)
    for router in "ab":
        path = lab.get_config_path(router)
        path.write_text(path.read_text().replace("[[links]]", "[[links]]\nemulated_loss_percent = 3"))
        lab.call_api(router, "POST", "/v1/reload")
    before = lab.fetch("a", "status")["counters"]
    time.sleep(10)
    after = lab.fetch("a", "status")["counters"]

    assert after["adjacency_losses"] == before["adjacency_losses"]
    assert after["datagrams_sent"] - before["datagrams_sent"] > 25
    assert after["datagrams_rejected"] == 0


def test_timers_of_a_link_reach_its_routers_and_the_export(create_lab, tmp_path):
    timers = {"keepalive_interval_ms": 100, "hold_time_ms": 600}
    lab = create_lab(make_topology([make_link("a", "b", **timers), make_link("b", "c")]), "--loss", "0.01")

    assert "emulated_loss_percent = 0.01" in lab.get_config_path("a").read_text()
    assert lab.fetch_link("b", "a_b").items() >= timers.items()
    assert "hold_time_ms" not in lab.fetch_link("b", "b_c")
    lab.run("export", tmp_path / "backup")
    links = json.loads((tmp_path / "backup/topology.json").read_text())["links"]
    assert [link.get("hold_time_ms") for link in links] == [600, None]


def test_router_names_a_udp_port_that_is_in_use(create_lab):
    lab = create_lab(make_topology([make_link("a", "b")]))
    port = int(re.search(r'listen = "127.0.0.1:(\d+)"', lab.get_config_path("a").read_text())[1])
    lab.run("lab", "kill", "a")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as other:
        other.bind(("127.0.0.1", port))
        lab.run("lab", "start", "a", expected_status=1)
    assert f"127.0.0.1:{port} with UDP: Address already in use" in lab.read_log("a")
