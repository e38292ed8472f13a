#!/usr/bin/env python3
"""Changes 24 competing tunnels at random for up to 60 s, on full links of 150 ms: SCRIPT POMONA.

No fault is injected. Exits with 1 at the first request that times out. CONTROL=1 uses links of 5 ms.
"""
import os
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lab_support import Lab, make_link, make_topology

ROUTERS = "abcdefgh"
DURATION_S = 60


def check_requests():
    pairs = ["ab", "bc", "cd", "de", "ef", "fg", "gh", "ah", "ac", "bf", "dg", "eh"]
    delay_us = 5000 if os.environ.get("CONTROL") else 150_000
    links = [make_link(a, b, capacity_mbps=450, delay_us=delay_us, metric=10) for a, b in pairs]
    has_timed_out = threading.Event()
    with Lab(make_topology(links), 26000) as lab, ThreadPoolExecutor(24) as executor:
        deadline = time.monotonic() + DURATION_S

        def change_tunnel(index):
            generator = random.Random(index)
            head_end = "adf"[index % 3]
            while time.monotonic() < deadline and not has_timed_out.is_set():
                request = {"tail_end": generator.choice(ROUTERS.replace(head_end, "")),
                           "bandwidth_mbps": generator.choice([100, 200, 300]),
                           "priority": generator.randrange(8)}
                if index >= 12:
                    request["diverse_from"] = f"t{index - 12}"
                status, body = lab.call_api(head_end, "PUT", f"/v1/tunnels/t{index}", request)
                if status == 503 and "request timed out" in body["error"]["message"]:
                    print(f"{head_end}/t{index}: {body}")
                    has_timed_out.set()
                time.sleep(generator.random())

        list(executor.map(change_tunnel, range(24)))
    return 1 if has_timed_out.is_set() else 0


try:
    sys.exit(check_requests())
except (RuntimeError, OSError) as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
