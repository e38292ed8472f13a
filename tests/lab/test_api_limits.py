"""Tokens, TLS, limits and misbehaving clients of the HTTP API, on real routers."""
import contextlib
import http.client
import json
import re
import resource
import socket
import ssl
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from lab_harness import run_pomona, wait_until
from openapi_client import OPERATIONS, CheckedClient

MAX_CONNECTIONS = 256
MAX_BODY_BYTES = 4 << 20


@pytest.fixture
def client(ring):
    return CheckedClient(ring, "r0")


@pytest.fixture
def open_socket(client):
    """A function that connects to r0 and sends bytes, in which TOKEN stands for Host and Authorization."""
    with contextlib.ExitStack() as sockets:
        def connect(data=b""):
            connection = sockets.enter_context(socket.create_connection(client.address, timeout=30))
            fields = f"Host: r0\r\nAuthorization: Bearer {client.token}".encode()
            connection.sendall(data.replace(b"TOKEN", fields))
            return connection
        yield connect


def read_error(connection):
    response = http.client.HTTPResponse(connection)
    response.begin()
    return response.status, json.load(response)["error"]["code"]


def read_until_closed(connection):
    return connection.makefile("rb").read()


def get_token_file(lab, key):
    return Path(tomllib.loads(lab.get_config_path("r0").read_text())["api"][key])


def test_no_operation_works_without_a_valid_token(ring, client):
    for token in ("", "wrong", client.token[:-1], client.token + "0"):
        for method, path in OPERATIONS:
            CheckedClient(ring, "r0", token).call(method, path, expected_status=401, name="r0", kind="router")
    assert ring.fetch("r0", "drains") == {"drains": []}
    assert ring.fetch("r0", "status")["counters"]["api_denied_requests"] == 4 * len(OPERATIONS)
    wait_until(lambda: "api_access_denied" in ring.read_log("r0"))


def test_the_read_only_token_permits_no_change(ring):
    ring.add_tunnel("r0", "t", "r2", 100)
    reader = CheckedClient(ring, "r0", get_token_file(ring, "read_only_token_file").read_text().split()[-1])
    for method, path in OPERATIONS:
        if method == "GET" or path.endswith("/trace"):
            reader.call(method, path, expected_status=204 if path == "/v1/ping" else 200, name="t")
        elif path.endswith("/preview"):
            reader.call(method, path, {"tail_end": "r1", "bandwidth_mbps": 1}, expected_status=200, name="u")
        else:
            reader.call(method, path, expected_status=403, name="t", kind="link")


def test_a_reload_rotates_the_token_and_no_log_shows_it(ring, client):
    new_token = "n" * 32
    successor = CheckedClient(ring, "r0", new_token)
    token_file = get_token_file(ring, "admin_token_file")
    token_file.write_text(f"{client.token}\n{new_token}\n")
    client.call("POST", "/v1/reload", expected_status=204)
    client.call("GET", "/v1/ping", expected_status=204)
    token_file.write_text(new_token)
    successor.call("POST", "/v1/reload", expected_status=204)
    client.call("GET", "/v1/ping", expected_status=401)
    assert client.token not in ring.read_log("r0") and new_token not in ring.read_log("r0")


@pytest.mark.sanitized
def test_malformed_or_oversized_http_gets_an_error(client, open_socket):
    put = b"PUT /v1/tunnels/t HTTP/1.1\r\nTOKEN\r\n"
    chunked = put + b"Transfer-Encoding: chunked\r\n\r\n"
    for data, expected in (
            (b"\x00\x01garbage\r\n\r\n", (400, "invalid_request")),
            (put + b"Content-Length: -1\r\n\r\n", (400, "invalid_request")),
            (put + b"Content-Length: 99999999999\r\n\r\n", (413, "body_too_large")),
            (put + b"X: " + b"x" * 20000 + b"\r\n\r\n", (431, "header_too_large")),
            (chunked + b"0\r\nX: " + b"x" * 66000 + b"\r\n\r\n", (400, "invalid_request")),
            (chunked + b"500000\r\n", (413, "body_too_large")),
            (chunked + b"1;" + b"x" * 100000, (400, "invalid_request"))):
        assert read_error(open_socket(data)) == expected
    client.call("PUT", "/v1/tunnels/{name}", b" " * (MAX_BODY_BYTES + 1), expected_status=413, name="t")
    request = json.dumps({"tail_end": "r1", "bandwidth_mbps": 1}).encode()
    client.call("PUT", "/v1/tunnels/{name}", request.ljust(MAX_BODY_BYTES), expected_status=201, name="t")


