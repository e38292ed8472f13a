"""After a repair, a working tunnel reads unconfirmed five times a second, if its links are slower than their
delay_us.

Trigger: a path of 20 links, of which two take 100 ms but declare 100 us (emulated_delay_us). Its last link is
cut, and the tunnel is repaired.
Expected: the tunnel has no unconfirmed event from 5 to 20 s after the cut.
CONTROL=1 makes no cut.

Usage: repaired_tunnel_flaps_with_undeclared_delay.py POMONA. Exits with 1 while the bug exists, 0 once the
promise holds, 2 if the set-up failed.
"""
import os
import re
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


def reproduce_bug():
    links = [define_link(f"n{index}", f"n{index + 1}", delay_us=100) for index in range(LINK_COUNT)]
    spare = define_link(links[-1]["a"], links[-1]["b"], metric=20, name="spare", delay_us=100)
    with Lab(make_topology([*links, spare]), 16000) as lab:
        for router in ("n0", "n1", "n2"):
            config_path = lab.directory / "routers" / router / "pomonad.toml"
            text, count = re.subn(
                r'emulated_delay_us = 100(\nmetric = 10\nname = "(n0_n1|n1_n2)")',
                r"emulated_delay_us = 100000\1",
                config_path.read_text(),
            )
            config_path.write_text(text)
            require(
                count > 0 and lab.call_api(router, "POST", "/v1/reload")[0] == 204,
                f"{router} did not take the delay",
            )
        time.sleep(5)
        create_tunnel(lab, "n0", "video", links[-1]["b"], 500, [link["name"] for link in links])
        time.sleep(5)
        if not CONTROL:
            lab.run_cli("lab", "cut", links[-1]["name"], check=True)
        time.sleep(5)
        last_number = lab.call_api("n0", "GET", "/v1/events?kind=tunnel")[1]["last_number"]
        time.sleep(15)
        events = lab.call_api("n0", "GET", f"/v1/events?kind=tunnel&after={last_number}")[1]["events"]
        down_count = sum(event["state"] == "down" and event["cause"] == "unconfirmed" for event in events)
        print(
            f"{down_count} unconfirmed down events in 15 s; adjacency losses {lab.count_adjacency_losses()}"
        )
        return down_count > 0


if __name__ == "__main__":
    try:
        sys.exit(1 if reproduce_bug() else 0)
    except (SetupError, RuntimeError, OSError) as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
