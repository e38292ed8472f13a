"""Trigger: a batch has a primary without room, its backup (`diverse_from`), and an unrelated tunnel.

Expected (T4, T11, H2, H5): if the backup is rejected, then the unrelated tunnel, which fits beside all
saved ones, gets 201 and preempts nothing.
With CONTROL=1 the batch has no backup.
"""
import json
import time

from clients_support import IS_CONTROL, require, run_case
from lab_support import Lab, make_link, make_topology


def make_tunnel(name, tail_end, bandwidth_mbps, priority=3, **fields):
    return {"name": name, "tail_end": tail_end, "bandwidth_mbps": bandwidth_mbps, "priority": priority,
            **fields}


def has_bug():
    links = [make_link(*name, name, reservable_mbps=10_000) for name in ("ab", "ac", "cd")]
    violation_count = 0
    for existing_priority in (0, 7):
        with Lab(make_topology(links), 12600) as lab:
            saved = [make_tunnel("filler", "b", 9000, 0), make_tunnel("live", "d", 3000, existing_priority)]
            require(lab.put_tunnels("a", saved) == {201: 2}, "filler or live was refused")
            time.sleep(2)
            backups = [] if IS_CONTROL else [make_tunnel("backup", "d", 5000, diverse_from="primary")]
            tunnels = [make_tunnel("primary", "b", 5000), *backups, make_tunnel("unrelated", "d", 4000)]
            payload = lab.send_request("a", "POST", "/v1/tunnel-batches", {"tunnels": tunnels})[1]
            statuses = {entry["name"]: entry["status"] for entry in map(json.loads, payload.splitlines())}
            history = lab.call_api("a", "GET", "/v1/tunnels/live")[1]["history"]
            is_preempted = any(entry["cause"] == "preemption" for entry in history)
            print(f"live has priority {existing_priority}: {statuses}, live preempted: {is_preempted}")
            if statuses.get("backup") != 201:
                violation_count += is_preempted or statuses["unrelated"] != 201
    return violation_count > 0


run_case(has_bug)
