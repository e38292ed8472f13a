"""A restart is accepted although a neighbor that only dials has another `tls_group`.

Trigger: one router reloads a new `tls_group`. The restarting router cannot dial that one.
Expected: the restart is refused, or the tunnel stays up. CONTROL=1 leaves the reload out.
"""
import time

from lab_support import Lab, make_link, make_topology
from map_support import IS_CONTROL, exit_with_verdict, get_config_path, reload_router, set_link_address


def run_scenario():
    routers = [f"r{index}" for index in range(8)]
    links = [make_link(a, b) for a, b in zip(routers, routers[1:])] + [make_link("r0", "r7")]
    links += [make_link("r7", router) for router in routers[1:6]]
    with Lab(make_topology(links), 10000) as lab:
        replicas = {replica["name"] for replica in lab.get_status("r7")["replicas"]}
        dialer = next(router for router in routers[1:6] if router not in replicas)
        link_name = f"r7_{dialer}"
        lab.run_cli("tunnel", "add", f"{dialer}/video", "--to", "r7", "--bandwidth", 10, "--max-hops", 1,
                    check=True)
        unused_address = f"127.0.0.2:{lab.get_port(dialer) + 1}"
        set_link_address(lab, "r7", link_name, unused_address)
        reload_router(lab, "r7")
        if not IS_CONTROL:
            path = get_config_path(lab, dialer)
            path.write_text(path.read_text().replace("X25519", "P-256"))
            reload_router(lab, dialer)
        result = lab.run_cli("router", "restart", "r7", "--timeout", 10)
        time.sleep(4)
        state = lab.call_api(dialer, "GET", "/v1/tunnels/video")[1]["state"]
        print(f"the restart exited with {result.returncode} {result.stderr.strip()}; "
              f"the tunnel is {state}, expected up")
        return 0 if state == "up" else 1


exit_with_verdict(run_scenario)
