"""Repeated runs of `config generate`: consent is counted against what runs, and no edit is lost."""
import json
import signal
import subprocess
import tomllib

import pytest

from deployed_network import make_sites
from host_faults import make_fault_environment
from lab_harness import POMONA, POMONAD, make_link, make_ring, make_topology, run_pomona, wait_until
from test_deployment import issue_certificate, run_openssl

WITH_SPUR = make_topology([*make_ring(5)["links"], make_link("r0", "r5")])


def generate_with_hosts(network, topology, hosts, *arguments, **options):
    """`hosts` are tuples (name, the last byte of the address, routers)."""
    path = network.root / "hosts.csv"
    rows = [f"{name},127.0.0.{number},{routers}\n" for name, number, routers in hosts]
    path.write_text("host,address,routers\n" + "".join(rows))
    return run_pomona("config", "generate", network.write_topology(topology), "--hosts", path,
                      "--output", network.directory, *arguments, **options)


def read_directory(network):
    return {path: path.read_bytes() for path in network.directory.rglob("*") if path.is_file()}


def read_only_config(network, router):
    [path] = network.directory.glob(f"hosts/*/{router}.toml")
    return tomllib.loads(path.read_text())


def edit_log_level(network, router):
    path = network.get_generated_path(router)
    path.write_text(path.read_text().replace('"info"', '"debug"'))


@pytest.mark.parametrize("first_number", [2, 101])
def test_other_addresses_under_the_same_host_names_need_consent(network, first_number):
    network.generate(make_ring(5))
    hosts = [(f"r{index}", first_number + index, "") for index in range(5)]
    files = read_directory(network)
    result = generate_with_hosts(network, make_ring(5), hosts, expected_status=2)
    assert "--accept-data-loss" in result.stderr
    assert read_directory(network) == files


def test_runs_count_together_while_no_router_answers(network):
    network.generate(make_ring())
    network.generate(make_ring(), moved_routers=["r0", "r1"])
    result = network.generate(make_ring(), moved_routers=["r0", "r1", "r2"], expected_status=2)
    assert "r0, r1, r2 store the saved requests" in result.stderr


def test_two_hosts_are_removed_in_two_runs_while_no_router_answers(network):
    for host_count in (6, 5, 4):
        hosts = [(f"h{index}", index + 1, "") for index in range(host_count)]
        generate_with_hosts(network, make_ring(60), hosts, "--base-port", network.base_port)


def test_removal_of_hosts_while_no_router_answers_leaves_no_three_copies_on_one(network):
    for host_count in (6, 5, 4):
        hosts = [(f"h{index}", index + 1, "") for index in range(host_count)]
        generate_with_hosts(network, make_sites(15, 4), hosts, "--base-port", network.base_port)
        routers = json.loads((network.directory / "plan.json").read_text())["routers"]
        for name, placement in routers.items():
            copy_hosts = [routers[holder]["host"] for holder in [name, *placement["replicas"]]]
            assert max(map(copy_hosts.count, copy_hosts)) <= 2, (host_count, name)


def test_three_copies_on_one_host_need_consent(network):
    def generate(host_count, *arguments, **options):
        hosts = [(f"h{index}", index + 1, "") for index in range(host_count)]
        return generate_with_hosts(network, make_ring(4), hosts, "--base-port", network.base_port, *arguments,
                                   **options)

    generate(2)
    files = read_directory(network)
    assert "on the same host h0" in generate(1, expected_status=2).stderr
    assert read_directory(network) == files
    generate(1, "--accept-data-loss")
    generate(1)


def test_replacement_that_puts_three_copies_on_one_host_needs_consent(network):
    hosts = [("h0", 1, "r0 r1 r2"), ("h1", 2, "r3 r4")]
    generate_with_hosts(network, make_ring(5), hosts, "--data-root", network.root / "data",
                        "--base-port", network.base_port)
    for path in network.directory.glob("hosts/*/*.toml"):
        network.processes[path.stem] = subprocess.Popen([POMONAD, "--config", path])
    network.wait_for_redundancy()
    [spare] = {"r1", "r2"} - network.fetch_replicas("r0")
    files = read_directory(network)
    command = ["router", "replace-replica", "r0", "r3", spare]
    assert "three copies" in network.run(*command, expected_status=2).stderr
    assert read_directory(network) == files
    network.run(*command, "--accept-data-loss")


