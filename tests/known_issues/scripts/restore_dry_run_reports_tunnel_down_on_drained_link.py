"""`apply BACKUP --dry-run` lists a tunnel as "saved but down" that the real restore brings up (C5, O13).

Trigger: the tunnel's only path has a drained link, which a restore may use as a last resort.
Expected: the dry run and the restore agree. CONTROL=1 sets no drain.
"""
import json
import os
import sys
import time
import traceback

from lab_support import Lab, make_link, make_topology

IS_CONTROL = os.environ.get("CONTROL") == "1"


def run_json(lab, *arguments):
    result = lab.run_cli("--json", *arguments)
    return result.returncode, json.loads(result.stdout)


def add_tunnel(lab, reference, tail_end, bandwidth, *options):
    lab.run_cli("tunnel", "add", reference, "--to", tail_end, "--bandwidth", bandwidth, *options, check=True)


def main():
    with Lab(make_topology([make_link(a, b) for a, b in ["ab", "bc", "cd"]]), 24000) as lab:
        add_tunnel(lab, "a/video", "b", "1G")
        if not IS_CONTROL:
            lab.run_cli("drain", "link", "a_b", check=True)
        lab.run_cli("export", lab.directory / "backup", check=True)
        lab.run_cli("tunnel", "delete", "a/video", check=True)
        time.sleep(1.5)
        down_counts = [
            run_json(lab, "apply", lab.directory / "backup", *options)[1]["down"]
            for options in (["--dry-run"], [])
        ]
        print(f"saved but down: {down_counts[0]} in the dry run, {down_counts[1]} in the restore")
        return down_counts[0] == down_counts[1]


if __name__ == "__main__":
    try:
        holds_promise = main()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("PASS" if holds_promise else "FAIL")
    sys.exit(0 if holds_promise else 1)
