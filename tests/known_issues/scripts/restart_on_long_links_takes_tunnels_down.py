"""`router restart` takes tunnels down in an idle network with long links.

Trigger: a ring of five routers with a tunnel between each pair, and one restart of each router. The second
argument is the one-way delay of each link in milliseconds (150). There is no fault and no load.
Expected: no outage, and no tunnel changes its path_changed_unix_us. CONTROL=1 has links of 5 ms.
"""
import json
import time

from lab_support import Lab, get_integer_argument, make_link, make_topology
from map_support import IS_CONTROL, exit_with_verdict

DELAY_MS = 5 if IS_CONTROL else get_integer_argument(2, 150)
ROUTER_COUNT = get_integer_argument(3, 5)


def get_change_times(lab):
    tunnels = json.loads(lab.run_cli("--json", "tunnel", "list", check=True).stdout)["tunnels"]
    return {(tunnel["head_end"], tunnel["name"]): tunnel["path_changed_unix_us"] for tunnel in tunnels}


def run_scenario():
    routers = [f"r{index}" for index in range(ROUTER_COUNT)]
    links = [make_link(a, b, delay_us=DELAY_MS * 1000) for a, b in zip(routers, routers[1:] + routers[:1])]
    with Lab(make_topology(links), 10000, ["--delay"]) as lab:
        for head_end in routers:
            tunnels = [{"name": f"to-{tail_end}", "tail_end": tail_end, "bandwidth_mbps": 10}
                       for tail_end in routers if tail_end != head_end]
            lab.put_tunnels(head_end, tunnels)
        lab.run_cli("check", "--wait", "--all-up", "--redundant", check=True)
        initial_times = get_change_times(lab)
        for router in routers[:5]:
            result = lab.run_cli("router", "restart", router)
            print((result.stdout + result.stderr).strip())
            time.sleep(2)
        changed_count = sum(value != initial_times[key] for key, value in get_change_times(lab).items())
        outages = json.loads(lab.run_cli("--json", "outages", check=True).stdout)["outages"]
        print(f"{changed_count} of {len(initial_times)} tunnels changed, with {len(outages)} outages "
              f"{sorted({outage['cause'] for outage in outages})}; expected 0")
        return 1 if changed_count or outages else 0


exit_with_verdict(run_scenario)
