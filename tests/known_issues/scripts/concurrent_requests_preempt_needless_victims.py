"""T12 and T11: victims are the fewest that suffice, and a setup preempts only if no path has room.

Trigger: link b-c (10 Gbit/s) is full with ten 1 Gbit/s tunnels of priority 7. One batch asks for ten tunnels
of 100 Mbit/s at priority 0, which need 1 Gbit/s in all. Each claims a victim of its own, because the 900
Mbit/s that a claim does not need are available to no other claim.
Expected: one victim. With the bug: all ten are reported down and torn down; nine are signaled again
afterwards.
CONTROL=1: the same ten requests are sent one after another.
"""
import os
import sys
import time

from lab_support import Lab, make_link, make_topology


def run_test():
    with Lab(
        make_topology(
            [
                make_link(a, b, capacity_mbps=capacity_mbps, delay_us=5000)
                for a, b, capacity_mbps in (("a", "b", 100000), ("x", "b", 100000), ("b", "c", 10000))
            ]
        ),
        12000,
    ) as lab:
        assert lab.put_tunnels(
            "x", [{"name": f"low{index}", "tail_end": "c", "bandwidth_mbps": 1000} for index in range(10)]
        ) == {201: 10}
        time.sleep(2)
        requests = [
            {"name": f"high{index}", "tail_end": "c", "bandwidth_mbps": 100, "priority": 0}
            for index in range(10)
        ]
        assert lab.put_tunnels("a", requests, batch_size=1 if os.environ.get("CONTROL") == "1" else 10) == {
            201: 10
        }
        time.sleep(2)
        victims = {
            event["name"]
            for event in lab.call_api("x", "GET", "/v1/events?kind=tunnel")[1]["events"]
            if event["cause"] == "preemption"
        }
        print(
            f"{len(victims)} of 10 tunnels were preempted for 1,000 Mbit/s;"
            f" {lab.get_status('x')['down_tunnel_count']} is still down"
        )
        return int(len(victims) > 1)


if __name__ == "__main__":
    try:
        sys.exit(run_test())
    except (AssertionError, OSError, RuntimeError) as error:
        print(f"set-up failed: {error!r}")
        sys.exit(2)
