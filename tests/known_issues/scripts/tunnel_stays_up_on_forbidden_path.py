"""Two diverse tunnels read up in one SRLG for over 2 s after a reload has put them there.

Trigger: only a resize of p that preempts, on paths of 600 ms, can make the two diverse again.
Expected: within 2 s, p has moved or q is down. CONTROL=1 leaves the victim out, so p needs no preemption.
"""
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from clients_support import IS_CONTROL, require, run_case
from lab_support import Lab, make_link, make_topology, wait_until
from map_support import get_config_path


def make_route(routers, metric, srlg):
    return [make_link(a, b, a + b, capacity_mbps=1000, metric=metric, delay_us=1000 if a == "a" else 150_000,
                      srlgs=[srlg] if a == "a" else []) for a, b in itertools.pairwise(routers)]


def has_bug():
    links = make_route("abefgz", 10, "own") + make_route("achijz", 20, "duct")
    links += make_route("adklmz", 50, "far")
    with Lab(make_topology(links), 20580) as lab, ThreadPoolExecutor(1) as executor:
        def put_tunnel(name, bandwidth_mbps, via=None, **fields):
            hops = [{"router": via, "strict": False}] if via else []
            request = {"tail_end": "z", "bandwidth_mbps": bandwidth_mbps, "explicit_hops": hops, **fields}
            return lab.call_api("a", "PUT", f"/v1/tunnels/{name}", request)[0]

        def is_pair_diverse():
            p, q = (lab.call_api("a", "GET", f"/v1/tunnels/{name}")[1] for name in "pq")
            return "ab" not in p["path"] or q["state"] == "down"

        require(put_tunnel("p", 100, priority=3) == 201, "p was refused")
        require(IS_CONTROL or put_tunnel("victim", 950, via="d") == 201, "the victim was refused")
        require(put_tunnel("q", 100, via="c", diverse_from="p") == 201, "q was refused")
        config_path = get_config_path(lab, "a")
        config_path.write_text(config_path.read_text().replace('"own"', '"duct"'))
        time.sleep(2)
        executor.submit(put_tunnel, "p", 200, priority=3)
        time.sleep(0.05)
        status, body = lab.call_api("a", "POST", "/v1/reload")
        require(status in (200, 204), f"the reload got {status}: {body}")
        duration_s = wait_until(is_pair_diverse, 10)
        print(f"the pair read up in one SRLG for {duration_s} s")
        return duration_s is None or duration_s > 2


run_case(has_bug)
