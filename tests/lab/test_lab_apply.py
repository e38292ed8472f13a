"""`pomona lab apply`: live changes of the topology."""
import json
import os
import select
import signal
import subprocess
import tomllib

import pytest

from lab_harness import POMONA, make_link, make_ring, make_topology, wait_until


def apply_topology(lab, topology, **options):
    return lab.run_json("lab", "apply", lab.write_topology(topology), **options)


def list_advertised_links(lab, router):
    return {(link["name"], link["metric"]) for link in lab.fetch(router, "database")["links"]}


@pytest.mark.sanitized
def test_apply_adds_a_router_and_changes_a_metric_without_losing_an_adjacency(ring):
    ring.run("lab", "load", "r0_r1", "r0", "500")
    links = [*make_ring()["links"], make_link("r0", "r4")]
    links[0]["metric"] = 50
    assert apply_topology(ring, make_topology(links)) == {"added": 1, "changed": 2, "removed": 0}
    ring.wait_until_ready("r4")
    expected_links = {(link["name"], link.get("metric", 10)) for link in links}
    wait_until(lambda: list_advertised_links(ring, "r4") == expected_links)
    assert ring.fetch("r0", "status")["counters"]["adjacency_losses"] == 0
    assert ring.fetch_link("r0", "r0_r1")["load_mbps"] == 500
    assert apply_topology(ring, make_topology(links)) == {"added": 0, "changed": 0, "removed": 0}


def test_apply_replaces_the_replicas_on_removed_routers(create_lab):
    lab = create_lab(make_ring(8))
    lab.add_tunnel("r0", "t", "r7", 100)
    assert {replica["name"] for replica in lab.fetch("r0", "status")["replicas"]} == {"r1", "r2", "r3"}
    remaining = ["r0", "r4", "r5", "r6", "r7"]
    links = [make_link(a, b) for a, b in zip(remaining, remaining[1:] + remaining[:1])]
    assert apply_topology(lab, make_topology(links))["removed"] == 3
    assert len(lab.list_process_ids()) == len(lab.read_inventory()["routers"]) == 5

    lab.run("lab", "kill", "r0")
    lab.run("lab", "start", "r0", "--disk", "empty")
    lab.wait_until_ready("r0")
    assert lab.fetch("r0", "tunnels/t")["bandwidth_mbps"] == 100


def test_apply_gives_a_new_router_no_dead_replica(ring):
    ring.run("lab", "kill", "r1")
    apply_topology(ring, make_topology([*make_ring()["links"], make_link("r0", "r4")]))
    assert {replica["name"] for replica in ring.fetch("r4", "status")["replicas"]} == {"r0", "r2", "r3"}


def test_new_link_in_a_cut_srlg_is_cut(create_lab):
    links = make_ring()["links"]
    links[0]["srlgs"] = ["duct"]
    lab = create_lab(make_topology(links))
    lab.run("lab", "cut", "duct")
    apply_topology(lab, make_topology([*links, make_link("r0", "r2", srlgs=["duct"]), make_link("r1", "r3")]))
    wait_until(lambda: lab.fetch_link("r1", "r1_r3")["state"] == "up")
    assert lab.fetch_link("r0", "r0_r2")["state"] == "down"
    lab.run("lab", "repair", "duct")
    wait_until(lambda: lab.fetch_link("r0", "r0_r2")["state"] == "up")


def test_refused_capacity_change_lists_the_tunnel_and_changes_nothing(create_lab):
    lab = create_lab(make_topology([make_link("a", "b"), make_link("b", "c")]))
    lab.add_tunnel("a", "big", "b", 8000)
    topology_text = (lab.directory / "topology.json").read_text()
    links = [make_link("a", "b", capacity_mbps=1000), make_link("b", "c"), make_link("c", "d")]
    assert "big" in json.dumps(apply_topology(lab, make_topology(links), expected_status=1)["error"])
    assert (lab.directory / "topology.json").read_text() == topology_text
    assert len(lab.list_process_ids()) == 3
    assert [lab.fetch_link(end, "a_b")["capacity_mbps"] for end in "ab"] == [10000, 10000]
    assert lab.fetch("a", "tunnels/big")["state"] == "up"


