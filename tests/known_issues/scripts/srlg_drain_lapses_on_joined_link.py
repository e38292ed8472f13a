"""A link that has joined a drained SRLG loses the drain when the routers that saved it stop.

Trigger: the SRLG `conduit` is drained while it has only the link x_y. A rollout adds the link b_c to it, and
b_c reads drained. Then the routers x and y stop, as they may for the work on their conduit.
Expected: b_c stays drained until `undrain`. Actual: its drain ends at once. A tunnel moves back into the
conduit, and a request is admitted on it.
Cause: DrainTable::adopt_drains (src/core/drains/drain_table.cc) keeps an adopted drain only while a reachable
router advertises it, and never saves it. `check --redundant` passes although neither end of b_c has saved it.
With CONTROL=1, b_c is in the SRLG before the drain.
"""
from deployment_support import Deployment, is_control, require, run_case
from lab_support import make_link, make_topology, wait_until


def has_bug():
    joined_link = make_link("b", "c", srlgs=["conduit"] if is_control() else [])
    links = [make_link(*ends) for ends in ("ab", "cd", "de", "ef", "fa", "ac", "ax", "by")]
    links += [joined_link, make_link("x", "y", srlgs=["conduit"])]
    hosts = {f"h{index}": (f"127.0.0.{index}", "") for index in range(1, 9)}
    with Deployment(make_topology(links), hosts, 25200) as deployment:

        def is_on_joined_link():
            return deployment.call_api("b", "GET", "/v1/tunnels/video")[1]["path"] == ["b_c"]

        deployment.deploy()
        deployment.run_cli("tunnel", "add", "b/video", "--to", "c", "--bandwidth", 10, check=True)
        deployment.run_cli("drain", "srlg", "conduit", "--wait", check=True)
        joined_link["srlgs"] = ["conduit"]
        deployment.deploy()
        require(wait_until(lambda: not is_on_joined_link(), 10) is not None, "b/video did not leave b_c")

        deployment.stop_routers([deployment.find_key(router) for router in "xy"])
        has_returned = wait_until(is_on_joined_link, 10) is not None
        body = {"tail_end": "c", "bandwidth_mbps": 10, "max_hops": 1}
        status = deployment.call_api("b", "PUT", "/v1/tunnels/direct", body)[0]
        print(f"b/video returned to the drained conduit: {has_returned}; a request over b_c got {status}")
    return has_returned or status == 201


run_case(has_bug)
