"""`pomona lab apply`: live changes of the topology."""
import json

import pytest

from lab_harness import make_link, make_ring, make_topology, wait_until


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
