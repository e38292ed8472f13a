"""Preempts more than 256 tunnels that share two full links.

Trigger: no fault. On the line a-b-c, 600 tunnels a->c of 10 Mbit/s fill a_b, and fill b_c together with 600
tunnels b->c. A request a->c of priority 0 needs all of a_b. Its victims there free enough of b_c too.
Expected (T12; paths-and-admission.md: "A tunnel that the Path has claimed on an earlier link is taken
first"): no tunnel of b is preempted. Exits with 1 if one is. CONTROL=1 uses 250 tunnels for 600.
"""
from lab_support import Lab, make_link, make_topology
from storage_support import is_control_run, require, run_case, wait_until_redundant

TUNNEL_COUNT = 250 if is_control_run() else 600
TOTAL_MBPS = 10 * TUNNEL_COUNT
LINKS = [make_link("a", "b", capacity_mbps=TOTAL_MBPS), make_link("b", "c", capacity_mbps=2 * TOTAL_MBPS)]


def check_victims():
    with Lab(make_topology(LINKS), 10500) as lab:
        wait_until_redundant(lab)
        fields = {"tail_end": "c", "bandwidth_mbps": 10}
        tunnels = [{"name": f"t{index}", **fields} for index in range(TUNNEL_COUNT)]
        for router in "ab":
            require(lab.put_tunnels(router, tunnels) == {201: TUNNEL_COUNT}, f"{router} refused a tunnel")
        body = {"tail_end": "c", "bandwidth_mbps": TOTAL_MBPS, "priority": 0}
        status, reply = lab.call_api("a", "PUT", "/v1/tunnels/urgent", body)
        require(status == 201, f"the request got {status}")
        needless_count = sum(victim["head_end"] == "b" for victim in reply["victims"])
        print(f"{len(reply['victims'])} victims where {TUNNEL_COUNT} suffice; {needless_count} are of b")
        return needless_count > 0


run_case(check_victims)
