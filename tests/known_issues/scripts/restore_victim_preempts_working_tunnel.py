#!/usr/bin/env python3
"""A restored row's victim preempts a working tunnel: restore_victim_preempts_working_tunnel.py POMONA.

Promise (docs/import-export.md): "`apply` takes no working tunnel down: one that is up now, and was up in
the backup. It refuses ... any row that would preempt one."
Trigger: after bd has failed twice and ab once, a full network with drains goes from the state PRESENT to
the state BACKUP with `apply --prune`. The row of a/t1, which is down in the backup, preempts a/t4, which
then preempts the working tunnel c/t1.
Expected: no working tunnel has an outage. Exits with 1 if one has.
Cause (not confirmed): choose_restore_modes (src/cli/tunnel/refused_restores.cc) sends that row as
kAlwaysSave after a PreemptionGuard has modeled the victims' restorations, but with an unstable link the
routers seem to choose other paths than the model, and nothing holds the victim down.
CONTROL=1 leaves the earlier cuts out, and the row of a/t1 is then refused.
"""
import json
import subprocess
import time

from clients_support import IS_CONTROL, require, run_case
from lab_support import Lab, make_link, make_topology

METRICS = {"ab": 7, "bc": 13, "cd": 9, "de": 7, "ea": 20, "bd": 11, "ac": 14}
# Tunnel, tail-end, Gbit/s, priority, protection, path, standby path.
BACKUP = """a/t0,d,5,3,none,ac cd,
a/t1,c,7,4,none,,
a/t3,c,7,6,standby,,
a/t4,e,6,5,standby,,
b/t0,d,3,7,none,ab ea de,
b/t1,c,6,3,none,bc,
b/t2,d,2,3,none,ab ea de,
b/t4,d,3,4,none,ab ea de,
c/t1,e,2,6,none,cd de,"""
PRESENT = """a/t0,c,3,3,none,ea de cd,
a/t1,c,5,4,none,ac,
a/t3,c,7,6,standby,,
a/t4,e,4,5,standby,ea,
b/t0,d,3,7,none,ab ea de,
b/t1,c,6,3,standby,bd cd,bc
b/t2,d,2,3,none,bd,
b/t4,d,3,4,none,bc cd,
c/t0,e,6,3,none,cd de,
c/t1,e,2,6,none,bc bd de,"""


def write_backup(lab, name, state, drained_links):
    directory = lab.directory / name
    lab.run_cli("export", directory, check=True)
    rows = [line.replace("/", ",").split(",") for line in state.splitlines()]
    tables = {"tunnels": ["head_end,name,tail_end,bandwidth_gbps,priority,protection"]
              + [",".join(row[:6]) for row in rows],
              "paths": ["head_end,name,path,standby_path"]
              + [",".join(row[:2] + row[6:]) for row in rows if row[6]],
              "drains": ["kind,name"] + [f"link,{link}" for link in drained_links]}
    for table, lines in tables.items():
        (directory / f"{table}.csv").write_text("\n".join(lines) + "\n")
    subprocess.run("sha256sum *.csv topology.json > SHA256SUMS", shell=True, cwd=directory, check=True)
    return directory


def list_working_outages():
    links = [make_link(*name, name, capacity_mbps=10_000, metric=metric) for name, metric in METRICS.items()]
    with Lab(make_topology(links), 18000) as lab:
        backup = write_backup(lab, "backup", BACKUP, ["ac", "bc"])
        for link in () if IS_CONTROL else ("bd", "bd", "ab"):
            lab.run_cli("lab", "cut", link, check=True)
            time.sleep(0.5)
            lab.run_cli("lab", "repair", link, check=True)
            time.sleep(3.5)
        result = lab.run_cli("apply", write_backup(lab, "present", PRESENT, ["ab", "ac", "bc"]))
        require(result.returncode in (0, 1), result.stderr)
        time.sleep(2)
        tunnels = json.loads(lab.run_cli("--json", "tunnel", "list").stdout)["tunnels"]
        up_in_backup = {line.split(",")[0] for line in BACKUP.splitlines() if line.split(",")[5]}
        working = up_in_backup & {f"{row['head_end']}/{row['name']}" for row in tunnels if row["path"]}
        start_us = time.time() * 1e6
        result = lab.run_cli("apply", backup, "--prune", "--yes")
        time.sleep(3)
        outages = json.loads(lab.run_cli("--json", "outages", "--since", "1h").stdout)["outages"]
        messages = [f"{name}: {row['message']}" for row in outages
                    if (name := f"{row['head_end']}/{row['name']}") in working
                    and row["start_unix_us"] > start_us]
        print(f"apply exits with {result.returncode}; outages of working tunnels: {messages}")
        return messages


run_case(lambda: bool(list_working_outages()))