def test_pipelining_continue_and_http_1_0_work(open_socket):
    connection = open_socket(b"PUT /v1/links/r0_r1/load HTTP/1.1\r\nTOKEN\r\nExpect: 100-continue\r\n"
                             b"Content-Length: 16\r\n\r\n")
    assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
    connection.sendall(b'{"load_mbps": 9}')
    assert connection.recv(100).startswith(b"HTTP/1.1 204")

    batch = b'{"tunnels": [{"name": "t", "tail_end": "r1", "bandwidth_mbps": 1}]}'
    connection = open_socket(b"GET /v1/ping HTTP/1.1\r\nTOKEN\r\n\r\nHEAD /v1/ping HTTP/1.1\r\nTOKEN\r\n\r\n"
                             b"POST /v1/tunnel-batches HTTP/1.0\r\nTOKEN\r\n"
                             b"Content-Length: %d\r\n\r\n%s" % (len(batch), batch))
    *headers, body = read_until_closed(connection).split(b"\r\n\r\n")
    assert [header.split()[1] for header in headers] == [b"204", b"204", b"200"]
    assert json.loads(body)["status"] == 201


@pytest.mark.sanitized
def test_connections_without_a_token_cannot_lock_out_the_operator(ring, open_socket):
    silent = [open_socket(b"GET /v1/sta") for _ in range(MAX_CONNECTIONS + 5)]
    assert ring.add_tunnel("r0", "t", "r2", 100)["state"] == "up"
    with contextlib.suppress(ConnectionResetError):
        assert read_until_closed(silent[0]) == b""
    wait_until(lambda: "api_connection_limit" in ring.read_log("r0"))


def test_read_only_streams_lock_out_only_their_own_kind(ring, open_socket):
    token = ring.read_inventory()["read_only_token"].encode()
    follow = b"GET /v1/events?follow=true HTTP/1.1\r\nHost: r0\r\nAuthorization: Bearer %s\r\n\r\n" % token
    for _ in range(MAX_CONNECTIONS + 1):
        status_line = open_socket(follow).recv(100)
    assert status_line.startswith(b"HTTP/1.1 503")
    for path in ("/v1/status", "/metrics"):
        CheckedClient(ring, "r0", token.decode()).call("GET", path, expected_status=200)
    assert ring.add_tunnel("r0", "t", "r2", 100)["state"] == "up"
    wait_until(lambda: "closed one for an admin" in ring.read_log("r0"))


def test_clients_leave_descriptors_for_the_links(ring, open_socket):
    process_id = ring.get_router("r0")["pid"]
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, (128, 128))
    for _ in range(200):
        open_socket()
    assert ring.add_tunnel("r0", "t", "r2", 100)["state"] == "up"
    assert len(list(Path(f"/proc/{process_id}/fd").iterdir())) < 96


def test_a_write_whose_connection_is_closed_does_not_start(ring, open_socket):
    body = b'{"tail_end": "r1", "bandwidth_mbps": 1}'
    ring.run("lab", "pause", "r0")
    connection = open_socket(b"PUT /v1/tunnels/t HTTP/1.1\r\nTOKEN\r\nContent-Length: %d\r\n\r\n%s"
                             % (len(body), body))
    connection.shutdown(socket.SHUT_WR)
    ring.run("lab", "resume", "r0")
    assert read_error(connection) == (400, "invalid_request")
    ring.wait_until_ready("r0")
    assert ring.fetch("r0", "tunnels") == {"tunnels": []}


