"""Trigger: during `drain link bd --wait`, an empty link elsewhere is drained every 600 ms.

Expected (T19, C6): the tunnels of priorities 0, 3 and 7 leave bd for the empty path, and the status is 0.
With CONTROL=1 no other link is drained.
"""
import threading
import time

from clients_support import IS_CONTROL, require, run_case
from lab_support import Lab, make_link, make_topology

EMPTY_LINK_COUNT = 14


def drain_empty_links(lab):
    for index in range(0 if IS_CONTROL else EMPTY_LINK_COUNT):
        time.sleep(0.6)
        lab.call_api("e", "PUT", f"/v1/drains/link/ef{index}")


def put_tunnels(lab, head_end, tail_end):
    tunnels = [{"name": f"{head_end}{priority}", "tail_end": tail_end, "bandwidth_mbps": 100,
                "priority": priority} for priority in (0, 3, 7)]
    require(lab.put_tunnels(head_end, tunnels) == {201: 3}, "a tunnel was refused")


def has_bug():
    links = [make_link(*name, name, metric=metric, delay_us=15_000)
             for name, metric in (("ab", 10), ("bd", 10), ("ac", 20), ("cd", 20), ("de", 10))]
    links += [make_link("e", "f", f"ef{index}", delay_us=30_000) for index in range(EMPTY_LINK_COUNT)]
    with Lab(make_topology(links), 12600) as lab:
        put_tunnels(lab, "a", "d")
        put_tunnels(lab, "e", "d")
        lab.run_cli("drain", "router", "e", "--wait", check=True)  # Its own tunnels stay.
        time.sleep(3)
        thread = threading.Thread(target=drain_empty_links, args=(lab,))
        thread.start()
        result = lab.run_cli("drain", "link", "bd", "--wait")
        thread.join()
        path = lab.call_api("a", "GET", "/v1/tunnels/a7")[1]["path"]
        print(f"{result.stdout}drain --wait exited with {result.returncode}; finally a7 has the path {path}")
        return result.returncode != 0


run_case(has_bug)
