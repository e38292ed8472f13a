"""A tunnel reads unconfirmed just after its repair, on a working path, if the bypass adds much delay.

Trigger: the second of 20 links is cut, up to 9 times. Its bypass has a declared delay of 190 ms.
Expected: no unconfirmed event follows the up event of a repair.
CONTROL=1 gives the bypass 10 ms.

Usage: repaired_tunnel_reads_unconfirmed_after_long_bypass.py POMONA. Exits with 1 while the bug exists, 0
once the promise holds, 2 if the set-up failed.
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


LINK_COUNT = 20


def list_events_after_cut(lab, link, *options):
    """Cut and repair link, and return (state, cause, attempt_count) of each tunnel event in between."""
    last_number = lab.call_api("n0", "GET", "/v1/events?after=1000000000")[1]["last_number"]
    lab.run_cli("lab", "cut", link, *options, check=True)
    time.sleep(3)
    events = lab.call_api("n0", "GET", f"/v1/events?kind=tunnel&after={last_number}")[1]["events"]
    lab.run_cli("lab", "repair", link, check=True)
    return [(event["state"], event["cause"], event["setup"]["attempt_count"]) for event in events]


def reproduce_bug():
    links = [define_link(f"n{index}", f"n{index + 1}", delay_us=3000) for index in range(LINK_COUNT)]
    spare = define_link("n1", "n2", metric=20, name="spare", delay_us=10_000 if CONTROL else 190_000)
    # After three cuts the link is unstable, and the tunnel no longer returns to it.
    for lab_index in range(3):
        with Lab(make_topology([*links, spare]), 16000) as lab:
            create_tunnel(lab, "n0", "video", links[-1]["b"], 5, [link["name"] for link in links])
            for cycle_index in range(3):
                time.sleep(6.37)
                events = list_events_after_cut(lab, "n1_n2")
                print(events)
                if events[:2] == [("up", "restoration", 0), ("down", "unconfirmed", 0)]:
                    return True
    return False


if __name__ == "__main__":
    try:
        sys.exit(1 if reproduce_bug() else 0)
    except (SetupError, RuntimeError, OSError) as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