@pytest.mark.parametrize("head_end, tail_end", [("r0", "r3"), ("r3", "r0")])
def test_refused_removal_of_a_router_ends_no_adjacency(ring, head_end, tail_end):
    ring.add_tunnel(head_end, "pinned", tail_end, 100)
    links = [make_link("r0", "r1"), make_link("r1", "r2")]
    assert "pinned" in json.dumps(apply_topology(ring, make_topology(links), expected_status=1)["error"])
    for router in ["r0", "r1", "r2", "r3"]:
        assert ring.fetch(router, "status")["counters"]["adjacency_losses"] == 0
        assert {link["reservable_mbps"] for link in ring.fetch(router, "links")["links"]} == {10000}
    assert ring.fetch(head_end, "tunnels/pinned")["state"] == "up"


def test_invalid_topology_changes_nothing(ring):
    config_text = ring.get_config_path("r0").read_text()
    assert "metric is 0" in apply_topology(ring, make_ring(metric=0), expected_status=2)["error"]["message"]
    assert ring.get_config_path("r0").read_text() == config_text


def test_change_that_breaks_a_constraint_is_refused_unless_forced(create_lab):
    lab = create_lab(make_ring(admin_groups=["core"]))
    lab.add_tunnel("r0", "grouped", "r2", 100, include_admin_groups=["core"])
    lab.add_tunnel("r0", "free", "r2", 100)
    path = lab.write_topology(make_ring(admin_groups=["Core"]))
    for command in (["config", "check"], ["lab", "apply"]):
        error = lab.run_json(*command, path, expected_status=1)["error"]
        assert error["blocking_tunnels"] == [{"head_end": "r0", "name": "grouped"}]
    assert lab.fetch("r0", "tunnels/grouped")["state"] == "up"
    lab.run("lab", "apply", path, "--force")
    wait_until(lambda: lab.fetch("r0", "tunnels/grouped")["state"] == "down")


def test_forced_change_lowers_a_capacity_below_its_reservations(create_lab):
    lab = create_lab(make_topology([make_link("a", "b")]))
    lab.add_tunnel("a", "big", "b", 8000)
    lab.run("lab", "apply", lab.write_topology(make_topology([make_link("a", "b", capacity_mbps=1000)])),
            "--force")
    assert lab.fetch_link("a", "a_b")["capacity_mbps"] == 1000
    assert lab.fetch("a", "tunnels/big")["state"] == "down"


def test_only_link_of_a_tunnel_is_replaced_in_one_change(create_lab):
    lab = create_lab(make_topology([make_link("a", "b")]))
    lab.add_tunnel("a", "t", "b", 100)
    apply_topology(lab, make_topology([make_link("a", "b", name="new")]))
    tunnel = lab.fetch("a", "tunnels/t")
    assert tunnel["path"] == ["new"]
    assert all(entry["state"] == "up" for entry in tunnel["history"])


def test_new_router_with_a_retired_name_is_ready_and_empty(create_lab):
    with_router = make_topology([*make_ring(5)["links"], make_link("x", "r0")])
    lab = create_lab(with_router)
    lab.add_tunnel("x", "t", "r0", 100)
    lab.run("drain", "router", "x")
    path = lab.write_topology(make_ring(5))
    error = lab.run_json("lab", "apply", path, "--force", expected_status=1)["error"]
    assert error["blocking_tunnels"] == [{"head_end": "x", "name": "t"}]
    lab.run("lab", "apply", path, "--accept-data-loss")
    apply_topology(lab, with_router)
    status = lab.fetch("x", "status")
    assert (status["ready"], status["drains"], lab.fetch("x", "tunnels")["tunnels"]) == (True, [], [])


def test_consent_to_data_loss_takes_no_other_tunnel_down(create_lab):
    lab = create_lab(make_topology([*make_ring(5)["links"], make_link("x", "r0")]))
    lab.add_tunnel("x", "deleted", "r0", 100)
    lab.add_tunnel("r1", "inbound", "x", 100)
    path = lab.write_topology(make_ring(5))
    error = lab.run_json("lab", "apply", path, "--accept-data-loss", expected_status=1)["error"]
    assert error["blocking_tunnels"] == [{"head_end": "r1", "name": "inbound"}]
    assert lab.fetch("r1", "tunnels/inbound")["state"] == "up"
    lab.run("lab", "apply", path, "--accept-data-loss", "--force")


def test_deleted_tunnel_blocks_no_change_of_a_link_that_it_uses(create_lab):
    lab = create_lab(make_topology([*make_ring(5)["links"], make_link("x", "r0"), make_link("r1", "spur")]))
    lab.add_tunnel("x", "deleted", "spur", 100)
    topology = make_topology([*make_ring(5)["links"], make_link("r1", "spur", reservable_mbps=10)])
    lab.run("lab", "apply", lab.write_topology(topology), "--accept-data-loss")


