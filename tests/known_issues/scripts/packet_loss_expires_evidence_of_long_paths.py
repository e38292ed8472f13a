"""Packet loss lets the evidence of working tunnels expire, and each expiry is recorded as an outage.

Trigger: a ring of 24 routers with links of 2 ms that lose 2% of their packets, and bursts of requests.
Expected: no tunnel has an outage within DURATION_S.
CONTROL=1 loses no packet.
"""
import json
import time

from lab_support import Lab, make_link, make_topology
from map_support import IS_CONTROL, exit_with_verdict

ROUTER_COUNT = 24
DURATION_S = 50


def run_scenario():
    routers = [f"r{index}" for index in range(ROUTER_COUNT)]
    links = [make_link(a, b, delay_us=2000) for a, b in zip(routers, routers[1:] + routers[:1])]
    with Lab(make_topology(links), 10000, ["--delay", "--loss", "0" if IS_CONTROL else "2"]) as lab:
        end_time, round_count, outages = time.monotonic() + DURATION_S, 0, []
        while time.monotonic() < end_time and not outages:
            round_count += 1
            for head_end in routers:
                tunnels = [{"name": f"t{round_count}-{tail_end}", "tail_end": tail_end, "bandwidth_mbps": 1}
                           for tail_end in routers if tail_end != head_end]
                lab.put_tunnels(head_end, tunnels)
            time.sleep(4)
            outages = json.loads(lab.run_cli("--json", "outages").stdout)["outages"]
        print(f"{len(outages)} outages in round {round_count}, expected 0: {outages[:1]}")
        return 1 if outages else 0


exit_with_verdict(run_scenario)
