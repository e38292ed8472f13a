"""A link loses its adjacency after an abrupt fall of its rate.

Trigger: a link without a rate limit falls to 64 kbit/s, and then gets the setups of 3,000 tunnels.
Expected: no adjacency loss. CONTROL=1 has that rate from the start.
"""
import time

from lab_support import Lab, make_link, make_topology
from map_support import (IS_CONTROL, Shaper, exit_with_verdict, get_counter, get_first_free_port,
                         insert_proxies)

RATE_KBIT_PER_S = 64
TUNNEL_COUNT = 3000


def run_scenario():
    with Lab(make_topology([make_link("a", "b")]), 10000) as lab:
        shapers = [Shaper(RATE_KBIT_PER_S if IS_CONTROL else None) for _ in range(2)]
        insert_proxies(lab, {"a_b": {"shapers": shapers}}, get_first_free_port(lab))
        time.sleep(4)
        initial_loss_count = get_counter(lab, "a", "adjacency_losses")
        for shaper in shapers:
            shaper.rate_kbit_per_s = RATE_KBIT_PER_S
        tunnels = [{"name": f"t{index}", "tail_end": "b", "bandwidth_mbps": 1}
                   for index in range(TUNNEL_COUNT)]
        lab.put_tunnels("a", tunnels, TUNNEL_COUNT)
        loss_count = get_counter(lab, "a", "adjacency_losses") - initial_loss_count
        print(f"the link lost its adjacency {loss_count} times, expected 0")
        return 1 if loss_count else 0


exit_with_verdict(run_scenario)
