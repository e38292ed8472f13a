"""After the upgrade from 0.1.0, a tunnel that was up stays down. Needs OLD_POMONA.

Trigger: under 0.1.0, two tunnels of 5G fill the short path of 10G, and one of 6G uses the long path of 6G.
All routers restart with the new program and unchanged files.
Expected: every saved tunnel returns.
CONTROL=1 runs the new program before the restart too.
"""
import os
import sys
from pathlib import Path

from deployment_support import Deployment, is_control, require, run_case
from lab_support import make_link, make_topology, wait_until


def main():
    links = [make_link("a", "b", capacity_mbps=10_000),
             *(make_link(a, b, capacity_mbps=6_000) for a, b in ["ac", "cd", "db"])]
    first_binary = sys.argv[1] if is_control() else os.environ["OLD_POMONA"]
    with Deployment(make_topology(links), {"h1": ("127.0.78.1", "")}, 13940, first_binary) as deployment:
        deployment.generate_configs()
        deployment.roll_out()
        require(wait_until(lambda: deployment.call_api("a", "GET", "/v1/status")[1]["ready"], 20) is not None,
                "a is not ready")
        deployment.run_cli("check", "--wait", check=True)
        for name, bandwidth in [("first", "5G"), ("second", "5G"), ("third", "6G")]:
            deployment.run_cli("tunnel", "add", f"a/{name}", "--to", "b", "--bandwidth", bandwidth,
                               check=True)
        deployment.run_cli("check", "--wait", check=True)
        deployment.stop_routers(list(deployment.processes))
        deployment.binary = Path(sys.argv[1]).resolve()
        deployment.start_new_routers()
        print(deployment.run_gate("--all-up", "--wait-timeout", "20").text)
        states = {name: tunnel["state"] for name, tunnel in deployment.list_tunnels().items()}
        print(states)
        return list(states.values()) != ["up"] * 3


run_case(main)
