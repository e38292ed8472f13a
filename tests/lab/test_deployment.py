"""The procedures of docs/operations.md, on generated files. Each host is a loopback address."""
import shutil
import subprocess
import time
import tomllib

import pytest

from deployed_network import make_sites
from lab_harness import POMONAD, make_link, make_ring, make_topology, wait_until


def run_openssl(directory, command):
    subprocess.run(["openssl", *command.split()], cwd=directory, check=True, capture_output=True)


def issue_certificate(secrets, host, address, days):
    """Give `host` a certificate of the authority ca.crt, which is created if it is missing."""
    new_key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    if not (secrets / "ca.crt").exists():
        run_openssl(secrets, f"req -x509 {new_key} -subj /CN=carrier -keyout ca.key -out ca.crt")
    run_openssl(secrets, f"req {new_key} -subj /CN={host} -addext subjectAltName=IP:{address} "
                         f"-keyout api-{host}.key -out request.csr")
    run_openssl(secrets, f"x509 -req -in request.csr -CA ca.crt -CAkey ca.key -copy_extensions copy "
                         f"-days {days} -out api-{host}.crt")


def test_loss_of_a_site_loses_no_tunnel_and_stops_no_other_router(network):
    network.deploy(make_sites(4, 3))
    lost_routers = ["r0", "r1", "r2"]
    for router in lost_routers:
        network.add_tunnel(router, "saved", "r6", 100)
    network.stop_routers(*lost_routers)
    for router in lost_routers:
        shutil.rmtree(network.root / "data" / router)
    for router in network.processes:
        assert network.call_api(router, "PUT", f"/v1/drains/router/{router}")[0] == 204
    network.start_routers(*lost_routers)
    assert "copies" not in network.wait_for_redundancy().stdout
    assert [network.fetch(router, "tunnels/saved")["bandwidth_mbps"] for router in lost_routers] == [100] * 3


def test_check_names_shared_sites_and_later_runs_spread_the_copies(network):
    network.deploy(make_ring(8))
    network.add_tunnel("r0", "saved", "r1", 100)
    topology = make_sites(4, 2)
    assert "get another replica" in network.generate(topology).stdout
    output = network.run("check", "--redundant", expected_status=1).stdout
    assert "the saved requests of r0 have 2 copies in the site s0: r0, r1" in output
    assert "r0 runs with the replicas r1, r2, r3, but plan.json has" in output
    for _ in range(3):
        network.roll_out()
        network.wait_for_redundancy()
        network.generate(topology)
    assert "shared_copies" not in network.run_json("check", "--redundant")
    assert network.fetch("r0", "tunnels/saved")["bandwidth_mbps"] == 100


def test_replaced_replica_stays_replaced_after_a_rollout(network):
    topology = make_ring(6)
    network.deploy(topology)
    network.stop_routers("r1")
    output = network.run("check", "--redundant", expected_status=1).stdout
    assert "r0 has no current copy on its replica r1" in output
    command = ["router", "replace-replica", "r0", "r1", "r4"]
    assert str(network.get_generated_path("r0")) in network.run(*command, expected_status=1).stderr
    network.install("r0")
    network.run(*command)
    network.generate(topology)
    network.roll_out()
    assert network.fetch_replicas("r0") == {"r2", "r3", "r4"}


def test_router_that_was_left_out_by_mistake_keeps_its_generation_and_a_retired_one_does_not(network):
    topology = make_topology([*make_ring(5)["links"], make_link("r0", "r5")])
    network.deploy(topology)
    network.run("drain", "router", "r5")
    config_text = network.get_generated_path("r5").read_text()
    network.generate(make_ring(5))
    network.generate(topology)
    assert network.get_generated_path("r5").read_text() == config_text

    network.generate(make_ring(5))
    network.roll_out(*(f"r{index}" for index in range(5)))
    network.wait_for_redundancy()
    network.stop_routers("r5")
    shutil.rmtree(network.root / "data" / "r5")
    assert "r5 has the name of a retired router" in network.generate(topology).stderr
    network.roll_out()
    network.start_routers("r5")
    network.wait_for_redundancy()
    assert network.fetch("r5", "status")["drains"] == []