def test_stalled_clients_delay_nobody_and_time_out(ring, client, open_socket):
    tunnels = [{"name": f"t{index}", "tail_end": "r1", "bandwidth_mbps": 1, "description": "x" * 1000}
               for index in range(500)]
    client.send("POST", "/v1/tunnel-batches", {"tunnels": tunnels}).read()
    request_count = 100  # Their responses exceed every socket buffer.
    never_reads = open_socket(b"GET /v1/tunnels HTTP/1.1\r\nTOKEN\r\n\r\n" * request_count)
    assert ring.add_tunnel("r0", "meanwhile", "r2", 100)["state"] == "up"
    for _ in range(2):  # Two timeouts in a row outlast that of `never_reads`.
        stalled = [open_socket(data) for data in
                   (b"", b"GET /v1/st", b"PUT /v1/tunnels/t HTTP/1.1\r\nTOKEN\r\nContent-Length: 9\r\n\r\n{")]
        assert [read_until_closed(connection) for connection in stalled] == [b""] * 3
    with contextlib.suppress(ConnectionResetError):
        assert read_until_closed(never_reads).count(b"HTTP/1.1 200") < request_count
    assert ring.fetch("r0", "status")["counters"]["adjacency_losses"] == 0


def create_certificate(directory, name, address):
    certificate, key = directory / f"{name}.pem", directory / f"{name}.key"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", f"/CN={name}",
                    "-addext", f"subjectAltName=IP:{address}", "-keyout", key, "-out", certificate],
                   check=True, capture_output=True)
    return certificate, key


@pytest.mark.sanitized
def test_the_client_verifies_the_certificate_and_its_address(ring, client, tmp_path):
    config_path = ring.get_config_path("r0")
    config = config_path.read_text()

    def install_certificate(certificate, key):
        config_path.write_text(re.sub(r"^\[api\]$", f'[api]\ncertificate_file = "{certificate}"\n'
                                      f'private_key_file = "{key}"', config, flags=re.MULTILINE))
        client.call("POST", "/v1/reload", expected_status=204)  # Its connection predates TLS.

    def run_status(ca_file, expected_status):
        return run_pomona("--api", "https://%s:%d" % client.address, "--ca-file", ca_file, "--token-file",
                          get_token_file(ring, "admin_token_file"), "status", "r0",
                          expected_status=expected_status)

    valid = create_certificate(tmp_path, "valid", "127.0.0.1")
    other = create_certificate(tmp_path, "other", "127.0.0.2")
    install_certificate(*valid)
    assert "Database digest" in run_status(valid[0], 0).stdout
    assert "self-signed certificate" in run_status(other[0], 1).stderr
    with pytest.raises((OSError, http.client.HTTPException)):
        CheckedClient(ring, "r0").send("GET", "/v1/ping")
    install_certificate(*other)
    assert "IP address mismatch" in run_status(other[0], 1).stderr


def test_the_client_names_an_expired_certificate(tmp_path):
    valid, key = create_certificate(tmp_path, "host", "127.0.0.1")
    expired = tmp_path / "expired.pem"
    subprocess.run(["openssl", "x509", "-in", valid, "-signkey", key, "-days", "-1", "-out", expired],
                   check=True, capture_output=True)
    token_file = tmp_path / "token"
    token_file.write_text("t" * 32)
    token_file.chmod(0o600)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(expired, key)
    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor() as pool:
        server.settimeout(30)
        pool.submit(lambda: context.wrap_socket(server.accept()[0], server_side=True))
        result = run_pomona("--api", "https://%s:%d" % server.getsockname(), "--ca-file", expired,
                            "--token-file", token_file, "status", expected_status=1)
    assert "certificate has expired" in result.stderr
