"""Routers whose sync takes 1.2 s close working replica sessions at their start.

Trigger: four routers with such disks start together, and run for 40 s.
Expected: a slow disk costs time, but raises no replica_unresponsive. CONTROL=1 delays each sync by 50 ms.
"""
import concurrent.futures
import time

from lab_support import Lab
from storage_support import Shim, is_control_run, is_redundant, make_ring, run_case, wait_until_redundant

ROUTERS = "abcd"


def has_bug():
    with Lab(make_ring(ROUTERS), 20540) as lab:
        shims = [Shim(lab, router) for router in ROUTERS]
        wait_until_redundant(lab)
        for shim in shims:
            lab.run_cli("lab", "kill", shim.router, check=True)
            shim.set_fault(sync_delay_ms=50 if is_control_run() else 1200)
        earlier_count = sum(lab.read_log(router).count("replica_unresponsive") for router in ROUTERS)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(Shim.start_router, shims))
        time.sleep(40)
        count = sum(lab.read_log(router).count("replica_unresponsive") for router in ROUTERS) - earlier_count
        print(f"{count} alarms; redundant: {[router for router in ROUTERS if is_redundant(lab, router)]}")
        return count > 0


run_case(has_bug)
