#!/usr/bin/env python3
"""`apply --prune --dry-run` refuses a row that the real run creates, ahead of a down tunnel.

Trigger: the deletion of a/old frees room for a/waiting or for a/new, which race.
CONTROL=1 deletes a/waiting first.
"""
from clients_support import IS_CONTROL, require, run_case
from lab_support import Lab, make_link, make_topology, wait_until

ATTEMPT_COUNT = 10


def add_tunnel(lab, reference, tail_end, bandwidth):
    lab.run_cli("tunnel", "add", reference, "--to", tail_end, "--bandwidth", bandwidth, check=True)


def has_wrong_dry_run(lab, rows):
    path = lab.directory / "tunnels.csv"
    path.write_text("\n".join(["name,head_end,tail_end,bandwidth", *rows, ""]))
    statuses = [lab.run_cli("apply", path, "--prune", *options).returncode for options in (["--dry-run"], [])]
    require(set(statuses) <= {0, 1}, f"exit statuses {statuses}")
    print(f"exit statuses of the dry run and the real run: {statuses}")
    return statuses[0] != statuses[1]


def has_wrong_attempt():
    links = [make_link(*ends, capacity_mbps=10_000) for ends in ("ab", "bc", "cd", "da")]
    with Lab(make_topology(links), 11300) as lab:
        add_tunnel(lab, "a/old", "b", "6G")
        add_tunnel(lab, "a/waiting", "b", "8G")
        lab.run_cli("lab", "cut", "b_c", check=True)
        wait_until(lambda: lab.call_api("a", "GET", "/v1/tunnels/waiting")[1]["state"] == "down", 5)
        if IS_CONTROL:
            lab.run_cli("tunnel", "delete", "a/waiting", check=True)
        return has_wrong_dry_run(lab, ["new,a,b,4G"] + ([] if IS_CONTROL else ["waiting,a,b,8G"]))


run_case(lambda: any(has_wrong_attempt() for _ in range(ATTEMPT_COUNT)))