def test_router_that_was_left_out_by_mistake_keeps_its_tunnels_although_it_is_stopped(network):
    topology = make_topology([*make_ring(5)["links"], make_link("r0", "r5")])
    network.deploy(topology)
    network.add_tunnel("r5", "saved", "r1", 100)
    network.generate(make_ring(5))
    network.stop_routers("r5")
    assert "r5 does not answer" in network.generate(topology, expected_status=2).stderr
    network.processes["r5"] = subprocess.Popen([POMONAD, "--config", network.get_config_path("r5")])
    wait_until(lambda: network.generate(topology, expected_status=None).returncode == 0)
    network.roll_out()
    network.wait_for_redundancy()
    assert network.fetch("r5", "tunnels/saved")["bandwidth_mbps"] == 100


def test_repeated_generation_without_a_rollout_replaces_no_second_replica(network):
    network.deploy(make_ring(12))
    for _ in range(3):
        assert "can be spread better" in network.generate(make_sites(4, 3)).stdout
    network.roll_out()
    network.wait_for_redundancy()


def test_retirement_of_a_second_replica_before_the_rollout_of_the_first_is_refused(network):
    def make_star(leaves):
        return make_topology([make_link("r0", leaf) for leaf in leaves])

    network.deploy(make_star(["r1", "r2", "r3", "r4", "r5"]))
    assert network.fetch_replicas("r0") == {"r1", "r2", "r3"}
    network.generate(make_star(["r2", "r3", "r4", "r5"]))
    result = network.generate(make_star(["r3", "r4", "r5"]), expected_status=2)
    assert "r0 runs with the replicas r1, r2" in result.stderr


def test_hosts_that_are_given_up_without_a_rollout_count_together(network):
    topology = make_ring(4)
    network.deploy(topology)

    def move_routers(count, **options):
        return network.generate(topology, moved_routers=[f"r{index}" for index in range(count)], **options)

    move_routers(1)
    move_routers(2)
    assert "r0, r1, r2 store the saved requests of r0" in move_routers(3, expected_status=2).stderr


def test_refused_reload_fails_and_shows_in_check_and_metrics(network):
    network.deploy(make_topology([make_link("r0", "r1")]))
    network.add_tunnel("r0", "big", "r1", 8000)
    network.generate(make_topology([make_link("r0", "r1", capacity_mbps=1000)]))
    network.install("r0")
    result = network.reload_router("r0")
    assert (result.returncode, "cannot move" in result.stderr) == (1, True)
    assert "r0 has not applied its file" in network.run("check", expected_status=1).stdout
    assert "\npomona_config_last_reload_successful 0" in network.call_api("r0", "GET", "/metrics")[1]


def test_regeneration_keeps_settings_and_edits(network):
    network.generate(make_ring(), "--set", "timers.hold_time_ms=600", "--set", "limits.max_tunnels=7")
    path = network.get_generated_path("r0")
    path.write_text(path.read_text().replace('"info"', '"debug"'))
    before = tomllib.loads(path.read_text())
    network.generate(make_ring(5), "--set", "limits.max_tunnels=8")
    edited, added = (tomllib.loads(network.get_generated_path(name).read_text()) for name in ("r0", "r4"))
    assert (edited["log_level"], added["log_level"]) == ("debug", "info")
    for config in (edited, added):
        assert (config["timers"]["hold_time_ms"], config["limits"]["max_tunnels"]) == (600, 8)
        assert config["data_directory"] == str(network.root / "data" / config["name"])
        assert config["network_id"] == before["network_id"]


