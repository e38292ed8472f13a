"""Routers that wait long for a core."""
import contextlib
import os
import subprocess

from lab_harness import wait_until

BUSY_PROCESS_COUNT = 30


@contextlib.contextmanager
def saturate_core(core):
    # Each has a session of its own, like a router, because Linux may share the CPU by session.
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
