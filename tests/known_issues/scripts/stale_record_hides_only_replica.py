"""Promise: S2, S10, and CHANGELOG: "No acknowledged write is lost while a router's only replica is replaced".

Trigger: the links of `e` are cut, and the management network works. `e` becomes the only replica of `a`, and
`a` acknowledges `second`. The operator changes the replica to the stopped `f`. `a` loses its disk, and both
start. `e` keeps running with every write, and its links are repaired 8 s later.
Expected: `a` stays not ready, or lists both tunnels.
Actual: it is ready with no tunnel at all. 0.3.0 does the same.
Cause: has_all_records (src/core/router/router_tasks.cc) accepts the record of the unreachable `e` from before
the cut, which advertises no copy. So two empty copies pass for a first start.
CONTROL=1 leaves the cuts out.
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
        cut_links = () if is_control_run() else ("d_e", "e_f")
        for link in cut_links:
            lab.run_cli("lab", "cut", link, check=True)
        for names in ("be", "e"):
            set_replicas(lab, names)
            wait_until_redundant(lab, "a")
        add_tunnel(lab, "second")
        lab.run_cli("lab", "kill", "f", check=True)
        set_replicas(lab, "f")
        lab.run_cli("lab", "kill", "a", check=True)
        start_router(lab, "f")
        start_router(lab, "a", "--disk", "empty")
        time.sleep(8)
        for link in cut_links:
            lab.run_cli("lab", "repair", link, check=True)
        time.sleep(5)
        return has_lost_write(lab)


run_case(has_bug)
