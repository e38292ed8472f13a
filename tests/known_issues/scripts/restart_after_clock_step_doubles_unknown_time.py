"""Promise (docs/records.md, Clocks): "A step of a head-end's wall clock changes no duration".

Trigger: a transit switch is unverified for 10 s, and recovers. The head-end's clock is then
corrected by -10 s,
and the head-end restarts gracefully.
Expected: `unknown_us` of the tunnel stays 10 s.
Actual: 20 s after the restart. 0.3.0 records no unverified switches.
Cause (from the code): the correction moves the stored rows, but not the gap that the switch's router still
advertises. Since 731c30ac, ForwardingTable::start_publishing dates the routes from `path_changed`, so
UnverifiedTimeRecorder::fill_batch stores the closed gap again, at its uncorrected times.
CONTROL=1 leaves the step out.
"""
import json
import os
import subprocess
import time

from clients_support import make_diamond
from lab_support import Lab
from storage_support import Shim, is_control_run, require, run_case, wait_until_redundant


def run_in_switch(lab, router, *command):
    directory = lab.directory / "forwarding" / "switches" / router
    subprocess.run(["nsenter", "--net=netns", *command], cwd=directory, check=True,
                   env=os.environ | {"OVS_RUNDIR": str(directory)})


def get_unknown_time_s(lab):
    report = json.loads(lab.run_cli("--json", "availability", "a/video", "--since", "1h", check=True).stdout)
    return report["total"]["unknown_us"] / 1e6


def has_bug():
    with Lab(make_diamond(), 18000, ["--forwarding"]) as lab:
        shim = Shim(lab, "a")
        wait_until_redundant(lab)
        lab.run_cli("check", "--wait", "--all-up", check=True)
        lab.run_cli("tunnel", "add", "a/video", "--to", "d", "--bandwidth", "1G", "--prefix", "192.0.2.0/24",
                    check=True)
        time.sleep(16)
        run_in_switch(lab, "b", "ovs-vsctl", "del-port", "link1")
        time.sleep(5)
        run_in_switch(lab, "b", "ovs-vsctl", "add-port", "bridge", "link1")
        time.sleep(12)
        initial_s = get_unknown_time_s(lab)
        require(initial_s > 4, f"only {initial_s} s are unknown")
        shim.set_fault(clock_offset_s=0 if is_control_run() else -10)
        time.sleep(7)
        before_s = get_unknown_time_s(lab)
        lab.run_cli("router", "restart", "a", check=True)
        time.sleep(7)
        after_s = get_unknown_time_s(lab)
        print(f"unknown before the step: {initial_s:.1f} s; after it: {before_s:.1f} s; "
              f"after the restart: {after_s:.1f} s")
        return abs(after_s - initial_s) > 2


run_case(has_bug)
