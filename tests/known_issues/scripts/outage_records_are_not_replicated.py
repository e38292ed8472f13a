"""A head-end that loses its disk loses its outage records.

Trigger: a tunnel has an outage, and 10 s later its head-end starts on an empty disk.
Expected: `pomona outages` still lists that outage, since nothing can recompute it. CONTROL=1 keeps the disk.
"""
import json
import time

from clients_support import IS_CONTROL, make_diamond, require, run_case
from lab_support import Lab


def count_link_failures(lab):
    outages = json.loads(lab.run_cli("--json", "outages", "--since", "1h").stdout)["outages"]
    return sum(outage["cause"] == "link_failure" for outage in outages)


def has_bug():
    with Lab(make_diamond(), 20500) as lab:
        lab.run_cli("tunnel", "add", "a/circuit", "--to", "d", "--bandwidth", "1G", check=True)
        lab.run_cli("lab", "cut", "bd", check=True)
        time.sleep(10)
        require(count_link_failures(lab) == 1, "the cut left no outage")
        lab.run_cli("lab", "repair", "bd", check=True)
        lab.run_cli("lab", "kill", "a", check=True)
        lab.run_cli("lab", "start", "a", "--disk", "kept" if IS_CONTROL else "empty", check=True)
        lab.run_cli("check", "--wait", "--all-up", check=True)
        time.sleep(5)
        return count_link_failures(lab) == 0


run_case(has_bug)
