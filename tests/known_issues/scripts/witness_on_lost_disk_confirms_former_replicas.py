"""A router with a lost disk and a reverted file loses an acknowledged tunnel if its witness has lost a disk.

Trigger: two of the three replicas of `a` are cut off (paused, with their links cut), and are replaced. All
three current replicas catch up, and `a` acknowledges `second`. All routers but the two former replicas are
killed. `a` returns on an empty disk with its earlier file, the witness `h` returns on an empty disk, and the
others return 6 s later.
Expected: `a` stays not ready, or lists both tunnels: two disks are lost, and three others have the write.
Actual: it is ready with the outdated copy, and overwrites that of the retained replica.
Cause: a start reads one witness (CatchUp::needs_census). CONTROL=1 keeps the disk of `h`.
"""
import itertools
import time

from lab_support import Lab, make_link, make_topology, wait_until
from map_support import get_config_path
from storage_support import is_control_run, require, run_case, start_router, wait_until_redundant

ROUTERS = "abcdefgh"


def write_replicas(lab, names):
    path = get_config_path(lab, "a")
    path.write_text(path.read_text().split("[[replicas]]")[0] + "".join(
        f'[[replicas]]\naddress = "127.0.0.1:{lab.get_port(name) + 1}"\nname = "{name}"\n'
        for name in names))


def set_replicas(lab, names):
    write_replicas(lab, names)
    status, body = lab.call_api("a", "POST", "/v1/reload")
    require(status < 300, f"the reload with the replicas {names} got {status}: {body}")
    time.sleep(0.5)


def add_tunnel(lab, name, tail_end):
    spec = {"tail_end": tail_end, "bandwidth_mbps": 10}
    status, body = lab.call_api("a", "PUT", f"/v1/tunnels/{name}", spec)
    require(status == 201, f"{name} got {status}: {body}")


def list_links(lab, routers):
    return [link["name"] for link in lab.topology["links"] if link["a"] in routers or link["b"] in routers]


def isolate_router(lab, router):
    lab.run_cli("lab", "pause", router, check=True)
    for link in list_links(lab, [router]):
        lab.run_cli("lab", "cut", link, check=True)


def count_caught_up_replicas(lab):
    return sum(replica["caught_up"] for replica in lab.get_status("a")["replicas"])


def has_bug():
    with Lab(make_topology([make_link(*ends) for ends in itertools.combinations(ROUTERS, 2)]), 28300) as lab:
        wait_until_redundant(lab)
        replicas = [replica["name"] for replica in lab.get_status("a")["replicas"]]
        former_replicas = list(replicas)
        successors = [router for router in ROUTERS[1:] if router not in replicas]
        add_tunnel(lab, "first", "b")
        for former in former_replicas[:2]:
            isolate_router(lab, former)
        require(wait_until(lambda: count_caught_up_replicas(lab) == 1, 40), "two replicas still answer")
        for index in range(2):
            replicas[index] = successors[index]
            set_replicas(lab, replicas)
        wait_until_redundant(lab, "a")
        add_tunnel(lab, "second", successors[0])
        late_routers = [router for router in ROUTERS[1:] if router not in former_replicas[:2]]
        for router in ["a", *late_routers]:
            lab.run_cli("lab", "kill", router, check=True)
        write_replicas(lab, former_replicas)
        for router in former_replicas[:2]:
            lab.run_cli("lab", "resume", router, check=True)
        start_router(lab, "a", "--disk", "empty")
        start_router(lab, "h", *([] if is_control_run() else ["--disk", "empty"]))
        late_routers.remove("h")
        time.sleep(6)
        for router in late_routers:
            start_router(lab, router)
        for link in list_links(lab, former_replicas[:2]):
            lab.run_cli("lab", "repair", link, check=True)
        time.sleep(8)
        status, body = lab.call_api("a", "GET", "/v1/tunnels")
        names = [tunnel["name"] for tunnel in body.get("tunnels", [])]
        print(f"{former_replicas} became {replicas}; a answers {status} with",
              body.get("error", {}).get("message", names))
        print("backups:", sum(lab.read_log(router).count("log_entries_overwritten") for router in ROUTERS))
        return status == 200 and "second" not in names


run_case(has_bug)
