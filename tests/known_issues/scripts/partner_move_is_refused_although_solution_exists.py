"""A change gets 409 although three moves, each make-before-break, would lead to it.

Trigger: t needs the link of its partner, and the partner needs that of t. Neither link holds both, but t
could first move to the narrow link at its old bandwidth. Expected: 200. CONTROL=1 makes that move by hand.
"""
from clients_support import IS_CONTROL, require, run_case
from lab_support import Lab, make_link, make_topology


def has_bug():
    rows = (("first", 1000, 10), ("second", 1000, 20), ("narrow", 100, 30))
    links = [make_link("a", "z", name, capacity_mbps=capacity_mbps, metric=metric, srlgs=[name])
             for name, capacity_mbps, metric in rows]
    with Lab(make_topology(links), 20580) as lab:
        def put_tunnel(name, bandwidth_mbps, **fields):
            request = {"tail_end": "z", "bandwidth_mbps": bandwidth_mbps, **fields}
            return lab.call_api("a", "PUT", f"/v1/tunnels/{name}", request)

        require(put_tunnel("t", 100)[1]["path"] == ["first"], "t is not on the first link")
        require(put_tunnel("partner", 950, diverse_from="t")[0] == 201, "the partner was refused")
        if IS_CONTROL:
            require(put_tunnel("t", 100, exclude_srlgs=["first", "second"])[0] == 200, "t did not move")
        status, body = put_tunnel("t", 500, exclude_srlgs=["first"])
        print(status, body)
        require(status in (200, 409), f"the change got {status}")
        return status == 409


run_case(has_bug)
