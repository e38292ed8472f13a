"""pomonad by itself: its command line, its link listener, signals and reloads."""

import fcntl
import hashlib
import json
import os
import signal
import socket
import struct
import subprocess
import threading
import time
import tomllib
from pathlib import Path

import pytest

from host_faults import make_fault_environment, make_openssl_environment
from lab_harness import POMONAD, run_pomona, wait_until
from standalone_router import ADMIN_TOKEN, NETWORK_KEY, StandaloneRouter

pytestmark = pytest.mark.sanitized

NEW_SECRET = "new-secret-0123456789"
HOLD_TIME_S = 0.8
MAX_LEASE_GRACE_S = 9


@pytest.fixture
def create_router(tmp_path, reserve_ports):
    base_port = reserve_ports()
    routers = []

    def create(name, links):
        routers.append(StandaloneRouter(tmp_path, base_port, name, links))
        return routers[-1]

    yield create
    for router in routers:
        router.stop()


@pytest.fixture
def pair(create_router):
    """Routers b and c, adjacent over b-c. Link a-b has no router behind it, so a test can dial it."""
    b = create_router("b", {"b-c": "c", "a-b": "a"})
    c = create_router("c", {"b-c": "b"})
    b.start()
    c.start()
    wait_until(lambda: b.is_link_up("b-c") and c.is_link_up("b-c"))
    return b, c


def assert_undisturbed(*routers):
    for router in routers:
        assert router.is_link_up("b-c")
        assert 'event=adjacency_down message="link b-c:' not in router.read_log()


def reload_router(router):
    return router.call("POST", "/v1/reload")


def send_as_router_a(router, content):
    """Dials link a-b as docs/protocol/transport.md describes. Returns once the router has closed it."""
    key_id = hashlib.sha256(f"pomona id {NETWORK_KEY}".encode()).hexdigest()[:16]
    key = hashlib.sha256(f"pomona key {NETWORK_KEY}".encode()).hexdigest()
    command = ["openssl", "s_client", "-quiet", "-tls1_3", "-connect", "{}:{}".format(*router.link_address),
               "-ciphersuites", "TLS_AES_128_GCM_SHA256", "-psk", key,
               "-psk_identity", f"pomona/1 {key_id} a b a-b"]
    return subprocess.run(command, input=content, capture_output=True, timeout=20).stdout


def test_a_file_without_replicas_restores_tunnels_but_refuses_writes(pair):
    b, c = pair
    tunnel = {"tail_end": "c", "bandwidth_mbps": 10}
    assert b.call("PUT", "/v1/tunnels/saved", tunnel)[0] == 201
    b.stop()
    b.edit_config("replicas = []", "# No replicas.")
    assert "replicas = []" in b.run_to_completion("--check").stderr
    b.start()
    wait_until(lambda: b.call("GET", "/v1/tunnels/saved")[1].get("state") == "up")
    for call in [("PUT", "/v1/tunnels/new", tunnel), ("DELETE", "/v1/tunnels/saved"),
                 ("PUT", "/v1/drains/link/b-c")]:
        status, body = b.call(*call)
        assert status == 503 and "replicas = []" in body["error"]["message"], call

    replica = '[[replicas]]\nname = "c"\naddress = "{}:{}"'.format(*c.link_address)
    b.edit_config("# No replicas.", replica)
    assert reload_router(b)[0] == 204
    assert b.call("PUT", "/v1/tunnels/new", tunnel)[0] == 201
    b.edit_config(replica, "")
    assert reload_router(b)[0] == 409


