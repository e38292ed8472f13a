"""With two dead replicas, the replacement of the first does not complete, and writes get 503.

Trigger: two replicas of the router `a` are down for long. The operator replaces the first by the manual.
Expected: the command completes, and `a` accepts writes, since two of its three replicas answer. Otherwise the
command and the manual must say that the second replacement has to start at once. Actual: each repeat exits
with 1, "has not caught up yet ... waiting for replicas" and names the replaced one. Every write gets 503, so
an operator who follows the manual never gets to the second replacement, which would complete both.
Cause: "The old set serves until every member of the new one has answered", and the new set still has the
other dead replica (src/core/request_log). replace_replica (replica_commands.cc) does not tell this case. With
CONTROL=1, only one replica is down.
"""
import signal

from deployment_support import Deployment, is_control, run_case
from lab_support import make_link, make_topology

ROUTERS = "abcdefg"


def has_bug():
    topology = make_topology([make_link(*ends) for ends in zip(ROUTERS, ROUTERS[1:] + ROUTERS[0])])
    hosts = {f"h{index}": (f"127.0.0.{index}", router) for index, router in enumerate(ROUTERS, 1)}
    with Deployment(topology, hosts, 25140) as deployment:
        deployment.deploy()
        replicas = deployment.read_plan()["routers"]["a"]["replicas"]
        new_replica = next(router for router in ROUTERS[1:] if router not in replicas)
        dead_replicas = replicas[:1 if is_control() else 2]
        deployment.stop_routers([deployment.find_key(router) for router in dead_replicas], signal.SIGKILL)
        command = ("router", "replace-replica", "a", replicas[0], new_replica)
        deployment.run_cli(*command)
        deployment.install_hosts(["h1"])
        for _ in range(3):
            result = deployment.run_cli(*command)
            if result.returncode == 0:
                break
        status = deployment.call_api("a", "PUT", "/v1/drains/router/a")[0]
        print(result.text)
        print(f"replace-replica exited with {result.returncode}, and a write got {status}")
    return result.returncode != 0 or status == 503


run_case(has_bug)
