"""A request that must preempt on many links takes ten victims down, and then gets 409 although it fits.

Trigger: a tunnel of priority 0 needs a different victim on each of 12 links, and each victim's head-end is
100 ms from its link.
Expected: the request gets 201, or preempts nobody.
CONTROL=1 puts the victims' head-ends 10 ms from their links.

Usage: preemption_on_many_links_times_out.py POMONA. Exits with 1 while the bug exists, 0 once the promise
holds, 2 if the set-up failed.
"""
import os
import sys
import time

from lab_support import Lab, make_link, make_topology

CONTROL = os.environ.get("CONTROL") == "1"


class SetupError(Exception):
    """The script's own set-up failed."""


def require(condition, message):
    if not condition:
        raise SetupError(message)


def define_link(a, b, metric=10, capacity_mbps=1000, name=None, **fields):
    return make_link(a, b, name, capacity_mbps=capacity_mbps, metric=metric, **fields)


def put_tunnel(lab, head_end, name, tail_end, bandwidth_mbps, **fields):
    return lab.call_api(
        head_end,
        "PUT",
        f"/v1/tunnels/{name}",
        {"tail_end": tail_end, "bandwidth_mbps": bandwidth_mbps, **fields},
    )


def create_tunnel(lab, head_end, name, tail_end, bandwidth_mbps, expected_path, **fields):
    status, body = put_tunnel(lab, head_end, name, tail_end, bandwidth_mbps, **fields)
    require(
        status == 201 and body["path"] == expected_path,
        f"PUT {name}: expected 201 on {expected_path}, got {status} {body}",
    )


def get_tunnel(lab, head_end, name):
    return lab.call_api(head_end, "GET", f"/v1/tunnels/{name}")[1]


LINK_COUNT = 12


def make_links():
    # The head-end of each victim is 100 ms away from its link, or 10 ms with CONTROL.
    return [define_link(f"n{index}", f"n{index + 1}", delay_us=100) for index in range(LINK_COUNT)] + [
        define_link(f"v{index}", f"n{index}", delay_us=10_000 if CONTROL else 100_000)
        for index in range(LINK_COUNT)
    ]


def create_victims(lab):
    for index in range(LINK_COUNT):
        create_tunnel(
            lab, f"v{index}", "victim", f"n{index + 1}", 600, [f"v{index}_n{index}", f"n{index}_n{index + 1}"]
        )


def count_preemptions(lab):
    return sum(
        event["cause"] == "preemption"
        for index in range(LINK_COUNT)
        for event in lab.call_api(f"v{index}", "GET", "/v1/events?kind=tunnel")[1]["events"]
    )


def reproduce_bug():
    with Lab(make_topology(make_links()), 16000) as lab:
        create_victims(lab)
        time.sleep(2)
        status, body = put_tunnel(lab, "n0", "gold", f"n{LINK_COUNT}", 600, priority=0)
        time.sleep(1)
        preemption_count = count_preemptions(lab)
        print(
            f"request: {status} {body.get('error', {}).get('code', '')}, after {preemption_count} preemptions"
        )
        return status == 409 or (status != 201 and preemption_count > 0)


if __name__ == "__main__":
    try:
        sys.exit(1 if reproduce_bug() else 0)
    except (SetupError, RuntimeError, OSError) as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
