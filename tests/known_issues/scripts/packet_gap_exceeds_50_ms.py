#!/usr/bin/env python3
"""Goal: a tunnel's packets flow again 50 ms after a signaled cut.

Trigger: the cut takes 20,000 tunnels of one head-end off their path.

With CONTROL=1, it takes only the two that carry packets.
"""
import json
import os
import subprocess
import time

from clients_support import make_diamond, require, run_case
from lab_support import Lab

TUNNEL_COUNT = 2 if os.environ.get("CONTROL") == "1" else 20_000


def has_bug():
    with Lab(make_diamond(100_000), 21000, ["--forwarding"]) as lab:
        tunnels = [{"name": f"t{index}", "tail_end": "d", "bandwidth_mbps": 1}
                   for index in range(TUNNEL_COUNT)]
        for tunnel in tunnels[0], tunnels[-1]:
            require(lab.put_tunnels("a", [tunnel])[201] == 1, f"{tunnel['name']} was refused")
        lab.put_tunnels("a", tunnels[1:-1])
        lab.run_cli("check", "--wait", check=True)
        command = lab.make_command("--json", "lab", "ping", "--count", 800, "--interval", "5ms")
        pings = [subprocess.Popen([*command, f"a/{tunnel['name']}"], stdout=subprocess.PIPE)
                 for tunnel in (tunnels[0], tunnels[-1])]
        time.sleep(1)
        lab.run_cli("lab", "cut", "ab", check=True)
        gaps_ms = [json.loads(ping.communicate()[0])["longest_gap_ms"] for ping in pings]
        print(f"the longest gaps were {gaps_ms} ms")
        return max(gaps_ms) > 50


run_case(has_bug)
