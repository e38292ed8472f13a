"""Trigger: in a rolling upgrade, a request preempts 200 tunnels beyond a transit router of 85f90f3.

Expected (api: Calls): the response lists all 200 victims, or counts those that it omits.
With CONTROL=1 the transit router runs the program under test.
"""
import os
import subprocess
import time
from pathlib import Path

from clients_support import IS_CONTROL, require, run_case
from lab_support import Lab, make_link, make_topology

OLD_POMONAD = os.environ.get("OLD_POMONAD")
VICTIM_COUNT = 200


def count_reported_victims(lab):
    victims = [{"name": f"customer-{index}", "tail_end": "d", "bandwidth_mbps": 10}
               for index in range(VICTIM_COUNT)]
    require(lab.put_tunnels("c", victims) == {201: VICTIM_COUNT}, "a victim was refused")
    time.sleep(2)
    request = {"tail_end": "d", "bandwidth_mbps": 2000, "priority": 0}
    status, body = lab.call_api("a", "PUT", "/v1/tunnels/video", request)
    require(status == 201, f"video got {status}")
    omitted_count = sum(value for key, value in body.items() if "victim" in key and key != "victims")
    print(f"of {VICTIM_COUNT} victims, {len(body['victims'])} are listed and {omitted_count} are counted")
    return len(body["victims"]) + omitted_count


def has_bug():
    links = [make_link(*name, name, reservable_mbps=2000) for name in ("ab", "bc", "cd")]
    with Lab(make_topology(links), 12600) as lab:
        lab.run_cli("lab", "kill", "b", check=True)
        program = Path(lab.binary).with_name("pomonad") if IS_CONTROL else OLD_POMONAD
        command = [program, "--config", lab.directory / "routers/b/pomonad.toml"]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            try:
                time.sleep(5)
                return count_reported_victims(lab) != VICTIM_COUNT
            finally:
                process.kill()


run_case(has_bug)
