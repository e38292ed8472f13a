"""The gate passes although a router does not run its file, so a key rotation cuts it off (O12, C17).

Trigger: step 1 of the rotation of network.key is installed on every host, but the reload of a's host is
missed, as in an interrupted rollout. If the gate passes, step 3 is rolled out host by host.
Expected: the gate ("every router ... runs its file") fails, or no adjacency is lost.
CONTROL=1 reloads every host in step 1.
"""
import secrets
import time

from deployment_support import Deployment, is_control, require, run_case
from lab_support import make_link, make_topology

ROUTERS = "abcd"


def count_adjacency_losses(deployment):
    return sum(deployment.call_api(name, "GET", "/v1/status")[1]["counters"]["adjacency_losses"]
               for name in ROUTERS)


def roll_out_keys(deployment, keys, reloaded_routers):
    (deployment.directory / "network/secrets/network.key").write_text("".join(f"{key}\n" for key in keys))
    deployment.generate_configs()
    deployment.install_hosts()
    for name in reloaded_routers:
        require(not deployment.reload_routers([deployment.find_key(name)]), f"the reload of {name} failed")
        time.sleep(1)


def main():
    links = [make_link(a, b) for a, b in ["ab", "bc", "cd", "da"]]
    hosts = {f"h-{name}": (f"127.0.72.{index + 1}", name) for index, name in enumerate(ROUTERS)}
    with Deployment(make_topology(links), hosts, 13700) as deployment:
        deployment.deploy()
        old_key = (deployment.directory / "network/secrets/network.key").read_text().strip()
        new_key = secrets.token_hex(32)
        initial_count = count_adjacency_losses(deployment)
        roll_out_keys(deployment, [old_key, new_key], "bcda" if is_control() else "bcd")
        gate = deployment.run_gate("--all-up", "--wait-timeout", "10")
        print(f"the gate after step 1 exited with {gate.returncode}: {gate.text}")
        if gate.returncode != 0:
            require(not is_control(), "the gate failed after a complete rollout")
            return False
        roll_out_keys(deployment, [new_key], "bcda")
        loss_count = count_adjacency_losses(deployment) - initial_count
        print("adjacency losses in step 3:", loss_count)
        return loss_count > 0


run_case(main)
