"""A router that is silent, not ready or missing from the inventory makes an answer incomplete."""
import json
import shutil
import subprocess

import pytest

from lab_harness import POMONA, make_link, make_ring, make_topology, run_pomona, wait_until

LINE = make_topology([make_link("a", "b", srlgs=["bridge"]), make_link("b", "c"),
                      make_link("c", "d", srlgs=["duct"])])


@pytest.fixture
def line(create_lab):
    """The tunnel a/video crosses every link."""
    lab = create_lab(LINE)
    lab.add_tunnel("a", "video", "d", 1000)
    return lab


def run_without_routers(lab, routers, *arguments, is_listed=True):
    """Return the output of a command that cannot read `routers`. It must name them, and exit with 1."""
    inventory = lab.read_inventory()
    for entry in inventory["routers"]:
        if entry["name"] in routers:
            entry["api"] = f"http://127.0.0.1:{lab.base_port + 48}"
    inventory["routers"] = [entry for entry in inventory["routers"]
                            if is_listed or entry["name"] not in routers]
    path = lab.directory.with_name("partial-inventory.json")
    path.write_text(json.dumps(inventory))
    path.chmod(0o600)
    answer = json.loads(run_pomona("--inventory", path, "--json", *arguments, expected_status=1).stdout)
    assert [entry["router"] for entry in answer["unanswered"]] == routers
    return answer


@pytest.mark.parametrize("is_listed", [True, False])
def test_predictions_name_a_transit_router_that_was_not_read(line, is_listed):
    def run_command(*arguments):
        return run_without_routers(line, ["c"], *arguments, is_listed=is_listed)

    assert not run_command("plan", "--cut", "bridge")["cuts"][0]["exact"]
    preview = run_command("drain", "link", "a_b", "--dry-run")
    assert (preview["exact"], preview["tunnels"][0]["can_leave"]) == (False, False)
    for arguments in (["config", "check", line.write_topology(LINE)], ["drain", "list"], ["link", "bridge"],
                      ["drain", "srlg", "bridge"]):
        run_command(*arguments)
    inventory = line.directory.with_name("partial-inventory.json")
    text = run_pomona("--inventory", inventory, "drain", "link", "a_b", "--dry-run", expected_status=1).stdout
    assert "Not exact: the prediction lacks the links" in text


def test_dry_run_takes_links_and_priorities_beyond_the_inventory_from_a_database(line, tmp_path):
    line.add_tunnel("c", "bulk", "d", 8000, priority=5)
    wait_until(lambda: any(link["unreserved_mbps"][4] > link["unreserved_mbps"][5]
                           for link in line.fetch("a", "database")["links"]))
    inventory = line.read_inventory()
    inventory["routers"] = [entry for entry in inventory["routers"] if entry["name"] == "a"]
    inventory_path = tmp_path / "head-end.json"
    inventory_path.write_text(json.dumps(inventory))
    inventory_path.chmod(0o600)
    table = tmp_path / "tunnels.csv"
    for priority, expected_status in ((6, 1), (4, 0)):
        table.write_text(f"name,head_end,tail_end,bandwidth,priority\nnew,a,d,5G,{priority}\n")
        for options in (["--dry-run"], []):
            run_pomona("--inventory", inventory_path, "apply", table, *options,
                       expected_status=expected_status)


def test_lists_and_short_names_notice_a_router_that_the_inventory_lacks(line):
    for arguments in (["status"], ["tunnel", "list"], ["events"], ["tunnel", "reoptimize"]):
        run_without_routers(line, ["c"], *arguments, is_listed=False)
    inventory = line.directory.with_name("partial-inventory.json")
    deletion = run_pomona("--inventory", inventory, "tunnel", "delete", "video", expected_status=1)
    assert "c may also have a tunnel video" in deletion.stderr
    command = [POMONA, "--inventory", inventory, "events", "--follow"]
    with subprocess.Popen(["timeout", "30", *command], stderr=subprocess.PIPE, text=True) as follower:
        warning = follower.stderr.readline()
        follower.terminate()
    assert "incomplete without c" in warning
    run_pomona("--inventory", inventory, "tunnel", "list", "--head-end", "a")
    run_pomona("--inventory", inventory, "tunnel", "delete", "a/video")


