"""A batch on a long path of slow links makes other, working tunnels read down (T15).

Trigger: a path of 4 links, each with 150 ms and 2 Mbit/s, carries 10 tunnels. A batch adds 580, whose
evidence needs 93 kbit/s. There is no fault.
Expected: none of the 10 tunnels has a `down` event. CONTROL=1 keeps the delay, without the rate limit.
"""
import collections
import time

from lab_support import Lab, make_link, make_topology
from map_support import IS_CONTROL, Shaper, exit_with_verdict, get_first_free_port, insert_proxies

RATE_KBIT_PER_S = None if IS_CONTROL else 2000


def add_tunnels(lab, prefix, tunnel_count):
    return lab.put_tunnels("a", [{"name": f"{prefix}{index}", "tail_end": "e", "bandwidth_mbps": 1}
                                 for index in range(tunnel_count)])


def count_down_events_after_batch():
    links = [make_link(a, b, delay_us=150_000) for a, b in ("ab", "bc", "cd", "de")]
    with Lab(make_topology(links), 16000, ["--no-delay"]) as lab:
        options = {link["name"]: {"shapers": (Shaper(RATE_KBIT_PER_S), Shaper(RATE_KBIT_PER_S)),
                                  "delay_s": 0.15} for link in links}
        insert_proxies(lab, options, get_first_free_port(lab))
        time.sleep(8)
        if (statuses := add_tunnels(lab, "existing", 10)) != {201: 10}:
            raise RuntimeError(f"the first 10 tunnels got {statuses}")
        time.sleep(13)
        loss_counts = lab.count_adjacency_losses()
        statuses = add_tunnels(lab, "batch", 580)
        time.sleep(4)
        if lab.count_adjacency_losses() != loss_counts:
            raise RuntimeError("an adjacency was lost during the batch")
        events = lab.call_api("a", "GET", "/v1/events?kind=tunnel")[1]["events"]
        causes = collections.Counter(event["cause"] for event in events
                                     if event["state"] == "down" and "existing" in str(event))
        has_alarm = any("link_too_slow" in lab.read_log(router) for router in lab.routers)
        print(f"batch statuses: {dict(statuses)}; down events of the 10 existing tunnels: {dict(causes)}, "
              f"expected none; link_too_slow: {has_alarm}")
        return sum(causes.values())


exit_with_verdict(lambda: 1 if count_down_events_after_batch() else 0)
