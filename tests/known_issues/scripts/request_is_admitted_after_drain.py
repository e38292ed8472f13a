"""Trigger: `drain link cd --wait` returns 0. Right after that, a head-end 30 ms away gets a request whose
only path has cd.

Expected (T20, C6): 409 `drained`, so the link that was reported as drained stays empty. The same for `drain
router c`.
With CONTROL=1 the request comes 1 s after the drain.
"""
import time

from clients_support import IS_CONTROL, run_case
from lab_support import Lab, make_link, make_topology


def has_bug():
    links = [make_link("a", "b", "ab", delay_us=30_000), make_link("b", "c", "bc"), make_link("c", "d", "cd")]
    admitted_count = 0
    with Lab(make_topology(links), 21320) as lab:
        for element in (("link", "cd"), ("router", "c")) * 2:
            time.sleep(2)
            lab.run_cli("drain", *element, "--wait", check=True)
            time.sleep(1 if IS_CONTROL else 0)
            status = lab.call_api("a", "PUT", "/v1/tunnels/video", {"tail_end": "d", "bandwidth_mbps": 1000})[
                0
            ]
            time.sleep(4)
            link = next(
                link for link in lab.call_api("c", "GET", "/v1/links")[1]["links"] if link["name"] == "cd"
            )
            print(
                f"drain {' '.join(element)} --wait returned 0; the next PUT got {status}; 4 s later cd has"
                f" {link['reserved_mbps']} Mbit/s reserved"
            )
            admitted_count += link["reserved_mbps"] > 0
            lab.call_api("a", "DELETE", "/v1/tunnels/video")
            lab.run_cli("undrain", *element, check=True)
    return admitted_count > 0


run_case(has_bug)
