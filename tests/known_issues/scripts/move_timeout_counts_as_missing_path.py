"""A late head-end takes tunnels down after an SRLG change, although a free path meets their constraints.

Trigger: the head-end of 4,000 tunnels waits up to 90 ms for a core. Their link joins an SRLG that they
exclude. The detour is empty.
Expected: all move make-before-break, without a `down` event. CONTROL=1 does not throttle the head-end.
"""
import collections

import saturation_support
from lab_support import Lab, get_integer_argument, wait_until
from map_support import exit_with_verdict, reload_router
from saturation_support import (add_tunnels, get_link, list_down_events, make_detour_topology, set_srlg,
                                throttle_routers)

saturation_support.STOP_TIME_S = 0.090
saturation_support.RUN_TIME_S = 0.001


def run_scenario():
    with Lab(make_detour_topology(), 12600) as lab:
        def is_link_empty():
            return get_link(lab, "b", "b_d")["reserved_mbps"] == 0

        add_tunnels(lab, get_integer_argument(2, 4000), exclude_srlgs=["x"])
        with throttle_routers(lab, ["a"]):
            set_srlg(lab, "b", "b_d", "x")
            reload_router(lab, "b")
            wait_until(is_link_empty, 10)
        if wait_until(is_link_empty, 10) is None or lab.count_adjacency_losses():
            raise RuntimeError("b_d keeps reservations, or an adjacency was lost")
        events = list_down_events(lab, "a")
        if events:
            print(f"the first down event: {events[0]}")
        causes = collections.Counter(event["cause"] for event in events)
        print(f"down events: {dict(causes)}; expected none")
        return 1 if causes["constraint_violation"] else 0


exit_with_verdict(run_scenario)
