"""`pomona check` on real processes."""
from lab_harness import run_pomona


def test_check_accepts_a_network_after_a_cut(ring):
    ring.add_tunnel("r0", "t", "r1", 1000)
    ring.run("lab", "event", '{"type": "cut", "link": "r0_r1"}')
    result = ring.run_json("check", "--wait")
    assert result == {"routers": 4, "unanswered": [], "down_links": 1, "up_tunnels": 1, "down_tunnels": 0,
                      "violations": []}
    assert "0 violations" in run_pomona("--inventory", ring.directory / "inventory.json", "check").stdout


def test_check_names_a_router_that_does_not_answer(ring):
    ring.run("lab", "kill", "r2")
    result = ring.run_json("check", expected_status=1)
    assert result["unanswered"] == ["r2"]
    assert [violation["promise"] for violation in result["violations"]] == ["liveness"]


def test_check_does_not_report_a_write_that_waits_for_its_quorum_as_a_leak(ring):
    for replica in ["r2", "r3"]:
        ring.run("lab", "pause", replica)
    assert ring.call_api("r0", "PUT", "/v1/tunnels/t", {"tail_end": "r1", "bandwidth_mbps": 100})[0] == 503
    for replica in ["r2", "r3"]:
        ring.run("lab", "kill", replica)
    assert ring.fetch_link("r0", "r0_r1")["reserved_mbps"] == 100
    result = ring.run_json("check", expected_status=1)
    assert {violation["promise"] for violation in result["violations"]} == {"liveness"}
