"""Trigger: the leaf router z starts on an empty disk, and cannot reach its replicas. No path can transit z.

Expected (B3, T5): requests from a to c that cannot meet max_hops or diverse_from get 409.
With CONTROL=1 z keeps its disk.
"""
import re
import shutil
import socket
import subprocess
import time
from pathlib import Path

from clients_support import IS_CONTROL, require, run_case
from lab_support import Lab, make_link, make_topology


def count_missing_refusals(lab):
    fields = {"tail_end": "c", "bandwidth_mbps": 100}
    require(lab.call_api("a", "PUT", "/v1/tunnels/primary", fields)[0] == 201, "primary was refused")
    missing_count = 0
    for constraints in ({"max_hops": 1}, {"diverse_from": "primary"}):
        start_time = time.monotonic()
        status, body = lab.call_api("a", "PUT", "/v1/tunnels/video", fields | constraints)
        print(f"{constraints}: {status} after {time.monotonic() - start_time:.1f} s:",
              body["error"]["message"])
        missing_count += status != 409
    return missing_count


def has_bug():
    topology = make_topology([make_link(*name, name) for name in ("ab", "bc", "cd", "de", "ez")])
    with Lab(topology, 12600) as lab, socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))  # It does not listen, so it refuses every connection.
        lab.run_cli("lab", "kill", "z", check=True)
        config_path = lab.directory / "routers/z/pomonad.toml"
        head, separator, replicas = config_path.read_text().partition("[[replicas]]")
        replicas = re.sub(r"127\.0\.0\.1:\d+", f"127.0.0.1:{closed_socket.getsockname()[1]}", replicas)
        config_path.write_text(head + separator + replicas)
        if not IS_CONTROL:
            shutil.rmtree(config_path.with_name("data"))
        command = [Path(lab.binary).with_name("pomonad"), "--config", config_path]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            try:
                time.sleep(6)
                require(lab.get_status("z")["up_link_count"] == 1, "the link of z is down")
                return count_missing_refusals(lab) > 0
            finally:
                process.kill()


run_case(has_bug)
