"""After a staggered restart of all routers, a tunnel stays down while two others hold each other's paths.

Trigger: m/large loses its path over k and takes m_z. Then s/small, whose path over p is missing, takes k_z.
e/extra starts last, and fits on neither link.
Expected: every saved tunnel returns. CONTROL=1 starts all routers at once.
"""
import time

from deployment_support import Deployment, is_control, require, run_case
from lab_support import make_link, make_topology

RESTART_GAP_S = 7
PATH_SAVE_DELAY_S = 3
TUNNELS = {"s/small": ("6G", ["s_p", "p_m", "m_z"]), "e/extra": ("4G", ["e_m", "m_z"]),
           "m/large": ("8G", ["m_k", "k_z"])}


def main():
    links = [*(make_link(a, b, metric=1) for a, b in ["sp", "pm", "em"]), make_link("s", "k", metric=30),
             make_link("m", "k", metric=10), make_link("m", "z", capacity_mbps=10_000, metric=10),
             make_link("k", "z", capacity_mbps=8_000, metric=10)]
    with Deployment(make_topology(links), {"h1": ("127.0.78.1", "")}, 13980) as deployment:
        deployment.deploy()
        for name, (bandwidth, path) in TUNNELS.items():
            deployment.run_cli("tunnel", "add", name, "--to", "z", "--bandwidth", bandwidth, check=True)
            require(deployment.list_tunnels()[name]["path"] == path, f"{name} is not on {path}")
        time.sleep(PATH_SAVE_DELAY_S)
        deployment.stop_routers(list(deployment.processes))
        for routers in () if is_control() else ("mz", "ks"):
            deployment.start_routers([deployment.find_key(router) for router in routers])
            time.sleep(RESTART_GAP_S)
        deployment.start_new_routers()
        print(deployment.run_gate("--all-up", "--wait-timeout", "15").text)
        paths = {name: tunnel["path"] for name, tunnel in deployment.list_tunnels().items()}
        print(paths)
        require(paths.keys() == TUNNELS.keys(), "a head-end does not answer")
        return not all(paths.values())


run_case(main)
