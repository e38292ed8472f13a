"""Real packets over a private Open vSwitch: `lab up --forwarding`, `pomona forward` and `lab ping`."""
import itertools
import json
import os
import re
import shutil
import signal
import subprocess

import pytest

from lab_harness import POMONA, SOURCE_DIRECTORY, make_link, make_ring, make_topology, run_pomona, wait_until
from switch_harness import (SwitchProcesses, dump_flows, list_labels, list_switch_processes, needs_switch,
                            run_in_switch, start_video_lab)

PACKET_COUNT = 1500


@pytest.fixture
def lab(create_lab):
    return start_video_lab(create_lab)


@pytest.fixture
def processes(lab):
    with SwitchProcesses(lab) as processes:
        yield processes


def wait_until_bridges_equal_tables(lab):
    for index in range(4):
        def has_table(index=index):
            entries = lab.fetch(f"r{index}", "forwarding")["entries"]
            return list_labels(lab, index) == sorted({entry["in_label"] for entry in entries} - {0})
        wait_until(has_table, description=f"the bridge of r{index} equals its table")


def ping_during(lab, run_action):
    """Return the result of a ping of 1,000 packets a second, during which `run_action` runs."""
    command = [POMONA, "--lab", lab.directory, "--json", "lab", "ping", "r0/video", "--interval", "1ms"]
    with subprocess.Popen([*command, "--count", "60000"], stdout=subprocess.PIPE) as ping:
        try:
            wait_until(lambda: re.search(r"n_packets=\d\d.*priority=65535", dump_flows(lab, 0, "table=1")))
            run_action()
            lab.run("lab", "ping", "r0/video", "--count", 300, "--interval", "1ms")
        finally:
            ping.send_signal(signal.SIGINT)
        return json.loads(ping.communicate(timeout=30)[0])


@needs_switch
def test_a_resize_and_a_drain_lose_no_packet(lab):
    def resize_and_drain():
        for bandwidth in ("2G", "3G", "1G"):
            lab.run("tunnel", "resize", "r0/video", bandwidth)
        lab.run("drain", "router", "r1", "--wait")
        assert lab.fetch("r0", "tunnels/video")["path"] == ["r3_r0", "r2_r3"]
        wait_until_bridges_equal_tables(lab)
    result = ping_during(lab, resize_and_drain)
    assert result["sent"] == result["received"] > PACKET_COUNT and result["misdelivered"] == 0
    assert list_labels(lab, 1) == []


@needs_switch
def test_a_restart_of_every_router_during_resizes_loses_no_packet(lab):
    def restart_and_resize():
        with subprocess.Popen([POMONA, "--lab", lab.directory, "router", "restart", "--all"]) as restart:
            for bandwidth_mbps in itertools.takewhile(lambda _: restart.poll() is None, itertools.count(100)):
                lab.run("tunnel", "resize", "r0/video", bandwidth_mbps)
        assert restart.returncode == 0
        wait_until_bridges_equal_tables(lab)
    result = ping_during(lab, restart_and_resize)
    assert result["sent"] == result["received"] > PACKET_COUNT and result["misdelivered"] == 0


@needs_switch
def test_a_cut_acts_on_the_veth_pair_and_the_traffic_returns(lab):
    result = ping_during(lab, lambda: lab.run("lab", "cut", "r1_r2"))
    assert 0 < result["longest_gap_ms"] < 2000 and result["misdelivered"] == 0
    assert "limit 0p" in run_in_switch(lab, "r1", "tc", "qdisc", "show", "dev", "link1")

    # The routers detect a silent cut only after their hold time, so at first only the link drops the packets.
    lab.run("lab", "cut", "r2_r3", "--mode", "silent")
    result = lab.run_json("lab", "ping", "r0/video", "--count", 5, "--interval", "10ms", expected_status=1)
    assert result["sent"] == 5 and result["received"] == 0 and result["longest_gap_ms"] >= 40
    lab.run("lab", "repair", "r1_r2")
    wait_until(lambda: lab.run("lab", "ping", "video", "--count", 1, expected_status=None).returncode == 0)


@needs_switch
def test_each_router_is_a_scheduler_group_like_its_switch(lab):
    lab.run("lab", "kill", "r1")
    lab.run("lab", "start", "r1")
    process_ids = [router["pid"] for router in lab.read_inventory()["routers"]]
    assert [os.getsid(process_id) for process_id in process_ids] == process_ids


