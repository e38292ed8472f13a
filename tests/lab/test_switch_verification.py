"""The forwarder corrects what other programs do to a real switch, and the router says when it cannot."""
import contextlib
import os
import random
import re
import signal
import subprocess
import time

import pytest

from lab_harness import POMONA, make_link, make_topology, wait_until
from switch_harness import (SwitchProcesses, dump_flows, find_process, list_labels, needs_switch,
                            run_in_switch, start_video_lab)

ROUTERS = ["r0", "r1", "r2", "r3"]
# docs/forwarding.md states these two, and a lingering entry or a slow machine takes some time more.
CORRECTION_TIMEOUT_S = 5 + 10
ALARM_TIMEOUT_S = 15 + 10
SEEDS = map(int, os.environ.get("POMONA_SWITCH_SEEDS", "1 2").split())


@pytest.fixture
def lab(create_lab):
    return start_video_lab(create_lab)


@pytest.fixture
def processes(lab):
    with SwitchProcesses(lab) as processes:
        yield processes


def run_ofctl(lab, router, command, *arguments):
    return run_in_switch(lab, router, "ovs-ofctl", "-O", "OpenFlow14", command, "bridge", *arguments)


def read_flows(lab, router):
    """Return the switch's flows in the syntax of add-flow, without what differs between equal flows."""
    text = run_ofctl(lab, router, "dump-flows", "--no-stats", "--names")
    return [re.sub(r"cookie=\w+, |hard_timeout=\d+, |\"", "", line.strip()) for line in text.splitlines()]


def make_expected_flows(lab, router):
    """Return the flows of the router's table. TAG and ID stand for the hashes of a tunnel's name."""
    ports = {link: f"link{index}" for index, link in enumerate(["r0_r1", "r1_r2", "r2_r3", "r3_r0"])}
    flows = ["priority=0 actions=drop", "priority=1 actions=goto_table:1",
             "table=1, priority=0 actions=goto_table:3", "table=1, priority=1,in_port=edge actions=drop"]
    for entry in lab.fetch(router, "forwarding")["entries"]:
        label_match = f"table=3, priority=0,mpls,dl_src=TAG,mpls_label={entry['in_label']},mpls_bos=1"
        new_label, port = f"set_field:{entry['out_label']}->mpls_label", ports.get(entry["out_link"])
        flows += {"pop": [f"{label_match} actions=pop_mpls:0x0800,output:edge"],
                  "swap": [f"{label_match} actions={new_label},dec_mpls_ttl,output:{port}"],
                  "push": ["table=2, priority=0,metadata=ID actions=set_field:TAG->eth_src,push_mpls:0x8847,"
                           f"{new_label},set_mpls_ttl(255),output:{port}"],
                  "drop": []}[entry["action"]]
        flows += [f"table=1, priority={100 + int(prefix.split('/')[1])},ip,in_port=edge,"
                  f"nw_dst={prefix.removesuffix('/32')} actions=write_metadata:ID,goto_table:2"
                  .replace(",nw_dst=0.0.0.0/0", "") for prefix in entry["prefixes"]]
    return sorted(flows)


def is_switch_equal(lab, router):
    with contextlib.suppress(subprocess.CalledProcessError):  # The switch is starting.
        flows = [re.sub(r"(?<=metadata[=:])\w+", "ID", re.sub(r"\b\w\w(:\w\w){5}", "TAG", flow))
                 for flow in read_flows(lab, router)]
        return sorted(flows) == make_expected_flows(lab, router)
    return False


def get_switch_error(lab, router):
    return lab.fetch(router, "status")["switch_error"]


def carries_packets(lab, tunnel):
    return lab.run("lab", "ping", tunnel, "--count", 1, expected_status=None).returncode == 0


