"""Links that must come up although their ends differ in keys, addresses or clocks."""
import subprocess

import pytest

from host_faults import make_fault_environment
from lab_harness import POMONAD, wait_until
from standalone_router import NETWORK_KEY, StandaloneRouter


@pytest.fixture
def link_ends(tmp_path, reserve_ports):
    """The dialer and the acceptor of the link a-b, not yet started."""
    base_port = reserve_ports()
    dialer = StandaloneRouter(tmp_path, base_port, "a", {"a-b": "b"})
    acceptor = StandaloneRouter(tmp_path, base_port, "b", {"a-b": "a"})
    yield dialer, acceptor
    dialer.stop()
    acceptor.stop()


@pytest.mark.parametrize("common_key_index", [0, 1])
def test_dialer_tries_each_key_at_each_address(link_ends, tmp_path, common_key_index):
    dialer, acceptor = link_ends
    keys = ["next-network-key-0123456789"]
    keys.insert(common_key_index, NETWORK_KEY)
    dialer.write_secrets("network.key", *keys)
    dialer.edit_config('address = "127.0.0.1', 'address = "two-addresses.test')
    acceptor.start()
    dialer.start(make_fault_environment(tmp_path))
    wait_until(lambda: dialer.is_link_up("a-b"))


def test_link_to_a_router_in_a_time_namespace_comes_up(link_ends):
    dialer, acceptor = link_ends
    unshare_command = ["unshare", "--map-root-user", "--time", "--boottime", "100", "--fork", "--kill-child"]
    if subprocess.run([*unshare_command, "true"]).returncode != 0:
        pytest.skip("this user cannot create a time namespace")
    dialer.start()
    with subprocess.Popen([*unshare_command, POMONAD, "--config", acceptor.config_file]) as process:
        try:
            wait_until(lambda: dialer.call("GET", "/v1/status")[1]["reachable_router_count"] == 2)
            assert "connection_lost" not in dialer.read_log()
        finally:
            process.kill()
