#!/usr/bin/env python3
"""`apply` cannot create a tunnel on the link that its saved partner leaves, if the rows name each other.

Trigger: a/main gets another tail-end, and the new a/backup its former one. Each is diverse from the other.
The link a_b has no room for both.
CONTROL=1 leaves the diverse_from of a/main empty.
"""
from clients_support import IS_CONTROL, run_case
from lab_support import Lab, make_link, make_topology


def has_bug():
    with Lab(make_topology([make_link("a", neighbor) for neighbor in "bcd"]), 11300) as lab:
        lab.run_cli("tunnel", "add", "a/main", "--to", "b", "--bandwidth", "60G", check=True)
        path = lab.directory / "tunnels.csv"
        path.write_text("name,head_end,tail_end,bandwidth,diverse_from\n"
                        f"main,a,c,60G,{'' if IS_CONTROL else 'backup'}\nbackup,a,b,60G,main\n")
        results = [lab.run_cli("apply", path, *options) for options in (["--dry-run"], [], [])]
        print(results[1].stdout)
        print(f"exit statuses of the three runs: {[result.returncode for result in results]}")
        return results[1].returncode != 0


run_case(has_bug)
