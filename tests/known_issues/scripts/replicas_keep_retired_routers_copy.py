"""The replicas of a retired router keep its saved requests on disk and in memory for good (S15).

Trigger: the router e has 2,000 tunnels, and is removed with `lab apply --accept-data-loss`. The lab is
restarted 10 s later.
Expected: no router stores a row of e's log, since the network has no saved request.
CONTROL=1 deletes the tunnels before the removal.
"""
import sqlite3
import time

from lab_support import Lab
from storage_support import is_control_run, make_ring, require, run_case, wait_until_redundant


def main():
    with Lab(make_ring("abcde"), 28500) as lab:
        names = [f"t{index}" for index in range(2000)]
        statuses = lab.put_tunnels(
            "e", [{"name": name, "tail_end": "a", "bandwidth_mbps": 10} for name in names]
        )
        require(statuses == {201: len(names)}, f"the tunnels got the statuses {statuses}")
        for name in names if is_control_run() else []:
            require(
                lab.call_api("e", "DELETE", f"/v1/tunnels/{name}")[0] == 204, f"the deletion of {name} failed"
            )
        time.sleep(2)
        wait_until_redundant(lab)
        topology_file = lab.write_topology(make_ring("abcd"), "smaller.json")
        lab.run_cli("lab", "apply", topology_file, "--accept-data-loss", "--force", check=True)
        time.sleep(10)
        lab.run_cli("lab", "down", check=True)
        lab.run_cli("lab", "up", topology_file, *lab.up_options, check=True)
        lab.run_cli("check", "--wait", "--redundant", check=True)
        lab.run_cli("lab", "down", check=True)
        row_counts = {}
        for router in "abcd":
            connection = sqlite3.connect(next((lab.directory / "routers" / router).rglob("state.db")))
            row_counts[router] = connection.execute(
                "SELECT count(*) FROM rows WHERE table_name = ?", (b"log/e",)
            ).fetchone()[0]
            connection.close()
        print(f"rows of log/e by router: {row_counts}; expected 0")
        return any(row_counts.values())


run_case(main)