def test_export_includes_a_router_whose_file_has_no_replicas(pair, tmp_path):
    b, _ = pair
    assert b.call("PUT", "/v1/tunnels/saved", {"tail_end": "c", "bandwidth_mbps": 10})[0] == 201
    assert b.call("PUT", "/v1/drains/router/b")[0] == 204
    b.stop()
    b.edit_config("replicas = []", "# No replicas.")
    b.start()
    wait_until(lambda: b.call("GET", "/v1/tunnels/saved")[0] == 200)
    entries = [{"name": name, "api": "http://{}:{}".format(*router.api_address)}
               for name, router in zip("bc", pair)]
    b.write_secrets("inventory.json", json.dumps({"token": ADMIN_TOKEN, "routers": entries}))
    # No router a exists, so the backup is partial.
    result = run_pomona("--inventory", b.directory / "inventory.json", "--json", "export", "--partial",
                        tmp_path / "backup", expected_status=None)
    summary = json.loads(result.stdout)
    assert (summary["tunnels"], summary["drains"]) == (1, 1), result.stderr
    assert "refuses writes" not in result.stdout + result.stderr


def test_check_accepts_a_valid_file_and_creates_nothing(create_router):
    router = create_router("a", {"a-b": "b"})
    assert router.run_to_completion("--check").returncode == 0
    assert not (router.directory / "data").exists()


@pytest.mark.parametrize("old_text, new_text, message", [
    ("capacity_mbps", "capacity", "router.toml:14: links[0].capacity: unknown key"),
    ("[api]", "[api", "router.toml:7: "),
    ("[api]", "tls_group = 'none'\n[api]", "tls_group: OpenSSL has no group"),
    ("[api]", "[timers]\nhold_time_ms = 5000\n[api]", "hold_time"),
    ('"network.key"', '"absent.key"', "absent.key: No such file"),
    pytest.param("[api]", "a." * 200_000 + "a = 1\n[api]", "router.toml:7: a key", id="deep_key"),
    pytest.param("[api]", "[" + '",#".' * 200_000 + "a]\n[api]", "router.toml:7: a key", id="deep_table"),
])
def test_an_invalid_file_gives_status_2_and_names_the_cause(create_router, old_text, new_text, message):
    router = create_router("a", {"a-b": "b"})
    router.edit_config(old_text, new_text)
    for arguments in (["--check"], []):
        result = router.run_to_completion(*arguments)
        assert result.returncode == 2
        assert message in result.stderr


def test_a_readable_secret_file_is_refused(create_router):
    router = create_router("a", {})
    (router.directory / "admin.token").chmod(0o644)
    assert "mode 0644 is wider than 0600" in router.run_to_completion().stderr


def test_a_second_process_on_the_same_data_directory_fails(pair):
    assert pair[0].run_to_completion().returncode == 1
    assert_undisturbed(*pair)


def test_the_service_manager_is_told_of_readiness(create_router):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(f"\0pomona-test-{os.getpid()}")
        manager.settimeout(20)
        create_router("a", {}).start(os.environ | {"NOTIFY_SOCKET": f"@pomona-test-{os.getpid()}"})
        assert manager.recv(100) == b"READY=1"


@pytest.mark.parametrize("setting",
                         ["MaxProtocol = TLSv1.2", "Protocol = -TLSv1.3", "CipherString = ALL:@SECLEVEL=3"])
def test_links_come_up_whatever_the_tls_versions_of_the_host(create_router, tmp_path, setting):
    a, b = create_router("a", {"a-b": "b"}), create_router("b", {"a-b": "a"})
    for router in (a, b):
        router.start(make_openssl_environment(tmp_path, setting))
    wait_until(lambda: a.is_link_up("a-b") and b.is_link_up("a-b"))


def test_check_names_a_security_level_that_forbids_links(create_router, tmp_path):
    environment = make_openssl_environment(tmp_path, "CipherString = ALL:@SECLEVEL=4")
    result = create_router("a", {"a-b": "b"}).run_to_completion("--check", environment=environment)
    assert (result.returncode, "openssl.cnf, security level 4" in result.stderr) == (2, True)


def test_a_wrong_key_forms_no_adjacency_and_no_secret_is_logged(create_router):
    a, b = create_router("a", {"a-b": "b"}), create_router("b", {"a-b": "a"})
    a.write_secrets("network.key", NEW_SECRET)
    a.start()
    b.start()
    wait_until(lambda: "a uses a network key that this router does not list" in b.read_log())
    for router in (a, b):
        assert not router.is_link_up("a-b")
        assert not any(secret in router.read_log() for secret in (NEW_SECRET, NETWORK_KEY, ADMIN_TOKEN))


