"""A write reaches the router that it is meant for, and only while its client waits."""
import concurrent.futures
import http.client
import json
import time

import pytest

from lab_harness import make_ring, run_pomona, write_workload

pytestmark = pytest.mark.sanitized


def test_a_call_does_not_act_on_another_router_at_its_address(ring, tmp_path):
    ring.add_tunnel("r1", "video", "r2", 100)
    inventory = ring.read_inventory()
    inventory["routers"][0]["api"] = ring.get_router("r1")["api"]
    path = tmp_path / "inventory.json"
    path.write_text(json.dumps(inventory))
    path.chmod(0o600)
    result = run_pomona("--inventory", path, "tunnel", "delete", "r0/video", expected_status=1)
    assert "the router r1 answers at its address" in result.stderr
    assert ring.fetch("r1", "tunnels/video")["state"] == "up"


def test_apply_splits_a_batch_that_exceeds_the_body_limit(create_lab, tmp_path):
    lab = create_lab(make_ring(), "--set", "limits.max_body_bytes=2048")
    tunnels = [(f"t{index}", "r0", "r1", 1) for index in range(200)]
    lab.run("tunnel", "apply", write_workload(tmp_path / "workload", make_ring(), tunnels) / "tunnels.csv")
    assert len(lab.fetch("r0", "tunnels")["tunnels"]) == 200


def test_a_queued_write_does_not_start_after_its_client_has_closed(ring):
    ring.add_tunnel("r0", "bulk", "r1", 9000, max_hops=1)
    ring.add_tunnel("r0", "video", "r1", 100, max_hops=1)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        # The refusal takes 2 s, for which the DELETE waits.
        resize = executor.submit(ring.call_api, "r0", "PATCH", "/v1/tunnels/video", {"bandwidth_mbps": 5000})
        time.sleep(0.3)
        connection = http.client.HTTPConnection(ring.get_router("r0")["api"].removeprefix("http://"))
        connection.request("DELETE", "/v1/tunnels/video",
                           headers={"Authorization": f"Bearer {ring.read_inventory()['token']}"})
        time.sleep(0.3)
        connection.close()
        assert resize.result()[0] == 409
    assert ring.call_api("r0", "PATCH", "/v1/tunnels/video", {"description": "kept"})[0] == 200
