"""A batch that fits gets 503 for a part of its tunnels on one idle, long link of 10 Mbit/s (T4, B3).

Trigger: a_b has 200 ms and 10 Mbit/s. One batch adds 5,000 tunnels of 1 Mbit/s. There is no fault.
Expected: 201 for each, as on 85f90f3. CONTROL=1 keeps the delay, without the rate limit.
"""
import collections
import json
import time

from lab_support import Lab, make_link, make_topology
from map_support import IS_CONTROL, Shaper, exit_with_verdict, get_first_free_port, insert_proxies

RATE_KBIT_PER_S = None if IS_CONTROL else 10_000
TUNNEL_COUNT = 5000


def run_scenario():
    with Lab(make_topology([make_link("a", "b", delay_us=200_000)]), 16000, ["--no-delay"]) as lab:
        options = {"shapers": (Shaper(RATE_KBIT_PER_S), Shaper(RATE_KBIT_PER_S)), "delay_s": 0.2}
        insert_proxies(lab, {"a_b": options}, get_first_free_port(lab))
        time.sleep(20)
        lab.run_cli("check", "--wait", "--all-up", check=True)
        tunnels = [{"name": f"customer-{index:05}", "tail_end": "b", "bandwidth_mbps": 1}
                   for index in range(TUNNEL_COUNT)]
        start_time = time.monotonic()
        status, payload = lab.send_request("a", "POST", "/v1/tunnel-batches", {"tunnels": tunnels})
        duration_s = time.monotonic() - start_time
        if status != 200 or b"overloaded" in payload:
            raise RuntimeError(f"the batch got {status}, or the router is overloaded: {payload[:200]}")
        rows = [json.loads(line) for line in payload.splitlines()]
        statuses = collections.Counter(row["status"] for row in rows)
        print("first failure:", next((row for row in rows if row["status"] != 201), None))
        print(f"statuses after {duration_s:.1f} s: {dict(statuses)}, expected only 201")
        return 0 if statuses == {201: TUNNEL_COUNT} else 1


exit_with_verdict(run_scenario)