def test_plain_text_on_the_link_port_is_refused(pair):
    with socket.create_connection(pair[0].link_address) as client:
        client.sendall(b"GET / HTTP/1.1\r\n\r\n")
        wait_until(lambda: "event=connection_refused" in pair[0].read_log())
    assert_undisturbed(*pair)


@pytest.mark.parametrize("content, message", [
    (struct.pack("!I", 3) + b"\xff\xff\xff", "a frame does not decode"),
    (struct.pack("!I", 2**20 + 1), "a frame has 1048577 bytes, and the limit is 1048576"),
])
def test_a_malformed_frame_closes_only_its_own_connection(pair, content, message):
    send_as_router_a(pair[0], content)
    wait_until(lambda: message in pair[0].read_log())
    assert not pair[0].is_link_up("a-b")
    assert_undisturbed(*pair)


def test_keys_and_tokens_rotate_with_no_adjacency_lost(pair):
    b, c = pair
    for values in ([NEW_SECRET, NETWORK_KEY], [NEW_SECRET]):
        for router in pair:
            router.write_secrets("network.key", *values)
            assert reload_router(router)[0] < 300
    b.write_secrets("admin.token", NEW_SECRET, ADMIN_TOKEN)
    reload_router(b)
    assert b.call("GET", "/v1/status", token=NEW_SECRET)[0] == 200
    assert_undisturbed(b, c)

    assert send_as_router_a(b, b"") == b""  # An accepted dialer would receive a hello.
    c.stop()
    c.start()
    wait_until(lambda: c.is_link_up("b-c"))
    b.write_secrets("admin.token", NEW_SECRET)
    reload_router(b)
    assert b.call("GET", "/v1/status")[0] == 401


def test_sighup_adds_and_removes_a_link_and_keeps_the_others(pair):
    b, c = pair
    for links in (["b-c", "b-c.2"], ["b-c"]):
        for router, neighbor in ((b, "c"), (c, "b")):
            router.write_config(dict.fromkeys(links, neighbor))
            router.process.send_signal(signal.SIGHUP)
        expected_states = dict.fromkeys(links, "up")
        wait_until(lambda: all({name: link["state"] for name, link in router.get_links().items()}
                               == expected_states for router in pair))
    assert_undisturbed(b, c)


@pytest.mark.parametrize("old_text, new_text, message", [
    ("emulation = true", "emulation = 1", "expected true or false"),
    ('"data"', '"other"', "data_directory changed, which needs a restart"),
])
def test_a_refused_reload_is_reported_and_changes_only_the_secrets(pair, old_text, new_text, message):
    b = pair[0]
    b.edit_config("capacity_mbps = 1000", "capacity_mbps = 2000")
    b.edit_config(old_text, new_text)
    b.write_secrets("admin.token", NEW_SECRET)
    status, body = reload_router(b)
    assert status == 400
    assert message in body["error"]["message"]
    assert b.call("GET", "/v1/status")[0] == 401
    assert message in b.call("GET", "/v1/status", token=NEW_SECRET)[1]["configuration_error"]

    b.write_secrets("admin.token", ADMIN_TOKEN)
    result = b.run_reload_command()
    assert result.returncode == 1
    assert message in result.stderr
    assert b.get_links()["b-c"]["capacity_mbps"] == 1000

    b.edit_config(new_text, old_text)
    assert b.run_reload_command().returncode == 0
    assert b.call("GET", "/v1/status")[1]["configuration_error"] == ""
    assert b.get_links()["b-c"]["capacity_mbps"] == 2000
    assert_undisturbed(*pair)


def crash_and_restart(router):
    router.process.kill()
    router.process.wait()
    router.start()


