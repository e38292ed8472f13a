"""The operator commands of `pomona`, on real routers."""
import json
import os
import subprocess

import pytest

from lab_harness import POMONA, make_link, make_ring, make_topology, run_pomona, wait_until

NORTH = ["a_n", "n_z"]
SOUTH = ["a_s", "s_z"]


@pytest.fixture
def lab(create_lab):
    """Two paths from a to z. The northern one is shorter and runs through the SRLG "duct". z has a stub."""
    return create_lab(make_topology([
        make_link("a", "n", srlgs=["duct"], delay_us=100), make_link("n", "z", srlgs=["duct"], delay_us=100),
        make_link("a", "s", metric=50, delay_us=900), make_link("s", "z", metric=50, delay_us=900),
        make_link("z", "stub")]))


def add_tunnel(lab, reference, tail_end, bandwidth, *options, **run_options):
    return lab.run_json("tunnel", "add", reference, "--to", tail_end, "--bandwidth", bandwidth, *options,
                        **run_options)


def list_tunnels(lab, *filters):
    tunnels = lab.run_json("tunnel", "list", *filters)["tunnels"]
    return [f"{tunnel['head_end']}/{tunnel['name']}" for tunnel in tunnels]


@pytest.mark.sanitized
def test_a_tunnel_is_added_changed_traced_and_deleted(lab):
    assert add_tunnel(lab, "a/t", "z", "2.5G", "--dry-run")["path"] == NORTH
    assert list_tunnels(lab) == []
    tunnel = add_tunnel(lab, "t", "z", "2.5G", "--from", "a", "--max-delay", "5ms", "--exclude-srlgs", "duct")
    assert (tunnel["bandwidth_mbps"], tunnel["max_delay_us"], tunnel["path"]) == (2500, 5000, SOUTH)
    assert lab.run_json("tunnel", "resize", "t", "500M")["bandwidth_mbps"] == 500
    changed = lab.run_json("tunnel", "set", "t", "--exclude-srlgs", "none", "--max-delay", "1ms")
    assert changed["path"] == NORTH
    assert [hop["router"] for hop in lab.run_json("tunnel", "trace", "t")["hops"]] == ["a", "n", "z"]
    assert lab.run_json("tunnel", "reoptimize")["started_head_end_count"] == 5
    lab.run("tunnel", "delete", "t", "--if-revision", tunnel["revision"], expected_status=1)
    assert lab.run("tunnel", "delete", "t").stdout == "Deleted a/t\n"
    lab.run("tunnel", "show", "t", expected_status=1)


def test_add_replaces_a_different_tunnel_only_on_request(lab):
    add_tunnel(lab, "a/t", "z", "1G")
    add_tunnel(lab, "a/t", "z", "1G")
    assert "--replace" in add_tunnel(lab, "a/t", "s", "1G", expected_status=1)["error"]["message"]
    assert add_tunnel(lab, "a/t", "s", "1G", "--replace")["tail_end"] == "s"


def test_a_misspelled_constraint_name_changes_nothing(lab):
    refusal = add_tunnel(lab, "a/t", "z", "1G", "--exclude-srlgs", "dcut", expected_status=2)
    assert 'exclude_srlgs names "dcut"' in refusal["error"]["message"]
    assert list_tunnels(lab) == []
    lab.run("lab", "cut", "srlg", "duct")
    add_tunnel(lab, "a/t", "z", "1G", "--exclude-srlgs", "duct", "--explicit-hops", "s:loose")
    assert "s:loose" in lab.run("tunnel", "show", "t").stdout
    lab.run("tunnel", "set", "a/t", "--exclude-admin-groups", "typo", expected_status=2)
    lab.run("lab", "kill", "stub")
    lab.run("tunnel", "set", "a/t", "--exclude-admin-groups", "unseen", expected_status=2)
    refusal = lab.run("tunnel", "set", "a/t", "--include-admin-groups", "unseen", expected_status=1)
    assert "warning" in refusal.stderr


def test_a_refusal_prints_the_blocking_links(lab):
    refusal = lab.run("tunnel", "add", "a/t", "--to", "z", "--bandwidth", "11G", expected_status=1)
    assert "exceeds_capacity" in refusal.stderr
    assert ["a_n", "a", "exceeds_capacity", "11G", "10G"] in map(str.split, refusal.stderr.splitlines())


