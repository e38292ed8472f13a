"""T1: of setups that race for the last bandwidth exactly one wins, also if they need two links in opposite
order.

Trigger: on a ring of four 20 ms links, a-b and c-d each hold two 5 Gbit/s tunnels of priority 7. `large` (10
Gbit/s, priority 0) needs a-b and then c-d; `small` (5 Gbit/s, priority 1) needs c-d and then a-b. Each claims
its first link and is refused at the other. `large` outranks `small` but does not wait, because the wait rule
ignores preemptible bandwidth. A bandwidth record (whole seconds of the wall clock) that shows the claims
prevents a retry before the 2 s deadline. With DELAY_US=140000 in the environment, the first collision lasts
until the deadline, at any phase of the clock.
Expected: exactly one 201. With the bug: both get 409, and only priority 7 holds the links.
CONTROL=1: `small` has 10 Gbit/s too, so `large` waits and wins.
"""
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lab_support import Lab, make_link, make_topology


def run_test():
    delay_us = int(os.environ.get("DELAY_US", 20000))
    with Lab(
        make_topology(
            [make_link(a, b, capacity_mbps=10000, delay_us=delay_us) for a, b in ("ab", "bc", "cd", "da")]
        ),
        12000,
    ) as lab:

        def put_tunnel(name, routers, bandwidth_mbps, priority):
            body = {
                "tail_end": routers[-1],
                "bandwidth_mbps": bandwidth_mbps,
                "priority": priority,
                "explicit_hops": [{"router": router} for router in routers[1:]],
            }
            return lab.call_api(routers[0], "PUT", f"/v1/tunnels/{name}", body)

        assert all(
            put_tunnel(f"victim{index}", routers, 5000, 7)[0] == 201
            for index in range(2)
            for routers in ("ab", "cd")
        )
        time.sleep(3 if "DELAY_US" in os.environ else 3.46 - time.time() % 1)
        with ThreadPoolExecutor() as executor:
            futures = [
                executor.submit(put_tunnel, "large", "abcd", 10000, 0),
                executor.submit(
                    put_tunnel, "small", "cdab", 10000 if os.environ.get("CONTROL") == "1" else 5000, 1
                ),
            ]
        replies = [future.result() for future in futures]
        for name, (status, reply) in zip(("large", "small"), replies):
            print(name, status, reply.get("path") or reply["error"])
        return int(all(status != 201 for status, _ in replies))


if __name__ == "__main__":
    try:
        sys.exit(run_test())
    except (AssertionError, OSError, RuntimeError) as error:
        print(f"set-up failed: {error!r}")
        sys.exit(2)