@pytest.mark.parametrize("router_count", [7, 11, 62])
def test_no_removal_of_hosts_puts_three_copies_on_one_without_consent(network, router_count):
    for host_count in (4, 3, 2):
        hosts = [(f"h{index}", index + 1, "") for index in range(host_count)]
        result = generate_with_hosts(network, make_ring(router_count), hosts,
                                     "--base-port", network.base_port, expected_status=None)
        assert result.returncode == 0 or "--accept-data-loss" in result.stderr
        routers = json.loads((network.directory / "plan.json").read_text())["routers"]
        for name, placement in routers.items():
            copy_hosts = [routers[holder]["host"] for holder in [name, *placement["replicas"]]]
            assert max(map(copy_hosts.count, copy_hosts)) <= 2, (host_count, name)


@pytest.mark.parametrize("removed_hosts", [(5, 4), (0, 3), (2, 1)])
def test_removal_of_two_hosts_while_no_router_answers_keeps_the_copies_apart(network, removed_hosts):
    for removed_count in range(3):
        indexes = sorted(set(range(6)) - set(removed_hosts[:removed_count]))
        hosts = [(f"h{index}", index + 1, "") for index in indexes]
        generate_with_hosts(network, make_sites(15, 4), hosts, "--base-port", network.base_port)
        routers = json.loads((network.directory / "plan.json").read_text())["routers"]
        for name, placement in routers.items():
            for domain in ("host", "site"):
                domains = {routers[holder][domain] for holder in [name, *placement["replicas"]]}
                assert len(domains) == 4, (removed_count, name, domain)


@pytest.mark.parametrize("removed_host", [0, 1, 4])
def test_offline_removal_from_hosts_of_unequal_weights_keeps_the_copies_apart(network, removed_host):
    path = network.root / "hosts.csv"
    rows = [f"h{index},127.0.0.{index + 1},{weight}\n" for index, weight in enumerate([4, 1, 1, 1, 1])]
    for kept_rows in (rows, rows[:removed_host] + rows[removed_host + 1:]):
        path.write_text("host,address,weight\n" + "".join(kept_rows))
        run_pomona("config", "generate", network.write_topology(make_sites(10, 4)), "--hosts", path,
                   "--output", network.directory, "--base-port", network.base_port)
    routers = json.loads((network.directory / "plan.json").read_text())["routers"]
    for name, placement in routers.items():
        assert len({routers[holder]["host"] for holder in [name, *placement["replicas"]]}) == 4, name


def test_copies_are_spread_again_after_two_hosts_are_removed(network):
    topology = make_sites(6, 2)

    def generate(host_count):
        hosts = [(f"h{index}", index + 1, "") for index in range(host_count)]
        return generate_with_hosts(network, topology, hosts, "--data-root", network.root / "data",
                                   "--base-port", network.base_port).stdout

    def roll_out():
        network.stop_routers(*network.processes)
        for path in network.directory.glob("hosts/*/*.toml"):
            network.processes[path.stem] = subprocess.Popen([POMONAD, "--config", path])
        network.wait_for_redundancy()

    output = [generate(host_count) for host_count in (6, 5, 4)][-1]
    for _ in range(3):
        if "can be spread better" in output:
            roll_out()
            output = generate(4)
    routers = json.loads((network.directory / "plan.json").read_text())["routers"]
    for name, placement in routers.items():
        assert len({routers[holder]["host"] for holder in [name, *placement["replicas"]]}) == 4, name