def make_named_topology(suffix):
    """Return a topology in which `suffix` ends the names of two SRLGs, two groups and a router."""
    return make_topology([
        make_link("a", "b", srlgs=["river" + suffix]), make_link("a", "d", srlgs=["bridge" + suffix]),
        make_link("a", "c", admin_groups=["gold" + suffix]), make_link("c", "b"), make_link("c", "d"),
        make_link("b", "d", admin_groups=["slow" + suffix]),
        make_link("a", "hop" + suffix, name="a_hop"), make_link("c", "hop" + suffix, name="c_hop")])


def test_rename_that_voids_a_constraint_or_a_drain_needs_force_and_check_names_it(create_lab):
    lab = create_lab(make_named_topology(""))
    for name, *options in [("river", "--exclude-srlgs", "river"), ("slow", "--exclude-admin-groups", "slow"),
                           ("gold", "--include-admin-groups", "gold"), ("hop", "--explicit-hops", "hop")]:
        lab.run("tunnel", "add", f"a/via-{name}", "--to", "c", "--bandwidth", "1G", *options)
    lab.run("drain", "srlg", "bridge", "--wait")
    lab.run("check")
    names = ['"river"', '"bridge"', '"gold"', '"slow"', '"hop"']
    path = lab.write_topology(make_named_topology("-1"))
    for command in [("config", "check"), ("lab", "apply"), ("lab", "apply", "--accept-data-loss")]:
        message = lab.run(*command, path, expected_status=1).stderr
        assert all(name in message for name in names), message

    lab.run("lab", "apply", path, "--force")
    violations = lab.run_json("check", "--wait", expected_status=1)["violations"]
    assert [sum(name in violation["message"] for violation in violations) for name in names] == [1] * 5
    lab.run("config", "check", path)  # Earlier orphans block no later change.


def test_rename_needs_force_while_a_head_end_is_dead(create_lab):
    links = make_ring()["links"]
    lab = create_lab(make_topology([*links, make_link("r1", "r3", srlgs=["old"])]))
    lab.run("tunnel", "add", "r0/t", "--to", "r2", "--bandwidth", "1G", "--exclude-srlgs", "old")
    lab.run("lab", "kill", "r0")
    path = lab.write_topology(make_topology([*links, make_link("r1", "r3", srlgs=["new"])]))
    assert 'of r0 that names "old"' in lab.run("lab", "apply", path, expected_status=1).stderr
    lab.run("lab", "apply", path, "--force")


def test_links_of_a_drained_srlg_can_be_removed_but_not_renamed_with_it(create_lab):
    links = make_ring()["links"]
    lab = create_lab(make_topology([*links, make_link("r0", "r2", srlgs=["old"])]))
    lab.run("drain", "srlg", "old", "--wait")
    renamed = make_topology([*links, make_link("r0", "r2", name="renamed", srlgs=["new"])])
    assert '"old"' in lab.run("config", "check", lab.write_topology(renamed), expected_status=1).stderr
    apply_topology(lab, make_ring())


def test_router_that_lab_up_left_out_resumes_with_its_tunnels(create_lab):
    with_router = make_topology([*make_ring(5)["links"], make_link("x", "r0")])
    lab = create_lab(with_router)
    lab.add_tunnel("x", "t", "r0", 100)
    lab.run("lab", "down")
    assert "saved requests of x" in lab.start(make_ring(5), expected_status=2).stderr
    lab.start(make_ring(5), "--accept-data-loss")
    lab.run("lab", "down")
    lab.start(with_router)
    assert lab.fetch("x", "tunnels/t")["bandwidth_mbps"] == 100


