"""`drain`, `check` and `config check` treat a standby as a path."""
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