def test_routers_that_restart_accept_an_offline_removal_of_a_dead_host(network):
    def generate(host_count):
        hosts = [(f"h{index}", index + 1, "") for index in range(host_count)]
        generate_with_hosts(network, make_ring(20), hosts, "--data-root", network.root / "data",
                            "--base-port", network.base_port)
        return json.loads((network.directory / "plan.json").read_text())["routers"]

    # A router that waits for a dead replica accepts its new address, but not its removal.
    before, after = generate(5), generate(4)
    for name, placement in before.items():
        assert set(after[name]["replicas"]) == set(placement["replicas"]), name


def test_passed_gate_lets_a_dead_machine_be_replaced_without_consent(network):
    network.deploy(make_ring())
    addresses = {"r1": "127.0.0.101", "r2": "127.0.0.102"}
    network.generate(make_ring(), addresses=addresses)
    network.stop_routers("r1", "r2")
    network.roll_out()
    network.start_routers("r1", "r2")
    network.wait_for_redundancy()
    network.stop_routers("r0")
    network.generate(make_ring(), addresses=addresses | {"r0": "127.0.0.100"})


@pytest.mark.parametrize("host, port_offset", [("r5", 0), ("renamed", 0), ("r5", 10)])
def test_reinstated_router_keeps_its_generation_and_its_edits(network, host, port_offset):
    network.deploy(WITH_SPUR)
    edit_log_level(network, "r5")
    network.generate(make_ring(5), "--set", "limits.max_tunnels=7")
    hosts = [(f"r{index}", index + 1, "") for index in range(5)] + [(host, 6, "r5")]
    generate_with_hosts(network, WITH_SPUR, hosts, "--base-port", network.base_port + port_offset)
    config = read_only_config(network, "r5")
    assert (config.get("generation", 0), config["log_level"]) == (0, "debug")
    assert config["limits"]["max_tunnels"] == 7


def test_refused_run_with_a_returning_router_changes_no_file(network):
    network.generate(WITH_SPUR)
    network.generate(make_ring(5))
    files = read_directory(network)
    generate_with_hosts(network, WITH_SPUR, [("r3", 4, ""), ("r4", 5, "")], expected_status=2)
    assert read_directory(network) == files


@pytest.mark.parametrize("blocked_path", ["hosts/new-r1", "hosts/new-r1/secrets"])
def test_next_run_completes_a_failed_one(network, blocked_path):
    network.generate(make_ring())
    edit_log_level(network, "r1")
    blocking_file = network.directory / blocked_path
    blocking_file.parent.mkdir(exist_ok=True)
    blocking_file.touch()
    network.generate(make_ring(), "--set", "limits.max_tunnels=7", "--data-root", "/srv/pomona",
                     "--accept-data-loss", moved_routers=["r1"], expected_status=1)
    blocking_file.unlink()
    network.generate(make_ring(), moved_routers=["r1"])
    assert read_only_config(network, "r1")["log_level"] == "debug"
    for router in ("r0", "r1", "r2", "r3"):
        config = read_only_config(network, router)
        assert (config["limits"]["max_tunnels"], config["data_directory"]) == (7, f"/srv/pomona/{router}")


@pytest.mark.parametrize("added_line, mode", [("short\n", 0o600), ("passwordpassword\n", 0o600), ("", 0o644)])
def test_invalid_network_key_reaches_no_host(network, added_line, mode):
    network.generate(make_ring())
    key_file = network.directory / "secrets" / "network.key"
    key_file.write_text(key_file.read_text() + added_line)
    key_file.chmod(mode)
    files = read_directory(network)
    assert "network.key" in network.generate(make_ring(5), expected_status=2).stderr
    assert read_directory(network) == files


def test_guessable_network_key_that_the_hosts_have_stays_valid(network):
    network.generate(make_ring())
    for key_file in network.directory.glob("**/network.key"):
        key_file.write_text("passwordpassword\n")
    network.generate(make_ring(5))
    assert {path.read_text() for path in network.directory.glob("**/network.key")} == {"passwordpassword\n"}


