"""A clock that is behind the head-end's makes uptime count as down.

Trigger: the clock of a transit router is 700 ms behind, and its link on the path loses its signal.
Expected: an outage of a few milliseconds. CONTROL=1 leaves the clock right.
"""
import time

from clients_support import IS_CONTROL, make_diamond, require, run_case
from clock_support import reboot_with_clock_error
from lab_support import Lab


def has_bug():
    with Lab(make_diamond(), 20500) as lab:
        reboot_with_clock_error(lab, "b", 0 if IS_CONTROL else -700)
        lab.run_cli("check", "--wait", check=True)
        lab.run_cli("tunnel", "add", "a/circuit", "--to", "d", "--bandwidth", "1G", check=True)
        time.sleep(3)
        lab.run_cli("lab", "cut", "bd", check=True)
        time.sleep(3)
        outages = lab.call_api("a", "GET", "/v1/outages")[1]["outages"]
        require(len(outages) == 1, f"expected one outage, got {outages}")
        duration_ms = (outages[0]["end_unix_us"] - outages[0]["start_unix_us"]) / 1000
        print(f"the outage lasts {duration_ms:.0f} ms")
        return duration_ms > 500


run_case(has_bug)
