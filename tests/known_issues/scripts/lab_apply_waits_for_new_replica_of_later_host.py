#!/usr/bin/env python3
"""`lab apply` on one host after the other fails after 30 s, if later hosts start two replicas of a router.

CONTROL=1 applies the change on the hosts of the new routers first.
"""
import itertools
import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from deployment_support import is_control, require, run_case

HOSTS = [f"h{index}" for index in range(4)]


def write_mesh(directory, router_count):
    names = [f"r{index}" for index in range(router_count)]
    links = [{"name": f"{a}_{b}", "a": a, "b": b, "capacity_mbps": 10_000}
             for a, b in itertools.combinations(names, 2)]
    routers = [{"name": name, "site": f"site-{name}"} for name in names]
    (directory / "topology.json").write_text(json.dumps({"routers": routers, "links": links}))


def start_command(directory, host, *arguments):
    return subprocess.Popen([Path(sys.argv[1]).resolve(), "--lab", host, "lab", *arguments], cwd=directory)


def has_failing_host(directory):
    write_mesh(directory, 2)
    rows = [f"{host},127.0.1.{index + 1}\n" for index, host in enumerate(HOSTS)]
    (directory / "hosts.csv").write_text("host,address\n" + "".join(rows))
    preparation = start_command(directory, "prepared", "prepare", "topology.json", "--hosts", "hosts.csv")
    require(preparation.wait() == 0, "lab prepare failed")
    for host in HOSTS:
        shutil.copytree(directory / "prepared", directory / host)
    starts = [start_command(directory, host, "up", "topology.json", "--host", host) for host in HOSTS]
    require(not any([start.wait() for start in starts]), "lab up failed")
    write_mesh(directory, 4)
    return any(start_command(directory, host, "apply", "topology.json").wait()
               for host in (reversed(HOSTS) if is_control() else HOSTS))


def main():
    with tempfile.TemporaryDirectory() as directory:
        try:
            return has_failing_host(Path(directory))
        finally:
            for host in HOSTS:
                start_command(directory, host, "down").wait()


run_case(main)