def test_address_is_reverted_after_a_kill_during_the_creation_of_its_certificate(network):
    network.generate(make_ring())
    (network.root / "kill_at_certificate").touch()
    network.generate(make_ring(), addresses={"r0": "127.0.0.100"}, env=make_fault_environment(network.root),
                     expected_status=-signal.SIGKILL)
    network.deploy(make_ring())


def test_renamed_hosts_keep_their_certificates(network):
    network.generate(make_ring())
    secrets = network.directory / "secrets"
    issue_certificate(secrets, "r0", "127.0.0.1", days=10)
    generate_with_hosts(network, make_ring(), [(f"h{index}", index + 1, "") for index in range(4)])
    for index in range(4):
        for suffix in ("crt", "key"):
            installed = network.directory / f"hosts/h{index}/secrets/api-h{index}.{suffix}"
            assert installed.read_text() == (secrets / f"api-r{index}.{suffix}.renamed").read_text()


def test_renamed_host_stays_trusted_before_the_rollout(network):
    network.deploy(make_ring())
    generate_with_hosts(network, make_ring(), [(f"h{index}", index + 1, "") for index in range(4)])
    network.run("status")


def test_edited_certificate_path_is_kept_with_its_file(network):
    network.generate(make_ring())
    path = network.get_generated_path("r0")
    path.write_text(path.read_text().replace("api-r0", "company"))
    (path.parent / "secrets/company.crt").touch()
    generate_with_hosts(network, make_ring(), [(f"h{index}", index + 1, "") for index in range(4)])
    assert read_only_config(network, "r0")["api"]["certificate_file"] == "secrets/company.crt"
    assert read_only_config(network, "r1")["api"]["certificate_file"] == "secrets/api-h1.crt"
    assert (network.directory / "hosts/h0/secrets/company.crt").exists()


def test_private_key_of_another_certificate_reaches_no_host(network):
    network.generate(make_ring())
    secrets = network.directory / "secrets"
    (secrets / "api-r0.key").write_text((secrets / "api-r1.key").read_text())
    files = read_directory(network)
    assert "api-r0.key" in network.generate(make_ring(), expected_status=2).stderr
    assert read_directory(network) == files


def test_moved_router_is_named_with_both_hosts(network):
    network.generate(make_ring())
    output = network.generate(make_ring(), moved_routers=["r1"]).stdout
    assert "r1 moves from r1 (127.0.0.2) to new-r1 (127.0.1.2)" in output


def test_generated_file_is_readable_under_a_private_umask(network):
    network.generate(make_ring(), umask=0o077)
    assert network.get_generated_path("r0").stat().st_mode & 0o777 == 0o644


def test_new_router_gets_no_dead_replica(network):
    network.deploy(make_ring())
    network.stop_routers("r0")
    network.generate(make_ring(5))
    assert {replica["name"] for replica in read_only_config(network, "r4")["replicas"]} == {"r1", "r2", "r3"}


def test_replacement_of_a_replica_does_not_undo_a_retirement(network):
    network.deploy(make_ring(6))
    network.generate(make_topology([make_link("r0", leaf) for leaf in ("r2", "r3", "r4", "r5")]))
    files = read_directory(network)
    result = network.run("router", "replace-replica", "r0", "r2", "r5", "--config",
                         network.get_config_path("r0"), expected_status=1)
    assert "the replica r1, which plan.json has removed" in result.stderr
    assert read_directory(network) == files


@pytest.mark.parametrize("change", ["address", "tls_group"])
def test_refused_file_reconnects_the_replica_that_it_needs(network, change):
    network.deploy(make_ring(3))
    if change == "address":
        network.generate(make_ring(4), addresses={"r2": "127.0.0.100"})
    else:
        network.generate(make_ring(4), "--set", "tls_group=P-256")
    network.stop_routers("r2")
    wait_until(lambda: not all(replica["connected"] for replica in network.fetch("r0", "status")["replicas"]))
    network.start_routers("r2", "r3")
    network.install("r0")
    assert "r2 are not connected" in network.reload_router("r0").stderr
    wait_until(lambda: network.reload_router("r0").returncode == 0)