def test_a_bidirectional_tunnel_exists_in_both_directions_or_in_neither(lab):
    pair = add_tunnel(lab, "a/pair", "stub", "1G", "--bidirectional", "--explicit-hops", "s")
    assert pair["forward"]["path"] == pair["reverse"]["path"][::-1] == SOUTH + ["z_stub"]
    assert "ambiguous" in lab.run("tunnel", "delete", "pair", expected_status=2).stderr
    add_tunnel(lab, "stub/filler", "z", "9G")

    error = add_tunnel(lab, "a/new", "stub", "1G", "--bidirectional", expected_status=1)["error"]
    assert (error["code"], "rolled back" in error["message"]) == ("insufficient_bandwidth", True)
    add_tunnel(lab, "a/pair", "stub", "2G", "--bidirectional", "--replace", expected_status=1)
    assert list_tunnels(lab) == ["a/pair", "stub/filler", "stub/pair"]
    assert lab.run_json("tunnel", "show", "a/pair")["bandwidth_mbps"] == 1000


def test_filters_and_show_explain_a_down_tunnel(lab):
    add_tunnel(lab, "a/bounded", "z", "1G", "--max-delay", "500us")
    add_tunnel(lab, "a/diverse", "z", "1G", "--exclude-srlgs", "duct")
    add_tunnel(lab, "stub/local", "z", "1G")
    assert list_tunnels(lab, "--srlg", "duct") == list_tunnels(lab, "--link", "n_z") == ["a/bounded"]
    assert list_tunnels(lab, "--router", "s") == ["a/diverse"]
    assert list_tunnels(lab, "--router", "z", "--from", "stub") == ["stub/local"]
    lab.run("tunnel", "list", "--srlg", "misspelled", expected_status=2)

    lab.run("lab", "event", json.dumps({"type": "cut", "srlg": "duct"}))
    wait_until(lambda: "max_delay" in lab.run("tunnel", "show", "bounded").stdout)
    assert list_tunnels(lab, "--state", "down", "--srlg", "duct") == ["a/bounded"]
    assert lab.run("tunnel", "list", "--state", "down").stdout.split()[-2:] == ["-", "-"]  # Delay and path.
    text = lab.run("tunnel", "show", "bounded").stdout
    assert "Last path:     a_n,n_z" in text and "link_failure" in text
    wait_until(lambda: len(lab.run_json("link", "--state", "down")["links"]) == 4)
    assert lab.run_json("database", "diff", "a", "n", expected_status=1)["links"][0]["second"] is None


def test_show_lists_the_links_that_block_a_down_tunnel(lab):
    add_tunnel(lab, "a/t", "z", "1G", "--exclude-srlgs", "duct")
    lab.run("lab", "event", json.dumps({"type": "cut", "link": "a_s"}))
    wait_until(lambda: "BLOCKING LINK" in lab.run("tunnel", "show", "t").stdout)
    assert ["a_n", "a", "excluded_srlg"] in [line.split() for line in
                                             lab.run("tunnel", "show", "t").stdout.splitlines()]
    refusal = lab.run("tunnel", "add", "a/large", "--to", "z", "--bandwidth", "1T", expected_status=1)
    assert "REQUESTED  AVAILABLE" in refusal.stderr


def test_a_description_cannot_drive_the_terminal(lab):
    description = "\x1b[2J\x07\u009b31m\nState: up"
    assert add_tunnel(lab, "a/t", "z", "1G", "--description", description)["description"] == description
    for output in (lab.run("tunnel", "show", "t").stdout, lab.run("tunnel", "show", "t", "--json").stdout):
        assert all(line.isprintable() and not line.startswith("State: up") for line in output.split("\n"))


