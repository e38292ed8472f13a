"""A router's API under a host name, with a certificate that the operator replaces."""
import contextlib
import http.server
import json
import socket
import ssl
import subprocess
import threading
import time

import pytest

from dashboard_browser import serve_dashboard
from host_faults import make_fault_environment, make_openssl_environment
from lab_harness import run_pomona, wait_until
from standalone_router import ADMIN_TOKEN, StandaloneRouter
from test_dashboard import send_request


def issue_certificate(directory, day_count):
    """Return a self-signed certificate for api.key, and add it to trusted.pem."""
    (directory / "extensions.cnf").write_text("subjectAltName=DNS:localhost,DNS:*.pomona.test")
    command = ["openssl", "x509", "-new", "-key", "api.key", "-subj", f"/CN=days{day_count}", "-days",
               str(day_count), "-extfile", "extensions.cnf"]
    certificate = subprocess.check_output(command, cwd=directory, text=True)
    with open(directory / "trusted.pem", "a") as trusted_file:
        trusted_file.write(certificate)
    return certificate


def generate_key(router):
    subprocess.run(["openssl", "genpkey", "-algorithm", "ed25519", "-out", router.directory / "api.key"],
                   check=True)


@pytest.fixture
def router(tmp_path, reserve_ports):
    router = StandaloneRouter(tmp_path, reserve_ports(), "a", {})
    generate_key(router)
    (router.directory / "api.pem").write_text(issue_certificate(router.directory, 365))
    router.edit_config("[api]", '[api]\ncertificate_file = "api.pem"\nprivate_key_file = "api.key"')
    router.start()
    yield router
    router.stop()


def run_status(router, hosts=("localhost",), port=None, token=ADMIN_TOKEN, **options):
    """Run `pomona status` with an inventory that has one entry for each of `hosts`."""
    entries = [{"name": f"a{index or ''}", "api": f"https://{host}:{port or router.api_address[1]}"}
               for index, host in enumerate(hosts)]
    inventory = {"token": token, "ca_file": "trusted.pem", "routers": entries}
    router.write_secrets("inventory.json", json.dumps(inventory))
    return run_pomona("--inventory", router.directory / "inventory.json", "--json", "status", **options)


def test_a_reload_keeps_a_valid_certificate_against_an_expired_one(router):
    (router.directory / "api.pem").write_text(issue_certificate(router.directory, -1))
    router.write_secrets("admin.token", "new-token-0123456789")
    result = router.run_reload_command()
    assert (result.returncode, "api.pem: the certificate expired" in result.stderr) == (1, True)
    run_status(router, token="new-token-0123456789")
    assert "token" in run_status(router, expected_status=1).stdout

    (router.directory / "api.pem").write_text(issue_certificate(router.directory, 30))
    assert router.run_reload_command().returncode == 0
    run_status(router, token="new-token-0123456789")


def test_a_mismatched_key_does_not_keep_a_revoked_token_valid(router):
    generate_key(router)
    router.write_secrets("admin.token", "new-token-0123456789")
    assert router.run_reload_command().returncode == 1
    run_status(router, token="new-token-0123456789")
    run_status(router, expected_status=1)


def test_a_running_dashboard_trusts_a_rotated_certificate(router, reserve_ports):
    run_status(router)
    inventory_path = router.directory / "inventory.json"
    with serve_dashboard("--inventory", inventory_path, "--port", reserve_ports()) as address:
        (router.directory / "api.pem").write_text(issue_certificate(router.directory, 30))
        assert router.run_reload_command().returncode == 0
        assert "status" in json.loads(send_request(address, "/api/network")[1])["routers"][0]


