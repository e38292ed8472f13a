"""`pomona lab run`: a workload from `lab up` to the report."""
import fcntl
import json
import os
import signal
import subprocess
import time

import pytest

from lab_harness import POMONA, make_ring, wait_until, write_workload

TOPOLOGY = make_ring(6, delay_us=500)
TUNNELS = [(f"t{index}", f"r{index % 6}", f"r{(index + 2) % 6}", 100) for index in range(60)]
CUT_AND_REPAIR = [{"at_ms": 200, "type": "cut", "link": "r0_r1"},
                  {"at_ms": 2500, "type": "repair", "link": "r0_r1"}]


def make_arguments(lab, events):
    workload = write_workload(lab.directory.with_name("workload"), TOPOLOGY, TUNNELS, events)
    return ["lab", "run", workload, "--base-port", lab.base_port, "--report", lab.directory / "report.json"]


def read_report(lab):
    return json.loads((lab.directory / "report.json").read_text())


def start_run(lab, events):
    """Return the process once it has issued the workload's first event, which must be a cut."""
    process = subprocess.Popen([POMONA, "--lab", lab.directory, *map(str, make_arguments(lab, events))],
                               stderr=subprocess.PIPE, text=True, start_new_session=True)
    assert any('"cut"' in line for line in process.stderr)
    return process


def test_router_resumes_while_the_lab_waits_to_write_its_files(create_lab):
    lab = create_lab()
    process = start_run(lab, [CUT_AND_REPAIR[0],
                              {"at_ms": 3000, "type": "pause_router", "router": "r4"},
                              {"at_ms": 3100, "type": "resume_router", "router": "r4"}])
    # The lab saves the cut 2 s after issuing it, and then waits for this lock as it would for a slow disk.
    with process, open(lab.directory / "files.lock") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        assert any('"resume_router"' in line for line in process.stderr)
        assert lab.fetch("r4", "status")["name"] == "r4"
        lock_file.close()
        process.communicate(timeout=180)
    assert read_report(lab)["violations"] == []


@pytest.mark.sanitized
def test_run_reports_a_cut_and_survives_process_faults(create_lab):
    lab = create_lab()
    lab.run(*make_arguments(lab, [
        *CUT_AND_REPAIR,
        {"at_ms": 2600, "type": "snapshot_disk", "router": "r2"},
        {"at_ms": 2900, "type": "add_tunnel", "name": "late", "head_end": "r2", "tail_end": "r3",
         "bandwidth_mbps": 5},
        {"at_ms": 4000, "type": "kill_router", "router": "r2"},
        {"at_ms": 4000, "type": "start_router", "router": "r2", "disk": "snapshot"},
        {"at_ms": 4000, "type": "set_load", "link": "r2_r3", "from": "r2", "load_mbps": 300},
        {"at_ms": 5000, "type": "pause_router", "router": "r4"},
        {"at_ms": 6500, "type": "resume_router", "router": "r4"},
    ]), "--keep")
    report = read_report(lab)
    assert report["violations"] == []
    assert report["initial"]["acknowledged"] == len(TUNNELS)
    assert report["cuts"][0]["restored_tunnels"] == report["cuts"][0]["affected_tunnels"] == 20
    assert lab.fetch("r2", "tunnels/late")["state"] == "up"
    assert lab.fetch_link("r2", "r2_r3")["load_mbps"] == 300
    assert sorted(router["pid"] for router in lab.read_inventory()["routers"]) == lab.list_process_ids()


def test_armed_link_ends_of_a_cut_and_a_kill_fail_while_the_driver_is_stopped(create_lab):
    lab = create_lab()
    process = start_run(lab, [{"at_ms": 1000, "type": "cut", "link": "r0_r1", "mode": "one_way"},
                              {"at_ms": 1000, "type": "repair", "link": "r0_r1"},
                              {"at_ms": 1400, "type": "cut", "link": "r1_r2"},
                              {"at_ms": 1400, "type": "kill_router", "router": "r4"},
                              {"at_ms": 4000, "type": "repair", "link": "r1_r2"},
                              {"at_ms": 4000, "type": "start_router", "router": "r4"}])
    ends = [("r1", "r1_r2"), ("r2", "r1_r2"), ("r3", "r3_r4"), ("r5", "r4_r5")]
    with process:
        process.send_signal(signal.SIGSTOP)
        try:
            wait_until(lambda: all(lab.fetch_link(*end)["state"] == "down" for end in ends))
        finally:
            process.send_signal(signal.SIGCONT)
        process.communicate(timeout=180)
    report = read_report(lab)
    assert report["violations"] == []
    assert report["observation"]["unarmed_failures"] == 0


