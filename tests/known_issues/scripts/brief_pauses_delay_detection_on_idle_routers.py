"""After brief pauses, idle routers are slow to detect a silent cut.

Trigger: all routers pause four times for 0.5 s. The tunnel's link b_d is cut silently 1.5 s later.
Expected: the tunnel is restored within MAX_OUTAGE_S. CONTROL=1 has no pauses.
"""
import os
import signal
import time

from lab_support import Lab, make_link, make_topology, wait_until
from map_support import IS_CONTROL, exit_with_verdict

MAX_OUTAGE_S = 2.2


def run_scenario():
    links = [make_link("a", "b"), make_link("b", "d"), make_link("a", "c"), make_link("c", "d", metric=50)]
    with Lab(make_topology(links), 10000) as lab:
        def is_restored():
            tunnel = lab.call_api("a", "GET", "/v1/tunnels/t")[1]
            return tunnel["state"] == "up" and "b_d" not in tunnel["path"]

        lab.put_tunnels("a", [{"name": "t", "tail_end": "d", "bandwidth_mbps": 100}])
        time.sleep(5)
        for _ in range(0 if IS_CONTROL else 4):
            for signal_number, duration_s in ((signal.SIGSTOP, 0.5), (signal.SIGCONT, 0.003)):
                for router in lab.routers.values():
                    os.kill(router["pid"], signal_number)
                time.sleep(duration_s)
        time.sleep(1.5)
        if is_restored():
            raise RuntimeError("the tunnel left b_d before the cut")
        lab.run_cli("lab", "cut", "link", "b_d", "--mode", "silent", check=True)
        outage_s = wait_until(is_restored, 20)
        print(f"the tunnel was restored after {outage_s} s, expected at most {MAX_OUTAGE_S}")
        return 1 if outage_s is None or outage_s > MAX_OUTAGE_S else 0


exit_with_verdict(run_scenario)
