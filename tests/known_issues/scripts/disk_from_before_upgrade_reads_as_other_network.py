"""A replica's disk from before the upgrade from 0.1.0 stops the owner's start as "another network".

Trigger: two routers of 0.1.0 are upgraded, without a network_id. Both restart, b on its disk from before
the upgrade. That is one rolled-back disk of the same log.
Expected: a becomes ready by itself, as with release 0.2.0.
CONTROL=1 keeps b's disk. OLD_POMONA names the program of 0.1.0.
"""
import os
import shutil
import sys
import time
from pathlib import Path

from deployment_support import Deployment, is_control, run_case

TOPOLOGY = {"name": "pair", "routers": [{"name": "a"}, {"name": "b"}],
            "links": [{"name": "a_b", "a": "a", "b": "b", "capacity_mbps": 1000}]}
ADDRESS = "127.0.78.1"


def main():
    old_binary = os.environ["OLD_POMONA"]
    with Deployment(TOPOLOGY, {"h1": (ADDRESS, "")}, 13940, old_binary) as deployment:
        def start_routers():
            deployment.start_new_routers()
            time.sleep(4)

        deployment.generate_configs()
        deployment.install_hosts()
        start_routers()
        deployment.run_cli("tunnel", "add", "a/video", "--to", "b", "--bandwidth", "10", check=True)
        deployment.stop_routers(list(deployment.processes))
        data = deployment.get_machine_directory(ADDRESS) / "data"
        shutil.copytree(data / "b", data / "b.old")
        deployment.binary = Path(sys.argv[1]).resolve()
        start_routers()
        deployment.run_gate(check=True)
        deployment.stop_routers(list(deployment.processes))
        if not is_control():
            shutil.rmtree(data / "b")
            (data / "b.old").rename(data / "b")
        start_routers()
        status, body = deployment.call_api("a", "GET", "/v1/tunnels/video")
        print(f"GET a/video: {status} {body.get('error', '')}")
        return status != 200


run_case(main)
