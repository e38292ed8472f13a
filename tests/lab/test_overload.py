"""Routers that wait long for a core."""
import contextlib
import os
import signal
import subprocess
import threading
import time
from pathlib import Path

import pytest

from lab_harness import make_ring, wait_until, write_workload

BUSY_PROCESS_COUNT = 30
WRITER_NICE_VALUE = -15


@contextlib.contextmanager
def saturate_core(core):
    # Each has a session of its own, because Linux may share the CPU by session.
    processes = [subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"],
                                  start_new_session=True) for _ in range(BUSY_PROCESS_COUNT)]
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()


def sum_counter(lab, name):
    routers = lab.read_inventory()["routers"]
    return sum(lab.fetch(router["name"], "status")["counters"][name] for router in routers)


def test_routers_on_a_saturated_core_keep_their_adjacencies(ring):
    core = max(os.sched_getaffinity(0))
    for process_id in ring.list_process_ids():
        os.sched_setaffinity(process_id, {core})
    with saturate_core(core):
        keepalive_count = sum_counter(ring, "keepalives_sent")
        wait_until(lambda: sum_counter(ring, "keepalives_sent") > keepalive_count + 100)
        ring.add_tunnel("r0", "video", "r2", 100)
    assert ring.fetch("r0", "tunnels/video")["state"] == "up"
    assert sum_counter(ring, "adjacency_losses") == 0


@contextlib.contextmanager
def throttle_process(process_id, stop_duration_s):
    """Let the process run for 1 ms after each `stop_duration_s`."""
    is_finished = threading.Event()

    def alternate_signals():
        while not is_finished.wait(0.001):
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(stop_duration_s)
            os.kill(process_id, signal.SIGCONT)

    thread = threading.Thread(target=alternate_signals)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


def test_late_router_sheds_writes_until_it_runs_on_time(ring):
    responses = []

    def is_write_shed():
        responses.append(ring.call_api("r0", "DELETE", "/v1/tunnels/absent"))
        return responses[-1][0] == 503

    # Every keepalive tick is then at least 200 ms late.
    with throttle_process(ring.get_router("r0")["pid"], stop_duration_s=0.4):
        wait_until(is_write_shed)
        assert responses[-1][1]["error"]["code"] == "overloaded"
        assert ring.fetch("r0", "status")["counters"]["api_shed_requests"] == 1
    wait_until(lambda: not is_write_shed())
    assert responses[-1][0] == 404


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs a core that no router uses")
def test_load_on_another_core_sheds_no_request(ring):
    busy_core, *other_cores = os.sched_getaffinity(0)
    for process_id in ring.list_process_ids():
        for thread_id in os.listdir(f"/proc/{process_id}/task"):
            os.sched_setaffinity(int(thread_id), other_cores)
    with saturate_core(busy_core):
        for index in range(50):
            ring.add_tunnel("r0", f"video{index}", "r2", 100)
    assert sum_counter(ring, "api_shed_requests") == 0
    assert sum_counter(ring, "adjacency_losses") == 0


def test_routers_of_a_lab_share_one_session_apart_from_their_caller(ring):
    sessions = {os.getsid(process_id) for process_id in ring.list_process_ids()}
    assert os.getsid(0) not in sessions
    assert len(sessions) == 1


def read_scheduler_group(process_id):
    """Return the name and the weight of the process's autogroup. See sched(7)."""
    name, _, nice_value = Path(f"/proc/{process_id}/autogroup").read_text().split()
    return name, 1.25 ** -int(nice_value)


def test_router_that_starts_again_gets_its_share_of_the_cores(create_lab):
    if not Path("/proc/self/autogroup").exists():
        pytest.skip("the kernel has no autogroups")
    router_count = 12
    lab = create_lab()
    lab.start(make_ring(router_count))
    lab.run("lab", "kill", "r0")
    other_ids = lab.list_process_ids()
    lab.run("lab", "start", "r0")
    (process_id,) = set(lab.list_process_ids()) - set(other_ids)
    group, weight = read_scheduler_group(process_id)
    _, lab_weight = read_scheduler_group(other_ids[0])
    assert weight >= 2 * lab_weight / router_count
    if os.geteuid() == 0 and lab_weight > 1:
        # The file is empty in the root group, whose processes descend from init without a setsid.
        assert group not in Path("/proc/self/autogroup").read_text().split()
        assert weight < lab_weight / 2


def test_router_that_lab_run_starts_again_joins_the_session_of_the_others(create_lab, tmp_path):
    lab = create_lab()
    events = [{"at_ms": 0, "type": "kill_router", "router": "r0"},
              {"at_ms": 100, "type": "start_router", "router": "r0"}]
    write_workload(tmp_path / "workload", make_ring(), events=events)
    lab.run("lab", "run", tmp_path / "workload", "--keep", "--base-port", lab.base_port)
    assert lab.read_log("r0").count("event=started") == 2
    assert len({os.getsid(process_id) for process_id in lab.list_process_ids()}) == 1


def test_threads_that_write_files_run_before_the_event_loop(ring):
    if os.geteuid() != 0:
        pytest.skip("a higher priority needs root")
    process_id = ring.get_router("r0")["pid"]

    def count_raised_threads():
        return sum(os.getpriority(os.PRIO_PROCESS, int(task.name)) == WRITER_NICE_VALUE
                   for task in Path(f"/proc/{process_id}/task").iterdir())

    # They write the saved requests, the outage file and the log.
    wait_until(lambda: count_raised_threads() == 3)
    assert os.getpriority(os.PRIO_PROCESS, process_id) > WRITER_NICE_VALUE
