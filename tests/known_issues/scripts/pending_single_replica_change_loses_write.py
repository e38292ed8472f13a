"""Replaces a router's disk during the replacement of its only replica.

Trigger: a has one replica. A reload replaces it by a router that is paused, so the old replica still serves.
A write is acknowledged. a restarts on an empty disk; all other routers run, on intact disks.
Expected (S2, S10): a has its tunnel, or stays not ready. Exits with 1 if a read of the tunnel gets 404.
CONTROL=1 leaves the replacement out.
"""
from lab_support import Lab, wait_until
from storage_support import (get_replica_names, is_control_run, make_ring, require, run_case, start_router,
                             wait_until_redundant)


def set_replicas(lab, replicas):
    path = lab.directory / "routers" / "a" / "pomonad.toml"
    sections = [f'[[replicas]]\nname = "{replica}"\naddress = "127.0.0.1:{lab.get_port(replica) + 1}"\n'
                for replica in replicas]
    path.write_text(path.read_text().split("[[replicas]]")[0] + "".join(sections))
    require(lab.call_api("a", "POST", "/v1/reload")[0] == 204, f"the change to {replicas} was refused")


def check_write():
    with Lab(make_ring("abcde"), 10640) as lab:
        wait_until_redundant(lab)
        replicas = get_replica_names(lab, "a")
        new_replica = next(name for name in "bcde" if name not in replicas)
        for replica_count in (2, 1):
            set_replicas(lab, replicas[:replica_count])
            wait_until_redundant(lab)
        lab.run_cli("lab", "pause", new_replica, check=True)
        if not is_control_run():
            set_replicas(lab, [new_replica])
        body = {"tail_end": replicas[0], "bandwidth_mbps": 10}
        require(lab.call_api("a", "PUT", "/v1/tunnels/video", body)[0] == 201, "the write was refused")
        lab.run_cli("lab", "kill", "a", check=True)
        lab.run_cli("lab", "resume", new_replica, check=True)
        start_router(lab, "a", "--disk", "empty")
        wait_until(lambda: lab.get_status("a")["ready"], 10)
        status, _ = lab.call_api("a", "GET", "/v1/tunnels/video")
        alarms = [line for line in lab.read_log("a").splitlines() if "event=log_" in line]
        print(f"ready: {lab.get_status('a')['ready']}; the read got {status}; {len(alarms)} log alarms")
        return status == 404


run_case(check_write)
