"""A new program passes its rehearsal, and then ends before it reads the handover.

Trigger: the router's program is replaced by a wrapper that exits unless it is rehearsed.
Expected: the router keeps running. CONTROL=1 has a wrapper that always executes pomonad.
"""
import subprocess
import sys
import time
from pathlib import Path

from clients_support import IS_CONTROL, require, run_case
from lab_support import make_link, wait_until
from network_support import Network


def has_bug():
    pomonad = Path(sys.argv[1]).resolve().with_name("pomonad")
    with Network([make_link("a", "b")]) as network:
        program = network.directory / "pomonad"
        program.symlink_to(pomonad)
        network.write_config("a")
        process = network.processes["a"] = subprocess.Popen(
            [program, "--config", network.directory / "a.toml"], stderr=subprocess.DEVNULL)
        network.start_router("b")
        require(wait_until(network.is_converged, 30, 0.2) is not None, "the network has not converged")
        program.unlink()
        condition = "" if IS_CONTROL else '[ -z "$3" ] && exit 127'
        program.write_text(f'#!/bin/sh\n{condition}\nexec {pomonad} "$@"\n')
        program.chmod(0o755)
        status, body = network.call_api("a", "POST", "/v1/restart")
        print(f"the restart got {status}: {body}")
        time.sleep(3)
        return process.poll() is not None


run_case(has_bug)
