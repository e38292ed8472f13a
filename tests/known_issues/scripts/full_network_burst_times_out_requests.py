"""Sends a burst of 5,000 requests into a nearly full network, and cuts a conduit 20 ms later.

Trigger: 60 routers on one core with 229 links of 10 Gbit/s and 1 to 10 ms. About half of the burst fits.
Expected: each request is acknowledged, or refused with a reason. Exits with 1 if any request gets 503
`timeout` at the end of request_timeout.
CONTROL=1 gives each link 400 Gbit/s, so that every request fits.
"""
import collections
import concurrent.futures
import json
import math
import os
import random
import re
import subprocess
import sys
import threading
import time

from lab_support import Lab, make_link, make_topology

ROUTER_COUNT = 60
NEIGHBOR_COUNT = 6
BURST_SIZE = 5000
NAMES = [f"r{index:03}" for index in range(ROUTER_COUNT)]


def make_links(generator, capacity_mbps):
    points = sorted((generator.random() * 2, generator.random()) for _ in NAMES)
    pairs = {
        (min(a, b), max(a, b))
        for a in range(ROUTER_COUNT)
        for b in sorted(range(ROUTER_COUNT), key=lambda other: math.dist(points[a], points[other]))[
            1:NEIGHBOR_COUNT + 1
        ]
    }
    return [
        make_link(
            NAMES[a],
            NAMES[b],
            capacity_mbps=capacity_mbps,
            delay_us=int(math.dist(points[a], points[b]) * 30_000) + 50,
            metric=int(math.dist(points[a], points[b]) * 100) + 1,
            srlgs=["conduit"] if a < ROUTER_COUNT // 2 <= b and points[a][1] < 0.3 else [],
        )
        for a, b in sorted(pairs)
    ]


def submit_requests(lab, generator, prefix, count):
    """Send one batch to each head-end at the same time, and return all answers."""
    batches = collections.defaultdict(list)
    for index in range(count):
        head_end, tail_end = generator.sample(NAMES, 2)
        batches[head_end].append(
            {
                "name": f"{prefix}-{index}",
                "tail_end": tail_end,
                "priority": generator.choice([1, 4, 7, 7]),
                "bandwidth_mbps": generator.choice([10, 20, 50, 100, 100, 200, 500, 1000]),
            }
        )

    def submit_batch(head_end):
        status, payload = lab.send_request(
            head_end, "POST", "/v1/tunnel-batches", {"tunnels": batches[head_end]}
        )
        return [
            json.loads(line) | {"status": json.loads(line).get("status", status)}
            for line in payload.splitlines()
        ]

    with concurrent.futures.ThreadPoolExecutor(ROUTER_COUNT) as executor:
        return [answer for answers in executor.map(submit_batch, list(batches)) for answer in answers]


def sum_counter(lab, name):
    return sum(lab.get_status(router)["counters"][name] for router in NAMES)


def run_check():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:1])
    generator = random.Random(1)
    with Lab(
        make_topology(make_links(generator, 400_000 if os.environ.get("CONTROL") else 10_000)), 26000
    ) as lab:
        for wave in range(4):
            submit_requests(lab, generator, f"initial{wave}", 500)
        time.sleep(8)
        start_attempts, start_cpu_us, start_time = (
            sum_counter(lab, "setup_attempts"),
            sum_counter(lab, "cpu_time_us"),
            time.monotonic(),
        )
        timer = threading.Timer(0.02, lab.run_cli, ("lab", "cut", "srlg", "conduit"))
        timer.start()
        answers = submit_requests(lab, generator, "burst", BURST_SIZE)
        elapsed_s = time.monotonic() - start_time
        timer.join()
        print(
            f"statuses {dict(collections.Counter(answer['status'] for answer in answers))} after"
            f" {elapsed_s:.1f} s, {sum_counter(lab, 'setup_attempts') - start_attempts} setup attempts,"
            f" {(sum_counter(lab, 'cpu_time_us') - start_cpu_us) / 1e6:.1f} CPU s"
        )
        messages = collections.Counter(
            re.sub(r"r\d{3}", "R", answer["error"]["message"])
            for answer in answers
            if answer["status"] == 503 and "timed out" in answer["error"]["message"]
        )
        for message, count in messages.most_common(3):
            print(f"{count}: {message}")
        print(f"{sum(messages.values())} of {BURST_SIZE} requests timed out without a verdict")
        return 1 if messages else 0


try:
    sys.exit(run_check())
except (RuntimeError, OSError, KeyError, subprocess.SubprocessError) as error:
    print(f"set-up failed: {error!r}")
    sys.exit(2)