def test_second_replacement_of_a_replica_waits_for_the_installation_of_the_first(network):
    network.deploy(make_ring(6))
    network.run("router", "replace-replica", "r0", "r1", "r4", expected_status=1)
    files = read_directory(network)
    result = network.run("router", "replace-replica", "r0", "r2", "r5", expected_status=1)
    assert "give up the replicas r1, r2 at once" in result.stderr
    assert read_directory(network) == files


def test_replacement_of_a_replica_that_cannot_write_beside_the_file_keeps_the_plan(network):
    network.deploy(make_ring(6))
    path = network.get_config_path("r0")
    (path.with_suffix(".toml.bak") / "obstacle").mkdir(parents=True)  # Permissions do not stop root.
    files = read_directory(network)
    network.run("router", "replace-replica", "r0", "r1", "r4", "--config", path, expected_status=1)
    assert read_directory(network) == files


def test_link_that_takes_the_place_of_a_removed_router_proves_no_rollout(network):
    network.deploy(make_ring(5))
    network.generate(make_ring(6))
    network.start_routers("r5")
    network.roll_out()
    network.wait_for_redundancy()
    network.generate(make_ring(5))
    network.stop_routers("r5")
    assert "r5 does not answer" in network.generate(make_ring(6), expected_status=2).stderr


def test_replica_that_fails_during_a_retirement_is_replaced_first(network):
    network.deploy(make_ring(6))
    topology = make_topology([make_link("r0", leaf) for leaf in ("r2", "r3", "r4", "r5")])
    network.generate(topology)
    planned_replicas = {replica["name"] for replica in read_only_config(network, "r0")["replicas"]}
    [new_replica] = {"r4", "r5"} - planned_replicas
    network.stop_routers("r2")
    wait_until(lambda: not all(replica["connected"] for replica in network.fetch("r0", "status")["replicas"]))
    network.install("r0")
    assert "r2 are not connected" in network.reload_router("r0").stderr
    command = ["router", "replace-replica", "r0", "r2", new_replica]
    assert "install" in network.run(*command, expected_status=1).stderr
    network.install("r0")
    network.run(*command)
    assert network.fetch_replicas("r0") == {"r1", "r3", new_replica}
    assert "retired replica r1" in network.run("check", "--redundant", expected_status=1).stdout

    network.generate(topology)
    network.roll_out("r0")
    assert "r1" not in network.fetch_replicas("r0")


def test_repeat_of_a_run_that_wrote_only_the_plan_replaces_no_second_replica(network):
    network.deploy(make_ring(12))
    files = {path: path.read_bytes() for path in network.directory.glob("hosts/*/*.toml")}
    network.generate(make_sites(4, 3))
    for path, content in files.items():
        path.write_bytes(content)
    network.generate(make_sites(4, 3))
    network.roll_out()
    network.wait_for_redundancy()


def test_pruned_certificate_of_a_renamed_host_gets_no_request(network):
    network.deploy(make_ring())
    hosts = [(f"h{index}", index + 1, "") for index in range(4)]
    generate_with_hosts(network, make_ring(), hosts)
    trusted_file = network.directory / "secrets/trusted.pem"
    trusted_text = trusted_file.read_text()
    request_count = network.fetch("r0", "status")["counters"]["api_requests"]
    (network.directory / "secrets/api-h0.crt").unlink()
    generate_with_hosts(network, make_ring(), hosts, "--prune-certificates")
    generate_with_hosts(network, make_ring(5), hosts)
    trusted_file.write_text(trusted_text)
    assert network.fetch("r0", "status")["counters"]["api_requests"] == request_count + 1


def test_completed_replacements_of_replicas_need_no_later_consent(network):
    network.deploy(make_ring(8))
    for old_replica, new_replica in [("r1", "r6"), ("r2", "r7")]:
        network.run("router", "replace-replica", "r0", old_replica, new_replica, "--config",
                    network.get_config_path("r0"))
    network.stop_routers("r0")
    network.generate(make_ring(8), addresses={"r0": "127.0.0.100"})


