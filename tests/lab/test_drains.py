"""Drains and predictions while the network changes."""
import json
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from lab_harness import POMONA, make_link, make_topology, run_pomona, wait_until

NORTH = ["a_b", "b_z"]
SOUTH = ["a_d", "d_z"]


def make_square(*extra_links):
    return make_topology([
        make_link("a", "b", srlgs=["c1"], metric=10), make_link("b", "z", srlgs=["c2"], metric=10),
        make_link("a", "d", srlgs=["c3"], metric=20), make_link("d", "z", srlgs=["c4"], metric=20),
        *extra_links])


@pytest.fixture
def lab(create_lab):
    """The tunnel a/gold fills 60% of the northern path."""
    square = create_lab(make_square())
    square.add_tunnel("a", "gold", "z", 6000, priority=0)
    return square


def get_path(lab, name):
    return lab.fetch("a", f"tunnels/{name}")["path"]


def test_plan_names_the_victim_and_cuts_each_link_without_an_srlg(create_lab):
    lab = create_lab(make_square(make_link("z", "spur")))
    lab.add_tunnel("a", "gold", "z", 6000, priority=0)
    lab.add_tunnel("a", "bronze", "z", 6000)
    lab.add_tunnel("z", "single-homed", "spur", 100)
    cuts = {cut["target"]: cut for cut in lab.run_json("plan", "--all-srlgs")["cuts"]}
    assert [(tunnel["name"], tunnel["preempted"]) for tunnel in cuts["c1"]["down"]] == [("bronze", True)]
    assert [tunnel["name"] for tunnel in cuts["z_spur"]["down"]] == ["single-homed"]
    assert len(cuts) == 5 and all(cut["exact"] for cut in cuts.values())


def test_dry_run_of_a_diverse_tunnel_gives_the_answer_of_the_real_command(lab):
    def add_diverse_tunnel(partner, *options):
        result = lab.run("--json", "tunnel", "add", "a/second", "--to", "z", "--bandwidth", "1G",
                         "--diverse-from", partner, *options, expected_status=None)
        answer = json.loads(result.stdout)
        return result.returncode, answer.get("path"), answer.get("error", {}).get("code")

    lab.run("lab", "cut", "c4")
    lab.run("check", "--wait")
    for partner in ("missing", "gold"):
        preview = add_diverse_tunnel(partner, "--dry-run")
        assert preview[0] != 0 and preview == add_diverse_tunnel(partner)
    lab.run("lab", "repair", "c4")
    lab.run("check", "--wait")
    assert add_diverse_tunnel("gold", "--dry-run") == add_diverse_tunnel("gold") == (0, SOUTH, None)


def test_drain_names_terminating_and_blocking_tunnels(lab):
    lab.add_tunnel("a", "bronze", "z", 6000)
    preview = lab.run_json("drain", "router", "z", "--dry-run")
    assert [tunnel["name"] for tunnel in preview["terminating_tunnels"]] == ["bronze", "gold"]
    assert "2 more start or end at the router" in lab.run("drain", "router", "z", "--dry-run").stdout
    [gold] = lab.run_json("drain", "srlg", "c2", "--wait", expected_status=1)["tunnels"]
    assert gold["blocking_tunnels"] == [{"head_end": "a", "name": "bronze"}]


def test_drain_covers_a_link_that_joins_the_srlg(create_lab):
    topology = make_square(make_link("a", "e", metric=50), make_link("e", "z", metric=50))
    lab = create_lab(topology)
    lab.add_tunnel("a", "t", "z", 1000)
    lab.run("drain", "srlg", "c1", "--wait")
    topology["links"][3]["srlgs"] = ["c1"]
    lab.run("lab", "apply", lab.write_topology(topology))
    wait_until(lambda: get_path(lab, "t") == ["a_e", "e_z"])
    assert lab.add_tunnel("a", "new", "z", 1000)["path"] == ["a_e", "e_z"]
    lab.run("undrain", "srlg", "c1", "--wait")
    assert not lab.fetch_link("d", "d_z")["drained"]


def test_drain_covers_a_renamed_link_but_not_its_parallel_one(create_lab):
    topology = make_square(make_link("a", "b", name="parallel", metric=90))
    lab = create_lab(topology)
    lab.add_tunnel("a", "t", "z", 1000)
    lab.run("drain", "link", "a_b", "--wait")
    topology["links"][0]["name"] = "renamed"
    lab.run("lab", "apply", lab.write_topology(topology))
    lab.run("lab", "kill", "b")
    lab.run("lab", "start", "b")
    lab.wait_until_ready("b")
    for router in "ab":
        assert lab.fetch_link(router, "renamed")["drained"]
        assert not lab.fetch_link(router, "parallel")["drained"]
    assert lab.run("undrain", "link", "renamed").stdout.startswith("No drain is saved")
    lab.run("undrain", "link", "a_b")
    wait_until(lambda: get_path(lab, "t") == ["renamed", "b_z"])