@pytest.mark.parametrize("arguments, message", [
    (["--data-root", "/srv/pomona"], "--accept-data-loss"),
    (["--set", "timers.hold_time=600"], "timers.hold_time: unknown key"),
    (["--set", "timers.hold_time_ms=20"], "hold_time is 20 ms"),
    (["--set", "tls_group=P256"], 'OpenSSL has no group "P256"'),
    (["--set", "log_level"], "expected KEY=VALUE"),
])
def test_refused_regeneration_changes_no_file(network, arguments, message):
    def read_files():
        return {path: path.read_bytes() for path in network.directory.rglob("*.*") if path.suffix != ".lock"}

    network.generate(make_ring())
    files = read_files()
    assert message in network.generate(make_ring(), *arguments, expected_status=2).stderr
    assert read_files() == files


def test_hosts_store_no_usable_token(network):
    network.deploy(make_ring(3))
    inventory = network.read_inventory()
    for path in network.get_config_path("r0").parent.glob("secrets/*.token"):
        assert inventory["token"] not in path.read_text()
        assert inventory["read_only_token"] not in path.read_text()
        result = network.run("--token-file", path, "status", "r1", expected_status=2)
        assert "no valid Bearer token" in result.stderr


def test_old_and_new_certificates_are_trusted_during_a_rotation(network):
    topology = make_ring(3)
    network.deploy(topology)
    secrets = network.directory / "secrets"
    old_key = (secrets / "api-r0.key").read_text()
    (secrets / "api-r0.crt").unlink()
    network.generate(topology)
    assert (secrets / "api-r0.key.1").read_text() == old_key
    network.run("status", "r0")
    network.roll_out()
    network.run("status", "r0")
    network.generate(topology, "--prune-certificates")
    network.run("status", "r0")
    assert (secrets / "trusted.pem").read_text().count("BEGIN CERTIFICATE") == 3


def test_certificates_of_the_operators_authority_are_kept(network):
    topology = make_ring(3)
    network.generate(topology)
    secrets = network.directory / "secrets"
    issue_certificate(secrets, "r0", "127.0.0.1", days=10)
    with open(secrets / "trusted.pem", "a") as trusted:
        trusted.write((secrets / "ca.crt").read_text())
    key = (secrets / "api-r0.key").read_text()
    network.generate(topology, "--prune-certificates")
    network.deploy(topology)

    expiry_unix_us = network.fetch("r0", "status")["api_certificate_expiry_unix_us"]
    assert 9 < (expiry_unix_us / 10**6 - time.time()) / 86400 < 10
    metrics = network.call_api("r0", "GET", "/metrics")[1]
    assert "\npomona_api_certificate_expiry_timestamp_seconds " in metrics

    result = network.generate(topology, addresses={"r0": "127.0.0.99"}, expected_status=2)
    assert "api-r0.crt: the certificate does not name 127.0.0.99" in result.stderr
    assert (secrets / "api-r0.key").read_text() == key


def test_check_of_a_file_names_an_expired_certificate(network):
    network.generate(make_ring(3))
    network.install("r0")
    issue_certificate(network.get_config_path("r0").parent / "secrets", "r0", "127.0.0.1", days=-1)
    result = subprocess.run([POMONAD, "--config", network.get_config_path("r0"), "--check"],
                            capture_output=True, text=True, timeout=20)
    assert result.returncode == 2
    assert "api-r0.crt: the certificate expired at" in result.stderr


def test_config_check_names_the_tunnels_of_a_router_that_moves(network):
    network.deploy(make_ring())
    for name, tail_end in [("first-hop", "r1"), ("last-hop", "r3")]:
        network.run("tunnel", "add", f"r0/{name}", "--to", tail_end, "--bandwidth", 1)
    network.run("tunnel", "add", "r0/transit", "--to", "r2", "--bandwidth", 1, "--explicit-hops", "r1")
    topology_path = network.write_topology(make_ring())
    hosts_path = network.root / "hosts.csv"
    hosts_path.write_text(hosts_path.read_text() + "spare,127.0.1.1,\n")
    network.run("config", "check", topology_path)
    hosts_path.write_text(hosts_path.read_text().replace(",r1\n", ",\n").replace("1.1,\n", "1.1,r1\n"))
    message = network.run("config", "check", topology_path, expected_status=1).stderr
    assert "another machine: r1." in message and "first-hop" in message and "transit\n" in message
    assert "last-hop" not in message
