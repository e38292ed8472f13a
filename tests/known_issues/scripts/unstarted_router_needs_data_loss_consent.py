"""Correcting the address of a new host needs --accept-data-loss for a router that never ran (O3).

Trigger: run 1 adds four routers on four new hosts, one with a mistyped address. It is not rolled out. Run
2 corrects the address. Every running router answers.
Expected: status 0.
CONTROL=1 leaves run 1 out.
"""
from deployment_support import Deployment, is_control, run_case
from lab_support import make_link, make_topology


def make_ring(names):
    return make_topology([make_link(a, b) for a, b in zip(names, names[1:] + names[0])])


def make_hosts(members):
    return {f"h{index + 1}": (f"127.0.64.{index + 1}", names) for index, names in enumerate(members)}


def main():
    with Deployment(make_ring("abcd"), make_hosts("abcd"), 12600) as deployment:
        deployment.deploy()
        deployment.topology = make_ring("abcdefgh")
        if not is_control():
            deployment.hosts = make_hosts("abcdefgh") | {"h5": ("127.0.46.5", "e")}
            deployment.generate_configs()
        deployment.hosts = make_hosts("abcdefgh")
        result = deployment.generate_configs(check=False)
        print(f"status {result.returncode}: {result.text}")
        return result.returncode != 0


run_case(main)
