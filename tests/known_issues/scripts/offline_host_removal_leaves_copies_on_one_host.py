"""The removal of a host while no router answers leaves two copies of a log on one host.

Trigger: a plan without replica groups, here of 9 routers on 5 hosts, loses a host. No router runs.
Expected: the four copies of each log are on the four remaining hosts. Actual: some share one.
Cause: such a run replaces no replica of a log with a moved copy (update_replicas in deployment_plan.cc).
CONTROL=1 has 12 routers, which form groups.
"""
from deployment_support import Deployment, is_control, run_case
from lab_support import make_link, make_topology


def has_bug():
    routers = "abcdefghijkl"[:12 if is_control() else 9]
    topology = make_topology([make_link(*ends) for ends in zip(routers, routers[1:] + routers[0])])
    hosts = {f"h{index}": (f"127.0.0.{index}", "") for index in range(1, 6)}
    with Deployment(topology, hosts, 25140) as deployment:
        deployment.generate_configs()
        del hosts["h1"]
        deployment.generate_configs()
        placements = deployment.read_plan()["routers"]
    owners = [name for name, placement in placements.items()
              if len({placements[holder]["host"] for holder in [name, *placement["replicas"]]}) < 4]
    print(f"the logs of {owners} have two copies on one host")
    return bool(owners)


run_case(has_bug)
