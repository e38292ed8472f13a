"""Access to the switches and the forwarders of a lab with --forwarding."""
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from lab_harness import HAS_SWITCH, make_ring, wait_until

needs_switch = pytest.mark.skipif(not HAS_SWITCH, reason="forwarding needs root and Open vSwitch")


def start_video_lab(create_lab):
    """Return a ring with switches, and r0/video over r1 to r2."""
    topology = make_ring(delay_us=500)
    topology["links"][2]["metric"] = 20
    lab = create_lab(topology, "--forwarding")
    lab.run("tunnel", "add", "r0/video", "--to", "r2", "--bandwidth", "1G", "--prefix", "192.0.2.0/24")
    return lab


def run_in_switch(lab, router, *arguments):
    """Return the output of a program that runs in the directory and the namespace of a switch."""
    directory = lab.directory / "forwarding" / "switches" / router
    return subprocess.run(["nsenter", "--net=netns", *arguments], cwd=directory, check=True, text=True,
                          env={**os.environ, "OVS_RUNDIR": str(directory)}, capture_output=True).stdout


def dump_flows(lab, router_index, selection):
    return run_in_switch(lab, f"r{router_index}", "ovs-ofctl", "-O", "OpenFlow14", "dump-flows", "bridge",
                         selection)


def list_labels(lab, router_index):
    return sorted(map(int, re.findall(r"mpls_label=(\d+)", dump_flows(lab, router_index, "table=3"))))


def list_switch_processes(lab, subdirectory=""):
    """Return the command line of each process of the switches, by process ID."""
    processes = {}
    for path in Path("/proc").glob("[0-9]*"):
        try:
            if os.readlink(path / "cwd").startswith(f"{lab.directory}/forwarding/{subdirectory}"):
                processes[int(path.name)] = (path / "cmdline").read_text().split("\0")[:-1]
        except OSError:
            pass  # The process has exited.
    return processes


def find_process(lab, router, argument):
    """Return the ID and the command line of the process of a router's switch that has `argument`."""
    item, = [item for item in list_switch_processes(lab, f"switches/{router}").items() if argument in item[1]]
    return item


class SwitchProcesses:
    """Kills and starts the programs of the switches. `argument` is "forward" or "ovs-vswitchd"."""

    def __init__(self, lab):
        self.lab = lab
        self.killed_commands = {}  # By router and argument: the command line and the environment.
        self.replacements = []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.replacements:
            process.kill()
            process.wait()

    def kill_process(self, router, argument):
        process_id, command = find_process(self.lab, router, argument)
        environment = dict(entry.split("=", 1) for entry in
                           Path(f"/proc/{process_id}/environ").read_text().split("\0")[:-1])
        self.killed_commands[router, argument] = command, environment
        os.kill(process_id, signal.SIGKILL)
        wait_until(lambda: process_id not in list_switch_processes(self.lab))

    def start_process(self, router, argument, suffix=()):
        command, environment = self.killed_commands.pop((router, argument))
        prefix = [] if argument == "forward" else ["nsenter", "--net=netns"]
        process = subprocess.Popen([*prefix, *command, *suffix], env=environment,
                                   cwd=self.lab.directory / "forwarding" / "switches" / router)
        self.replacements.append(process)
        wait_until(lambda: list_switch_processes(self.lab).get(process.pid) == [*command, *suffix])

    def restart_process(self, router, argument, run_action=lambda: None, suffix=()):
        self.kill_process(router, argument)
        run_action()
        self.start_process(router, argument, suffix)
