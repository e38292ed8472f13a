"""Saved requests on real processes and disks: no acknowledged write is undone."""
import http.client
import itertools
import json
import resource
import shutil
import subprocess
import threading
import tomllib
from pathlib import Path

import pytest

from lab_harness import POMONAD, make_ring, run_pomona, wait_until

HEAD_END = "r0"


@pytest.fixture
def lab(create_lab):
    """A ring of six routers, so that two are neither the head-end nor one of its replicas."""
    return create_lab(make_ring(6))


def send_event(lab, event_type, router, **fields):
    lab.run("lab", "event", json.dumps({"type": event_type, "router": router, **fields}))


def kill_routers(lab, *routers):
    for router in routers:
        send_event(lab, "kill_router", router)


def start_routers(lab, *routers, disk="kept"):
    for router in routers:
        send_event(lab, "start_router", router, disk=disk)


def fetch_replicas(lab):
    return {replica["name"]: replica for replica in lab.fetch(HEAD_END, "status")["replicas"]}


def list_spare_routers(lab):
    routers = {router["name"] for router in lab.read_inventory()["routers"]}
    return sorted(routers - {HEAD_END, *fetch_replicas(lab)})


def fetch_bandwidths(lab):
    lab.wait_until_ready(HEAD_END)
    return {tunnel["name"]: tunnel["bandwidth_mbps"] for tunnel in lab.fetch(HEAD_END, "tunnels")["tunnels"]}


def wait_until_tunnels_are_up(lab):
    wait_until(lambda: all(tunnel["state"] == "up" for tunnel in lab.fetch(HEAD_END, "tunnels")["tunnels"]))


def put_tunnel(lab, name, bandwidth_mbps=10):
    return lab.call_api(HEAD_END, "PUT", f"/v1/tunnels/{name}",
                        {"tail_end": "r1", "bandwidth_mbps": bandwidth_mbps})


def save_drain(lab):
    """Return the HTTP status of a write that needs no path, for tests in which most routers are down."""
    return lab.call_api(HEAD_END, "PUT", "/v1/drains/link/r0_r1")[0]


def wait_for_reason(lab, text):
    def has_reason():
        try:
            return text in (lab.fetch(HEAD_END, "status")["not_ready_reason"] or "")
        except OSError:
            return False
    wait_until(has_reason, description=f"{HEAD_END} reports {text!r}")


def test_head_end_killed_under_load_returns_with_every_acknowledged_tunnel(lab):
    acknowledged = set()

    def add_tunnels(client):
        for number in itertools.count():
            try:
                if put_tunnel(lab, f"t{client}-{number}", 1)[0] == 201:
                    acknowledged.add(f"t{client}-{number}")
            except (OSError, http.client.HTTPException):
                return

    clients = [threading.Thread(target=add_tunnels, args=(client,)) for client in range(4)]
    for client in clients:
        client.start()
    wait_until(lambda: len(acknowledged) >= 100)
    kill_routers(lab, HEAD_END)
    for client in clients:
        client.join()

    start_routers(lab, HEAD_END)
    assert acknowledged <= set(fetch_bandwidths(lab))
    wait_until_tunnels_are_up(lab)


@pytest.mark.parametrize("disk", ["empty", "snapshot"])
def test_head_end_and_a_replica_lose_their_disks_together(lab, disk):
    lost, intact, outdated = fetch_replicas(lab)
    for name in ("resized", "deleted"):
        lab.add_tunnel(HEAD_END, name, intact, 10)
    for router in (HEAD_END, lost):
        send_event(lab, "snapshot_disk", router)
    kill_routers(lab, outdated)
    lab.add_tunnel(HEAD_END, "resized", intact, 20)
    assert lab.call_api(HEAD_END, "DELETE", "/v1/tunnels/deleted")[0] == 204
    revision = lab.add_tunnel(HEAD_END, "added", intact, 30)["revision"]

    kill_routers(lab, HEAD_END, lost, intact)
    start_routers(lab, HEAD_END, lost, disk=disk)
    start_routers(lab, outdated)
    wait_for_reason(lab, f"waiting for replicas {intact}")
    assert lab.call_api(HEAD_END, "GET", "/v1/tunnels")[0] == 503

    start_routers(lab, intact)
    assert fetch_bandwidths(lab) == {"resized": 20, "added": 30}
    wait_until_tunnels_are_up(lab)
    assert lab.add_tunnel(HEAD_END, "later", intact, 10)["revision"] > revision


