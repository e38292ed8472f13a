"""Keepalive datagrams between real processes, and the timers of one link."""
import json
import re
import socket
import time

from lab_harness import make_link, make_topology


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
