"""Two disks of a cloned network replace acknowledged tunnels, if the head-end has started 17 times there.

Trigger: a network is cloned from the disks of another, and both then save a tunnel. The clone's `a` starts
17 times. The original network restarts with the clone's disks in `a` and `b`.
Expected: `a` stays not ready, or lists the original tunnel. Actual: that tunnel is only in a backup.
Cause: a state lists its last 17 epochs (epoch_history.cc). With CONTROL=1, the clone's `a` starts twice.
"""
import shutil
import time
import tomllib
from pathlib import Path

from lab_support import Lab
from map_support import get_config_path
from storage_support import is_control_run, make_ring, require, run_case, start_router, wait_until_redundant

ROUTERS = "abcd"


def get_data_directory(lab, router):
    path = get_config_path(lab, router)
    return path.parent / tomllib.loads(path.read_text())["data_directory"]


def restart_network(lab, saved_suffix, restored_suffix=None, restored_routers=ROUTERS):
    """Stop all routers, save their disks under `saved_suffix`, and start on those of `restored_suffix`."""
    for router in ROUTERS:
        lab.run_cli("lab", "kill", router, check=True)
    for router in ROUTERS:
        directory = get_data_directory(lab, router)
        shutil.copytree(directory, Path(f"{directory}.{saved_suffix}"))
        if restored_suffix and router in restored_routers:
            shutil.rmtree(directory)
            shutil.copytree(Path(f"{directory}.{restored_suffix}"), directory)
    for router in ROUTERS:
        start_router(lab, router)


def add_tunnel(lab, name):
    wait_until_redundant(lab)
    status, body = lab.call_api("a", "PUT", f"/v1/tunnels/{name}", {"tail_end": "b", "bandwidth_mbps": 10})
    require(status == 201, f"{name} got {status}: {body}")


def has_bug():
    with Lab(make_ring(ROUTERS), 28340) as lab:
        add_tunnel(lab, "shared")
        restart_network(lab, "source")
        add_tunnel(lab, "original")
        restart_network(lab, "original", "source")
        add_tunnel(lab, "clone")
        for _ in range(1 if is_control_run() else 16):
            lab.run_cli("lab", "kill", "a", check=True)
            start_router(lab, "a")
            wait_until_redundant(lab, "a")
        restart_network(lab, "clone", "original", ROUTERS[2:])
        time.sleep(5)
        status, body = lab.call_api("a", "GET", "/v1/tunnels")
        names = [tunnel["name"] for tunnel in body.get("tunnels", [])]
        print(f"a answers {status} with", body.get("error", {}).get("message", names))
        return status == 200 and "original" not in names


run_case(has_bug)
