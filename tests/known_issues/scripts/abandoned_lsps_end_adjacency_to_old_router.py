"""In a rolling upgrade, a cut elsewhere ends the adjacency of a healthy slow link (M8).

Trigger: the link a_b, which has an SRLG, carries 2,000 tunnels without another path, and is cut. b reports
them to a over b_c, a link of 64 kbit/s. c runs 85f90f3.
Expected: b_c keeps its adjacency. With CONTROL=1, c runs the program under test.
"""
import os
import subprocess
import time
from pathlib import Path

from lab_support import Lab, make_link, make_topology
from map_support import (IS_CONTROL, Shaper, exit_with_verdict, get_config_path, get_counter,
                         get_first_free_port, insert_proxies, set_link_emulation)

OLD_POMONAD = os.environ.get("OLD_POMONAD", "/work/ref/85f90f3/pomonad")
TUNNEL_COUNT = 2000


def count_losses_after_cut(lab):
    insert_proxies(lab, {"b_c": {"shapers": (Shaper(64), Shaper(64))}}, get_first_free_port(lab))
    tunnels = [{"name": f"t{index}", "tail_end": "b", "bandwidth_mbps": 10} for index in range(TUNNEL_COUNT)]
    if (statuses := lab.put_tunnels("a", tunnels)) != {201: TUNNEL_COUNT}:
        raise RuntimeError(f"the tunnels got {statuses}")
    time.sleep(8)
    initial_loss_count = get_counter(lab, "c", "adjacency_losses")
    for router in "ba":
        set_link_emulation(lab, router, "a_b", "signal")
    time.sleep(8)
    loss_count = get_counter(lab, "c", "adjacency_losses") - initial_loss_count
    print(f"after the cut of a_b, c lost {loss_count} adjacencies, expected 0")
    return loss_count


def run_scenario():
    links = [make_link("a", "b", srlgs=["conduit"]), make_link("a", "c", capacity_mbps=5),
             make_link("b", "c", capacity_mbps=5)]
    with Lab(make_topology(links), 10000) as lab:
        lab.run_cli("lab", "kill", "c", check=True)
        program = Path(lab.binary).with_name("pomonad") if IS_CONTROL else OLD_POMONAD
        command = [program, "--config", get_config_path(lab, "c")]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            try:
                time.sleep(3)
                return 1 if count_losses_after_cut(lab) else 0
            finally:
                process.kill()


exit_with_verdict(run_scenario)