def test_router_learns_of_a_scheduled_cut_only_at_its_time(create_lab):
    lab = create_lab()
    lab.start(TOPOLOGY)
    cut_unix_us = time.time_ns() // 1000 + 1_000_000
    body = {"links": [{"link": "r0_r1", "state": "signal"}], "at_unix_us": cut_unix_us}
    for router in ("r0", "r1"):
        assert lab.call_api(router, "PUT", "/v1/emulation", body)[0] == 204
    for router in ("r0", "r1"):
        wait_until(lambda: lab.fetch_link(router, "r0_r1")["state"] == "down")
        losses = [event for event in lab.fetch(router, "events?after=0&kind=adjacency")["events"]
                  if event["state"] == "down"]
        assert [event["time_unix_us"] >= cut_unix_us for event in losses] == [True]
    for refused_unix_us in (cut_unix_us, cut_unix_us + 3600 * 10**6, 2**63 - 1):
        assert lab.call_api("r0", "PUT", "/v1/emulation", {**body, "at_unix_us": refused_unix_us})[0] == 409


def test_run_stops_the_lab_and_can_be_repeated(create_lab):
    lab = create_lab()
    events = [{"at_ms": 0, "type": "add_tunnel", "name": "extra", "head_end": "r1", "tail_end": "r4",
               "bandwidth_mbps": 5}]
    for run_events in (events, []):
        assert "0 violations" in lab.run(*make_arguments(lab, run_events)).stdout
        assert lab.list_process_ids() == []


def test_run_refuses_an_invalid_workload_before_anything_starts(create_lab):
    lab = create_lab()
    arguments = make_arguments(lab, [{"at_ms": 0, "type": "cut", "link": "r0_r9"}])
    error = lab.run(*arguments, expected_status=2).stderr
    assert 'events.jsonl: line 1: the topology has no link "r0_r9"' in error
    assert list(lab.directory.iterdir()) == []


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_interrupted_run_leaves_no_process(create_lab, signal_number):
    lab = create_lab()
    events = [{"at_ms": 0, "type": "cut", "link": "r0_r1"},
              {"at_ms": 0, "type": "pause_router", "router": "r3"},
              {"at_ms": 600_000, "type": "resume_router", "router": "r3"}]
    with start_run(lab, events) as process:
        wait_until(lambda: "paused" in lab.run("lab", "status").stdout)
        os.killpg(process.pid, signal_number)
        process.communicate(timeout=60)
    assert process.returncode != 0
    assert lab.list_process_ids() == []


def test_interrupt_ends_a_run_that_waits_for_an_unresponsive_router(create_lab):
    lab = create_lab()
    with start_run(lab, CUT_AND_REPAIR) as process:
        assert any("auditing" in line for line in process.stderr)
        os.kill(lab.get_router("r3")["pid"], signal.SIGSTOP)
        time.sleep(5)  # Longer than the audit's only wait that is no query.
        process.send_signal(signal.SIGINT)
        stderr = process.communicate(timeout=8)[1]  # The query has a timeout of 15 s.
    assert "interrupted" in stderr
    assert lab.list_process_ids() == []


def test_router_that_exits_by_itself_is_a_violation_with_its_log(create_lab):
    lab = create_lab()
    with start_run(lab, CUT_AND_REPAIR) as process:
        os.kill(lab.get_router("r3")["pid"], signal.SIGKILL)
        process.communicate(timeout=180)
    assert process.returncode == 1
    message = read_report(lab)["violations"][0]["message"]
    assert "r3 was ended by SIGKILL" in message
    assert lab.read_log("r3").splitlines()[-1] in message
