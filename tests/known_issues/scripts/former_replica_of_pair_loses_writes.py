"""Promise: S2, S10, and CHANGELOG: "No acknowledged write is lost while a router's only replica is replaced".

Trigger: `a` has the replicas `b` and `c`. `b` is stopped and removed, and `a` acknowledges `second`. The
operator changes the only replica to `b`, which has not started yet. All routers lose power, and only the disk
of `a` is lost. `c`, the serving replica, starts 1 s after the others, on its intact disk.
Expected: `a` stays not ready, or lists both tunnels.
Actual: it is ready with the outdated copy of `b`, and `second` is gone. 0.3.0 does the same.
Cause: CatchUp::is_waiting_for_topology (src/core/request_log/catch_up.cc) requires
`header.replicas.size() <= 1` of the staged header. The outdated copy names two replicas, so `a` does not wait
for any record. find_lost_quorum accepts it, since one removed replica of two is no majority.
CONTROL=1 starts `b` on an empty disk.
"""
import time

from lab_support import Lab
from map_support import get_config_path
from storage_support import is_control_run, make_ring, require, run_case, start_router, wait_until_redundant


def set_replicas(lab, names):
    path = get_config_path(lab, "a")
    path.write_text(path.read_text().split("[[replicas]]")[0] + "".join(
        f'[[replicas]]\naddress = "127.0.0.1:{lab.get_port(name) + 1}"\nname = "{name}"\n' for name in names))
    status, body = lab.call_api("a", "POST", "/v1/reload")
    require(status < 300, f"the reload with the replicas {names} got {status}: {body}")
    time.sleep(0.5)


def add_tunnel(lab, name):
    status, body = lab.call_api("a", "PUT", f"/v1/tunnels/{name}", {"tail_end": "f", "bandwidth_mbps": 10})
    require(status == 201, f"{name} got {status}: {body}")


def has_lost_write(lab):
    status, body = lab.call_api("a", "GET", "/v1/tunnels")
    names = [tunnel["name"] for tunnel in body.get("tunnels", [])]
    print(f"a answers {status} with {body.get('error', {}).get('message', names)}")
    return status == 200 and "second" not in names


def has_bug():
    with Lab(make_ring("abcdef"), 28300) as lab:
        wait_until_redundant(lab)
        set_replicas(lab, "bc")
        wait_until_redundant(lab, "a")
        add_tunnel(lab, "first")
        lab.run_cli("lab", "kill", "b", check=True)
        set_replicas(lab, "c")
        wait_until_redundant(lab, "a")
        add_tunnel(lab, "second")
        set_replicas(lab, "b")
        for router in "acdef":
            lab.run_cli("lab", "kill", router, check=True)
        for router in "def":
            start_router(lab, router)
        start_router(lab, "b", "--disk", "empty" if is_control_run() else "kept")
        start_router(lab, "a", "--disk", "empty")
        time.sleep(1)
        start_router(lab, "c")
        time.sleep(6)
        return has_lost_write(lab)


run_case(has_bug)
