"""A network that is rebuilt from a backup reports no downtime and no unknown time for its loss.

Trigger: a network is exported and lost, and 5 s later a new one applies the backup.
Expected: the report has those 5 s as down or unknown. CONTROL=1 starts the routers on their disks instead.
"""
import json
import time

from clients_support import IS_CONTROL, make_diamond, run_case
from lab_support import Lab

GAP_S = 5


def has_missing_time(lab):
    lab.run_cli("check", "--wait", "--all-up", check=True)
    total = json.loads(lab.run_cli("--json", "availability", "--since", "1h").stdout)["total"]
    print(total)
    return total["downtime_us"] + total["unknown_us"] < GAP_S * 1e6


def has_bug():
    with Lab(make_diamond(), 20620) as lab:
        lab.run_cli("tunnel", "add", "a/circuit", "--to", "d", "--bandwidth", "1G", check=True)
        lab.run_cli("export", lab.directory / "backup", check=True)
        for router in lab.routers:
            lab.run_cli("lab", "kill", router, check=True)
        time.sleep(GAP_S)
        if IS_CONTROL:
            for router in lab.routers:
                lab.run_cli("lab", "start", router, check=True)
            return has_missing_time(lab)
        with Lab(make_diamond(), 20660) as new_lab:
            new_lab.run_cli("apply", lab.directory / "backup", check=True)
            return has_missing_time(new_lab)


run_case(has_bug)
