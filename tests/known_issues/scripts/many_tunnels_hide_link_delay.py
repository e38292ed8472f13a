"""An idle, fast link with many tunnels never advertises its real delay.

Trigger: a link with delay_us = 1000 carries 10,000 idle tunnels. Its real one-way delay rises to 120 ms, and
stays there for 60 s.
Expected: the delay is advertised after about 10 s, so a request with max_delay_us = 20000 is refused, and a
tunnel with that bound does not stay up.
Cause: src/core/adjacency/adjacency_liveness.cc, Adjacency::handle_lease, with SendWindow::is_busy and
DelayMonitor::record_sample. The ages in flight alone fill half of the send window, so samples count as
has_waited, and each one restarts the 10 s. CONTROL=1 adds no idle tunnels.
"""
import time

from lab_support import make_link, wait_until
from map_support import IS_CONTROL, exit_with_verdict
from network_support import Network

MAX_DELAY_US = 20_000


def run_scenario():
    link = make_link("a", "b", delay_us=1000, emulated_delay_us=1000)
    with Network([link]) as network:
        network.start_routers()
        network.add_tunnels("a", "b", 0 if IS_CONTROL else 10_000)
        network.add_tunnels("a", "b", 1, prefix="bounded", max_delay_us=MAX_DELAY_US)
        time.sleep(3)
        link["emulated_delay_us"] = 120_000
        for name in network.names:
            network.write_config(name)
            if (status := network.call_api(name, "POST", "/v1/reload")[0]) >= 300:
                raise RuntimeError(f"the reload of {name} got {status}")
        down_time_s = wait_until(
            lambda: network.call_api("a", "GET", "/v1/tunnels/bounded0")[1]["state"] == "down", 60, 1
        )
        status = network.call_api(
            "a",
            "PUT",
            "/v1/tunnels/new",
            {"tail_end": "b", "bandwidth_mbps": 1, "max_delay_us": MAX_DELAY_US},
        )[0]
        measured_delay_us = network.call_api("a", "GET", "/v1/links?reservations=false")[1]["links"][0].get(
            "measured_delay_us"
        )
        print(
            f"seconds until the bounded tunnel was down: {down_time_s}; a new bounded request got {status};"
            f" measured_delay_us: {measured_delay_us}"
        )
        return 1 if down_time_s is None or status != 409 else 0


exit_with_verdict(run_scenario)