@pytest.mark.parametrize("refused_value", ["100", "= 100"])
def test_a_restart_does_not_apply_a_refused_file(pair, refused_value):
    b = pair[0]
    wait_until(lambda: b.call("PUT", "/v1/tunnels/t", {"tail_end": "c", "bandwidth_mbps": 500})[0] == 201)
    b.edit_config("capacity_mbps = 1000", f"capacity_mbps = {refused_value}")
    assert b.run_reload_command().returncode == 1
    cause = b.call("GET", "/v1/status")[1]["configuration_error"]

    for _ in range(2):
        crash_and_restart(b)
        assert b.call("GET", "/v1/status")[1]["configuration_error"] == cause
        wait_until(lambda: b.call("GET", "/v1/tunnels/t")[1].get("state") == "up")

    b.edit_config(f"capacity_mbps = {refused_value}", "capacity_mbps = 600")
    crash_and_restart(b)
    assert b.call("GET", "/v1/status")[1]["configuration_error"] == ""
    assert b.get_links()["b-c"]["capacity_mbps"] == 600
    assert not (b.directory / "data" / "refused-reload.toml").exists()


def get_configuration_error(router):
    return router.call("GET", "/v1/status")[1]["configuration_error"]


def restart_with_faults(router):
    router.stop()
    router.start(make_fault_environment(router.directory))


def lower_capacity_below_tunnel(router):
    request = {"tail_end": "c", "bandwidth_mbps": 500}
    wait_until(lambda: router.call("PUT", "/v1/tunnels/t", request)[0] in (200, 201))
    router.edit_config("capacity_mbps = 1000", "capacity_mbps = 100")


def assert_restart_keeps_capacity(router):
    crash_and_restart(router)
    assert get_configuration_error(router)
    assert router.get_links()["b-c"]["capacity_mbps"] == 1000


def test_a_restart_does_not_use_a_missing_secret_of_a_refused_file(pair):
    b = pair[0]
    b.edit_config("network.key", "absent.key")
    assert "absent.key" in b.run_reload_command().stderr
    crash_and_restart(b)
    assert "absent.key" in get_configuration_error(b)


def test_refused_file_has_the_address_of_a_link_that_is_down(pair):
    b = pair[0]
    lower_capacity_below_tunnel(b)
    for name in "ac":
        prefix = f'neighbor = "{name}"\naddress = "'
        b.edit_config(prefix + "127.0.0.1", prefix + "127.0.0.9")
    assert reload_router(b)[0] == 409
    record = tomllib.loads((b.directory / "data" / "refused-reload.toml").read_text())
    links = tomllib.loads(record["accepted"])["links"]
    hosts = {link["name"]: link["address"].split(":")[0] for link in links}
    assert hosts == {"a-b": "127.0.0.9", "b-c": "127.0.0.1"}


def test_tls_group_of_a_refused_file_does_not_replace_the_kept_one(pair):
    b = pair[0]
    lower_capacity_below_tunnel(b)
    b.edit_config("emulation = true", 'emulation = true\ntls_group = "P-256"')
    assert reload_router(b)[0] == 409
    assert_restart_keeps_capacity(b)
    wait_until(lambda: b.is_link_up("b-c"))


def test_a_refusal_outlasts_a_later_failed_reload(pair):
    b = pair[0]
    lower_capacity_below_tunnel(b)
    assert reload_router(b)[0] == 409
    for _ in range(2):
        (b.directory / "network.key").chmod(0o644)
        assert reload_router(b)[0] == 400
        (b.directory / "network.key").chmod(0o600)
        assert_restart_keeps_capacity(b)


@pytest.mark.parametrize("fault", ["full_disk", "stalled_disk"])
def test_a_refusal_during_a_disk_fault_outlasts_a_crash(pair, fault):
    b = pair[0]
    restart_with_faults(b)
    lower_capacity_below_tunnel(b)
    (b.directory / fault).touch()
    assert reload_router(b)[0] == 409
    assert_restart_keeps_capacity(b)


def test_a_refusal_is_recorded_with_its_cause_once_space_returns(pair):
    b = pair[0]
    restart_with_faults(b)
    lower_capacity_below_tunnel(b)
    (b.directory / "full_disk").touch()
    cause = reload_router(b)[1]["error"]["message"]
    (b.directory / "full_disk").unlink()
    wait_until(lambda: cause in (b.directory / "data" / "refused-reload.toml").read_text())


