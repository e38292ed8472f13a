#!/usr/bin/env python3
"""`apply BACKUP` leaves a tunnel down that was up in the backup, because one that was down has its bandwidth.

Trigger: a/waiting, which is down in the backup, comes up once a/working has been deleted.
CONTROL=1 deletes a/waiting too.
"""
from clients_support import IS_CONTROL, require, run_case
from lab_support import Lab, make_link, make_topology, wait_until


def has_bug():
    links = [make_link(*ends, capacity_mbps=10_000) for ends in ("ab", "bc", "cd", "da")]
    with Lab(make_topology(links), 11300) as lab:
        def wait_for_state(name, state):
            return wait_until(lambda: lab.call_api("a", "GET", f"/v1/tunnels/{name}")[1]["state"] == state, 5)

        for name in ("a/working", "a/waiting"):
            lab.run_cli("tunnel", "add", name, "--to", "b", "--bandwidth", "8G", check=True)
        lab.run_cli("lab", "cut", "b_c", check=True)
        require(wait_for_state("waiting", "down") is not None, "a/waiting is not down")
        lab.run_cli("export", lab.directory / "backup", check=True)
        lab.run_cli("tunnel", "delete", "a/working", check=True)
        require(wait_for_state("waiting", "up") is not None, "a/waiting is not up")
        if IS_CONTROL:
            lab.run_cli("tunnel", "delete", "a/waiting", check=True)
        print(lab.run_cli("apply", lab.directory / "backup", check=True).stdout)
        return wait_for_state("working", "up") is None


run_case(has_bug)
