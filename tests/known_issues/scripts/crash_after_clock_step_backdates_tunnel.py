"""Promise (docs/records.md, Clocks): "A step of a head-end's wall clock changes no duration".

Trigger: the head-end's clock steps by -15 s, it acknowledges the tunnel `brief`, and it crashes at once,
before outages.db has followed the step. The tunnel is deleted about 3 s later.
Expected: the service time equals the tunnel's lifetime.
Actual: it is 15 s longer. In 0.3.0 it is 3 s longer.
Cause (from the code): OutageStore::start_session (src/daemon/outages/outage_store_session.cc) replays the
change with its time from after the step into rows from before it, and follow_clock then moves that row again.
CONTROL=1 leaves the step out.
"""
import json
import time

from lab_support import Lab
from storage_support import Shim, is_control_run, make_ring, run_case, wait_until_redundant


def has_bug():
    with Lab(make_ring("abcd"), 18000) as lab:
        shim = Shim(lab, "a")
        wait_until_redundant(lab)
        lab.run_cli("check", "--wait", "--all-up", check=True)
        time.sleep(20)
        shim.set_fault(clock_offset_s=0 if is_control_run() else -15)
        start_time = time.monotonic()
        lab.run_cli("tunnel", "add", "a/brief", "--to", "b", "--bandwidth", "1G", check=True)
        lab.run_cli("lab", "kill", "a", check=True)
        shim.start_router()
        wait_until_redundant(lab)
        time.sleep(3)
        lab.run_cli("tunnel", "delete", "a/brief", check=True)
        lifetime_s = time.monotonic() - start_time
        time.sleep(3)
        result = lab.run_cli("--json", "availability", "a/brief", "--since", "1h", check=True)
        total = json.loads(result.stdout)["total"]
        print(f"lifetime: {lifetime_s:.1f} s; service time: {total['service_us'] / 1e6:.1f} s; "
              f"availability: {total['availability_percent']}%")
        return total["service_us"] / 1e6 > lifetime_s + 6


run_case(has_bug)
