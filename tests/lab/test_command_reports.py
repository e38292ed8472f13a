"""Commands say what they have done, also if they fail in part."""
from lab_harness import make_link, make_topology, wait_until


def test_repeated_bidirectional_add_keeps_the_reverse_prefixes(ring):
    addition = ["tunnel", "add", "r0/t", "--to", "r1", "--bidirectional", "--prefix", "10.1.0.0/16"]
    ring.run(*addition, "--bandwidth", 1)
    ring.run("tunnel", "set", "r1/t", "--prefix", "10.0.0.0/16")
    ring.run(*addition, "--bandwidth", 1)
    ring.run(*addition, "--bandwidth", 2, "--replace")
    assert ring.fetch("r1", "tunnels/t")["prefixes"] == ["10.0.0.0/16"]


def test_bidirectional_add_that_cannot_fit_in_reverse_preempts_nothing(create_lab):
    lab = create_lab(make_topology([make_link("a", "b")]))
    lab.add_tunnel("a", "victim", "b", 8000)
    lab.add_tunnel("b", "holder", "a", 8000, priority=0)
    before = lab.fetch("a", "tunnels/victim")
    lab.run("tunnel", "add", "a/new", "--to", "b", "--bandwidth", 8000, "--priority", 3, "--bidirectional",
            expected_status=1)
    assert lab.fetch("a", "tunnels/victim") == before


def test_undrain_beside_a_dead_neighbor_says_that_it_has_cleared_the_drain(ring):
    ring.run("drain", "router", "r1")
    ring.run("lab", "kill", "r2")
    assert "undrained router r1" in ring.run("undrain", "router", "r1", expected_status=1).stdout


def test_router_without_a_quorum_fails_its_status_and_leaves_a_drain_unknown(ring):
    ring.run("status", "r0")
    for replica in ("r2", "r3"):
        ring.run("lab", "kill", replica)
    wait_until(lambda: not ring.fetch("r0", "status")["ready"])
    ring.run("status", "r0", expected_status=1)
    assert "The outcome is unknown" in ring.run("drain", "link", "r0_r1", expected_status=1).stdout