class FaultInjector:
    """Changes flows behind the forwarders, and stops and starts routers, forwarders and switches."""

    def __init__(self, lab, processes, seed):
        self.lab, self.processes, self.random = lab, processes, random.Random(seed)
        self.saved_flows = {router: read_flows(lab, router) for router in ROUTERS}
        self.killed_routers = set()

    def inject_fault(self):
        inject = self.random.choice([self.change_flows] * 4 + [
            self.toggle_program, self.toggle_program, self.toggle_router, self.restart_router,
            self.resize_tunnel, self.resize_tunnel])
        router = self.random.choice(ROUTERS)
        print(inject.__name__, router)
        inject(router, random.Random(self.random.random()))

    def change_flows(self, router, generator):
        path = self.lab.directory / "saved-flows"
        path.write_text("\n".join(self.saved_flows[router]))
        with contextlib.suppress(subprocess.CalledProcessError, IndexError):  # The switch is dead or empty.
            flows = sorted(read_flows(self.lab, router))
            match = generator.choice(flows).split(" actions")[0]
            match = match if match.startswith("table") else f"table=0,{match}"
            table = generator.randrange(4)
            command = generator.choice([
                ["del-flows", "--strict", match], ["mod-flows", "--strict", f"{match},actions=output:edge"],
                ["add-flow", f"{match},idle_timeout=600,actions=drop"], ["del-flows", f"table={table}"],
                ["add-flow", f"table={table},tcp,reg3=1/1,tp_dst=80,actions=normal"], ["del-flows"],
                ["add-flow", f"table={table},priority=124,ip,in_port=edge,nw_dst=192.0.0.0/255.0.255.0,"
                             "actions=drop"],
                ["replace-flows", path], ["replace-flows", "--bundle", path]])
            print(" ", *command)
            run_ofctl(self.lab, router, *command)
            self.saved_flows[router] = generator.choice([flows, self.saved_flows[router]])

    def toggle_program(self, router, generator):
        key = router, generator.choice(["forward", "ovs-vswitchd"])
        is_killed = key in self.processes.killed_commands
        (self.processes.start_process if is_killed else self.processes.kill_process)(*key)

    def toggle_router(self, router, _):
        self.lab.run("lab", "start" if router in self.killed_routers else "kill", router)
        self.killed_routers ^= {router}

    def restart_router(self, router, _):
        if not self.killed_routers:
            self.lab.call_api(router, "POST", "/v1/restart")
            time.sleep(0.2)

    def resize_tunnel(self, router, generator):
        if not self.killed_routers:
            self.lab.run("tunnel", "resize", f"{router}/t", generator.randrange(1, 99), expected_status=None)

    def start_routers(self):
        for router in sorted(self.killed_routers):
            self.toggle_router(router, None)
        for router in ROUTERS:
            self.lab.wait_until_ready(router)


@needs_switch
@pytest.mark.parametrize("seed", SEEDS)
def test_each_switch_equals_its_table_or_is_reported_after_random_faults(lab, processes, seed):
    for index, router in enumerate(ROUTERS):
        lab.add_tunnel(router, "t", ROUTERS[index - 2], 100, prefixes=["0.0.0.0/0", f"10.0.0.{index}/32"])
    injector = FaultInjector(lab, processes, seed)
    for is_last_round in (False, False, True):
        for _ in range(25):
            injector.inject_fault()
        injector.start_routers()
        if is_last_round:
            for router in {router for router, _ in processes.killed_commands}:
                wait_until(lambda router=router: get_switch_error(lab, router), ALARM_TIMEOUT_S)
                assert f"the switch of {router} is unverified" in lab.run("check", expected_status=1).stdout
                assert "pomona_switch_verified 0" in lab.call_api(router, "GET", "/metrics")[1]
        for key in sorted(processes.killed_commands):
            processes.start_process(*key)
        wait_until(lambda: all(is_switch_equal(lab, router) and not get_switch_error(lab, router)
                               for router in ROUTERS), CORRECTION_TIMEOUT_S, "each switch equals its table")
    lab.run("check", "--wait", "--all-up")
    for router in ROUTERS:
        wait_until(lambda router=router: carries_packets(lab, f"{router}/t"))


