"""A bridge lacks the port on which a tunnel arrives.

Promise (docs/forwarding.md, Verification): a switch that "lacks a port that a tunnel needs" is unverified
within 1 s, so that `check` fails, and the time does not count as up.
Trigger: the tunnel runs from a through b to d. The port of the link ab is removed from the bridge of b, or
was never added. Its interface stays up, so the switch of a has a carrier.
Expected: packets arrive, or `check` fails. Exits with 1 if all are dropped while `check --all-up` passes.
Cause: FlowTable::needs_port and find_port (src/forwarder/flow_table.cc) know only the ports of out_link. A
swap or pop entry does not name its incoming link, and the forwarder does not compare the router's links with
the ports. The same holds at the tail-end.
CONTROL=1 removes the outgoing port of b instead.
"""
import json
import os
import subprocess
import time

from clients_support import IS_CONTROL, make_diamond, require, run_case
from lab_support import Lab, wait_until


def run_in_switch(lab, router, *command):
    directory = lab.directory / "forwarding" / "switches" / router
    subprocess.run(
        ["nsenter", "--net=netns", *command],
        cwd=directory,
        check=True,
        env=os.environ | {"OVS_RUNDIR": str(directory)},
    )


def is_forwarding(lab):
    return lab.run_cli("lab", "ping", "a/video", "--count", "20", "--interval", "5ms").returncode == 0


def has_bug():
    with Lab(make_diamond(), 18000, ["--forwarding"]) as lab:
        lab.run_cli(
            "tunnel",
            "add",
            "a/video",
            "--to",
            "d",
            "--bandwidth",
            "1G",
            "--prefix",
            "192.0.2.0/24",
            check=True,
        )
        require(wait_until(lambda: is_forwarding(lab), 10) is not None, "the tunnel carries no packets")
        run_in_switch(lab, "b", "ovs-vsctl", "del-port", "link1" if IS_CONTROL else "link0")
        time.sleep(16)
        has_traffic = is_forwarding(lab)
        check_status = lab.run_cli("check", "--all-up").returncode
        total = json.loads(lab.run_cli("--json", "availability", "--since", "1h").stdout)["total"]
        print(
            f"packets arrive: {has_traffic}; check exits with {check_status}; "
            f"availability: {total['availability_percent']}%"
        )
        return not has_traffic and check_status == 0


run_case(has_bug)
