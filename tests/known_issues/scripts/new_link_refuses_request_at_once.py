#!/usr/bin/env python3
"""In a large network, a request that needs a link which has just been added is refused.

Trigger: only the new link c_y gives a path of 5 links from a to z. Its records cross two links that take
170 ms each and declare no delay. 65 routers are within 2 links of a or z, so a queries only the nearby z.
Expected: neither the preview nor the request gets 409.
CONTROL=1 has one router fewer, so a queries all 64.
"""
import re
import time
from concurrent.futures import ThreadPoolExecutor

from lab_support import Lab, make_link, make_topology, wait_until
from map_support import IS_CONTROL, exit_with_verdict, get_config_path, is_link_up, reload_router

LEAF_COUNT = 54 if IS_CONTROL else 55


def write_config(lab, router, text):
    get_config_path(lab, router).write_text(text)
    reload_router(lab, router)


def clear_delays(config_text):
    return re.sub(r"(?m)^delay_us = 170_?000$", "delay_us = 0", config_text)


def run_scenario():
    links = [make_link(a, b, delay_us=170_000, metric=1000) for a, b in ("ab", "bc", "xy", "xz")]
    links += [make_link(a, b, delay_us=0) for a, b in ("cd", "dy", "cy", "ap", "pq", "qr", "rs", "st", "tz")]
    links += [make_link("a", f"leaf{index}", delay_us=0) for index in range(LEAF_COUNT)]
    with Lab(make_topology(links), 26000) as lab:
        complete_texts = {router: get_config_path(lab, router).read_text() for router in "cy"}
        for router, text in complete_texts.items():
            tables = re.split(r"(?m)^(?=\[)", text)
            write_config(lab, router, "".join(table for table in tables if '"c_y"' not in table))
        time.sleep(7)
        # The request must follow within 10 s, after which the links advertise their measured delay.
        for router in "abcxyz":
            write_config(lab, router, clear_delays(get_config_path(lab, router).read_text()))
        time.sleep(2)
        for router, text in complete_texts.items():
            write_config(lab, router, clear_delays(text))
        if wait_until(lambda: all(is_link_up(lab, router, "c_y") for router in "cy"), 5, 0.01) is None:
            raise RuntimeError("c_y has not come up")
        request = {"tail_end": "z", "bandwidth_mbps": 1, "max_hops": 5}
        calls = [("POST", "/v1/tunnels/t/preview"), ("PUT", "/v1/tunnels/t")]
        with ThreadPoolExecutor() as executor:
            responses = list(executor.map(lambda call: lab.call_api("a", *call, request), calls))
        print(responses)
        return 1 if any(status == 409 for status, _ in responses) else 0


exit_with_verdict(run_scenario)