@needs_switch
def test_the_time_of_a_dead_forwarder_is_not_counted_as_up(lab, processes):
    def get_unknown_us(name):
        return lab.run_json("availability", f"r0/{name}", "--since", "1h")["total"]["unknown_us"]

    lab.add_tunnel("r0", "other", "r3", 100)
    processes.kill_process("r1", "forward")
    lab.run("tunnel", "resize", "r0/video", "2G")
    wait_until(lambda: get_unknown_us("video") > 2_000_000)
    processes.start_process("r1", "forward")
    lab.run("check", "--wait")
    wait_until(lambda: get_unknown_us("video") == get_unknown_us("video"), description="the gap has ended")
    assert get_unknown_us("other") == 0


@needs_switch
def test_check_names_a_port_that_is_down_and_a_new_router_without_a_forwarder(lab, processes):
    run_ofctl(lab, "r2", "mod-port", "edge", "no-forward")
    wait_until(lambda: "the port edge is down" in get_switch_error(lab, "r2"))
    run_ofctl(lab, "r2", "mod-port", "edge", "forward")
    lab.run("check", "--wait")

    processes.kill_process("r2", "forward")
    lab.run("lab", "kill", "r2")
    lab.run("lab", "start", "r2", "--disk", "empty")
    wait_until(lambda: lab.fetch("r0", "tunnels/video")["state"] == "up")
    assert "r2 has no forwarder" in lab.run("check", "--wait", expected_status=1).stdout


@needs_switch
def test_check_names_a_removed_forwarder_on_a_standby_path(lab, processes):
    lab.run("tunnel", "add", "r0/protected", "--to", "r2", "--bandwidth", "100", "--protection", "standby",
            "--prefix", "198.51.100.0/24")
    processes.kill_process("r3", "forward")
    assert lab.call_api("r3", "DELETE", "/v1/forwarding/switch")[0] == 204
    assert "r3 has no forwarder" in lab.run("check", expected_status=1).stdout


@needs_switch
def test_a_foreign_flow_that_no_strict_deletion_matches_is_removed(lab):
    for table in range(4):
        run_in_switch(lab, "r1", "ovs-ofctl", "-O", "OpenFlow10", "add-flow", "bridge",
                      f"table={table},arp,dl_vlan=0xffff,actions=drop")
        wait_until(lambda: is_switch_equal(lab, "r1") and not get_switch_error(lab, "r1"))
    assert carries_packets(lab, "video")


@needs_switch
def test_a_missing_port_on_which_a_tunnel_arrives_is_reported(lab):
    for router, port in (("r1", "link0"), ("r2", "link1"), ("r3", "link2")):
        run_in_switch(lab, router, "ovs-vsctl", "del-port", port)
    removal_time = lab.fetch("r3", "status")["switch_verified_unix_us"]
    wait_until(lambda: "r0_r1" in get_switch_error(lab, "r1") and "r1_r2" in get_switch_error(lab, "r2"))
    wait_until(lambda: lab.fetch("r3", "status")["switch_verified_unix_us"] > removal_time)
    assert not get_switch_error(lab, "r3")


@needs_switch
def test_a_burst_of_foreign_flows_that_pauses_the_monitor_is_removed(lab):
    path = lab.directory / "flows"
    path.write_text("".join(f"table=3,metadata={index},actions=drop\n" for index in range(20_000)))
    run_ofctl(lab, "r1", "add-flows", "--bundle", path)
    run_ofctl(lab, "r1", "del-flows", "table=3,mpls")
    wait_until(lambda: is_switch_equal(lab, "r1"))


