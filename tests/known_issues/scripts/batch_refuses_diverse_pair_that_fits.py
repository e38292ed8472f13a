"""Trigger: one batch adds a primary tunnel and then a backup with `diverse_from`, in an empty network.

Expected (T4, T5, H5): both get 201, because two diverse paths with room exist.
With CONTROL=1 each tunnel has its own batch.
"""
import json
import time

from clients_support import IS_CONTROL, require, run_case
from lab_support import Lab, make_link, make_topology

CASES = [
    # The primary needs the direct link, which is also the backup's shortest path.
    ({"ad": 10, "ab": 10, "bd": 10}, {"max_hops": 1}),
    # No constraint but diversity: the shortest path leaves no diverse one.
    ({"ab": 10, "bc": 10, "cd": 10, "ac": 50, "bd": 50}, {}),
]


def count_refusals(lab, tunnels):
    status, payload = lab.send_request("a", "POST", "/v1/tunnel-batches", {"tunnels": tunnels})
    require(status == 200, f"the batch got {status}")
    refusals = [entry for entry in map(json.loads, payload.splitlines()) if entry["status"] != 201]
    for entry in refusals:
        print(f"{entry['name']}: {entry['status']} {entry['error']['message']}")
    return len(refusals)


def has_bug():
    refusal_count = 0
    for metrics, constraints in CASES:
        links = [make_link(name[0], name[1], name, metric=metric) for name, metric in metrics.items()]
        with Lab(make_topology(links), 12600) as lab:
            time.sleep(1)
            for index in range(4):
                fields = {"tail_end": "d", "bandwidth_mbps": 100}
                primary = {"name": f"p{index}", **fields, **constraints}
                backup = {"name": f"s{index}", **fields, "diverse_from": primary["name"]}
                for tunnels in [[primary], [backup]] if IS_CONTROL else [[primary, backup]]:
                    refusal_count += count_refusals(lab, tunnels)
    print(f"{refusal_count} of 16 tunnels were refused")
    return refusal_count > 0


run_case(has_bug)