def test_check_names_an_expired_certificate_later_in_the_chain(router):
    with open(router.directory / "api.pem", "a") as chain_file:
        chain_file.write(issue_certificate(router.directory, -1))
    result = router.run_to_completion("--check")
    assert (result.returncode, "api.pem: the certificate expired" in result.stderr) == (0, True)
    assert "number 2 of the chain" in result.stderr
    assert router.run_reload_command().returncode == 0
    [status] = json.loads(run_status(router).stdout)["routers"]
    assert status["api_certificate_expiry_unix_us"] < time.time() * 1e6
    wait_until(lambda: "number 2 of the chain" in router.read_log())

    (router.directory / "api.pem").write_text(issue_certificate(router.directory, -1))
    assert router.run_to_completion("--check").returncode == 2
    assert router.run_reload_command().returncode == 1
    run_status(router)


@pytest.mark.parametrize("host_count", [1, 30])
def test_slow_lookups_do_not_add_up_to_a_timeout(router, host_count):
    (router.directory / "slow_dns").touch()
    hosts = [f"h{index % host_count}.pomona.test" for index in range(30)]
    result = run_status(router, hosts, env=make_fault_environment(router.directory), expected_status=1)
    assert result.stdout.count("the router a answers at its address") == 29


@pytest.mark.parametrize("host, expected_name", [("localhost", "localhost"), ("127.0.0.1", None)])
def test_the_client_sends_a_host_name_but_no_address_as_sni(router, host, expected_name):
    names = []
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(router.directory / "api.pem", router.directory / "api.key")
    context.sni_callback = lambda connection, name, context: names.append(name)
    with http.server.HTTPServer(("127.0.0.1", 0), http.server.BaseHTTPRequestHandler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        run_status(router, [host], server.server_port, expected_status=1)
        server.shutdown()
    assert set(names) == {expected_name}


HOST_TLS_SETTINGS = [("MinProtocol = TLSv1.2", True), ("MinProtocol = TLSv1.3", False),
                     ("Protocol = -TLSv1.2", False), ("CipherString = ECDHE+AES256", False),
                     ("CipherString = DHE", False)]


def make_tls_1_2_context(protocol):
    context = ssl.SSLContext(protocol)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.set_ciphers("ECDHE+AESGCM:!AES256")
    return context


@pytest.mark.parametrize("setting, is_permitted", HOST_TLS_SETTINGS)
def test_the_api_accepts_no_tls_that_its_host_forbids(router, setting, is_permitted):
    router.stop()
    router.start(make_openssl_environment(router.directory, setting))
    run_status(router)
    context = make_tls_1_2_context(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(router.directory / "trusted.pem")
    with contextlib.nullcontext() if is_permitted else pytest.raises(ssl.SSLError):
        context.wrap_socket(socket.create_connection(router.api_address), server_hostname="localhost").close()


@pytest.mark.parametrize("setting, is_usable", [
    ("MaxProtocol = TLSv1.2", True),
    ("CipherString = AES128-SHA", True),
    ("Groups = P-384", True),
    ("MaxProtocol = TLSv1.2\nCipherString = AES128-SHA", False),
    ("MaxProtocol = TLSv1.2\nCipherString = ECDHE-RSA-AES128-GCM-SHA256", False),  # The key is Ed25519.
    ("Protocol = -TLSv1.2, -TLSv1.3", False),
])
def test_check_names_host_tls_settings_that_make_the_api_unusable(router, setting, is_usable):
    environment = make_openssl_environment(router.directory, setting)
    result = router.run_to_completion("--check", environment=environment)
    assert (result.returncode, "CipherString" in result.stderr) == ((0, False) if is_usable else (2, True))
    router.stop()
    router.start(environment)
    run_status(router, expected_status=0 if is_usable else 1)


@pytest.mark.parametrize("setting, is_permitted", HOST_TLS_SETTINGS)
def test_the_client_uses_no_tls_that_its_host_forbids(router, setting, is_permitted):
    request_paths = []

    class RecordingHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            request_paths.append(self.path)
            self.send_error(404)

    context = make_tls_1_2_context(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(router.directory / "api.pem", router.directory / "api.key")
    with http.server.HTTPServer(("127.0.0.1", 0), RecordingHandler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        run_status(router, port=server.server_port, expected_status=1,
                   env=make_openssl_environment(router.directory, setting))
        server.shutdown()
    assert bool(request_paths) == is_permitted
