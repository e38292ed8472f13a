"""A link behind a large token bucket loses its adjacency under a burst of setups.

Trigger: each direction has 64 kbit/s, a burst allowance of 64 KB, and drops nothing. The link gets the setups
of 3,000 tunnels.
Expected: no adjacency loss. CONTROL=1 has the same rate without a burst allowance.
"""
import time

from lab_support import Lab, make_link, make_topology
from map_support import (IS_CONTROL, Shaper, exit_with_verdict, get_counter, get_first_free_port,
                         insert_proxies)

BURST_BYTES = 0 if IS_CONTROL else 65536
TUNNEL_COUNT = 3000


class TokenBucket(Shaper):
    def schedule_chunk(self, byte_count):
        with self.lock:
            now, bytes_per_s = time.monotonic(), self.rate_kbit_per_s * 125
            self.idle_time = max(self.idle_time, now - BURST_BYTES / bytes_per_s) + byte_count / bytes_per_s
            return max(now, self.idle_time)


def run_scenario():
    with Lab(make_topology([make_link("a", "b")]), 10000) as lab:
        options = {"shapers": (TokenBucket(64), TokenBucket(64))}
        # Inserting the proxy costs one adjacency.
        initial_loss_count = get_counter(lab, "a", "adjacency_losses") + 1
        insert_proxies(lab, {"a_b": options}, get_first_free_port(lab))
        time.sleep(10)
        tunnels = [{"name": f"t{index}", "tail_end": "b", "bandwidth_mbps": 1}
                   for index in range(TUNNEL_COUNT)]
        lab.put_tunnels("a", tunnels, TUNNEL_COUNT)
        loss_count = get_counter(lab, "a", "adjacency_losses") - initial_loss_count
        print(f"the link lost its adjacency {loss_count} times, expected 0")
        return 1 if loss_count else 0


exit_with_verdict(run_scenario)
