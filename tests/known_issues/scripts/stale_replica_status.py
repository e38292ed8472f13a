"""An idle head-end still reports its stopped replicas as caught up.

Trigger: all three replicas are paused for 15 s.
Expected: none reads caught_up. CONTROL=1 kills them instead.
"""
import time

from lab_support import Lab
from storage_support import is_control_run, make_ring, run_case, wait_until_redundant


def has_bug():
    with Lab(make_ring("abcd"), 26160) as lab:
        wait_until_redundant(lab)
        for replica in "bcd":
            lab.run_cli("lab", "kill" if is_control_run() else "pause", replica, check=True)
        time.sleep(15)
        replicas = lab.get_status("a")["replicas"]
        print(replicas)
        return any(replica["caught_up"] for replica in replicas)


run_case(has_bug)
