"""Eight head-ends request one tunnel each over eight empty parallel links, 450 ms away: SCRIPT POMONA.

Trigger: the tunnels are protected, and the shortest detour around a full link crosses the standby path.
Exits with 1 unless all get 201. CONTROL=1 leaves that detour's link out.
"""
import os
import sys
from concurrent.futures import ThreadPoolExecutor

from lab_support import Lab, make_link, make_topology


def check_requests():
    head_ends = [f"h{index}" for index in range(8)]
    links = [make_link(a, b, delay_us=150_000, metric=100)
             for a, b in [*((head_end, "m") for head_end in head_ends), ("m", "n"), ("n", "o")]]
    links += [make_link(head_end, "x", delay_us=150_000, metric=100_000) for head_end in head_ends]
    links.append(make_link("x", "t", delay_us=150_000, metric=2000))
    if not os.environ.get("CONTROL"):
        links.append(make_link("o", "x", metric=10))
    metrics = [500 * 2**index for index in range(8)]
    links += [make_link("o", "t", f"p{metric}", capacity_mbps=1000, delay_us=1000, metric=metric)
              for metric in metrics]
    request = {"tail_end": "t", "bandwidth_mbps": 600, "protection": "standby"}
    with Lab(make_topology(links), 26000) as lab, ThreadPoolExecutor(len(head_ends)) as executor:
        statuses = list(executor.map(lambda name: lab.call_api(name, "PUT", "/v1/tunnels/t", request)[0],
                                     head_ends))
        print(statuses)
        return 0 if set(statuses) == {201} else 1


try:
    sys.exit(check_requests())
except (RuntimeError, OSError) as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
