"""A restart can end an adjacency on a link with packet loss, when its first new connection is reset.

Arguments: POMONA [DELAY_MS [LOSS_PERCENT [together|all]]]. The network is an idle ring of eight routers.
Expected: each restart succeeds or is refused, and no tunnel has an outage within DURATION_S.
CONTROL=1 loses no packet.
"""
import concurrent.futures
import json
import sys
import time

from lab_support import Lab, get_integer_argument, make_link, make_topology
from map_support import IS_CONTROL, exit_with_verdict

DELAY_MS, LOSS_PERCENT = get_integer_argument(2, 30), 0 if IS_CONTROL else get_integer_argument(3, 2)
IS_SEQUENTIAL = sys.argv[4:] == ["all"]
DURATION_S = 50


def run_scenario():
    routers = [f"r{index}" for index in range(8)]
    links = [make_link(a, b, delay_us=DELAY_MS * 1000) for a, b in zip(routers, routers[1:] + routers[:1])]
    with Lab(make_topology(links), 10000, ["--delay", "--loss", str(LOSS_PERCENT)]) as lab:
        for head_end in routers:
            tunnels = [{"name": f"to-{tail_end}", "tail_end": tail_end, "bandwidth_mbps": 10}
                       for tail_end in routers if tail_end != head_end]
            lab.put_tunnels(head_end, tunnels)
        lab.run_cli("check", "--wait", "--all-up", "--redundant", check=True)
        end_time, round_count, outages = time.monotonic() + DURATION_S, 0, []
        while time.monotonic() < end_time and not outages:
            round_count += 1
            with concurrent.futures.ThreadPoolExecutor(len(routers)) as executor:
                targets = ["--all"] if IS_SEQUENTIAL else routers
                results = list(executor.map(lambda target: lab.run_cli("router", "restart", target), targets))
            outages = json.loads(lab.run_cli("--json", "outages").stdout)["outages"]
        print(f"{len(outages)} outages in round {round_count}, expected 0")
        if outages:
            print({result.stderr.strip() for result in results}, outages[0])
            for router in "_".join(outages[0]["links"][:1]).split("_") if outages[0]["links"] else []:
                print(router, *lab.read_log(router).splitlines()[-22:], sep="\n")
        return 1 if outages else 0


exit_with_verdict(run_scenario)
