#!/usr/bin/env python3
"""A silent cut starts preemptions through all 8 priorities, over four links of 165 ms: SCRIPT POMONA.

The tunnel of priority N fills the link pN, and may otherwise use only p(N+1).
Exits with 1 if the databases differ more than 10 s after the cut. CONTROL=1 uses links of 75 ms.
"""
import os
import time

from lab_support import Lab, make_link, make_topology
from map_support import exit_with_verdict

PRIORITY_COUNT = 8
OBSERVATION_S = 16


def check_convergence():
    delay_us = 75_000 if os.environ.get("CONTROL") else 165_000
    pairs = [("h0", "a"), ("h1", "a"), ("a", "b"), ("b", "c"), ("c", "d")]
    links = [make_link(a, b, delay_us=delay_us) for a, b in pairs]
    links += [make_link("d", "t", f"p{index}", capacity_mbps=10_000, metric=10 + index, srlgs=[f"c{index}"])
              for index in range(PRIORITY_COUNT + 1)]
    with Lab(make_topology(links), 17000) as lab:
        for priority in range(PRIORITY_COUNT):
            excluded = [f"c{index}" for index in range(PRIORITY_COUNT + 1) if index - priority not in (0, 1)]
            lab.run_cli("tunnel", "add", f"h{priority % 2}/t{priority}", "--to", "t", "--bandwidth", "8G",
                        "--priority", priority, "--exclude-srlgs", ",".join(excluded), check=True)
        time.sleep(5)
        lab.run_cli("lab", "cut", "p0", "--mode", "silent", check=True)
        cut_time = time.monotonic()
        disagreement_s = 0.0
        while (elapsed_s := time.monotonic() - cut_time) < OBSERVATION_S:
            if len({lab.get_status(router)["database_digest"] for router in lab.routers}) > 1:
                disagreement_s = elapsed_s
            time.sleep(0.05)
        print(f"the digests last differed {disagreement_s:.1f} s after the cut")
        return 1 if disagreement_s > 10 else 0


exit_with_verdict(check_convergence)