def test_queries_show_links_routes_databases_and_events(lab):
    add_tunnel(lab, "a/t", "z", "1G")
    assert [link["reserved_mbps"] for link in lab.run_json("link", "a_n")["links"]] == [1000, 0]
    assert lab.run_json("link", "n", "--reservations")["links"][1]["reservations"][0]["tunnel"] == "t"
    assert lab.run_json("route", "a", "z")["routes"][0]["next_hops"] == [{"link": "a_n", "router": "n"}]
    assert len(lab.run_json("database")["links"]) == 10
    wait_until(lambda: lab.run("database", "diff", "a", "z", expected_status=None).returncode == 0)
    assert lab.run_json("status")["totals"]["up_tunnel_count"] == 1
    assert [event["name"] for event in lab.run_json("events", "--kind", "tunnel")["events"]] == ["t"]
    for command, expected in ((["status"], "stub"), (["status", "a"], "REPLICA"), (["link", "duct"], "n_z"),
                              (["route"], "stub"), (["database", "z", "--records"], "topology"),
                              (["events", "a"], "adjacency"), (["tunnel", "list"], "a_n,n_z")):
        assert expected in lab.run(*command).stdout


def test_events_follow_across_a_restart_and_mark_the_gap(lab):
    command = [POMONA, "--lab", lab.directory, "events", "a", "--follow", "--after", "0", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as follower:
        try:
            add_tunnel(lab, "a/t", "z", "1G")
            assert next(event for event in map(json.loads, follower.stdout) if "name" in event)["name"] == "t"
            lab.run("lab", "kill", "a")
            lab.run("events", "a", "--follow", expected_status=1)
            lab.run("lab", "start", "a")
            lab.wait_until_ready("a")
            add_tunnel(lab, "a/u", "z", "1G")
            events = map(json.loads, follower.stdout)
            assert next(event for event in events if event["kind"] == "gap")["router"] == "a"
            assert any(event.get("name") == "u" for event in events)
        finally:
            follower.kill()


@pytest.mark.sanitized
def test_overlapping_drains_move_tunnels_and_clear_independently(lab):
    add_tunnel(lab, "a/t", "z", "1G")
    preview = lab.run_json("drain", "srlg", "duct", "--dry-run")
    assert (preview["routers"], preview["tunnels"][0]["name"]) == (["a", "n", "z"], "t")
    assert lab.run_json("drain", "list")["drains"] == []

    assert lab.run_json("drain", "srlg", "duct", "--wait")["tunnels"] == []
    assert lab.run("drain", "link", "a_n", "--wait").stdout.startswith("Drained link a_n")
    lab.run("undrain", "srlg", "duct", "--wait")
    assert lab.run_json("drain", "list")["drains"] == [{"kind": "link", "name": "a_n", "routers": ["a", "n"]}]
    assert lab.run_json("tunnel", "show", "t")["path"] == SOUTH
    lab.run("undrain", "link", "a_n", "--wait")
    tunnel = lab.run_json("tunnel", "show", "t")
    assert tunnel["path"] == NORTH and all(entry["state"] == "up" for entry in tunnel["history"])


def test_a_drain_preview_lists_last_the_tunnels_that_cannot_leave(lab):
    add_tunnel(lab, "a/bounded", "z", "1G", "--max-delay", "500us")
    add_tunnel(lab, "a/movable", "z", "1G")
    preview = lab.run_json("drain", "srlg", "duct", "--dry-run", expected_status=1)
    assert [tunnel["name"] for tunnel in preview["tunnels"]] == ["movable", "bounded"]


def test_a_router_drain_lists_only_transit_tunnels_that_cannot_leave(lab):
    add_tunnel(lab, "n/starts", "z", "1G")
    add_tunnel(lab, "a/ends", "n", "1G")
    add_tunnel(lab, "a/movable", "z", "1G")
    add_tunnel(lab, "a/pinned", "z", "1G", "--max-delay", "500us")
    preview = lab.run_json("drain", "router", "n", "--dry-run", expected_status=1)
    assert {tunnel["name"]: tunnel["can_leave"] for tunnel in preview["tunnels"]} == {
        "movable": True, "pinned": False}
    result = lab.run_json("drain", "router", "n", "--wait", expected_status=1)
    assert result["initial_tunnel_count"] == 2
    assert [tunnel["name"] for tunnel in result["tunnels"]] == ["pinned"]
    assert result["tunnels"][0]["reason"]["code"] == "max_delay"
    assert "meets max_delay_us 500" in lab.run("drain", "router", "n", "--wait", expected_status=1).stdout
    assert list_tunnels(lab, "--state", "down") == []


def test_a_drain_preview_avoids_routers_that_are_already_drained(lab):
    add_tunnel(lab, "a/transit", "z", "1G")
    add_tunnel(lab, "n/ends", "s", "1G", "--explicit-hops", "a")
    lab.run("tunnel", "set", "n/ends", "--explicit-hops", "none")
    lab.run("drain", "router", "s", "--wait")
    preview = lab.run_json("drain", "link", "a_n", "--dry-run", expected_status=1)
    assert {tunnel["name"]: tunnel["can_leave"] for tunnel in preview["tunnels"]} == {
        "transit": False, "ends": True}


def test_a_dead_router_makes_a_result_incomplete(lab):
    add_tunnel(lab, "a/t", "z", "1G")
    lab.run("lab", "kill", "stub")
    listing = lab.run_json("tunnel", "list", expected_status=1)
    assert (len(listing["tunnels"]), [entry["router"] for entry in listing["unanswered"]]) == (1, ["stub"])
    assert "stub" in lab.run("status", expected_status=1).stderr
    lab.run("tunnel", "show", "t")
    assert "a/t" in lab.run("tunnel", "delete", "t", expected_status=1).stderr
    lab.run("drain", "srlg", "duct", "--wait")
    assert lab.run_json("drain", "link", "z_stub", expected_status=1)["unanswered"][0]["router"] == "stub"


def test_text_output_names_at_most_ten_unanswered_routers(create_lab):
    lab = create_lab(make_ring(12))
    lab.run("lab", "down")
    error_lines = lab.run("status", expected_status=1).stderr.splitlines()
    assert len(error_lines) == 11 and "2 more routers" in error_lines[-1]
    assert len(lab.run_json("status", expected_status=1)["unanswered"]) == 12


def test_every_way_to_name_the_routers_works(lab):
    api, token = lab.get_router("a")["api"], lab.read_inventory()["token"]
    environment = {key: value for key, value in os.environ.items() if not key.startswith("POMONA_")}
    run_pomona("tunnel", "add", "t", "--to", "z", "--bandwidth", "1G", "--api", api,
               env={**environment, "POMONA_TOKEN": token})
    run_pomona("--inventory", lab.directory / "inventory.json", "tunnel", "show", "a/t")
    run_pomona("tunnel", "show", "t", env={**environment, "POMONA_LAB": str(lab.directory)})
    assert "POMONA_TOKEN" in run_pomona("--api", api, "status", env=environment, expected_status=2).stderr
    assert "--lab" in run_pomona("status", env=environment, expected_status=2).stderr


def test_wrong_usage_has_status_2_and_names_the_cause(lab):
    add = ["tunnel", "add", "a/t", "--to", "z", "--bandwidth"]
    for arguments, cause in (
            (["tunnel"], "subcommand"), (["tunel"], "tunel"),
            (add + ["10Q"], "10Q"), (add + ["0"], "bandwidth"),
            (add + ["1G", "--priority", "8"], "priority"), (add + ["1G", "--max-delay", "5"], "unit"),
            (add + ["1G", "--from", "n"], "contradicts"), (["tunnel", "show", "nowhere/t"], "nowhere"),
            (["tunnel", "show", "a/b/c"], "HEAD_END/NAME"), (["tunnel", "set", "a/t"], "field"),
            (["drain", "link", "missing"], "missing"), (["drain", "router", ""], "match"),
            (["link", "missing"], "missing"), (["status", "--api", "http://127.0.0.1:1"], "--api")):
        assert cause in lab.run(*arguments, expected_status=2).stderr


def test_unknown_tail_end_and_invalid_inventory_name_are_usage_errors(ring, tmp_path):
    assert 'no router "r9"' in ring.run("tunnel", "list", "--to", "r9", expected_status=2).stderr
    inventory = tmp_path / "inventory.json"
    inventory.write_text((ring.directory / "inventory.json").read_text().replace('"r0"', '"r0 "'))
    assert '"r0 " does not match' in run_pomona("--inventory", inventory, "status", expected_status=2).stderr
