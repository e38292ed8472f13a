"""On paths of 600 ms, an SRLG change takes a diverse tunnel down while its partner's resize must preempt.

Expected: the tunnel waits for its partner, which then leaves the SRLG. CONTROL=1 needs no preemption.
"""
import threading
import time

from lab_support import Lab, make_link, make_topology
from map_support import IS_CONTROL, exit_with_verdict


def make_links():
    for router, metric in (("b", 10), ("x", 20), ("y", 50)):
        route = ["a", router, f"{router}0", f"{router}1", f"{router}2", "t"]
        for a, b in zip(route, route[1:]):
            srlgs = [f"duct-{b}"] if a == "a" else []
            yield make_link(a, b, metric=metric, capacity_mbps=1000, srlgs=srlgs,
                            delay_us=1000 if a == "a" else 150_000)


def run_scenario():
    with Lab(make_topology(list(make_links())), 26000) as lab:
        def put_tunnel(name, bandwidth_mbps, **request):
            status, body = lab.call_api("a", "PUT", f"/v1/tunnels/{name}",
                                        {"tail_end": "t", "bandwidth_mbps": bandwidth_mbps, **request})
            if status not in (200, 201):
                raise RuntimeError(f"the request for {name} got {status}: {body}")

        time.sleep(4)
        put_tunnel("partner", 100, priority=3)
        put_tunnel("victim", 100 if IS_CONTROL else 950, explicit_hops=[{"router": "y", "strict": False}])
        put_tunnel("diverse", 100, diverse_from="partner", explicit_hops=[{"router": "x", "strict": False}])
        time.sleep(2.5)
        resize = threading.Thread(target=lambda: put_tunnel("partner", 200, priority=3))
        resize.start()
        time.sleep(0.05)
        for router in "ab":
            path = lab.directory / f"routers/{router}/pomonad.toml"
            path.write_text(path.read_text().replace("duct-b", "duct-x"))
            if (status := lab.call_api(router, "POST", "/v1/reload")[0]) != 204:
                raise RuntimeError(f"the reload of {router} got {status}")
        resize.join()
        time.sleep(5)
        events = lab.call_api("a", "GET", "/v1/events?kind=tunnel")[1]["events"]
        outages = [event for event in events if event["name"] == "diverse" and event["state"] == "down"]
        print(outages)
        return 1 if outages else 0


exit_with_verdict(run_scenario)
