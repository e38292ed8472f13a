"""The restart of a head-end with a raised `max_tunnels` takes so long that its tunnels lose their evidence.

Arguments: POMONA [TUNNEL_COUNT].
Expected: the restart succeeds or is refused, and causes no outage. CONTROL=1 saves 2,000 tunnels.
"""
import collections
import json
import time

from lab_support import Lab, get_integer_argument, make_link, make_topology
from map_support import IS_CONTROL, exit_with_verdict, get_config_path, reload_router

TUNNEL_COUNT = 2000 if IS_CONTROL else get_integer_argument(2, 100_000)


def run_scenario():
    with Lab(make_topology([make_link("a", "b"), make_link("b", "c")]), 10000) as lab:
        path = get_config_path(lab, "a")
        path.write_text(path.read_text().replace("max_tunnels = 20000", "max_tunnels = 200000"))
        reload_router(lab, "a")
        tunnels = [{"name": f"t{index}", "tail_end": "c", "bandwidth_mbps": 1}
                   for index in range(TUNNEL_COUNT)]
        if (statuses := lab.put_tunnels("a", tunnels)) != {201: TUNNEL_COUNT}:
            raise RuntimeError(f"the tunnels got {statuses}")
        time.sleep(3)
        if json.loads(lab.run_cli("--json", "outages", check=True).stdout)["outages"]:
            raise RuntimeError("there were outages before the restart")
        status = lab.run_cli("router", "restart", "a").returncode
        time.sleep(8)
        outages = json.loads(lab.run_cli("--json", "outages", check=True).stdout)["outages"]
        causes = collections.Counter(outage["cause"] for outage in outages)
        print(f"the restart exited with {status}; outages, expected none: {dict(causes)}")
        return 1 if outages else 0


exit_with_verdict(run_scenario)
