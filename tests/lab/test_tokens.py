"""Revoked tokens end, and the inventory never gets the token of another user."""
import hashlib

import pytest

from lab_harness import make_ring

ALICE_TOKEN = "token-of-alice-0123456789"
NEW_TOKEN = "new-token-of-the-inventory"


def replace_text(path, old, new):
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new))


@pytest.mark.parametrize("file, old, new, difference", [
    ("secrets/admin.token", ALICE_TOKEN, "token-of-carol-0123456789", "secrets/"),
    ("secrets/admin.token", "name=alice", "name=carol", "secrets/"),
    ("hosts/r0/r0.toml", "read_only_token_file", "# read_only_token_file", "secrets/"),
    ("hosts/r0/r0.toml", 'log_level = "info"', 'log_level = "debug"', "log_level"),
])
def test_gate_names_a_router_that_runs_other_values(network, file, old, new, difference):
    network.generate(make_ring())
    with open(network.directory / "secrets/admin.token", "a") as token_file:
        token_file.write(f"{ALICE_TOKEN} name=alice\n")
    network.deploy(make_ring())
    replace_text(network.directory / file, old, new)
    network.generate(make_ring())
    network.roll_out("r1", "r2", "r3")
    [violation] = network.run_json("check", "--redundant", expected_status=1)["violations"]
    assert "r0 does not run" in violation["message"] and difference in violation["message"]
    network.roll_out("r0")
    network.wait_for_redundancy()


@pytest.mark.parametrize("value", [ALICE_TOKEN, "sha256:" + hashlib.sha256(ALICE_TOKEN.encode()).hexdigest()])
def test_rotation_skips_the_token_of_another_user(network, value):
    network.generate(make_ring())
    token_path = network.directory / "secrets/admin.token"
    token_path.write_text(f"{value} name=alice\n")
    assert "add a token without name=" in network.generate(make_ring(), expected_status=2).stderr
    token_path.write_text(f"{value} name=alice\n{NEW_TOKEN}\n")
    network.generate(make_ring())
    assert network.read_inventory()["token"] == NEW_TOKEN


def test_refused_token_file_still_revokes(network):
    network.generate(make_ring())
    with open(network.directory / "secrets/admin.token", "a") as token_file:
        token_file.write(f"{ALICE_TOKEN} name=alice\n")
    network.deploy(make_ring())
    alice_path = network.root / "alice.token"
    alice_path.write_text(ALICE_TOKEN)
    alice_path.chmod(0o600)
    network.run("--token-file", alice_path, "status", "r0")
    installed_path = network.get_config_path("r0").parent / "secrets/admin.token"
    installed_path.write_text(installed_path.read_text().splitlines()[0])
    installed_path.chmod(0o644)
    assert network.reload_router("r0").returncode == 1
    network.run("--token-file", alice_path, "status", "r0", expected_status=2)
    network.run("tunnel", "add", "r0/t", "--to", "r1", "--bandwidth", 1)
