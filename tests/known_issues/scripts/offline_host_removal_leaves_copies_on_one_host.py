"""Removing hosts while no router answers leaves several copies of a log on one host (O1).

Trigger: `config generate` with 6, 5 and 4 hosts, for 62 routers, of which two are in no group of four. No
router is started.
Expected: the four copies of each log are on four hosts.
CONTROL=1 generates only for 4 hosts.
"""
from deployment_support import Deployment, is_control, run_case
from lab_support import make_link, make_topology


def main():
    topology = make_topology([make_link(f"r{index}", f"r{(index + 1) % 62}") for index in range(62)])
    for router in topology["routers"]:
        router["site"] = f"s{int(router['name'][1:]) // 4}"
    with Deployment(topology, {}, 12600) as deployment:
        for host_count in [4] if is_control() else [6, 5, 4]:
            deployment.hosts = {f"h{index}": (f"127.0.0.{index + 1}", "") for index in range(host_count)}
            deployment.generate_configs()
        routers = deployment.read_plan()["routers"]
    sharing_count = sum(len({routers[holder]["host"] for holder in [name, *router["replicas"]]}) < 4
                        for name, router in routers.items())
    print(f"{sharing_count} routers have several copies on one host; expected 0")
    return sharing_count > 0


run_case(main)
