"""Removing two hosts in two runs needs --accept-data-loss, although the network has never run (O3).

Trigger: `config generate` with 6, 5 and 4 hosts. No router is started.
Expected: status 0.
CONTROL=1 leaves the run with 6 hosts out.
"""
from deployment_support import Deployment, is_control, run_case
from lab_support import make_link, make_topology


def main():
    links = [make_link(f"r{index}", f"r{(index + 1) % 60}") for index in range(60)]
    with Deployment(make_topology(links), {}, 12600) as deployment:
        for host_count in [5, 4] if is_control() else [6, 5, 4]:
            deployment.hosts = {f"h{index}": (f"127.0.0.{index + 1}", "") for index in range(host_count)}
            result = deployment.generate_configs(check=host_count > 4)
        print(f"status {result.returncode}: {result.text}")
        return result.returncode != 0


run_case(main)
