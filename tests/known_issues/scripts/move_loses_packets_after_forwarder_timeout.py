#!/usr/bin/env python3
"""Promise: a make-before-break move loses no packet.

Trigger: the forwarder of a transit router is paused for 1 s, during which a resize gives the tunnel a new
label there. The router waits only 200 ms for it.

With CONTROL=1, the forwarder keeps running.
"""
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from clients_support import make_diamond, run_case
from lab_support import Lab


def find_forwarder(directory):
    for process in Path("/proc").glob("[0-9]*"):
        try:
            arguments = (process / "cmdline").read_text().split("\0")
            if "forward" in arguments and (process / "cwd").readlink() == directory:
                return int(process.name)
        except OSError:
            pass  # The process has exited.
    raise RuntimeError(f"no forwarder runs in {directory}")


def has_bug():
    with Lab(make_diamond(), 21000, ["--forwarding"]) as lab:
        lab.run_cli("tunnel", "add", "a/video", "--to", "d", "--bandwidth", "1G", check=True)
        process_id = find_forwarder(lab.directory.resolve() / "forwarding/switches/b")
        command = lab.make_command("--json", "lab", "ping", "a/video", "--count", 300, "--interval", "10ms")
        with subprocess.Popen(command, stdout=subprocess.PIPE) as ping:
            time.sleep(0.5)
            if os.environ.get("CONTROL") != "1":
                os.kill(process_id, signal.SIGSTOP)
            lab.run_cli("tunnel", "resize", "a/video", "2G", check=True)
            time.sleep(1)
            os.kill(process_id, signal.SIGCONT)
            result = json.load(ping.stdout)
        print(f"{result['received']} of {result['sent']} packets arrived")
        return result["received"] < result["sent"]


run_case(has_bug)
