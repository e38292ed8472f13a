"""A restart makes tunnels `unconfirmed` if the router's links are long and carry no UDP.

Trigger: a ring of five routers whose links of 150 ms pass through TCP proxies.
Expected: each restart succeeds or is refused, and causes no outage. CONTROL=1 uses links of 30 ms.
"""
import json
import time

from lab_support import Lab, make_link, make_topology
from map_support import IS_CONTROL, exit_with_verdict, get_first_free_port, insert_proxies

DELAY_MS = 30 if IS_CONTROL else 150
ROUTERS = [f"r{index}" for index in range(5)]


def run_scenario():
    links = [make_link(a, b, delay_us=1000 * DELAY_MS) for a, b in zip(ROUTERS, ROUTERS[1:] + ROUTERS[:1])]
    with Lab(make_topology(links), 10000, ["--no-delay"]) as lab:
        options = {"delay_s": DELAY_MS / 1000, "connect_delay_s": 2 * DELAY_MS / 1000}
        insert_proxies(lab, {link["name"]: options for link in links}, get_first_free_port(lab))
        time.sleep(6)
        for head_end, tail_end in zip(ROUTERS, ROUTERS[2:] + ROUTERS[:2]):
            lab.run_cli("tunnel", "add", f"{head_end}/video", "--to", tail_end, "--bandwidth", 10, check=True)
        statuses = [lab.run_cli("router", "restart", router).returncode for router in ROUTERS[::2]]
        time.sleep(2)
        outages = json.loads(lab.run_cli("--json", "outages", check=True).stdout)["outages"]
        print(f"restarts exited with {statuses}; outages, expected none: "
              f"{[(outage['cause'], outage['duration_us']) for outage in outages]}")
        return 1 if outages else 0


exit_with_verdict(run_scenario)
