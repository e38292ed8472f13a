"""A request gets 503 after it has preempted a tunnel, whose outage was therefore in vain.

Trigger: the request's first link is cut after the victim has left its last one, while the Resv returns.
Expected: either the request succeeds, or the victim has no outage. CONTROL=1 leaves the cut out.
"""
from concurrent.futures import ThreadPoolExecutor

from clients_support import IS_CONTROL, require, run_case
from lab_support import Lab, make_link, make_topology, wait_until


def has_bug():
    links = [make_link(a, b, delay_us=150_000) for a, b in ("ab", "bc", "cd", "de")]
    links.append(make_link("e", "z", capacity_mbps=1000))
    with Lab(make_topology(links), 20580) as lab, ThreadPoolExecutor(1) as executor:
        request = {"tail_end": "z", "bandwidth_mbps": 600}
        require(lab.call_api("e", "PUT", "/v1/tunnels/victim", request)[0] == 201, "the victim was refused")
        reply = executor.submit(lab.call_api, "a", "PUT", "/v1/tunnels/high", request | {"priority": 0})

        def is_victim_down():
            return lab.call_api("e", "GET", "/v1/tunnels/victim")[1]["state"] == "down"

        require(wait_until(is_victim_down, 5, 0.005) is not None, "the request preempted nothing")
        if not IS_CONTROL:
            lab.run_cli("lab", "cut", "a_b", check=True)
        status, body = reply.result()
        print(status, body)
        return status == 503


run_case(has_bug)
