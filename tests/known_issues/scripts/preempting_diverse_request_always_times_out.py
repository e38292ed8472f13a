#!/usr/bin/env python3
"""Requests a tunnel that must move its partner and preempt, on four links of 150 ms: SCRIPT POMONA.

Exits with 1 unless the request gets 201. CONTROL=1 uses links of 50 ms.
"""
import os
import sys
import time

from lab_support import Lab, make_link, make_topology


def check_request():
    fields = {"capacity_mbps": 1000, "delay_us": 50_000 if os.environ.get("CONTROL") else 150_000}
    links = [make_link(a, b, metric=10, **fields) for a, b in ("ab", "bc", "cd", "dt")]
    links += [make_link(a, b, metric=50, srlgs=["s"], **fields) for a, b in ("ax", "xy", "yz", "zt")]
    with Lab(make_topology(links), 26000) as lab:
        def put_tunnel(name, bandwidth_mbps, **request):
            return lab.call_api("a", "PUT", f"/v1/tunnels/{name}",
                                {"tail_end": "t", "bandwidth_mbps": bandwidth_mbps, **request})

        statuses = [put_tunnel("partner", 100, priority=0)[0],
                    put_tunnel("victim", 800, exclude_srlgs=["s"])[0]]
        if statuses != [201, 201]:
            raise RuntimeError(f"the partner and the victim got {statuses}")
        time.sleep(3)
        status, body = put_tunnel("diverse", 500, priority=1, exclude_srlgs=["s"], diverse_from="partner")
        print(status, body)
        return 0 if status == 201 else 1


try:
    sys.exit(check_request())
except (RuntimeError, OSError) as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
