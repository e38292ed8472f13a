"""A reboot within seconds on a wrong clock moves all earlier outages into the past.

Trigger: a head-end's machine returns at once, with a clock that is a day behind and is then corrected.
Expected: an earlier outage keeps its start. CONTROL=1 leaves the clock right.
"""
import time

from clients_support import IS_CONTROL, make_diamond, require, run_case
from clock_support import reboot_with_clock_error
from lab_support import Lab


def read_start_us(lab):
    outages = lab.call_api("a", "GET", "/v1/outages?link=bd")[1]["outages"]
    require(len(outages) == 1, f"expected one outage, got {outages}")
    return outages[0]["start_unix_us"]


def has_bug():
    with Lab(make_diamond(), 20500) as lab:
        lab.run_cli("tunnel", "add", "a/circuit", "--to", "d", "--bandwidth", "1G", check=True)
        lab.run_cli("lab", "cut", "bd", check=True)
        time.sleep(3)
        start_us = read_start_us(lab)
        flag_path = reboot_with_clock_error(lab, "a", 0 if IS_CONTROL else -86_400_000)
        flag_path.unlink()
        time.sleep(1)
        shift_s = (start_us - read_start_us(lab)) / 1e6
        print(f"the outage has moved by {shift_s:.3f} s")
        return abs(shift_s) > 0.2


run_case(has_bug)
