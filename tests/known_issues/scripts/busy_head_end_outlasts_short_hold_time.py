"""With timers of 20 and 60 ms, a head-end that handles many tunnels at once loses a healthy adjacency (M9).

Trigger: a adds 19,000 tunnels over a-b-c-d, 12,000 of them in one batch. Then b_c is cut, which has a bypass.
Each link has 8 ms, which leaves a lease 24 ms of slack.
Expected: a_b keeps its adjacency. CONTROL=1 has the default timers.
"""
import time

from lab_support import Lab, make_link, make_topology
from map_support import IS_CONTROL, exit_with_verdict, get_counter

SHORT_TIMERS = ["--set", "timers.keepalive_interval_ms=20", "--set", "timers.hold_time_ms=60"]


def run_scenario():
    links = [make_link(a, b, capacity_mbps=100_000, delay_us=8000) for a, b in ("ab", "bc", "cd", "be", "ce")]
    tunnels = [{"name": f"t{index}", "tail_end": "d", "bandwidth_mbps": 1} for index in range(19_000)]
    with Lab(make_topology(links), 10000, [] if IS_CONTROL else SHORT_TIMERS) as lab:
        time.sleep(2)
        lab.put_tunnels("a", tunnels[:7000], 1000)
        lab.put_tunnels("a", tunnels[7000:], 12_000)
        time.sleep(1)
        batch_loss_count = get_counter(lab, "a", "adjacency_losses")
        lab.run_cli("lab", "cut", "link", "b_c", check=True)
        time.sleep(2)
        loss_count = get_counter(lab, "a", "adjacency_losses")
        print(f"a lost {loss_count} adjacencies, {batch_loss_count} of them before the cut, expected 0")
        return 1 if loss_count else 0


exit_with_verdict(run_scenario)
