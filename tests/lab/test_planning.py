"""`capacity`, `tunnel add --dry-run` and the options of `plan`, on real routers and on their backups."""
import json

import pytest
from lab_harness import make_link, make_ring, make_topology, run_pomona, wait_until


def make_three_routes():
    """Three routes from a to d. The last one has a long delay."""
    return make_topology([make_link("a", "b", metric=1, srlgs=["north"]), make_link("b", "d", metric=1),
                          make_link("a", "c", metric=2), make_link("c", "d", metric=2),
                          make_link("a", "e", metric=3, delay_us=5000), make_link("e", "d", metric=3)])


def list_names(rows):
    return [row["name"] for row in rows]


def plan_offline(backup, *arguments, **options):
    return json.loads(run_pomona("plan", "--backup", backup, "--json", *arguments, **options).stdout)


def test_a_sale_is_limited_by_the_restoration_path_of_another_customer(create_lab):
    lab = create_lab(make_three_routes())
    lab.add_tunnel("a", "bank", "d", 6000, customer="Bank", max_delay_us=2000)
    assert lab.run_json("capacity", "a", "d")["bandwidth_mbps"] == 10000
    capacity = lab.run_json("capacity", "a", "d", "--survive")
    assert (capacity["bandwidth_mbps"], list_names(capacity["limiting_tunnels"])) == (4000, ["bank"])
    assert "a_c" in capacity["limiting_links"]

    addition = ["tunnel", "add", "a/sale", "--to", "d", "--dry-run", "--survive", "--bandwidth"]
    assert lab.run_json(*addition, 4000)["survives"]
    [exposed] = lab.run_json(*addition, 4001, expected_status=1)["exposed"]
    assert (exposed["name"], exposed["customer"]) == ("bank", "Bank")
    assert set(exposed["failures"]) == {"north", "router/b", "a_b", "b_d"}
    assert "Not safe" in lab.run(*addition, 4001, "--bidirectional", expected_status=1).stdout
    assert list_names(lab.run_json("tunnel", "list")["tunnels"]) == ["bank"]

    lab.add_tunnel("a", "sale", "d", 4000)
    lab.run("lab", "kill", "b")
    wait_until(lambda: all("a_b" not in tunnel["path"] and tunnel["state"] == "up"
                           for tunnel in (lab.fetch("a", "tunnels/bank"), lab.fetch("a", "tunnels/sale"))))
    assert not lab.run_json(*addition, 4000, expected_status=1)["survives"]
    assert "Not reliable" in lab.run("capacity", "a", "d", "--survive", expected_status=1).stdout


def test_a_dry_run_names_the_tunnels_that_the_request_then_preempts(create_lab):
    lab = create_lab(make_topology([make_link("a", "b")]))
    for name, bandwidth_mbps in [("large", 7000), ("small", 2000)]:
        lab.add_tunnel("a", name, "b", bandwidth_mbps)
    addition = ["tunnel", "add", "a/urgent", "--to", "b", "--priority", 1, "--bandwidth"]
    assert lab.run_json(*addition, 1000, "--dry-run")["victims"] == []
    [victim] = lab.run_json(*addition, 5000, "--dry-run")["victims"]
    assert victim["stays_down"]
    assert list_names(lab.run_json(*addition, 5000)["victims"]) == [victim["name"]] == ["large"]
    assert "--dry-run" in lab.run(*addition, 1, "--survive", expected_status=2).stderr


def test_counts_that_a_race_decides_are_ranges(create_lab):
    lab = create_lab(make_topology([make_link("a", "b", capacity_mbps=20_000), make_link("a", "c"),
                                    make_link("c", "b")]))
    for name, fields in [("first", {}), ("second", {}), ("direct", {"max_hops": 1})]:
        lab.add_tunnel("a", name, "b", 6000, **fields)
    assert lab.run_json("plan", "--cut", "a_b")["cuts"][0]["down_range"] == {"min": 1, "max": 3}
    preview = lab.run_json("drain", "link", "a_b", "--dry-run", expected_status=1)
    assert preview["staying_range"] == {"min": 1, "max": 3}


