"""A request is refused although its only link works and has room, because that link is held down.

Trigger: the link fails five times in a row, so it is held down for 3 s, while a request waits 2 s.
Expected: 201. CONTROL=1 cuts the link once.
"""
from clients_support import IS_CONTROL, require, run_case
from lab_support import Lab, make_link, make_topology, wait_until


def has_bug():
    with Lab(make_topology([make_link("a", "b")]), 20580) as lab:
        for _ in range(1 if IS_CONTROL else 5):
            require(wait_until(lambda: lab.get_status("a")["up_link_count"] == 1, 10) is not None,
                    "the link did not come up")
            lab.run_cli("lab", "cut", "a_b", check=True)
            lab.run_cli("lab", "repair", "a_b", check=True)
        status, body = lab.call_api("a", "PUT", "/v1/tunnels/t", {"tail_end": "b", "bandwidth_mbps": 1})
        print(status, body)
        require(status in (201, 409), f"the request got {status}")
        return status == 409


run_case(has_bug)
