"""`drain`, `check` and `config check` treat a standby as a path."""
import pytest

from lab_harness import make_link, make_ring, make_topology, wait_until


def add_protected_tunnel(lab, bandwidth_mbps):
    lab.add_tunnel("r0", "bank", "r2", bandwidth_mbps, protection="standby")


def test_check_excuses_only_a_standby_that_a_drain_alone_blocks(ring):
    add_protected_tunnel(ring, 6000)
    ring.run("drain", "link", "r0_r1")
    ring.run("lab", "cut", "r0_r1")
    wait_until(lambda: ring.fetch("r0", "tunnels/bank")["standby_path"] == [])
    ring.run("lab", "repair", "r0_r1")
    ring.run("check", "--wait", "--all-up")
    assert ring.fetch("r0", "tunnels/bank")["standby_path"] == []

    ring.add_tunnel("r1", "bulk", "r2", 6000)
    assert "r0/bank has no standby path" in ring.run("check", "--all-up", expected_status=1).stdout


@pytest.mark.parametrize("bulk_protection, direct_metric, expected_status",
                         [("none", 10, 0), ("standby", 10, 0), ("none", 100, 1)])
def test_check_counts_the_return_of_a_displaced_tunnel(create_lab, bulk_protection, direct_metric,
                                                       expected_status):
    """`bulk` fills a_c, which the standby of `bank` needs. It leaves only if the drained a_d is shorter."""
    def make_small_link(a, b, metric=10, **fields):
        return make_link(a, b, capacity_mbps=100, metric=metric, **fields)

    one_way = {"b_to_a": {"capacity_mbps": 10}}
    lab = create_lab(make_topology([
        make_small_link("a", "b"), make_small_link("a", "c"),
        make_small_link("c", "b", srlgs=["duct"], **one_way),
        make_small_link("a", "d", direct_metric, srlgs=["duct"]), make_small_link("c", "d", 30, **one_way),
        make_small_link("a", "e"), make_small_link("e", "d", 10 if bulk_protection == "standby" else 200)]))
    lab.add_tunnel("a", "bank", "b", 60, protection="standby")
    lab.run("drain", "srlg", "duct")
    lab.run("lab", "cut", "srlg", "duct")
    wait_until(lambda: lab.fetch("a", "tunnels/bank")["standby_path"] == [])
    lab.add_tunnel("a", "bulk", "d", 60, protection=bulk_protection)
    lab.run("lab", "repair", "srlg", "duct")
    lab.run("check", "--wait")
    bulk = lab.fetch("a", "tunnels/bulk")
    assert "a_c" in bulk["path"] + bulk["standby_path"]
    wait_until(lambda: lab.run_json("check", "--wait")["down_links"] == 0)
    lab.run("check", "--all-up", expected_status=expected_status)
    lab.run("undrain", "srlg", "duct", "--wait")
    assert bool(lab.fetch("a", "tunnels/bank")["standby_path"]) == (expected_status == 0)


def test_undrain_waits_for_standby_paths(create_lab):
    routers = ["a", *(f"m{index}" for index in range(9)), "b"]
    links = [make_link(a, b, delay_us=50_000) for a, b in [("a", "b"), *zip(routers, routers[1:])]]
    lab = create_lab(make_topology(links))
    lab.add_tunnel("a", "bank", "b", 10, protection="standby")
    lab.run("drain", "link", "m8_b")
    lab.run("lab", "cut", "m8_b")
    wait_until(lambda: lab.fetch("a", "tunnels/bank")["standby_path"] == [])
    lab.run("lab", "repair", "m8_b")
    lab.run("check", "--wait", "--all-up")
    lab.run("undrain", "link", "m8_b", "--wait")
    assert lab.fetch("a", "tunnels/bank")["standby_path"]


def test_return_to_paths_swaps_no_standby_on_a_drain(create_lab, tmp_path):
    def add_tunnels(*names):
        for name in names:
            fields = {"protection": "standby"} if name == "bank" else {"max_hops": 1}
            lab.add_tunnel("a", name, "d" if name == "bank" else "m", 60, **fields)

    links = [make_link("a", "m", name=f"am{metric}", capacity_mbps=100, metric=metric) for metric in (10, 20)]
    lab = create_lab(make_topology([*links, make_link("m", "d"), make_link("a", "d", metric=5)]))
    add_tunnels("bank", "bulk")
    lab.run("export", tmp_path / "backup")
    lab.run("tunnel", "delete", "a/bulk")
    lab.run("tunnel", "delete", "a/bank")
    wait_until(lambda: all(link["reserved_mbps"] == 0 for link in lab.fetch("a", "links")["links"]))
    add_tunnels("bulk", "bank")
    lab.run("drain", "link", "m_d")
    assert lab.fetch("a", "tunnels/bank")["standby_path"] == ["am20", "m_d"]
    lab.run("apply", tmp_path / "backup", "--return-to-paths", expected_status=1)
    assert lab.fetch("a", "tunnels/bank")["standby_path"] == ["am20", "m_d"]


def test_drain_says_that_only_the_standby_stays(create_lab):
    lab = create_lab(make_topology([*make_ring()["links"], make_link("r0", "r2", capacity_mbps=4000)]))
    add_protected_tunnel(lab, 6000)
    assert "only the standby" in lab.run("drain", "link", "r0_r1", "--dry-run", expected_status=1).stdout


def test_config_check_names_a_tunnel_that_would_lose_its_standby(ring):
    add_protected_tunnel(ring, 1000)
    topology = make_ring()
    for link in topology["links"]:
        link["srlgs"] = ["one-duct"]
    result = ring.run("config", "check", ring.write_topology(topology), expected_status=1)
    assert "leave 1 without a standby path" in result.stderr
