"""600 routers on at most 4 cores report working tunnels as down, and lose adjacencies without a fault.

Trigger: `lab run workloads/pomona-600` on the cores of this process.
Expected: overload costs time, never an answer, so the run has no violation.
The script ends at the first wrong answer, since a collapsed run takes many minutes.
CONTROL=1 runs pomona-60.
"""
import http.client
import json
import os
import subprocess
import time
from pathlib import Path

from clients_support import IS_CONTROL, require, run_case
from lab_support import Lab

WORKLOAD = Path(__file__).resolve().parents[3] / "workloads" / ("pomona-60" if IS_CONTROL else "pomona-600")


def find_early_outage(lab, router):
    """Return an `unconfirmed` event that precedes every cut of the workload."""
    status, payload = lab.send_request(router, "GET", "/v1/events?kind=tunnel")
    events = json.loads(payload)["events"] if status == 200 else []
    outage = next((event for event in events if event["cause"] == "unconfirmed"), None)
    if outage and not any("loss of signal" in lab.read_log(name) for name in lab.routers):
        return outage
    return None


def has_bug():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    lab = Lab(None, 10000)
    with subprocess.Popen(lab.make_command("lab", "run", WORKLOAD)) as run:
        try:
            while run.poll() is None:
                time.sleep(2)
                try:
                    lab.read_inventory()
                    outages = [find_early_outage(lab, name) for name in list(lab.routers)[::30]]
                except (OSError, http.client.HTTPException):
                    continue  # A router has not started yet, or is late.
                if any(outages):
                    print("without a fault:", next(filter(None, outages)))
                    return True
        finally:
            run.kill()
            lab.__exit__()
    require(run.returncode in (0, 1), f"lab run exited with {run.returncode}")
    return run.returncode == 1


run_case(has_bug)
