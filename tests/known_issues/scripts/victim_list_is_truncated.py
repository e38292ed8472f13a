"""Trigger: a 30G request of priority 0 preempts 3,000 tunnels of 10M.

Expected (H12, cli.md): `victims` is "the tunnels that it preempted", and `tunnel add` "lists the tunnels that
it preempted".
With CONTROL=1 there are 2,000 tunnels.
"""
import json
import time

from clients_support import IS_CONTROL, require, run_case
from lab_support import Lab, make_link, make_topology

TUNNEL_COUNT = 2000 if IS_CONTROL else 3000


def has_bug():
    with Lab(
        make_topology([make_link(a, b, capacity_mbps=10 * TUNNEL_COUNT) for a, b in ("ab", "bc", "cd")]),
        21380,
    ) as lab:
        tunnels = [
            {"name": f"t{index}", "tail_end": "d", "bandwidth_mbps": 10} for index in range(TUNNEL_COUNT)
        ]
        require(lab.put_tunnels("b", tunnels) == {201: TUNNEL_COUNT}, "not every tunnel was saved")
        result = lab.run_cli(
            "--json",
            "tunnel",
            "add",
            "a/gold",
            "--to",
            "d",
            "--bandwidth",
            10 * TUNNEL_COUNT,
            "--priority",
            "0",
            check=True,
        )
        time.sleep(1)
        victim_count, down_count = (
            len(json.loads(result.stdout)["victims"]),
            lab.get_status("b")["down_tunnel_count"],
        )
        print(
            f"victims listed: {victim_count}; tunnels down: {down_count}; standard error: {result.stderr!r}"
        )
        return victim_count != down_count


run_case(has_bug)