def test_link_that_is_added_beside_a_renamed_drained_link_stays_in_service(create_lab):
    topology = make_square()
    lab = create_lab(topology)
    lab.add_tunnel("a", "t", "z", 1000)
    lab.run("drain", "link", "a_b", "--wait")
    topology["links"][0]["name"] = "renamed"
    lab.run("lab", "apply", lab.write_topology(topology))
    topology["links"].append(topology["links"][0] | {"name": "added"})
    lab.run("lab", "apply", lab.write_topology(topology))
    wait_until(lambda: get_path(lab, "t") == ["added", "b_z"])
    topology["links"][0]["name"] = "renamed_again"
    lab.run("lab", "apply", lab.write_topology(topology))
    for router in "ab":
        assert lab.fetch_link(router, "renamed_again")["drained"]
        assert not lab.fetch_link(router, "added")["drained"]


def test_removal_of_a_drained_link_leaves_its_replacement_in_service(create_lab):
    topology = make_square()
    lab = create_lab(topology)
    lab.add_tunnel("a", "t", "z", 1000)
    lab.run("drain", "link", "a_b", "--wait")
    topology["links"].append(topology["links"][0] | {"name": "replacement"})
    lab.run("lab", "apply", lab.write_topology(topology))
    wait_until(lambda: get_path(lab, "t") == ["replacement", "b_z"])
    del topology["links"][0]
    lab.run("lab", "apply", lab.write_topology(topology))
    lab.run("lab", "kill", "b")
    lab.run("lab", "start", "b")
    lab.wait_until_ready("b")
    for router in "ab":
        assert not lab.fetch_link(router, "replacement")["drained"]


def test_dead_router_is_drained_through_its_neighbors(lab):
    lab.run("lab", "kill", "b")
    wait_until(lambda: get_path(lab, "gold") == SOUTH)
    assert lab.run_json("drain", "router", "b", "--wait")["routers"] == ["a", "z"]
    lab.run("lab", "start", "b")
    lab.run("check", "--wait")
    assert get_path(lab, "gold") == lab.add_tunnel("a", "new", "z", 1000)["path"] == SOUTH
    lab.run("undrain", "router", "b", "--wait")
    assert get_path(lab, "gold") == NORTH and lab.run_json("drain", "list")["drains"] == []


def test_interrupted_drain_is_reported_and_completed_by_a_repeat(lab):
    lab.add_tunnel("a", "bronze", "z", 6000)
    with subprocess.Popen([POMONA, "--lab", lab.directory, "drain", "srlg", "c2", "--wait"],
                          stderr=subprocess.PIPE, text=True) as command:
        wait_until(lambda: lab.fetch("b", "drains")["drains"] and lab.fetch("z", "drains")["drains"])
        command.send_signal(signal.SIGINT)
        assert "Repeat the command" in command.stderr.read()
    assert lab.call_api("z", "DELETE", "/v1/drains/srlg/c2")[0] == 204
    assert lab.run_json("drain", "list")["drains"][0]["missing_routers"] == ["z"]
    # Only the record of b can show the drain, within P4's deadline.
    wait_until(lambda: lab.fetch_link("z", "b_z")["drained"], timeout_s=10)
    lab.run("drain", "srlg", "c2")
    assert lab.run_json("drain", "list")["drains"] == [{"kind": "srlg", "name": "c2", "routers": ["b", "z"]}]


def test_undrain_waits_only_for_its_own_moves_under_continuous_writes(create_lab):
    lab = create_lab(make_square(make_link("a", "far", delay_us=40_000)))
    lab.add_tunnel("a", "gold", "z", 1000)
    lab.run("drain", "link", "a_b", "--wait")
    is_finished = threading.Event()

    def write_tunnel(name):
        bandwidth_mbps = 1
        while not is_finished.is_set():
            bandwidth_mbps = 3 - bandwidth_mbps
            lab.add_tunnel("a", name, "far", bandwidth_mbps)

    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(write_tunnel, f"churn{index}") for index in range(4)]
        try:
            lab.run("undrain", "link", "a_b", "--wait", "--timeout", 20)
            assert get_path(lab, "gold") == NORTH
        finally:
            is_finished.set()
    for writer in writers:
        writer.result()


