"""Every program reads an address alike: in a hosts file, a plan, a certificate, a link and an inventory."""
import re
import subprocess
import sys
from pathlib import Path

import pytest

from deployed_network import Network
from lab_harness import make_link, make_topology, run_pomona

TOPOLOGY = make_topology([make_link("r0", "r1")])


def start_and_add_tunnel(network):
    network.start_routers("r0", "r1")
    network.run("check", "--wait", "--all-up")
    network.run("tunnel", "add", "video", "--from", "r0", "--to", "r1", "--bandwidth", "1G")


def test_a_zero_padded_address_is_decimal(network):
    network.generate(TOPOLOGY, addresses={"r0": "127.000.000.009", "r1": "127.0.0.010"})
    start_and_add_tunnel(network)
    assert network.get_router("r1")["api"].startswith("https://127.0.0.10:")


def test_files_with_zero_padded_addresses_describe_the_same_hosts(network):
    addresses = {"r0": "127.0.0.9", "r1": "127.0.0.10"}
    network.generate(TOPOLOGY, addresses=addresses)
    plan_path = network.directory / "plan.json"
    expected_plan = plan_path.read_text()
    for path in (plan_path, network.directory / "inventory.json", *network.directory.glob("hosts/*/*.toml")):
        path.write_text(re.sub(r"127\.0\.0\.(9|10)", r"127.0.0.0\1", path.read_text()))
    start_and_add_tunnel(network)
    network.generate(TOPOLOGY, addresses=addresses)
    assert plan_path.read_text() == expected_plan


def test_link_local_addresses_carry_links_and_api_calls(tmp_path):
    set_up = "ip link set lo up && ip address add fe80::1/64 dev lo && ip address add fe80::2/64 dev lo"
    command = ["unshare", "--map-root-user", "--net", "sh", "-c", set_up + ' && exec "$@"', "sh"]
    if subprocess.run([*command, "true"]).returncode != 0:
        pytest.skip("needs a network namespace with IPv6")
    subprocess.run([*command, sys.executable, __file__, tmp_path], check=True)


def run_link_local_network(directory):
    network = Network(directory, base_port=7470)
    hosts_path = directory / "hosts.csv"
    hosts_path.write_text("host,address,listen,routers\n"
                          "r0,fe80::1%lo,fe80::1%lo,r0\nr1,fe80::2%lo,fe80::2%lo,r1\n")
    run_pomona("config", "generate", network.write_topology(TOPOLOGY), "--hosts", hosts_path,
               "--output", network.directory, "--data-root", directory / "data")
    try:
        start_and_add_tunnel(network)
    finally:
        network.stop_routers(*network.processes)


if __name__ == "__main__":
    run_link_local_network(Path(sys.argv[1]))
