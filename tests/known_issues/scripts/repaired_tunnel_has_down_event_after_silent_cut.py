"""A repaired tunnel has a `down` event if a link near the head-end of a long path is cut silently.

Trigger: the first of 20 links is cut silently, up to three times. The others pass TCP proxies, without UDP.
Expected: a tunnel that is repaired has no `down` event. CONTROL=1 has no proxies.
"""
import time

from clients_support import IS_CONTROL, require, run_case
from lab_support import Lab, make_link, make_topology
from map_support import get_first_free_port, insert_proxies

LINK_COUNT = 20


def list_events_after_cut(lab):
    """Cut and repair the first link, and return (state, cause, attempt_count) of each event in between."""
    last_number = lab.call_api("n0", "GET", "/v1/events?after=1000000000")[1]["last_number"]
    lab.run_cli("lab", "cut", "n0_n1", "--mode", "silent", check=True)
    time.sleep(3)
    events = lab.call_api("n0", "GET", f"/v1/events?kind=tunnel&after={last_number}")[1]["events"]
    lab.run_cli("lab", "repair", "n0_n1", check=True)
    return [(event["state"], event["cause"], event["setup"]["attempt_count"]) for event in events]


def has_bug():
    links = [make_link(f"n{index}", f"n{index + 1}", metric=10, delay_us=1000) for index in range(LINK_COUNT)]
    with Lab(make_topology([*links, make_link("n0", "n1", "spare", metric=20, delay_us=1000)]), 16000) as lab:
        if not IS_CONTROL:
            insert_proxies(lab, {link["name"]: {} for link in links[1:]}, get_first_free_port(lab))
            time.sleep(3)
        status, body = lab.call_api("n0", "PUT", "/v1/tunnels/video",
                                    {"tail_end": links[-1]["b"], "bandwidth_mbps": 5})
        require(status == 201 and body["path"][0] == "n0_n1", f"the request got {status}: {body}")
        for _ in range(3):
            time.sleep(7.37)  # No multiple of a keepalive interval.
            events = list_events_after_cut(lab)
            print(events)
            if ("up", "restoration", 0) in events and len(events) > 1:
                return True
    return False


run_case(has_bug)
