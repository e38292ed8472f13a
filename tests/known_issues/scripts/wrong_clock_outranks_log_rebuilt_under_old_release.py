"""Disks of a log that 0.2.0 wrote under a wrong clock erase the log that 0.2.0 rebuilt after it (S2).

Trigger: 0.2.0 starts with clocks 9 h ahead. The network is rebuilt under 0.2.0, and written. Then all routers
restart with this release, the owner and one replica on their disks from before the rebuild.
Expected: the tunnel of the rebuilt log does not read as missing.
CONTROL=1 has right clocks. It needs the program faketime, and the pomonad of 0.2.0 in OLD_POMONAD.
"""
import os
import subprocess
import time
from pathlib import Path
from unittest import mock

from deployment_support import Deployment, is_control, run_case
from lab_support import make_link, make_topology

ADDRESS = "127.0.78.1"


def main():
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True)
    environment = {"LD_PRELOAD": library.strip(), "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                   "FAKETIME": "+0" if is_control() else "+9h"}
    topology = make_topology([make_link(a, b) for a, b in ["ab", "bc", "cd", "da"]])
    with Deployment(topology, {"h1": (ADDRESS, "")}, 13940) as deployment:
        def start_old_routers():
            with mock.patch.object(deployment, "binary", Path(os.environ["OLD_POMONAD"])):
                deployment.start_new_routers()

        def add_tunnel(name):
            deployment.run_gate(check=True)
            deployment.run_cli("tunnel", "add", name, "--to", "b", "--bandwidth", "10", check=True)
            deployment.stop_routers(list(deployment.processes))

        deployment.generate_configs()
        deployment.install_hosts()
        with mock.patch.dict(os.environ, environment):
            start_old_routers()
        add_tunnel("a/old")
        data = deployment.get_machine_directory(ADDRESS) / "data"
        old_data = data.rename(data.with_name("old"))
        start_old_routers()
        add_tunnel("a/added")
        for router in "ab":
            (data / router).rename(data / f"{router}.new")
            (old_data / router).rename(data / router)
        deployment.start_new_routers()
        time.sleep(3)
        status = deployment.call_api("a", "GET", "/v1/tunnels/added")[0]
        print(f"GET a/added: {status}")
        return status == 404


run_case(main)