def test_plan_does_not_deny_an_srlg_of_silent_routers(line):
    assert run_without_routers(line, ["c", "d"], "plan", "--cut", "duct")["cuts"] == []
    line.run("plan", "--cut", "typo", expected_status=2)


def test_config_check_does_not_miss_a_router_that_the_change_adds(network):
    network.deploy(make_ring(4))
    network.generate(make_ring(7))
    network.run("config", "check", network.write_topology(make_ring(7)))


def test_removal_of_a_stopped_router_needs_consent(create_lab):
    lab = create_lab(make_topology([*make_ring()["links"], make_link("r0", "x")]))
    lab.add_tunnel("x", "saved", "r1", 100)
    lab.run("lab", "kill", "x")
    path = lab.write_topology(make_ring())
    assert "delete x" in lab.run("lab", "apply", path, "--force", expected_status=1).stderr
    assert "incomplete without x" in lab.run("config", "check", path, expected_status=1).stderr
    assert lab.run_json("lab", "apply", path, "--accept-data-loss")["removed"] == 1


def test_drain_list_names_a_router_that_is_not_ready(ring):
    ring.run("drain", "router", "r0")
    for router in ("r0", "r1", "r2"):
        ring.run("lab", "kill", router)
    shutil.rmtree(ring.get_router("r0")["data_dir"])
    ring.run("lab", "start", "r0")

    def list_error_codes():
        unanswered = ring.run_json("drain", "list", expected_status=1)["unanswered"]
        return {entry["router"]: entry["error"]["code"] for entry in unanswered}

    wait_until(lambda: list_error_codes().get("r0") != "unavailable")
    assert list_error_codes().get("r0") == "not_ready"


def test_undrain_names_a_silent_neighbor_that_may_have_the_drain(line):
    line.run("drain", "router", "b")
    assert line.call_api("c", "PUT", "/v1/drains/router/b")[0] == 204
    run_without_routers(line, ["c"], "undrain", "router", "b")
    line.run("undrain", "router", "b")
    assert line.run_json("drain", "list")["drains"] == []


def test_drain_finds_a_tunnel_from_the_end_that_does_not_list_the_srlg(line):
    config = line.get_config_path("b")
    config.write_text(config.read_text().replace('"bridge"', '"bridge", "one-sided"'))
    assert line.call_api("b", "POST", "/v1/reload")[0] == 204
    for option in ("--dry-run", "--wait"):
        tunnels = line.run_json("drain", "srlg", "one-sided", option, expected_status=1)["tunnels"]
        assert [tunnel["name"] for tunnel in tunnels] == ["video"]


def test_undrain_waits_for_the_records_of_distant_routers(create_lab):
    lab = create_lab(make_topology([
        make_link("a", "b", metric=10, srlgs=["duct"]), make_link("b", "c", metric=10, delay_us=100_000),
        make_link("c", "d", metric=10, srlgs=["duct"]), make_link("a", "d", metric=100, delay_us=100_000)]))
    lab.add_tunnel("a", "video", "d", 1000)
    lab.run("drain", "srlg", "duct", "--wait")
    lab.run("check", "--wait")
    lab.run("undrain", "srlg", "duct", "--wait")
    assert lab.fetch("a", "tunnels/video")["path"] == ["a_b", "b_c", "c_d"]


def test_plan_tells_a_link_from_an_srlg_of_the_same_name(create_lab):
    lab = create_lab(make_topology([make_link("a", "b"), make_link("b", "c", srlgs=["a_b"])]))
    lab.add_tunnel("a", "video", "b", 1000)
    assert "link/a_b or srlg/a_b" in lab.run("plan", "--cut", "a_b", expected_status=2).stderr
    for target, down_count in [("link/a_b", 1), ("srlg/a_b", 0)]:
        assert lab.run_json("plan", "--cut", target)["cuts"][0]["down_tunnels"] == down_count
    assert [cut["target"] for cut in lab.run_json("plan", "--all-srlgs")["cuts"]] == ["link/a_b", "a_b"]
