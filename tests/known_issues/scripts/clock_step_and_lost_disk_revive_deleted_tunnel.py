"""Promise (docs/records.md): "A step of a head-end's wall clock changes no duration", and "After
the loss of a
disk, the changes still tell when each tunnel existed".

Trigger: `brief` exists for 3 s, during which the head-end's clock steps by -5 s. 25 s later the head-end
restarts on an empty disk.
Expected: the service time stays at most 3 s.
Actual: 23 s, since the deleted tunnel counts as in service until the restart. 0.3.0 has no record of it.
Cause: OutageStore::replay_saved_period (src/daemon/outages/outage_store_session.cc) drops a change with
`time < last_change`, although the order of the change records shows that it is the later one.
CONTROL=1 leaves the step out.
"""
import json
import time

from lab_support import Lab
from storage_support import Shim, is_control_run, make_ring, run_case, wait_until_redundant


def get_service_time_s(lab):
    report = json.loads(lab.run_cli("--json", "availability", "a/brief", "--since", "1h", check=True).stdout)
    return report["total"]["service_us"] / 1e6


def has_bug():
    with Lab(make_ring("abcd"), 18000) as lab:
        shim = Shim(lab, "a")
        wait_until_redundant(lab)
        lab.run_cli("check", "--wait", "--all-up", check=True)
        lab.run_cli("tunnel", "add", "a/brief", "--to", "b", "--bandwidth", "1G", check=True)
        time.sleep(1)
        shim.set_fault(clock_offset_s=0 if is_control_run() else -5)
        time.sleep(2)
        lab.run_cli("tunnel", "delete", "a/brief", check=True)
        time.sleep(25)
        before_s = get_service_time_s(lab)
        lab.run_cli("lab", "kill", "a", check=True)
        shim.start_router("--disk", "empty")
        wait_until_redundant(lab)
        time.sleep(3)
        after_s = get_service_time_s(lab)
        print(f"service time before the loss of the disk: {before_s:.1f} s; after it: {after_s:.1f} s")
        return after_s > before_s + 6


run_case(has_bug)
