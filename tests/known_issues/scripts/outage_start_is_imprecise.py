"""The seconds between a head-end's last heartbeat and its crash count as down, although its tunnel worked.

Trigger: the head-end is killed 3 s after a query has made it write its records.
Expected: the outage starts at most 1 s before the kill. CONTROL=1 kills it right after the query.
"""
import json
import time

from clients_support import IS_CONTROL, make_diamond, run_case
from lab_support import Lab


def has_bug():
    with Lab(make_diamond(), 20700) as lab:
        lab.run_cli("tunnel", "add", "a/circuit", "--to", "d", "--bandwidth", "1G", check=True)
        time.sleep(3)
        lab.run_cli("outages", check=True)
        time.sleep(0 if IS_CONTROL else 3)
        kill_time = time.time()
        lab.run_cli("lab", "kill", "a", check=True)
        lab.run_cli("lab", "start", "a", check=True)
        lab.run_cli("check", "--wait", "--all-up", check=True)
        [outage] = json.loads(lab.run_cli("--json", "outages", "--since", "1h").stdout)["outages"]
        lead_s = kill_time - outage["start_unix_us"] / 1e6
        print(f"the outage starts {lead_s:.1f} s before the kill")
        return lead_s > 1


run_case(has_bug)
