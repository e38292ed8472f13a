"""After a staggered restart of all routers, a tunnel that was up stays down.

Trigger: b/large fills the link c_d, so a/small runs through b. b starts 6 s after the other routers, which is
how upgraded routers see a host that is upgraded 6 s later. a/small is rerouted onto c_d meanwhile.
Expected: every saved tunnel returns.
CONTROL=1 starts all routers at once.
"""
import time

from deployment_support import Deployment, is_control, require, run_case
from lab_support import make_link, make_topology

RESTART_GAP_S = 6
PATH_SAVE_DELAY_S = 3


def main():
    links = [make_link("a", "b", capacity_mbps=5_000, metric=20),
             make_link("b", "d", capacity_mbps=5_000, metric=20),
             *(make_link(a, b, capacity_mbps=6_000, metric=15) for a, b in ["ac", "bc", "cd"])]
    with Deployment(make_topology(links), {"h1": ("127.0.78.1", "")}, 13980) as deployment:
        deployment.deploy()
        for name, bandwidth in [("b/large", "6G"), ("a/small", "5G")]:
            deployment.run_cli("tunnel", "add", name, "--to", "d", "--bandwidth", bandwidth, check=True)
        time.sleep(PATH_SAVE_DELAY_S)
        paths = {name: tunnel["path"] for name, tunnel in deployment.list_tunnels().items()}
        require(paths == {"a/small": ["a_b", "b_d"], "b/large": ["b_c", "c_d"]}, f"the paths are {paths}")
        deployment.stop_routers(list(deployment.processes))
        if not is_control():
            deployment.start_routers([deployment.find_key(router) for router in "acd"])
            time.sleep(RESTART_GAP_S)
        deployment.start_new_routers()
        print(deployment.run_gate("--all-up", "--wait-timeout", "6").text)
        states = {name: tunnel["state"] for name, tunnel in deployment.list_tunnels().items()}
        print(states)
        require(len(states) == 2, "a head-end does not answer")
        return set(states.values()) != {"up"}


run_case(main)