def test_all_routers_restart_at_once(lab):
    lab.add_tunnel(HEAD_END, "t1", "r3", 10)
    routers = [router["name"] for router in lab.read_inventory()["routers"]]
    kill_routers(lab, *routers)
    shutil.rmtree(lab.get_router(HEAD_END)["data_dir"])
    lab.start(make_ring(6))
    assert fetch_bandwidths(lab) == {"t1": 10}


def limit_file_size(lab, router, max_bytes):
    limits = (max_bytes, resource.RLIM_INFINITY)
    resource.prlimit(lab.get_router(router)["pid"], resource.RLIMIT_FSIZE, limits)


def test_full_disk_acknowledges_nothing_until_space_returns(lab):
    lab.add_tunnel(HEAD_END, "before", "r1", 10)
    limit_file_size(lab, HEAD_END, 0)
    status, body = put_tunnel(lab, "during")
    assert status == 503 and "state.db" in body["error"]["message"]
    status, body = put_tunnel(lab, "refused")
    assert (status, body["error"]["code"]) == (503, "storage_failure")
    assert "state.db" in body["error"]["message"]
    assert [tunnel["name"] for tunnel in lab.fetch(HEAD_END, "tunnels")["tunnels"]] == ["before"]

    limit_file_size(lab, HEAD_END, resource.RLIM_INFINITY)
    lab.wait_until_ready(HEAD_END)
    lab.add_tunnel(HEAD_END, "during", "r1", 10)
    assert fetch_bandwidths(lab) == {"before": 10, "during": 10}


def test_replica_with_a_full_disk_delays_nobody_and_catches_up(lab):
    replica = next(iter(fetch_replicas(lab)))
    limit_file_size(lab, replica, 0)
    for number in range(5):
        revision = lab.add_tunnel(HEAD_END, f"t{number}", "r1", 10)["revision"]
    wait_until(lambda: not fetch_replicas(lab)[replica]["caught_up"])

    limit_file_size(lab, replica, resource.RLIM_INFINITY)
    wait_until(lambda: (state := fetch_replicas(lab)[replica])["caught_up"] and state["index"] >= revision)


def test_corrupt_database_is_refused_and_then_refilled(lab):
    lab.add_tunnel(HEAD_END, "t1", "r1", 10, description="recognizable")
    lab.run("lab", "down")
    data_directory = Path(lab.get_router(HEAD_END)["data_dir"])
    database = data_directory / "state.db"
    database.write_bytes(database.read_bytes().replace(b"recognizable", b"Recognizable"))

    result = subprocess.run([POMONAD, "--config", lab.get_config_path(HEAD_END)], capture_output=True,
                            text=True, timeout=30)
    assert result.returncode == 1
    assert "corrupt" in result.stderr and "move its data directory away" in result.stderr

    data_directory.rename(data_directory.with_name("corrupt"))
    lab.start(make_ring(6))
    assert lab.fetch(HEAD_END, "tunnels/t1")["description"] == "recognizable"


def test_directory_of_another_router_is_refused(lab):
    lab.run("lab", "down")
    data_directory = Path(lab.get_router(HEAD_END)["data_dir"])
    shutil.rmtree(data_directory)
    shutil.copytree(lab.get_router("r1")["data_dir"], data_directory)
    result = subprocess.run([POMONAD, "--config", lab.get_config_path(HEAD_END)], capture_output=True,
                            text=True, timeout=30)
    assert result.returncode == 1
    assert "belongs to router r1" in result.stderr


def test_deleted_data_files_acknowledge_nothing_and_are_refilled(lab):
    lab.add_tunnel(HEAD_END, "before", "r1", 10)
    shutil.rmtree(lab.get_router(HEAD_END)["data_dir"])
    assert put_tunnel(lab, "during")[0] == 503
    wait_for_reason(lab, "was deleted or replaced")
    assert lab.fetch(HEAD_END, "tunnels/before")["state"] == "up"

    kill_routers(lab, HEAD_END)
    start_routers(lab, HEAD_END)
    assert "before" in fetch_bandwidths(lab)


