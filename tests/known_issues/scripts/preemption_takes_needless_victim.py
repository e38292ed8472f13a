"""A preemption takes two victims although one of them frees enough on both links.

Trigger: small (100 Mbit/s) and large (500) cross a_b (1,000) and b_c (600). A request of 500 at priority 0
lacks 100 on a_b and 500 on b_c.
Expected: large is the only victim, and small stays up.
CONTROL=1 gives a_b 2,000 Mbit/s, so that only b_c needs a preemption.

Usage: preemption_takes_needless_victim.py POMONA. Exits with 1 while the bug exists, 0 once the promise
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


def reproduce_bug():
    links = [
        define_link("a", "b", capacity_mbps=2000 if CONTROL else 1000),
        define_link("b", "c", capacity_mbps=600),
        define_link("c", "d"),
    ]
    with Lab(make_topology(links), 16000) as lab:
        create_tunnel(lab, "a", "small", "c", 100, ["a_b", "b_c"])
        create_tunnel(lab, "a", "large", "c", 500, ["a_b", "b_c"])
        time.sleep(2)
        status, body = put_tunnel(lab, "a", "urgent", "c", 500, priority=0)
        require(status == 201, f"PUT urgent: expected 201, got {status} {body}")
        victims = [victim["name"] for victim in body["victims"]]
        time.sleep(1)
        history = [(entry["state"], entry["cause"]) for entry in get_tunnel(lab, "a", "small")["history"]]
        print(f"victims {victims}; history of small {history}")
        return victims != ["large"]


if __name__ == "__main__":
    try:
        sys.exit(1 if reproduce_bug() else 0)
    except (SetupError, RuntimeError, OSError) as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