def test_moved_router_gets_the_certificate_of_its_new_host(network):
    network.generate(make_ring())
    path = network.get_generated_path("r0")
    path.write_text(path.read_text().replace("api-r0", "company"))
    assert "company.crt" in network.generate(make_ring(), moved_routers=["r0"]).stderr
    assert read_only_config(network, "r0")["api"]["certificate_file"] == "secrets/api-new-r0.crt"


@pytest.mark.parametrize("difference", ["secrets/network.key", "secrets/admin.token", "the link r0_r1"])
def test_gate_names_a_router_that_has_not_reloaded(network, difference):
    network.deploy(make_ring())
    if difference.startswith("secrets/"):
        with open(network.directory / difference, "a") as secret_file:
            secret_file.write("a-second-value-of-the-secret\n")
    network.generate(make_ring() if difference.startswith("secrets/") else make_ring(metric=20))
    network.roll_out("r1", "r2", "r3")
    [violation] = network.run_json("check", "--redundant", expected_status=1)["violations"]
    assert "r0 does not run" in violation["message"] and difference in violation["message"]
    network.roll_out("r0")
    network.wait_for_redundancy()


@pytest.mark.parametrize("table", ["[[links]]", "[[replicas]]"])
def test_gate_names_a_router_with_an_outdated_address_of_a_peer(network, table):
    network.deploy(make_ring())
    path = network.get_generated_path("r0")
    before, separator, after = path.read_text().partition(table)
    path.write_text(before + separator + after.replace('"127.0.0.', '"127.0.9.', 1))
    [violation] = network.run_json("check", "--redundant", expected_status=1)["violations"]
    assert "r0 does not run" in violation["message"] and "address" in violation["message"]


def issue_cross_signed_chain(secrets, day_count):
    """Give r0 a bundle that ends with ca.crt, cross-signed by old.pem. Return its leaf and the bundle."""
    issue_certificate(secrets, "r0", "127.0.0.1", days=10)
    run_openssl(secrets, "req -x509 -newkey ed25519 -nodes -subj /CN=old -keyout old.key -out old.pem")
    run_openssl(secrets, f"x509 -in ca.crt -CA old.pem -CAkey old.key -days {day_count} -out cross.pem")
    leaf = (secrets / "api-r0.crt").read_text()
    bundle = leaf + (secrets / "cross.pem").read_text()
    (secrets / "api-r0.crt").write_text(bundle)
    return leaf, bundle


@pytest.mark.parametrize("is_root_trusted", [True, False])
def test_expired_chain_certificate_is_left_out_only_if_clients_do_not_need_it(network, is_root_trusted):
    network.generate(make_ring())
    secrets = network.directory / "secrets"
    leaf, bundle = issue_cross_signed_chain(secrets, day_count=-1)
    with open(secrets / "trusted.pem", "a") as trusted_file:
        trusted_file.write((secrets / ("ca.crt" if is_root_trusted else "old.pem")).read_text())
    if is_root_trusted:
        network.deploy(make_ring())
        assert (network.directory / "hosts/r0/secrets/api-r0.crt").read_text().strip() == leaf.strip()
    else:
        assert "number 2 of the chain" in network.generate(make_ring(), expected_status=2).stderr
    assert (secrets / "api-r0.crt").read_text() == bundle


@pytest.mark.parametrize("mistyped_host", [("r7", 88, "r7"), ("r7", 8, "r77")], ids=["address", "name"])
def test_correcting_one_of_several_new_routers_needs_no_consent(network, mistyped_host):
    network.deploy(make_ring())
    hosts = [(f"r{index}", index + 1, f"r{index}") for index in range(8)]
    for rows in ([*hosts[:7], mistyped_host], hosts):
        links = [*make_ring()["links"], *(make_link("r0", router) for _, _, router in rows[4:])]
        generate_with_hosts(network, make_topology(links), rows)


