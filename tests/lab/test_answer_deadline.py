"""`pomona lab run` times each answer against P2's deadline, and excludes only its own delay."""
import json
import os
import signal
import subprocess
import time

import pytest

from lab_harness import POMONA, make_ring, write_workload

DEADLINE_S = 7
TUNNELS = [("t", "r2", "r3", 100)]
EVENTS = [{"at_ms": 0, "type": "cut", "link": "r0_r1"},
          {"at_ms": 2000, "type": "delete_tunnel", "name": "t", "head_end": "r2"}]


def run_with_stalls(lab, router_stall_s, driver_stall_s):
    """Return the report of a run whose head-end and driver are stopped once the deletion has been sent.

    The checker knows of neither stall.
    """
    workload = write_workload(lab.directory.with_name("workload"), make_ring(), TUNNELS, EVENTS)
    report_path = lab.directory / "report.json"
    with subprocess.Popen([POMONA, "--lab", lab.directory, "lab", "run", workload, "--report", report_path,
                           "--base-port", str(lab.base_port)], stderr=subprocess.PIPE, text=True) as driver:
        assert any('"cut"' in line for line in driver.stderr)
        router_pid = lab.get_router("r2")["pid"]
        os.kill(router_pid, signal.SIGSTOP)
        time.sleep(3)
        os.kill(driver.pid, signal.SIGSTOP)
        start = time.monotonic()
        for stall_s, pid in sorted([(router_stall_s, router_pid), (driver_stall_s, driver.pid)]):
            time.sleep(max(0, start + stall_s - time.monotonic()))
            os.kill(pid, signal.SIGCONT)
        driver.communicate(timeout=180)
    return json.loads(report_path.read_text())


@pytest.mark.parametrize("router_stall_s, driver_stall_s, expected_count",
                         [(DEADLINE_S, 0, 1), (0, DEADLINE_S, 0), (DEADLINE_S, DEADLINE_S + 3, 1)],
                         ids=["late_router", "late_driver", "late_router_and_later_driver"])
def test_only_a_late_router_is_a_violation(create_lab, router_stall_s, driver_stall_s, expected_count):
    report = run_with_stalls(create_lab(), router_stall_s, driver_stall_s)
    messages = [violation["message"] for violation in report["violations"]]
    assert sum("got its answer after" in message for message in messages) == expected_count, messages
