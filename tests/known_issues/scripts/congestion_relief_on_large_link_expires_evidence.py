"""Reports a load on a link that carries 100,000 tunnels, so that 80,000 of them move.

Trigger: five head-ends at the default max_tunnels, whose tunnels share two links, and one `lab load`. Nine
routers, no fault.
Expected: the moves are make-before-break, and no tunnel has an outage. Exits with 1 after any outage. The
load is set up to three times.
CONTROL=1 uses one head-end.
"""
import collections
import os
import subprocess
import sys
import time

from lab_support import Lab, make_link, make_topology

TUNNEL_COUNT = 20_000
ROUND_COUNT = 3


def read_json(lab, router, path):
    """Repeat a GET while the router answers 503."""
    for _ in range(50):
        status, body = lab.call_api(router, "GET", path)
        if status == 200:
            return body
        time.sleep(0.3)
    raise RuntimeError(f"GET {path} at {router} got {status}: {body}")


def count_outages(lab, head_ends, start_unix_us):
    """Count the first page of each head-end, by cause."""
    return collections.Counter(
        outage["cause"]
        for head_end in head_ends
        for outage in read_json(lab, head_end, f"/v1/outages?from_unix_us={start_unix_us}")["outages"]
    )


def get_reserved_mbps(lab):
    return next(
        link["reserved_mbps"]
        for link in read_json(lab, "b", "/v1/links?reservations=false")["links"]
        if link["name"] == "b_c"
    )


def run_check():
    head_ends = [f"h{index}" for index in range(1 if os.environ.get("CONTROL") else 5)]
    ends = [(head_end, "b") for head_end in head_ends] + ["bc", "cz", "bd", "dc"]
    with Lab(
        make_topology([make_link(a, b, capacity_mbps=400_000, delay_us=500) for a, b in ends]), 26000
    ) as lab:
        for head_end in head_ends:
            statuses = lab.put_tunnels(
                head_end,
                [
                    {"name": f"t{index}", "tail_end": "z", "bandwidth_mbps": 1}
                    for index in range(TUNNEL_COUNT)
                ],
            )
            if statuses != {201: TUNNEL_COUNT}:
                raise RuntimeError(f"{head_end}: {statuses}")
        time.sleep(8)
        start_unix_us = int(time.time() * 1e6)
        for _ in range(ROUND_COUNT):
            start_mbps = get_reserved_mbps(lab)
            lab.run_cli(
                "lab", "load", "b_c", "b", f"{400_000 - len(head_ends) * TUNNEL_COUNT // 5}M", check=True
            )
            time.sleep(15)
            outages = count_outages(lab, head_ends, start_unix_us)
            losses = lab.count_adjacency_losses()
            print(
                f"{start_mbps - get_reserved_mbps(lab)} tunnels moved; outages {dict(outages)}; adjacency"
                f" losses {losses}"
            )
            if outages or losses:
                return 1
            lab.run_cli("lab", "load", "b_c", "b", "0", check=True)
            time.sleep(12)
        return 0


try:
    sys.exit(run_check())
except (RuntimeError, OSError, KeyError, subprocess.SubprocessError) as error:
    print(f"set-up failed: {error!r}")
    sys.exit(2)