@pytest.mark.parametrize("setting, difference", [
    ("log_level=info", "secrets/api-r0.crt"), ("tls_group=P-256", "tls_group"),
    ("timers.hold_time_ms=900", "[timers]"), ("limits.max_tunnels=7", "[limits]")])
def test_gate_compares_the_certificate_and_the_settings(network, setting, difference):
    network.deploy(make_ring())
    if difference.endswith(".crt"):
        secrets = network.directory / "secrets"
        issue_certificate(secrets, "r0", "127.0.0.1", days=10)
    network.generate(make_ring(), "--set", setting)
    output = network.run("check", "--redundant", expected_status=1).stdout
    assert "r0 does not run" in output and difference in output


def test_edited_key_path_is_kept_until_the_router_gets_another_certificate(network):
    network.generate(make_ring())
    path = network.get_generated_path("r0")
    path.write_text(path.read_text().replace("secrets/api-r0.key", "/etc/ssl/private/pomona.key"))
    network.generate(make_ring())
    assert read_only_config(network, "r0")["api"]["private_key_file"] == "/etc/ssl/private/pomona.key"
    assert "pomona.key" in network.generate(make_ring(), moved_routers=["r0"]).stderr
    assert read_only_config(network, "r0")["api"]["private_key_file"] == "secrets/api-new-r0.key"


def test_repeated_host_rename_uses_the_renamed_certificate(network):
    network.generate(make_ring())
    hosts = [(f"h{index}", index + 1, "") for index in range(4)]
    inventory_path = network.directory / "inventory.json"
    inventory_path.unlink()
    inventory_path.mkdir()
    generate_with_hosts(network, make_ring(), hosts, expected_status=1)
    generate_with_hosts(network, make_ring(), hosts, expected_status=1)
    inventory_path.rmdir()
    generate_with_hosts(network, make_ring(), hosts)
    assert read_only_config(network, "r0")["api"]["certificate_file"] == "secrets/api-h0.crt"


def test_cross_signature_does_not_hide_a_root_that_is_trusted_later(network):
    network.generate(make_ring())
    secrets = network.directory / "secrets"
    issue_cross_signed_chain(secrets, day_count=10)
    network.generate(make_ring())
    with open(secrets / "trusted.pem", "a") as trusted_file:
        trusted_file.write((secrets / "ca.crt").read_text())
    network.deploy(make_ring())


def test_follower_trusts_a_rotated_certificate(network):
    network.deploy(make_ring())
    output_path = network.root / "follower.log"
    command = [POMONA, "--inventory", network.directory / "inventory.json", "events", "r0", "--follow",
               "--after", "0"]
    with open(output_path, "w") as output, subprocess.Popen(command, stdout=output, stderr=output) as process:
        try:
            wait_until(lambda: "adjacency" in output_path.read_text())
            network.stop_routers("r0")
            (network.directory / "secrets/api-r0.crt").unlink()
            network.generate(make_ring())
            network.install("r0")
            network.start_routers("r0")
            wait_until(lambda: "following r0 again" in output_path.read_text())
        finally:
            process.kill()


def test_gate_compares_certificates_that_expire_together(network):
    network.generate(make_ring())
    secrets = network.directory / "secrets"
    leaf, bundle = issue_cross_signed_chain(secrets, day_count=5)
    with open(secrets / "trusted.pem", "a") as trusted_file:
        trusted_file.write((secrets / "ca.crt").read_text())
    network.deploy(make_ring())
    issue_certificate(secrets, "r0", "127.0.0.1", days=10)
    (secrets / "api-r0.crt").write_text(bundle.replace(leaf, (secrets / "api-r0.crt").read_text()))
    network.generate(make_ring())
    assert "secrets/api-r0.crt differs" in network.run("check", "--redundant", expected_status=1).stdout
    network.roll_out("r0")
    network.wait_for_redundancy()
