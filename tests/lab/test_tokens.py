"""Revoked tokens end, and the inventory never gets the token of another user."""
import hashlib
import re
import subprocess
from pathlib import Path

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


def run_manual_command(network, keyword, file_name):
    """Run the command with `keyword` of the manual's rotation, on `file_name`."""
    manual = (Path(__file__).resolve().parents[2] / "docs/operations.md").read_text()
    [command] = re.findall(rf"^   (.*{re.escape(keyword)}.* network/secrets/.*)$", manual, re.MULTILINE)
    subprocess.run(["sh", "-ec", command.replace("network.key", file_name)], cwd=network.root, check=True)
    network.generate(make_ring())


def read_host_values(network, file_name):
    text = (network.directory / "hosts/r0/secrets" / file_name).read_text(encoding="utf-8-sig")
    return [line.split()[0] for line in text.splitlines() if line.strip() and not line.startswith("#")]


@pytest.mark.parametrize("template", ["{}\n", "{}", "\ufeff{}\r\n", "# Old.\n  {}\n\n", "{} name=ops\n",
                                      f"{ALICE_TOKEN} name=alice\n{{}}\n# Last."])
def test_rotation_of_the_manual_replaces_only_the_old_value(network, template):
    network.generate(make_ring())
    for file_name, deletion in [("network.key", "sed"), ("admin.token", "grep")]:
        if file_name == "network.key" and "alice" in template:
            continue
        path = network.directory / "secrets" / file_name
        path.write_text(template.format(path.read_text().strip()), encoding="utf-8")
        network.generate(make_ring())
        old_values, old_token = read_host_values(network, file_name), network.read_inventory()["token"]
        run_manual_command(network, "openssl", file_name)
        *kept_values, new_value = read_host_values(network, file_name)
        assert kept_values == old_values and network.read_inventory()["token"] == old_token
        run_manual_command(network, deletion, file_name)
        assert read_host_values(network, file_name) == [*old_values[:-1], new_value]
    assert network.read_inventory()["token"] == path.read_text().split()[-1]


def test_named_inventory_token_is_replaced_by_one_of_its_name(network):
    network.generate(make_ring())
    token_path = network.directory / "secrets/admin.token"
    token_path.write_text(f"{token_path.read_text().strip()} name=ops\n")
    network.generate(make_ring())
    token_path.write_text(f"token-of-a-script-0123456789\n{NEW_TOKEN} name=ops\n")
    network.generate(make_ring())
    assert network.read_inventory()["token"] == NEW_TOKEN


@pytest.mark.parametrize("file_name", ["network.key", "admin.token", "read-only.token"])
def test_value_that_joins_a_deployed_one_is_refused(network, file_name):
    network.generate(make_ring())
    path = network.directory / "secrets" / file_name
    path.write_text(f"{path.read_text().strip()}{NEW_TOKEN}\n")
    assert "line break after its first 64" in network.generate(make_ring(), expected_status=2).stderr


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