@needs_switch
def test_a_new_port_and_a_new_forwarder_rewrite_no_flow(lab, processes):
    # A flow that the forwarder rewrites loses this cookie.
    flow, = [flow for flow in read_flows(lab, "r1") if flow.startswith("table=3")]
    run_ofctl(lab, "r1", "add-flow", f"cookie=7,{flow}")
    run_in_switch(lab, "r1", "ovs-vsctl", "add-port", "bridge", "other", "--", "set", "interface", "other",
                  "type=internal")
    verification_time = lab.fetch("r1", "status")["switch_verified_unix_us"]
    processes.restart_process("r1", "forward")
    wait_until(lambda: lab.fetch("r1", "status")["switch_verified_unix_us"] > verification_time)
    assert "cookie=0x7," in dump_flows(lab, 1, "table=3")


@needs_switch
def test_a_flow_beyond_the_limit_stops_only_its_own_tunnel(lab):
    run_in_switch(lab, "r1", "ovs-vsctl", "--", "--id=@table", "create", "flow_table", "name=labels",
                  "flow_limit=1", "--", "set", "bridge", "bridge", "flow_tables:3=@table")
    lab.add_tunnel("r0", "excess", "r2", 100)
    wait_until(lambda: "flow_limit" in get_switch_error(lab, "r1"))
    assert "flow_limit" in lab.run("check", expected_status=1).stdout
    run_ofctl(lab, "r1", "del-flows", "table=0")
    wait_until(lambda: carries_packets(lab, "video"), description="the lease is renewed")

    run_in_switch(lab, "r1", "ovs-vsctl", "set", "flow_table", "labels", "flow_limit=2")
    wait_until(lambda: not get_switch_error(lab, "r1"))
    assert len(list_labels(lab, 1)) == 2 and carries_packets(lab, "excess")


@needs_switch
def test_a_renewal_that_waits_for_a_stalled_switch_grants_no_lease(lab):
    switch_id, forwarder_id = (find_process(lab, "r1", name)[0] for name in ("ovs-vswitchd", "forward"))
    os.kill(forwarder_id, signal.SIGSTOP)
    try:
        run_ofctl(lab, "r1", "del-flows", "--strict", "table=0,priority=1")
        os.kill(switch_id, signal.SIGSTOP)
        os.kill(forwarder_id, signal.SIGCONT)
        time.sleep(6)
        os.kill(forwarder_id, signal.SIGSTOP)
        os.kill(switch_id, signal.SIGCONT)
        time.sleep(0.5)
        assert "goto_table" not in dump_flows(lab, 1, "table=0")
    finally:
        os.kill(switch_id, signal.SIGCONT)
        os.kill(forwarder_id, signal.SIGCONT)
    wait_until(lambda: carries_packets(lab, "video"))


@needs_switch
def test_a_lab_that_starts_again_without_switches_expects_no_forwarder(create_lab):
    topology = make_topology([make_link("a", "b")])
    lab = create_lab(topology, "--forwarding")
    wait_until(lambda: "switch_error" in lab.fetch("a", "status"))
    lab.run("lab", "down")
    lab.start(topology)
    assert "switch_error" not in lab.fetch("a", "status")


def test_a_forwarder_waits_for_a_router_that_it_knows_only_by_its_address(create_lab, tmp_path):
    lab = create_lab(make_topology([make_link("a", "b")]))
    command = [POMONA, "forward", "--api", lab.get_router("a")["api"], "--switch", tmp_path / "bridge.mgmt",
               "--host-port", "host"]
    lab.run("lab", "kill", "a")
    with subprocess.Popen(command, env={**os.environ, "POMONA_TOKEN": lab.read_inventory()["token"]},
                          stderr=subprocess.PIPE, text=True) as forwarder:
        try:
            assert "cannot follow" in forwarder.stderr.readline()
            lab.run("lab", "start", "a")
            wait_until(lambda: "No such file" in lab.fetch("a", "status").get("switch_error", ""))
        finally:
            forwarder.kill()