@pytest.fixture
def backup(create_lab, tmp_path):
    """A ring of four with 6G from r0 over r1 to r2, and 3G from r3 to r2."""
    topology = make_ring()
    topology["links"][0]["metric"] = 1
    lab = create_lab(topology)
    lab.add_tunnel("r0", "transit", "r2", 6000)
    lab.add_tunnel("r3", "local", "r2", 3000)
    lab.add_tunnel("r1", "own", "r0", 100)
    lab.run("export", tmp_path / "backup")
    options = ["--all-srlgs", "--all-routers"]
    assert plan_offline(tmp_path / "backup", *options) == lab.run_json("plan", *options)
    return tmp_path / "backup"


def test_plan_fails_routers_also_during_planned_work(backup):
    [cut] = plan_offline(backup, "--fail-router", "r1")["cuts"]
    assert (cut["terminated_tunnels"], cut["affected_tunnels"], cut["down"]) == (1, 1, [])
    assert len(plan_offline(backup, "--all-routers")["cuts"]) == 4
    [cut] = plan_offline(backup, "--fail-router", "r1", "--assume-down", "r3_r0")["cuts"]
    assert list_names(cut["down"]) == ["transit"]
    assert list_names(plan_offline(backup, "--assume-down", "r3")["unplaced"]) == ["local"]


def test_plan_ranks_the_links_that_growth_needs(backup, tmp_path):
    assert not any(link["missing_mbps"] for link in plan_offline(backup, "--by-link")["links"])
    assert any(cut["down"] for cut in plan_offline(backup, "--growth", "50%", "--all-links")["cuts"])
    links = plan_offline(backup, "--growth", 50, "--by-link")["links"]
    missing = {link["link"]: link["missing_mbps"] for link in links}
    assert missing == {"r0_r1": 3500, "r1_r2": 3500, "r2_r3": 3500, "r3_r0": 0}
    assert (links[-1]["worst_mbps"], links[0]["worst_failure"]) == (9000, "r2_r3")

    topology = json.loads((backup / "topology.json").read_text())
    for link in topology["links"]:
        link["capacity_mbps"] = link["reservable_mbps"] = 10000 + missing[link["name"]]
    (tmp_path / "upgraded.json").write_text(json.dumps(topology))
    plan = plan_offline(backup, "--growth", 50, "--topology", tmp_path / "upgraded.json", "--all-links",
                        "--all-routers")
    assert not plan["unplaced"] and not any(cut["down"] for cut in plan["cuts"])


def test_plan_adds_tunnels_and_refuses_bad_input(backup, tmp_path):
    table = tmp_path / "orders.csv"
    table.write_text("Name;From;To;Bandwidth\norder;r3;r2;2G\nhuge;r0;r1;11G\n")
    plan = plan_offline(backup, "--add", table, "--cut", "r0_r1")
    assert (plan["tunnel_count"], list_names(plan["unplaced"])) == (5, ["huge"])
    assert list_names(plan["cuts"][0]["down"]) == ["transit"]

    table.write_text("name,head_end,tail_end,bandwidth\norder,r3,r9,2G\n")
    for arguments, message in [(["--add", table], "r9"), (["--topology", table], "orders.csv"),
                               (["--fail-router", "r9"], 'no router "r9"'), (["--assume-down", "r9"], "r9"),
                               (["--growth", "-100"], "-99"), (["--growth", "nan"], "--growth"),
                               ([], "--cut")]:
        assert message in run_pomona("plan", "--backup", backup, *arguments, expected_status=2).stderr
    assert "backup" in run_pomona("plan", "--backup", tmp_path, "--by-link", expected_status=2).stderr
    for ends in [("r0", "r9"), ("r0", "r0"), ("r0", "r1", "--priority", 8)]:
        run_pomona("capacity", "--backup", backup, *ends, expected_status=2)
