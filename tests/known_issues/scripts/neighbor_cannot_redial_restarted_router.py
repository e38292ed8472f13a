"""`router restart` takes a tunnel down if a neighbor that dials the link has reloaded a wrong address.

Trigger: a dials the only link, to b. It reloads a wrong address for it, and then b restarts.
Expected: the restart is refused, or the tunnel stays up. CONTROL=1 keeps the address.
"""
import re
import time

from lab_support import Lab, make_link, make_topology
from map_support import IS_CONTROL, exit_with_verdict


def run_scenario():
    with Lab(make_topology([make_link("a", "b")]), 10000) as lab:
        lab.run_cli("tunnel", "add", "a/t", "--to", "b", "--bandwidth", 100, check=True)
        lab.run_cli("check", "--wait", "--all-up", check=True)
        path = lab.directory / "routers/a/pomonad.toml"
        if not IS_CONTROL:
            path.write_text(re.sub(r'address = "127\.0\.0\.1', 'address = "127.0.0.2', path.read_text()))
        if (status := lab.call_api("a", "POST", "/v1/reload")[0]) >= 300:
            raise RuntimeError(f"the reload got {status}")
        print(lab.run_cli("router", "restart", "b", "--timeout", 5).stderr.strip())
        time.sleep(3)
        state = lab.call_api("a", "GET", "/v1/tunnels/t")[1].get("state")
        print(f"the tunnel is {state}, expected up")
        return 0 if state == "up" else 1


exit_with_verdict(run_scenario)