@pytest.mark.parametrize("adds_replica", [False, True])
def test_a_crash_before_the_verdict_does_not_apply_the_file(pair, adds_replica):
    b, c = pair
    lower_capacity_below_tunnel(b)
    if adds_replica:
        b.edit_config("replicas = []", '[[replicas]]\nname = "c"\naddress = "{}:{}"'.format(*c.link_address))
    b.process.send_signal(signal.SIGHUP)
    wait_until((b.directory / "data" / "refused-reload.toml").exists)
    assert_restart_keeps_capacity(b)
    assert "did not accept the last reload" in get_configuration_error(b)


def test_the_records_of_a_reload_are_synced(pair):
    b = pair[0]
    restart_with_faults(b)
    (b.directory / "trace_syncs").touch()
    assert reload_router(b)[0] == 204
    assert "refused-reload.spare\n" in b.read_log()

    lower_capacity_below_tunnel(b)
    b.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "refused-reload.toml\n" in b.read_log())
    log = b.read_log()
    assert "reload_failed" not in log[:log.index("refused-reload.toml\n")]


def test_a_stalled_disk_blocks_no_reload(pair):
    b = pair[0]
    restart_with_faults(b)
    (b.directory / "stalled_disk").touch()
    b.edit_config("emulation = true", "emulation = 1")
    assert reload_router(b)[0] == 400
    b.edit_config("emulation = 1", "emulation = true")
    b.edit_config("capacity_mbps = 1000", "capacity_mbps = 2000")
    b.write_secrets("admin.token", NEW_SECRET)
    assert reload_router(b)[0] == 204
    assert b.call("GET", "/v1/status")[0] == 401

    b.write_secrets("admin.token", ADMIN_TOKEN)
    crash_and_restart(b)
    assert b.get_links()["b-c"]["capacity_mbps"] == 2000


def test_an_unreadable_key_does_not_keep_a_revoked_token_valid(pair):
    b = pair[0]
    (b.directory / "network.key").chmod(0o644)
    b.write_secrets("admin.token", NEW_SECRET)
    assert reload_router(b)[0] == 400
    assert b.call("GET", "/v1/status")[0] == 401
    assert pair[1].is_link_up("b-c")


def test_a_token_in_both_files_does_not_keep_a_revoked_token_valid(pair):
    b = pair[0]
    b.edit_config("[api]", '[api]\nread_only_token_file = "read-only.token"')
    b.write_secrets("admin.token", NEW_SECRET, "repeated-0123456789")
    b.write_secrets("read-only.token", "repeated-0123456789")
    assert reload_router(b)[0] == 400
    statuses = [b.call("POST", "/v1/reoptimize", token=token)[0]
                for token in (ADMIN_TOKEN, "repeated-0123456789", NEW_SECRET)]
    assert statuses == [401, 403, 204]


def test_a_refusal_does_not_block_a_new_listen_address(pair):
    b = pair[0]
    lower_capacity_below_tunnel(b)
    assert reload_router(b)[0] == 409
    assert b.call("DELETE", "/v1/tunnels/t")[0] == 204
    b.edit_config(f":{b.link_address[1]}", f":{b.base_port + 10}")
    assert_restart_keeps_capacity(b)
    assert reload_router(b)[0] == 204


def test_a_reload_command_ignores_the_verdict_of_another_process(create_router):
    router = create_router("a", {})
    router.start()
    router.edit_config("emulation = true", "emulation = 1")
    router.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: "(stopped)" in Path(f"/proc/{router.process.pid}/status").read_text())
    command = subprocess.Popen([POMONAD, "--reload", str(router.process.pid)])
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sender:
        wait_until(lambda: sender.connect_ex(f"\0pomonad-reload-{command.pid}") == 0)
        sender.send(b"")
    router.process.send_signal(signal.SIGCONT)
    assert command.wait(timeout=60) == 1


