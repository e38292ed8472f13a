"""An idle link behind a token bucket loses its adjacency after it connects.

Trigger: each direction has 64 kbit/s, a burst allowance of 4,096 bytes, and drops nothing. There is no
tunnel and no fault.
Expected: no adjacency loss. CONTROL=1 has the same rate without a burst allowance.
"""
import time

from lab_support import Lab, make_link, make_topology
from map_support import (IS_CONTROL, Shaper, exit_with_verdict, get_counter, get_first_free_port,
                         insert_proxies)

BURST_BYTES = 0 if IS_CONTROL else 4096
OBSERVATION_TIME_S = 10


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
        time.sleep(OBSERVATION_TIME_S)
        loss_count = get_counter(lab, "a", "adjacency_losses") - initial_loss_count
        print(f"the idle link lost its adjacency {loss_count} times in {OBSERVATION_TIME_S} s, expected 0")
        return 1 if loss_count else 0


exit_with_verdict(run_scenario)
