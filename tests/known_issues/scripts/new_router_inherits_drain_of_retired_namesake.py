"""A new router inherits the drain of a retired router of its name.

Trigger: the router `x`, which is the head-end of no tunnel, has been dead for longer than record_max_age_ms
(20 minutes; 10 s here), and then one of its neighbors restarts. `x` is retired by docs/operations.md: step 1
drains it, and step 4 (`erase-log`) does not apply, since it has no tunnels. Later a new router gets its name.
Expected: the new router is in service, as it is without the restart of the neighbor. Actual: it is drained
for good. `check --all-up --redundant` passes, no tunnel transits it, and a request that needs it gets 409
`drained`.
Cause: DrainTable::update_former_neighbors (src/core/drains/drain_table.cc) clears a neighbor's drain only if
it has stored the retired generation, which it takes from the dead router's record. Without that record it
stores the generation of the new router instead. Only `erase-log` clears such a drain. With CONTROL=1, the
neighbor does not restart.
"""
import shutil
import signal
import time

from deployment_support import Deployment, is_control, require, run_case
from lab_support import make_link, make_topology, wait_until


def has_route(deployment, router, destination):
    return deployment.run_cli("route", router, destination).returncode == 0


def has_bug():
    ring = [make_link(*ends) for ends in ("ab", "bc", "cd", "de", "ea")]
    full_topology = make_topology([*ring, make_link("a", "x"), make_link("x", "c")])
    hosts = {f"h{index}": (f"127.0.0.{index}", router) for index, router in enumerate("abcde", 1)}
    hosts["h6"] = ("127.0.0.6", "")
    with Deployment(full_topology, hosts, 25160) as deployment:
        deployment.deploy("--set", "timers.record_max_age_ms=10000")
        address, _ = key = deployment.find_key("x")
        deployment.stop_routers([key], signal.SIGKILL)
        time.sleep(25)
        if not is_control():
            deployment.stop_routers([deployment.find_key("a")])
            deployment.start_routers([deployment.find_key("a")])
            require(wait_until(lambda: has_route(deployment, "a", "c"), 10) is not None, "a did not return")
        print(deployment.run_cli("drain", "router", "x", "--wait").text)
        deployment.topology = make_topology(ring)
        deployment.deploy()
        shutil.rmtree(deployment.get_machine_directory(address) / "data/x")

        deployment.topology = full_topology
        deployment.deploy()
        time.sleep(3)
        body = {"tail_end": "c", "bandwidth_mbps": 10, "explicit_hops": [{"router": "x", "strict": True}]}
        status, response = deployment.call_api("a", "PUT", "/v1/tunnels/transit", body)
        print(deployment.run_cli("drain", "list").text)
        print(f"a request through the new router x got {status} {response.get('error', '')}")
    return status != 201


run_case(has_bug)
