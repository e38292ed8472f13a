"""The documented way back to 0.1.0 loses every saved tunnel that is down (O15, O13).

Trigger: a tunnel was preempted, so it is saved and down. `export` with today's release; 0.1.0 starts on empty
disks with the same topology; the `pomona` of 0.1.0 applies the backup.
Expected: both tunnels are saved.
CONTROL=1 uses bandwidths with which both tunnels are up. OLD_POMONA names the `pomona` of 0.1.0.
"""
import json
import os
import tempfile
from pathlib import Path

from lab_support import Lab, make_link, make_topology
from storage_support import is_control_run, require, run_case


def main():
    topology = make_topology([make_link(a, b) for a, b in ["ab", "bc", "cd"]])
    old_binary = os.environ["OLD_POMONA"]
    with tempfile.TemporaryDirectory(dir=os.environ.get("SCRATCH_DIRECTORY")) as directory:
        backup = Path(directory) / "backup"
        export_backup(topology, backup)
        old_lab = Lab(topology, 28800)
        old_lab.binary = old_binary
        with old_lab:
            result = old_lab.run_cli("apply", backup)
            print(f"apply of 0.1.0 exited with {result.returncode}: {result.stdout}{result.stderr}")
            tunnels = json.loads(old_lab.run_cli("--json", "tunnel", "list", check=True).stdout)["tunnels"]
    names = sorted(tunnel["name"] for tunnel in tunnels)
    print(f"saved tunnels: {names}; expected ['bronze', 'gold']")
    return names != ["bronze", "gold"]


def export_backup(topology, backup):
    with Lab(topology, 28800) as new_lab:
        bandwidth = "40G" if is_control_run() else "60G"
        new_lab.run_cli("tunnel", "add", "a/bronze", "--to", "d", "--bandwidth", bandwidth, check=True)
        new_lab.run_cli(
            "tunnel", "add", "a/gold", "--to", "d", "--bandwidth", bandwidth, "--priority", "0", check=True
        )
        new_lab.run_cli("export", backup, check=True)
        require("bronze" in (backup / "tunnels.csv").read_text(), "the backup lacks bronze")


run_case(main)