def test_srlg_that_only_one_end_lists_is_drained_completely(ring):
    config = ring.get_config_path("r1")
    config.write_text(config.read_text().replace('name = "r0_r1"', 'name = "r0_r1"\nsrlgs = ["duct"]'))
    assert ring.call_api("r1", "POST", "/v1/reload")[0] == 204
    ring.add_tunnel("r0", "t", "r1", 100)
    ring.run("drain", "srlg", "duct", "--wait")
    assert len(ring.fetch("r0", "tunnels/t")["path"]) == 3
    assert ring.run_json("drain", "list")["drains"] == [{"kind": "srlg", "name": "duct", "routers": ["r1"]}]
    ring.run("undrain", "srlg", "duct", "--wait")
    assert ring.fetch("r0", "tunnels/t")["path"] == ["r0_r1"]


def test_undrain_and_status_show_the_drains_that_remain(ring):
    for element in [("link", "r0_r1"), ("router", "r1"), ("link", "r2_r3")]:
        ring.run("drain", *element)
    assert ring.run_json("undrain", "link", "r0_r1")["other_drains"] == [{"kind": "router", "name": "r1"}]
    assert ring.run_json("status")["totals"]["drain_count"] == 2


@pytest.mark.parametrize("option", ["--dry-run", "--wait"])
def test_drain_of_a_router_counts_a_transit_setup_that_holds_only_a_claim(create_lab, option):
    lab = create_lab(make_topology([make_link("h", "r"), make_link("r", "t")]))
    lab.add_tunnel("r", "local", "t", 9000)

    class ClaimingRouter(BaseHTTPRequestHandler):
        """Relays the API of r, and adds the claim, which a real setup holds for only one round trip."""

        def relay_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, answer = lab.call_api("r", self.command, self.path, json.loads(body) if body else None)
            if self.path.startswith("/v1/links"):
                next(link for link in answer["links"] if link["name"] == "r_t")["claims"] = [claim]
            text = (json.dumps(answer) if answer else "").encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(text)))
            self.end_headers()
            self.wfile.write(text)

        do_GET = do_PUT = relay_request

    claim = {**lab.fetch_link("r", "r_t")["reservations"][0], "head_end": "h", "tunnel": "video"}
    with ThreadingHTTPServer(("127.0.0.1", 0), ClaimingRouter) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        inventory = lab.read_inventory()
        entry = next(entry for entry in inventory["routers"] if entry["name"] == "r")
        entry["api"] = f"http://127.0.0.1:{server.server_port}"
        path = lab.directory.with_name("relayed-inventory.json")
        path.write_text(json.dumps(inventory))
        path.chmod(0o600)
        options = ["--timeout", 1] if option == "--wait" else []
        result = run_pomona("--inventory", path, "--json", "drain", "router", "r", option, *options,
                            expected_status=1)
        if option == "--dry-run":
            text = run_pomona("--inventory", path, "drain", "router", "r", option, expected_status=1).stdout
            assert "Not exact: a setup or teardown has not finished" in text
        server.shutdown()
    answer = json.loads(result.stdout)
    assert [tunnel["name"] for tunnel in answer["tunnels"] if "reason" in tunnel] == ["video"]
    assert not answer.get("exact") and answer["unanswered"] == []


def test_dry_run_names_the_victim_of_a_down_tunnel_that_the_moves_unblock(create_lab):
    """`blocker` keeps `waiting` off a_b, until it leaves for a_d. `waiting` then preempts on b_c."""
    lab = create_lab(make_topology([make_link("a", "b"), make_link("b", "c"), make_link("b", "d"),
                                    make_link("a", "d", metric=1000, admin_groups=["slow"])]))
    lab.add_tunnel("a", "waiting", "c", 6000, priority=3, exclude_admin_groups=["slow"])
    lab.add_tunnel("a", "blocker", "d", 1, priority=0, explicit_hops=[{"router": "b", "strict": True}])
    lab.run("tunnel", "resize", "a/blocker", 6000)
    lab.add_tunnel("a", "blocker", "d", 6000, priority=0)
    lab.add_tunnel("b", "victim", "c", 6000)
    preview = lab.run_json("drain", "link", "b_d", "--dry-run", expected_status=1)
    assert preview["may_be_preempted"] == [{"head_end": "b", "name": "victim"}]
    assert [tunnel["can_leave"] for tunnel in preview["tunnels"]] == [True]
    lab.run("drain", "link", "b_d")
    wait_until(lambda: lab.fetch("b", "tunnels/victim")["state"] == "down")
