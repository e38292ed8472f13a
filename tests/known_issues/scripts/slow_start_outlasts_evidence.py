"""Repaired tunnels read `unconfirmed` first, because their idle bypass opens its window slowly.

Trigger: 1,000 tunnels use a-b-c-d, and b_c is cut. The bypass b-e-c is idle. These five links have
2 Mbit/s and 100 ms each, and the network has 30 links.
Expected: no `down` event. CONTROL=1 keeps the delay, without the rate limit.
"""
import collections
import time

from lab_support import Lab, make_link, make_topology
from map_support import IS_CONTROL, Shaper, exit_with_verdict, get_first_free_port, insert_proxies

RATE_KBIT_PER_S = None if IS_CONTROL else 2000
TUNNEL_COUNT = 1000
DELAY_MS = 100


def run_scenario():
    links = [make_link(a, b, delay_us=1000 * DELAY_MS) for a, b in ("ab", "bc", "cd", "be", "ce")]
    options = {link["name"]: {"shapers": (Shaper(RATE_KBIT_PER_S), Shaper(RATE_KBIT_PER_S)),
                              "delay_s": DELAY_MS / 1000} for link in links}
    # An idle window depends on the number of links in the network.
    links += [make_link("d", "f", f"unused{index}") for index in range(25)]
    with Lab(make_topology(links), 10000, ["--no-delay"]) as lab:
        insert_proxies(lab, options, get_first_free_port(lab))
        time.sleep(6)
        tunnels = [{"name": f"t{index}", "tail_end": "d", "bandwidth_mbps": 1}
                   for index in range(TUNNEL_COUNT)]
        if (statuses := lab.put_tunnels("a", tunnels, 250)) != {201: TUNNEL_COUNT}:
            raise RuntimeError(f"the tunnels got {statuses}")
        time.sleep(12)
        cut_time_us = time.time() * 1e6
        lab.run_cli("lab", "cut", "link", "b_c", check=True)
        time.sleep(8)
        events = [event for event in lab.call_api("a", "GET", "/v1/events?kind=tunnel")[1]["events"]
                  if event["time_unix_us"] > cut_time_us]
        if not events:
            raise RuntimeError("the cut caused no event")
        causes = collections.Counter(event["cause"] for event in events if event["state"] == "down")
        duration_s = (events[-1]["time_unix_us"] - cut_time_us) / 1e6
        print(f"down events of {TUNNEL_COUNT} tunnels: {dict(causes)}, expected none; "
              f"the last of {len(events)} events came {duration_s:.1f} s after the cut")
        return 1 if causes else 0


exit_with_verdict(run_scenario)
