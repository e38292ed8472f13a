#!/usr/bin/env python3
"""`apply --dry-run` passes the swap of a pair whose only third path belongs to another diverse partner.

Trigger: a/backup asks for the path of a/primary, which is also diverse from a/spare.
CONTROL=1 leaves the diverse_from of a/spare empty.
"""
import time

from clients_support import IS_CONTROL, require, run_case
from lab_support import Lab, make_link, make_topology


def has_bug():
    links = [make_link(*ends) for ends in ("ab", "be", "ac", "ce", "ad", "de")]
    links[2]["metric"], links[4]["metric"] = 20, 30
    with Lab(make_topology(links), 11300) as lab:
        def add_tunnel(name, *options):
            lab.run_cli("tunnel", "add", f"a/{name}", "--to", "e", "--bandwidth", "1G", *options, check=True)

        add_tunnel("primary")
        add_tunnel("backup", "--diverse-from", "primary")
        add_tunnel("spare", "--explicit-hops", "d", *([] if IS_CONTROL else ["--diverse-from", "primary"]))
        time.sleep(2)
        path = lab.directory / "tunnels.csv"
        path.write_text("name,head_end,tail_end,bandwidth,explicit_hops\n"
                        "primary,a,e,2G,\nbackup,a,e,1G,b\nspare,a,e,1G,d\n")
        statuses = [lab.run_cli("apply", path, *options).returncode for options in (["--dry-run"], [])]
        require(set(statuses) <= {0, 1}, f"exit statuses {statuses}")
        print(f"exit statuses of the dry run and the real run: {statuses}")
        return statuses[0] != statuses[1]


run_case(has_bug)