def test_replaced_replica_restores_a_lost_disk(lab):
    first, second, third = fetch_replicas(lab)
    spare = list_spare_routers(lab)[0]
    lab.add_tunnel(HEAD_END, "t1", "r1", 10)
    kill_routers(lab, third)
    for _ in range(2):  # The command can be repeated.
        lab.run("router", "replace-replica", HEAD_END, third, spare)
    assert set(fetch_replicas(lab)) == {first, second, spare}

    kill_routers(lab, HEAD_END, first)
    start_routers(lab, HEAD_END, disk="empty")
    assert fetch_bandwidths(lab) == {"t1": 10}


def test_replacement_without_a_lab_takes_the_file_and_the_address(lab, tmp_path):
    first, second, third = fetch_replicas(lab)
    spare = list_spare_routers(lab)[0]
    address = tomllib.loads(lab.get_config_path(spare).read_text())["listen"]
    config_path = lab.get_config_path(HEAD_END)
    config_text = config_path.read_text()
    inventory_path = tmp_path / "inventory.json"  # Without a plan beside it.
    inventory_path.write_text((lab.directory / "inventory.json").read_text())
    command = ["--inventory", inventory_path, "router", "replace-replica", HEAD_END, third, spare]
    for options, expected_message in [
        (["--config", config_path], "--address is required"),
        (["--address", address], "--config is required"),
        (["--address", address, "--config", lab.get_config_path(first)], f"is that of {first}"),
    ]:
        assert expected_message in run_pomona(*command, *options, expected_status=2).stderr

    run_pomona(*command, "--config", config_path, "--address", address)
    assert set(fetch_replicas(lab)) == {first, second, spare}
    assert fetch_replicas(lab)[spare]["caught_up"]
    assert config_path.with_suffix(".toml.bak").read_text() == config_text
    run_pomona(*command, "--config", config_path, "--address", address)  # A repeat succeeds.


def test_refused_replacement_changes_nothing(lab):
    first, second, third = fetch_replicas(lab)
    spare, dead_spare = list_spare_routers(lab)
    kill_routers(lab, third, dead_spare)
    wait_until(lambda: not fetch_replicas(lab)[third]["connected"])
    config_text = lab.get_config_path(HEAD_END).read_text()

    for old, new, expected_status, expected_message in [
        (first, spare, 1, f"replicas {third} are not connected"),
        (third, dead_spare, 1, dead_spare),
        (third, second, 2, "NEW another router"),
        (third, HEAD_END, 2, "NEW another router"),
        (third, "unknown", 2, "no router"),
        ("mistyped", second, 2, "mistyped is not one of the replicas"),
        (spare, second, 2, f"{spare} is not one of the replicas"),
    ]:
        result = lab.run("router", "replace-replica", HEAD_END, old, new, expected_status=expected_status)
        assert expected_message in result.stderr
        assert lab.get_config_path(HEAD_END).read_text() == config_text
    assert save_drain(lab) == 204


def test_operator_recovers_without_the_quorum(lab):
    first, second, third = fetch_replicas(lab)
    spares = list_spare_routers(lab)
    revision = lab.add_tunnel(HEAD_END, "t1", "r1", 10)["revision"]
    wait_until(lambda: fetch_replicas(lab)[first]["index"] >= revision)
    kill_routers(lab, HEAD_END, second, third)
    start_routers(lab, HEAD_END, disk="empty")
    wait_for_reason(lab, f"waiting for replicas {second}, {third}")

    assert "--accept-data-loss" in lab.run("router", "recover", HEAD_END, expected_status=2).stderr
    assert "Saved tunnels: 1" in lab.run("router", "recover", HEAD_END, "--accept-data-loss").stdout
    assert save_drain(lab) == 503

    lab.run("router", "replace-replica", HEAD_END, second, spares[0])
    assert save_drain(lab) == 204
    lab.run("router", "replace-replica", HEAD_END, third, spares[1])
    assert save_drain(lab) == 204
    assert fetch_bandwidths(lab) == {"t1": 10}
