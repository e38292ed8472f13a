"""A router with one replica loses an acknowledged write while it changes back to a former replica.

Trigger: `b`, the only replica of `a`, is stopped and replaced by `e`. `a` acknowledges the tunnel `second`.
The operator changes the replica back to `b`, which has not started yet. Then all routers lose power, and only
the disk of `a` is lost. `e`, the serving replica, starts 8 s after the others, on its intact disk.
Expected: `a` stays not ready, as it does if `b` has no copy at all, or it lists both tunnels. Actual: after
3.4 s it is ready with the outdated copy of `b`, and `second` is gone, also once `e` is back.
Cause: CatchUp::is_waiting_for_topology (src/core/request_log/catch_up.cc) waits for every record only if
`!header.has_state()`. That header is the staged one, so the outdated state of a former replica that has
missed its removal ends the wait, although its `replica_set_epoch` cannot show that it is the latest.
CONTROL=1 starts `b` on an empty disk.
"""
import time

from lab_support import Lab
from map_support import get_config_path
from storage_support import is_control_run, make_ring, require, run_case, start_router, wait_until_redundant


def set_replicas(lab, names):
    path = get_config_path(lab, "a")
    path.write_text(
        path.read_text().split("[[replicas]]")[0]
        + "".join(
            f'[[replicas]]\naddress = "127.0.0.1:{lab.get_port(name) + 1}"\nname = "{name}"\n'
            for name in names
        )
    )
    status, body = lab.call_api("a", "POST", "/v1/reload")
    require(status < 300, f"the reload with the replicas {names} got {status}: {body}")
    time.sleep(0.5)


def add_tunnel(lab, name):
    status, body = lab.call_api("a", "PUT", f"/v1/tunnels/{name}", {"tail_end": "f", "bandwidth_mbps": 10})
    require(status == 201, f"{name} got {status}: {body}")


def has_bug():
    with Lab(make_ring("abcdef"), 28300) as lab:
        wait_until_redundant(lab)
        for names in ("bc", "b"):
            set_replicas(lab, names)
            wait_until_redundant(lab, "a")
        add_tunnel(lab, "first")
        lab.run_cli("lab", "kill", "b", check=True)
        set_replicas(lab, "e")
        wait_until_redundant(lab, "a")
        add_tunnel(lab, "second")
        set_replicas(lab, "b")
        for router in "acdef":
            lab.run_cli("lab", "kill", router, check=True)
        for router in "cdf":
            start_router(lab, router)
        start_router(lab, "b", "--disk", "empty" if is_control_run() else "kept")
        start_router(lab, "a", "--disk", "empty")
        time.sleep(8)
        start_router(lab, "e")
        time.sleep(5)
        status, body = lab.call_api("a", "GET", "/v1/tunnels")
        names = [tunnel["name"] for tunnel in body.get("tunnels", [])]
        print(f"a answers {status} with {body.get('error', {}).get('message', names)}")
    return status == 200 and "second" not in names


run_case(has_bug)
