"""A head-end reports pending work in a quiet network while it retries the moves off a drained link.

Trigger: 5,000 tunnels have no way off a drained link, so each retry takes several slices.
Expected: no status has has_pending_work later than 10 s after the drain. CONTROL=1 omits the drain.
"""
import time

from deployment_support import is_control, require, run_case
from lab_support import Lab, make_link, make_topology

TUNNEL_COUNT = 5000


def main():
    with Lab(make_topology([make_link("a", "b", capacity_mbps=TUNNEL_COUNT * 2)]), 27600) as lab:
        statuses = lab.put_tunnels("a", [{"name": f"t{index}", "tail_end": "b", "bandwidth_mbps": 1}
                                         for index in range(TUNNEL_COUNT)])
        require(statuses == {201: TUNNEL_COUNT}, f"the tunnels got {statuses}")
        if not is_control():
            status, body = lab.call_api("a", "PUT", "/v1/drains/link/a_b")
            require(status < 300, f"the drain got {status}: {body}")
        time.sleep(10)
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline:
            if lab.get_status("a")["has_pending_work"]:
                print("a has pending work")
                return True
        return False


run_case(main)
