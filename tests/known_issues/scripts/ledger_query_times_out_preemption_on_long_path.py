"""Trigger: a request must preempt one victim on the last link of a permitted path of 680 ms.

Expected (T10, T11, B3): 201.
With CONTROL=1 the path has 400 ms.
"""
import time

from clients_support import IS_CONTROL, require, run_case
from lab_support import Lab, make_link, make_topology


def has_bug():
    delay_us = 100_000 if IS_CONTROL else 170_000
    links = [make_link(*name, name, delay_us=delay_us) for name in ("ab", "bc", "cd", "de")]
    fields = {"tail_end": "f", "bandwidth_mbps": 900}
    with Lab(make_topology([*links, make_link("e", "f", "ef", reservable_mbps=1000)]), 12600) as lab:
        time.sleep(3)
        require(lab.call_api("a", "PUT", "/v1/tunnels/victim", fields)[0] == 201, "victim was refused")
        time.sleep(3)
        start_time = time.monotonic()
        status, body = lab.call_api("a", "PUT", "/v1/tunnels/video", fields | {"priority": 0})
        duration_s = time.monotonic() - start_time
        causes = [entry["cause"] for entry in lab.call_api("a", "GET", "/v1/tunnels/victim")[1]["history"]]
        print(f"{status} after {duration_s:.1f} s; victim: {causes};", body.get("error", {}).get("message"))
        return status != 201


run_case(has_bug)
