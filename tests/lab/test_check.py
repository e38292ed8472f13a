"""`pomona check` on real processes."""
from lab_harness import run_pomona
from write_recorder import write_continuously


def test_gates_work_under_continuous_writes(ring):
    ring.add_tunnel("r0", "t", "r1", 1000)
    with write_continuously(ring):
        ring.run("drain", "link", "r0_r1", "--wait")
        ring.run("undrain", "link", "r0_r1", "--wait", "--timeout", 20)
        assert ring.fetch("r0", "tunnels/t")["path"] == ["r0_r1"]
        assert ring.run_json("check", "--wait", "--all-up")["violations"] == []


def test_check_accepts_a_network_after_a_cut(ring):
    ring.add_tunnel("r0", "t", "r1", 1000)
    ring.run("lab", "event", '{"type": "cut", "link": "r0_r1"}')
    result = ring.run_json("check", "--wait")
    assert result == {"routers": 4, "unanswered": [], "down_links": 1, "up_tunnels": 1, "down_tunnels": 0,
                      "violations": []}
    result = ring.run_json("check", "--wait", "--all-up", "--wait-timeout", 1, expected_status=1)
    assert {"promise": "down", "message": "link r0_r1 is down"} in result["violations"]
    assert "0 violations" in run_pomona("--inventory", ring.directory / "inventory.json", "check").stdout


def test_check_names_a_router_that_does_not_answer(ring):
    ring.run("lab", "kill", "r2")
    result = ring.run_json("check", expected_status=1)
    assert result["unanswered"] == ["r2"]
    assert [violation["promise"] for violation in result["violations"]] == ["liveness"]


def test_write_that_waits_for_its_quorum_holds_nothing_and_is_no_leak(ring):
    for replica in ["r2", "r3"]:
        ring.run("lab", "pause", replica)
    assert ring.call_api("r0", "PUT", "/v1/tunnels/t", {"tail_end": "r1", "bandwidth_mbps": 100})[0] == 503
    for replica in ["r2", "r3"]:
        ring.run("lab", "kill", replica)
    assert ring.fetch_link("r0", "r0_r1")["reserved_mbps"] == 0
    result = ring.run_json("check", expected_status=1)
    assert {violation["promise"] for violation in result["violations"]} == {"liveness"}