def test_a_reload_resolves_no_host_name(pair):
    b, c = pair
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=b.test",
                    "-keyout", "api.key", "-out", "api.pem"], cwd=b.directory, check=True)
    b.edit_config('[api]\nlisten = "127.0.0.1',
                  '[api]\ncertificate_file = "api.pem"\nprivate_key_file = "api.key"\nlisten = "b.test')
    restart_with_faults(b)
    wait_until(lambda: c.is_link_up("b-c"))
    (b.directory / "silent_dns").touch()
    result = b.run_reload_command()
    (b.directory / "silent_dns").unlink()
    assert result.returncode == 0, result.stderr


def test_reload_commands_whose_signals_merge_each_get_a_verdict(create_router):
    router = create_router("a", {})
    router.start()
    router.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: "(stopped)" in Path(f"/proc/{router.process.pid}/status").read_text())
    commands = [subprocess.Popen([POMONAD, "--reload", str(router.process.pid)]) for _ in range(3)]
    wait_until(lambda: all(f"@pomonad-reload-{command.pid}\n" in Path("/proc/net/unix").read_text("latin-1")
                           for command in commands))
    router.process.send_signal(signal.SIGCONT)
    assert [command.wait(timeout=60) for command in commands] == [0, 0, 0]


def test_a_reload_command_in_another_network_namespace_gets_the_verdict(create_router):
    if subprocess.run(["unshare", "--net", "true"]).returncode != 0:
        pytest.skip("creating a network namespace needs root")
    router = create_router("a", {})
    router.start()
    command = ["unshare", "--net", POMONAD, "--reload", str(router.process.pid)]
    assert subprocess.run(command, timeout=60).returncode == 0


def test_sigterm_ends_a_router_whose_log_is_stalled(create_router):
    router = create_router("a", {})
    reader, writer = os.pipe()
    with open(reader), open(writer, "wb", buffering=0) as log:
        log.write(b"x" * fcntl.fcntl(log, fcntl.F_GETPIPE_SZ))
        process = subprocess.Popen([POMONAD, "--config", router.config_file], stderr=log)
        try:
            wait_until((router.directory / "data").exists)
            process.terminate()
            assert process.wait(timeout=20) == 0
        finally:
            process.kill()


def test_a_restart_applies_a_change_that_needs_one(pair):
    b = pair[0]
    b.edit_config(f":{b.api_address[1]}", f":{b.base_port + 10}")
    assert "needs a restart" in b.run_reload_command().stderr
    crash_and_restart(b)
    b.api_address = (b.api_address[0], b.base_port + 10)
    assert b.call("GET", "/v1/status")[1]["configuration_error"] == ""


def test_a_reload_applies_the_declared_load_and_cut(pair):
    b = pair[0]
    b.edit_config("capacity_mbps = 1000", "capacity_mbps = 1000\nload_mbps = 70\nemulated_state = 'signal'")
    reload_router(b)
    link = b.get_links()["b-c"]
    assert (link["state"], link["load_mbps"]) == ("down", 70)


def test_a_resumed_router_does_not_trust_buffered_keepalives(pair):
    """The pause outlasts every extension of a lease, so b's lag before it cannot keep the link up."""
    b, c = pair
    b.process.send_signal(signal.SIGSTOP)
    time.sleep(0.5 * HOLD_TIME_S)
    c.process.send_signal(signal.SIGSTOP)  # Its keepalives wait in b's socket, and it sends no close.
    time.sleep(2 * HOLD_TIME_S + MAX_LEASE_GRACE_S)
    b.process.send_signal(signal.SIGCONT)
    assert not b.is_link_up("b-c")


def test_a_flood_of_api_requests_drops_no_adjacency(pair):
    request = f"GET /metrics HTTP/1.1\r\nHost: b\r\nAuthorization: Bearer {ADMIN_TOKEN}\r\n\r\n".encode()
    deadline = time.monotonic() + 3 * HOLD_TIME_S
    received_sizes = []

    def send_requests():
        with socket.create_connection(pair[0].api_address) as client:
            client.sendall(request * 1000)
            while time.monotonic() < deadline:
                client.sendall(request)
                received_sizes.append(len(client.recv(1 << 20)))

    threads = [threading.Thread(target=send_requests) for _ in range(100)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert min(received_sizes) > 0
    assert_undisturbed(*pair)
