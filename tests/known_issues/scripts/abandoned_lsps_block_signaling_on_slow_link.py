"""After a cut elsewhere, requests that fit on a healthy slow link get 503 (B3, T4).

Trigger: the link a_b, which has an SRLG, carries 3,000 tunnels without another path, and is cut. b reports
them to a over b_c, a link of 64 kbit/s. Then a batch at b adds 40 tunnels to c.
Expected: all 40 get 201. With CONTROL=1, a_b has no SRLG, so the same report consists of smaller messages.
"""
import time

from lab_support import Lab, make_link, make_topology
from map_support import (IS_CONTROL, Shaper, exit_with_verdict, get_counter, get_first_free_port,
                         insert_proxies)

TUNNEL_COUNT = 3000
REQUEST_COUNT = 40


def make_tunnels(tunnel_count, tail_end, bandwidth_mbps):
    return [{"name": f"t{index}", "tail_end": tail_end, "bandwidth_mbps": bandwidth_mbps}
            for index in range(tunnel_count)]


def run_scenario():
    links = [make_link("a", "b", capacity_mbps=1_000_000, srlgs=[] if IS_CONTROL else ["conduit"]),
             make_link("a", "c", capacity_mbps=90), make_link("b", "c", capacity_mbps=90)]
    with Lab(make_topology(links), 10000) as lab:
        insert_proxies(lab, {"b_c": {"shapers": (Shaper(64), Shaper(64))}}, get_first_free_port(lab))
        if (statuses := lab.put_tunnels("a", make_tunnels(TUNNEL_COUNT, "b", 100))) != {201: TUNNEL_COUNT}:
            raise RuntimeError(f"the tunnels got {statuses}")
        time.sleep(8)
        initial_loss_count = get_counter(lab, "c", "adjacency_losses")
        lab.run_cli("lab", "cut", "link", "a_b", check=True)
        time.sleep(0.3)
        start_time = time.monotonic()
        statuses = lab.put_tunnels("b", make_tunnels(REQUEST_COUNT, "c", 1))
        duration_s = time.monotonic() - start_time
        if get_counter(lab, "c", "adjacency_losses") != initial_loss_count:
            raise RuntimeError("c lost an adjacency")
        print(f"the batch got {dict(statuses)} in {duration_s:.1f} s, expected {REQUEST_COUNT} times 201")
        return 0 if statuses == {201: REQUEST_COUNT} else 1


exit_with_verdict(run_scenario)
