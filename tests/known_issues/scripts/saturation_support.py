"""Makes routers of a lab short of CPU time, for the scripts of the tester `saturation`."""
import contextlib
import multiprocessing
import os
import re
import signal
import time

from lab_support import make_link, make_topology
from map_support import IS_CONTROL, get_config_path

STOP_TIME_S = 0.030
RUN_TIME_S = 0.005


def send_stop_cycles(process_ids, stop_event):
    while not stop_event.is_set():
        for signal_number, duration_s in ((signal.SIGSTOP, STOP_TIME_S), (signal.SIGCONT, RUN_TIME_S)):
            for process_id in process_ids:
                os.kill(process_id, signal_number)
            time.sleep(duration_s)


@contextlib.contextmanager
def throttle_routers(lab, routers):
    """Give each of `routers` a core for 5 ms in every 35 ms, like cpulimit. CONTROL=1 throttles none."""
    process_ids = [] if IS_CONTROL else [lab.routers[router]["pid"] for router in routers]
    stop_event = multiprocessing.Event()
    process = multiprocessing.get_context("fork").Process(target=send_stop_cycles,
                                                          args=(process_ids, stop_event))
    process.start()
    try:
        time.sleep(4)  # The routers measure their lag.
        yield
    finally:
        stop_event.set()
        process.join()


def make_detour_topology():
    """From a to d, the shortest path ends with b_d, and the detour with b_c and c_d. Only c_e has SRLG x."""
    return make_topology([make_link("a", "b"), make_link("b", "d", metric=1), make_link("b", "c", metric=10),
                          make_link("c", "d", metric=10), make_link("c", "e", srlgs=["x"])])


def add_tunnels(lab, tunnel_count, **fields):
    tunnels = [{"name": f"t{index}", "tail_end": "d", "bandwidth_mbps": 10, **fields}
               for index in range(tunnel_count)]
    if (statuses := lab.put_tunnels("a", tunnels)) != {201: tunnel_count}:
        raise RuntimeError(f"the {tunnel_count} tunnels got {statuses}")


def edit_link(lab, router, link_name, edit_section):
    path = get_config_path(lab, router)
    path.write_text("".join(edit_section(section) if f'name = "{link_name}"' in section else section
                            for section in re.split(r"(?m)^(?=\[\[)", path.read_text())))


def set_srlg(lab, router, link_name, srlg):
    name_line = f'name = "{link_name}"'
    edit_link(lab, router, link_name, lambda section: re.sub(r"srlgs = .*\n", "", section).replace(
        name_line, f'{name_line}\nsrlgs = ["{srlg}"]'))


def get_link(lab, router, link_name):
    links = lab.call_api(router, "GET", "/v1/links?reservations=false")[1]["links"]
    return next(link for link in links if link["name"] == link_name)


def list_down_events(lab, router):
    events = lab.call_api(router, "GET", "/v1/events?kind=tunnel")[1]["events"]
    return [event for event in events if event["state"] == "down"]