@needs_switch
def test_packets_follow_a_switch_to_the_standby_path(lab):
    lab.run("tunnel", "set", "r0/video", "--protection", "standby")

    def switch_three_times():
        for _ in range(3):
            standby_path = wait_until(lambda: lab.fetch("r0", "tunnels/video")["standby_path"])
            assert lab.run_json("tunnel", "switch", "r0/video")["path"] == standby_path
    result = ping_during(lab, switch_three_times)
    assert result["sent"] == result["received"] and result["misdelivered"] == 0

    tunnel = lab.fetch("r0", "tunnels/video")
    result = ping_during(lab, lambda: lab.run("lab", "cut", tunnel["path"][-1]))
    assert result["longest_gap_ms"] < 2000 and result["misdelivered"] == 0
    assert lab.fetch("r0", "tunnels/video")["path"] == tunnel["standby_path"]


@needs_switch
def test_a_new_tail_end_is_no_misdelivery(lab):
    result = ping_during(lab, lambda: lab.run("tunnel", "set", "r0/video", "--to", "r3"))
    assert "the tail-end has changed from r2 to r3" in result["error"]["message"]


@needs_switch
def test_a_stale_switch_that_sends_the_label_of_another_tunnel_reaches_no_host(lab, processes):
    lab.add_tunnel("r0", "other", "r1", 100)
    labels = {entry["tunnel"]: entry["out_label"] for entry in lab.fetch("r0", "forwarding")["entries"]}
    wait_until(lambda: lab.run("lab", "ping", "other", "--count", 1, expected_status=None).returncode == 0)
    flow, = re.findall(rf"(metadata=.*:{labels['video']}->mpls_label.*)", dump_flows(lab, 0, "table=2"))
    stale_flow = flow.replace(f":{labels['video']}->mpls_label", f":{labels['other']}->mpls_label")
    processes.kill_process("r0", "forward")
    run_in_switch(lab, "r0", "ovs-ofctl", "-O", "OpenFlow14", "mod-flows", "bridge", f"table=2,{stale_flow}")
    result = lab.run_json("lab", "ping", "video", "--count", 5, "--interval", "10ms", expected_status=1)
    assert (result["sent"], result["received"], result["misdelivered"]) == (5, 0, 0)


@needs_switch
def test_delivered_frames_have_the_host_mac(lab, processes):
    label, = list_labels(lab, 2)
    processes.restart_process("r2", "forward", suffix=["--host-mac", "02:00:00:00:00:2a"])
    tag, = re.findall(r"dl_src=([\da-f:]+)", dump_flows(lab, 2, "table=3"))
    packet = f"in_port=link1,dl_src={tag},mpls,mpls_bos=1,mpls_label={label},mpls_ttl=9"
    wait_until(lambda: "dst=02:00:00:00:00:2a" in run_in_switch(lab, "r2", "ovs-appctl", "ofproto/trace",
                                                                "bridge", packet))
    assert lab.run_json("lab", "ping", "video", "--count", 5, "--interval", "10ms")["received"] == 5


@needs_switch
def test_the_longest_prefix_selects_the_tunnel(lab):
    def trace_packet(packet):
        output = run_in_switch(lab, "r0", "ovs-appctl", "ofproto/trace", "bridge", f"in_port=edge,{packet}")
        match = re.search(r"Datapath actions: .*push_mpls\(label=(\d+)", output)
        return match and int(match[1])

    def get_label(name):
        return next(entry["out_label"] for entry in lab.fetch("r0", "forwarding")["entries"]
                    if entry["tunnel"] == name)

    lab.add_tunnel("r0", "default", "r3", 100, prefixes=["0.0.0.0/0"])
    wait_until(lambda: trace_packet("ip,nw_dst=203.0.113.1") == get_label("default"))
    assert trace_packet("ip,nw_dst=192.0.2.7") == get_label("video")

    lab.add_tunnel("r1", "transit", "r3", 100, explicit_hops=[{"router": "r0"}])
    tag, = re.findall(r"dl_src=([\da-f:]+)", dump_flows(lab, 0, "table=3"))
    host_label = f"in_port=edge,dl_src={tag},mpls,mpls_bos=1,mpls_label={list_labels(lab, 0)[0]}"
    output = run_in_switch(lab, "r0", "ovs-appctl", "ofproto/trace", "bridge", host_label)
    assert "Datapath actions: drop" in output

    lab.run("lab", "kill", "r2")
    wait_until(lambda: trace_packet("ip,nw_dst=192.0.2.7") is None)
    lab.run("tunnel", "delete", "r0/video")
    wait_until(lambda: trace_packet("ip,nw_dst=192.0.2.7") == get_label("default"))


