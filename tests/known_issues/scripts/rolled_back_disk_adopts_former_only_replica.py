"""Promise: S2, S10, and CHANGELOG: "No acknowledged write is lost while a router's only replica is replaced".

Trigger: that of return_to_former_only_replica_loses_writes, but the disk of `a` is rolled back to the time at
which `b` was its only replica. The serving replica `e` starts 8 s late, on its intact disk.
Expected: `a` stays not ready, or lists both tunnels.
Actual: it is ready without the acknowledged tunnel `second`. 0.3.0 does the same.
Cause: CatchUp::is_waiting_for_topology (src/core/request_log/catch_up.cc) waits for every record only if the
own disk has no state, and otherwise for 3.4 s.
CONTROL=1 keeps the disk of `a`.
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
        for names in ("bc", "b"):
            set_replicas(lab, names)
            wait_until_redundant(lab, "a")
        add_tunnel(lab, "first")
        lab.run_cli("lab", "snapshot", "a", check=True)
        lab.run_cli("lab", "kill", "b", check=True)
        set_replicas(lab, "e")
        wait_until_redundant(lab, "a")
        add_tunnel(lab, "second")
        set_replicas(lab, "b")
        for router in "acdef":
            lab.run_cli("lab", "kill", router, check=True)
        for router in "bcdf":
            start_router(lab, router)
        start_router(lab, "a", "--disk", "kept" if is_control_run() else "snapshot")
        time.sleep(8)
        start_router(lab, "e")
        time.sleep(5)
        return has_lost_write(lab)


run_case(has_bug)