def test_lab_up_without_two_replicas_of_a_router_changes_nothing(create_lab):
    lab = create_lab(make_ring(8))
    lab.add_tunnel("r2", "t", "r0", 100)
    lab.run("lab", "down")
    assert "lab apply" in lab.start(make_ring(5), "--timeout", 5, expected_status=2).stderr
    lab.start(make_ring(8))
    assert lab.fetch("r2", "tunnels/t")["bandwidth_mbps"] == 100


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_apply_is_undone_or_reported_and_completed(ring, signal_number):
    # The new link to the dead router stays down, and the command waits for it.
    ring.run("lab", "kill", "r2")
    topology = make_topology([*make_ring()["links"], make_link("r0", "r2"), make_link("r0", "r4")])
    command = [POMONA, "--lab", ring.directory, "lab", "apply", ring.write_topology(topology)]
    with subprocess.Popen(command) as process:
        wait_until(lambda: ring.fetch("r0", "status")["link_count"] == 4)
        process.send_signal(signal_number)
    is_killed = signal_number == signal.SIGKILL
    assert ring.run_json("lab", "status", expected_status=int(is_killed))["unfinished_change"] == is_killed
    if is_killed:
        assert apply_topology(ring, make_ring())["removed"] == 1
        ring.run("lab", "status")
    assert ring.fetch("r0", "status")["link_count"] == 2
    assert len(ring.list_process_ids()) == 3


def test_apply_that_is_killed_after_it_stopped_a_removed_router_can_be_repeated(create_lab):
    lab = create_lab(make_topology([*make_ring()["links"], make_link("r0", "r4")]))
    process_id = next(router["pid"] for router in lab.read_inventory()["routers"] if router["name"] == "r4")
    descriptor = os.pidfd_open(process_id)
    command = [POMONA, "--lab", lab.directory, "lab", "apply", lab.write_topology(make_ring())]
    with subprocess.Popen(command) as process:
        select.select([descriptor], [], [], 60)
        process.kill()
    os.close(descriptor)
    apply_topology(lab, make_ring())
    lab.run("check", "--wait", "--all-up")


def test_interrupted_forced_change_stops_no_router(create_lab):
    lab = create_lab(make_topology([make_link("a", "b")]))
    lab.add_tunnel("a", "big", "b", 8000)
    path = lab.write_topology(make_topology([make_link("a", "b", capacity_mbps=1234)]))
    with subprocess.Popen([POMONA, "--lab", lab.directory, "lab", "apply", path, "--force"]) as process:
        wait_until(lambda: "capacity_mbps = 1234" in lab.get_config_path("a").read_text())
        process.send_signal(signal.SIGINT)
    assert len(lab.list_process_ids()) == 2
    apply_topology(lab, make_topology([make_link("a", "b")]))
    wait_until(lambda: lab.fetch("a", "tunnels/big")["state"] == "up")


def test_rollback_returns_a_tunnel_from_the_link_that_replaced_its_only_one(create_lab):
    lab = create_lab(make_topology([make_link("a", "b", delay_us=200_000)]))
    lab.add_tunnel("a", "t", "b", 100)
    path = lab.write_topology(make_topology([make_link("a", "b", name="new", delay_us=200_000)]))
    with subprocess.Popen([POMONA, "--lab", lab.directory, "lab", "apply", path]) as process:
        wait_until(lambda: lab.fetch("a", "links")["links"][1:] and lab.fetch_link("a", "new")["reservations"]
                   or process.poll() is not None)
        process.send_signal(signal.SIGINT)
    lab.run("lab", "status")
    tunnel = lab.fetch("a", "tunnels/t")
    assert tunnel["path"] == (["new"] if process.returncode == 0 else ["a_b"])


def test_settings_of_lab_up_are_kept(create_lab):
    lab = create_lab(make_ring(), "--set", "timers.keepalive_interval_ms=100", "--set", "log_level=debug")
    apply_topology(lab, make_ring(5))
    network_id = json.loads((lab.directory / "plan.json").read_text())["network_id"]
    for arguments, is_same_network in [([], True), (["--fresh"], False)]:
        lab.run("lab", "down")
        lab.start(make_ring(5), *arguments)
        config = tomllib.loads(lab.get_config_path("r4").read_text())
        assert (config["log_level"], config["timers"]["keepalive_interval_ms"]) == ("debug", 100)
        assert (config["network_id"] == network_id) == is_same_network


def test_backup_that_excludes_a_retired_srlg_is_a_workload(create_lab, tmp_path):
    topology = make_ring()
    topology["links"][0]["srlgs"] = ["duct"]
    lab = create_lab(topology)
    lab.add_tunnel("r0", "t", "r1", 100, exclude_srlgs=["duct"])
    lab.run("lab", "apply", lab.write_topology(make_ring()), "--force")
    backup = tmp_path / "backup"
    lab.run("export", backup)
    assert 'ignored the retired SRLG "duct"' in lab.run("sim", "run", backup).stderr
    (backup / "drains.csv").unlink()
    assert 'no SRLG "duct"' in lab.run("sim", "run", backup, expected_status=2).stderr