@needs_switch
def test_the_bridge_is_resynchronized_after_each_restart(lab, processes):
    def count_acknowledgments():
        return lab.fetch("r1", "status")["counters"]["forwarder_acknowledgments"]

    def restart_forwarder():
        old_count = count_acknowledgments()
        processes.restart_process("r1", "forward")
        wait_until(lambda: count_acknowledgments() > old_count)
    result = ping_during(lab, restart_forwarder)
    assert result["sent"] == result["received"]

    processes.restart_process("r2", "forward", lambda: lab.run("tunnel", "resize", "r0/video", "2G"))
    assert lab.fetch("r2", "status")["counters"]["forwarder_timeouts"] == 1
    wait_until_bridges_equal_tables(lab)

    labels = list_labels(lab, 2)
    lab.run("lab", "kill", "r2")
    assert list_labels(lab, 2) == labels
    assert re.search(r"hard_timeout=(2\d|30),.*goto_table:1", dump_flows(lab, 2, "table=0"))
    lab.run("lab", "start", "r2")
    wait_until(lambda: lab.fetch("r0", "tunnels/video")["state"] == "up" and list_labels(lab, 2) != labels)
    wait_until_bridges_equal_tables(lab)
    assert not set(labels) & set(list_labels(lab, 2))

    processes.restart_process("r1", "ovs-vswitchd")
    wait_until(lambda: lab.run("lab", "ping", "video", "--count", 1, expected_status=None).returncode == 0)


@needs_switch
def test_the_bridge_is_resynchronized_after_the_switch_clears_its_flows(lab):
    labels = wait_until(lambda: list_labels(lab, 1))
    for command in (["ovs-vsctl", "set-fail-mode", "bridge", "standalone"],
                    ["ovs-ofctl", "-O", "OpenFlow14", "del-flows", "bridge"]):
        run_in_switch(lab, "r1", *command)
        wait_until(lambda: list_labels(lab, 1) == labels, description=f"the flows return after {command}")
    assert lab.run_json("lab", "ping", "video", "--count", 5, "--interval", "10ms")["received"] == 5
    # The forwarder's own replacement of the flows must not cause another.
    wait_until(lambda: re.search(r"duration=[1-9]", dump_flows(lab, 1, "table=3")))


@needs_switch
@pytest.mark.parametrize("is_deleted", [False, True])
def test_lab_down_leaves_nothing(create_lab, is_deleted):
    interfaces = sorted(os.listdir("/sys/class/net"))
    lab = create_lab(make_topology([make_link("a", "b")]), "--forwarding")
    assert len(list_switch_processes(lab)) == 7
    assert sorted(os.listdir("/sys/class/net")) == interfaces
    assert "keeps its routers and links" in lab.run("lab", "apply", lab.write_topology(make_ring()),
                                                    expected_status=2).stderr
    if is_deleted:
        shutil.rmtree(lab.directory)
    lab.run("lab", "down")
    assert list_switch_processes(lab) == {}
    lab.directory.mkdir(exist_ok=True)


def test_forwarding_names_what_it_needs(ring, tmp_path):
    assert "lab up --forwarding" in ring.run("lab", "ping", "video", expected_status=1).stderr
    topology_path = SOURCE_DIRECTORY / "workloads" / "pomona-60"
    prefix = ["unshare", "--user"] if os.geteuid() == 0 else []  # Its user is not root.
    result = subprocess.run([*prefix, POMONA, "--lab", tmp_path / "other", "lab", "up", "--forwarding",
                             topology_path], capture_output=True, text=True)
    assert result.returncode == 1 and "needs root" in result.stderr, result.stderr
    assert not (tmp_path / "other").exists()


@pytest.mark.parametrize("option, message", [
    ("--port=r0_r1", "expected LINK=PORT"), ("--port=r0_r1=host", "repeats"),
    ("--host-mac=02:00", "MAC address"), ("--host-mac=02:00:00:00:00:012", "MAC address"),
    ("--port=r0_r1=" + "p" * 16, "1 to 15 bytes")])
def test_an_invalid_option_of_the_forwarder_is_named(tmp_path, option, message):
    result = run_pomona("--lab", tmp_path, "forward", "r0", "--switch", tmp_path / "bridge.mgmt",
                        "--host-port", "host", option, expected_status=2)
    assert message in result.stderr
