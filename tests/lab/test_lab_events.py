"""`pomona lab event`, its short forms, and `lab feed`."""
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab_harness import POMONA, make_ring, wait_until


def wait_for_link_state(lab, router, link, expected_state):
    wait_until(lambda: lab.fetch_link(router, link)["state"] == expected_state,
               description=f"{link} is {expected_state} at {router}")


def list_loads(lab):
    return [link["load_mbps"] for index in range(4) for link in lab.fetch(f"r{index}", "links")["links"]]


@pytest.mark.sanitized
@pytest.mark.parametrize("mode", ["signal", "silent", "one_way"])
def test_cut_reroutes_a_tunnel_and_repair_restores_the_link(ring, mode):
    ring.add_tunnel("r0", "t", "r1", 100)
    ring.run("lab", "cut", "link", "r0_r1", "--mode", mode)
    wait_until(lambda: ring.fetch("r0", "tunnels/t")["path"] == ["r3_r0", "r2_r3", "r1_r2"])
    assert ring.run_json("lab", "status")["cuts"] == [{"kind": "link", "name": "r0_r1", "mode": mode}]
    ring.run("lab", "repair", "r0_r1")
    wait_for_link_state(ring, "r1", "r0_r1", "up")


def test_repair_undoes_a_cut_that_the_lab_has_not_recorded(ring):
    assert ring.call_api("r0", "PUT", "/v1/links/r0_r1/emulation", {"state": "signal"})[0] < 300
    assert ring.fetch_link("r0", "r0_r1")["state"] == "down"
    ring.run("lab", "repair", "r0_r1")
    wait_for_link_state(ring, "r0", "r0_r1", "up")


def test_link_stays_down_until_all_its_cuts_are_repaired(create_lab):
    topology = make_ring()
    for link in topology["links"][:2]:
        link["srlgs"] = ["duct"]
    lab = create_lab(topology)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda target: lab.run("lab", "cut", target), ["duct", "r0_r1"]))
    lab.run("lab", "repair", "srlg", "duct")
    wait_for_link_state(lab, "r1", "r1_r2", "up")
    assert lab.fetch_link("r1", "r0_r1")["state"] == "down"
    lab.run("lab", "repair", "r0_r1")
    wait_for_link_state(lab, "r1", "r0_r1", "up")


@pytest.mark.sanitized
def test_cuts_and_loads_outlast_a_restart(ring):
    ring.run("lab", "cut", "r0_r1", "--mode", "one_way")
    ring.run("lab", "kill", "r0")
    assert not ring.get_router("r0").get("pid")
    ring.run("lab", "load", "r3_r0", "r0", "2.5G")
    ring.run("lab", "start", "r0")
    assert ring.get_router("r0")["pid"] in ring.list_process_ids()
    ring.wait_until_ready("r0")
    wait_for_link_state(ring, "r0", "r3_r0", "up")
    assert ring.fetch_link("r0", "r3_r0")["load_mbps"] == 2500
    assert ring.fetch_link("r0", "r0_r1")["state"] == "down"


def test_changes_during_a_pause_take_effect_at_the_resumption(ring):
    ring.run("lab", "cut", "r0_r1")
    ring.run("lab", "pause", "r0")
    ring.run("lab", "repair", "r0_r1")
    ring.run("lab", "load", "r3_r0", "r0", "700")
    ring.run("lab", "resume", "r0")
    wait_for_link_state(ring, "r0", "r0_r1", "up")
    assert ring.fetch_link("r0", "r3_r0")["load_mbps"] == 700


@pytest.mark.parametrize("disk, expected_names",
                         [("kept", ["new", "old"]), ("snapshot", ["old"]), ("empty", [])])
def test_start_uses_the_chosen_data_directory(ring, disk, expected_names):
    """All copies get the same disk, so that no replica can supply what the head-end lacks."""
    routers = [f"r{index}" for index in range(4)]
    ring.add_tunnel("r0", "old", "r2", 100)
    for router in routers:
        ring.run("lab", "snapshot", router)
    ring.add_tunnel("r0", "new", "r2", 100)
    for router in routers:
        ring.run("lab", "kill", router)
    for router in routers:
        ring.run("lab", "event", json.dumps({"type": "start_router", "router": router, "disk": disk}))
    ring.wait_until_ready("r0")
    assert sorted(tunnel["name"] for tunnel in ring.fetch("r0", "tunnels")["tunnels"]) == expected_names


def test_event_submits_tunnel_requests_and_drains(ring):
    def apply_event(expected_status=0, **fields):
        return ring.run("lab", "event", json.dumps(fields), expected_status=expected_status)

    apply_event(type="add_tunnel", name="t", head_end="r0", tail_end="r1", bandwidth_mbps=100)
    apply_event(type="resize_tunnel", name="t", head_end="r0", bandwidth_mbps=200)
    apply_event(1, type="resize_tunnel", name="t", head_end="r0", bandwidth_mbps=20000)
    assert ring.fetch("r0", "tunnels/t")["bandwidth_mbps"] == 200
    apply_event(type="drain", link="r0_r1")
    wait_until(lambda: len(ring.fetch("r0", "tunnels/t")["path"]) == 3)
    apply_event(type="delete_tunnel", name="t", head_end="r0")
    assert ring.fetch("r0", "tunnels")["tunnels"] == []


def test_invalid_events_change_nothing(ring):
    process_ids = ring.list_process_ids()
    for arguments, expected_status, expected_error in [
        (["event", "{"], 2, "line 1"),
        (["event", '{"type": "cut", "srlg": "pipe"}'], 2, 'no SRLG "pipe"'),
        (["cut", "pipe"], 2, "not exactly one link or SRLG"),
        (["kill", "r9"], 2, 'no router "r9"'),
        (["load", "r0_r1", "r2", "1G"], 2, "joins r0 and r1"),
        (["start", "r0", "--disk", "empty"], 1, "already running"),
    ]:
        assert expected_error in ring.run("lab", *arguments, expected_status=expected_status).stderr
    assert ring.list_process_ids() == process_ids


def test_start_without_a_snapshot_keeps_the_data_directory(ring):
    ring.run("lab", "kill", "r0")
    assert "no snapshot" in ring.run("lab", "start", "r0", "--disk", "snapshot", expected_status=1).stderr
    assert any((ring.directory / "routers" / "r0" / "data").iterdir())


def test_feed_clears_its_loads_when_it_is_interrupted(ring):
    with subprocess.Popen([POMONA, "--lab", ring.directory, "lab", "feed", "noise", "--base", "40"]) as feed:
        wait_until(lambda: all(3800 <= load <= 4200 for load in list_loads(ring)))
        feed.terminate()
    assert list_loads(ring) == [0] * 8


def test_feed_keeps_its_last_sample_on_request(ring):
    ring.run("lab", "feed", "hot-spot", "--center", "r0", "--directions", 4, "--duration", 0, "--keep")
    assert sorted(list_loads(ring)) == [0] * 4 + [8000] * 4


def test_loads_that_a_feed_has_cleared_stay_cleared(ring):
    for options in (["--keep"], []):
        ring.run("lab", "feed", "hot-spot", "--center", "r0", "--directions", 4, "--duration", 0, *options)
    ring.run("router", "restart", "r0")
    assert [link["load_mbps"] for link in ring.fetch("r0", "links")["links"]] == [0, 0]
