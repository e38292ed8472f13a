"""`pomona lab up` and `down`: which processes run, and what the directory records."""
import json
import os
import shutil
import signal
import socket
import stat
import subprocess
import tomllib
from pathlib import Path

import pytest

from lab_harness import POMONA, make_link, make_ring, make_topology, run_pomona, wait_until


@pytest.mark.sanitized
def test_up_returns_a_converged_lab_and_down_stops_it(ring):
    inventory = ring.read_inventory()
    assert stat.S_IMODE((ring.directory / "inventory.json").stat().st_mode) == 0o600
    assert [router["api"] for router in inventory["routers"]] == [
        f"http://127.0.0.1:{ring.base_port + 2 * index}" for index in range(4)]
    assert sorted(router["pid"] for router in inventory["routers"]) == ring.list_process_ids()
    statuses = [ring.fetch(f"r{index}", "status") for index in range(4)]
    assert all(status["ready"] for status in statuses)
    assert len({status["database_digest"] for status in statuses}) == 1
    assert len(ring.fetch("r0", "database")["links"]) == 8
    assert json.loads((ring.directory / "topology.json").read_text())["links"][0]["metric"] == 10

    ring.run("lab", "pause", "r1")
    assert ring.run_json("lab", "down") == {"routers": 4}
    assert ring.list_process_ids() == []
    assert not any(router.get("pid") for router in ring.read_inventory()["routers"])


def test_up_accepts_a_topology_with_several_partitions(create_lab):
    topology = make_topology([make_link("a", "b"), make_link("c", "d")])
    topology["routers"].append({"name": "alone"})
    assert len(create_lab(topology).list_process_ids()) == 5


def test_up_resumes_from_the_data_directories_unless_fresh(ring):
    ring.add_tunnel("r0", "t", "r2", 100)
    ring.run("lab", "cut", "r0_r1")
    ring.run("lab", "down")
    ring.start(make_ring())
    assert ring.fetch("r0", "tunnels/t")["state"] == "up"
    assert ring.run_json("lab", "status")["cuts"] == []

    ring.run("lab", "down")
    ring.start(make_ring(), "--fresh")
    assert ring.fetch("r0", "tunnels")["tunnels"] == []


def test_up_writes_the_policies_and_the_delay_to_the_configuration(create_lab):
    def read_choices(*arguments):
        lab = create_lab(make_ring(delay_us=700), *arguments)
        config = tomllib.loads(lab.get_config_path("r0").read_text())
        link = config["links"][0]
        return (config["flooding"], config["restoration"]["plans"], link["delay_us"],
                link.get("emulated_delay_us", 0))

    assert read_choices() == ("tree", True, 700, 700)
    assert read_choices("--no-delay", "--no-plans", "--flooding", "all_links") == ("all_links", False, 700, 0)


def test_up_refuses_a_running_lab_and_leaves_it_running(ring):
    process_ids = ring.list_process_ids()
    assert "already up" in ring.start(make_ring(), expected_status=1).stderr
    assert ring.list_process_ids() == process_ids


def test_up_names_a_port_that_is_in_use(create_lab):
    lab = create_lab()
    with socket.create_server(("127.0.0.1", lab.base_port + 3)):
        error = lab.start(make_ring(), expected_status=1).stderr
    assert f"r1 cannot listen on 127.0.0.1:{lab.base_port + 3}" in error
    assert lab.list_process_ids() == []


def test_up_refuses_an_invalid_topology_before_anything_starts(create_lab):
    lab = create_lab()
    assert "delay_us is 900000" in lab.start(make_ring(delay_us=900_000), expected_status=2).stderr
    assert not (lab.directory / "routers").exists()


def test_up_shows_the_log_of_a_router_that_cannot_start(ring):
    ring.run("lab", "down")
    (ring.directory / "secrets" / "network.key").chmod(0o644)
    assert "wider than 0600" in ring.start(make_ring(), expected_status=1).stderr
    assert ring.list_process_ids() == []


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_interrupted_up_leaves_no_process(create_lab, tmp_path, signal_number):
    # The second host never starts, so the command keeps waiting.
    hosts = tmp_path / "hosts.csv"
    hosts.write_text("host,address\nfirst,127.0.0.1\nsecond,127.0.0.2\n")
    lab = create_lab()
    command = [POMONA, "--lab", lab.directory, "lab", "up", lab.write_topology(make_ring(20)),
               "--base-port", str(lab.base_port), "--hosts", hosts, "--host", "first"]
    with subprocess.Popen(command, start_new_session=True, stderr=subprocess.PIPE) as process:
        wait_until(lab.list_process_ids)
        os.killpg(process.pid, signal_number)
        process.communicate(timeout=60)
    assert process.returncode != 0
    assert lab.list_process_ids() == []


def test_down_ignores_recorded_process_ids_that_are_not_the_labs(ring, tmp_path):
    copy = tmp_path / "copy"
    shutil.copytree(ring.directory, copy)
    assert "Stopped 0 routers" in run_pomona("--lab", copy, "lab", "down").stdout
    assert len(ring.list_process_ids()) == 4


def test_down_needs_neither_the_topology_nor_the_inventory(ring):
    for name in ("topology.json", "inventory.json", "plan.json", "lab.json"):
        (ring.directory / name).unlink()
    ring.run("lab", "down")
    assert ring.list_process_ids() == []


def test_status_reports_a_router_that_exited_by_itself(ring):
    ring.run("lab", "kill", "r1")
    ring.run("lab", "pause", "r2")
    process_id = ring.get_router("r3")["pid"]
    os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: process_id not in ring.list_process_ids())
    status = wait_until(lambda: (result := ring.run_json("lab", "status", expected_status=None))
                        and result["unexpected_exits"] and result)
    assert [router["process"] for router in status["routers"]] == ["running", "stopped", "paused", "exited"]
    assert ring.read_log("r3").splitlines()[-1] in status["unexpected_exits"][0]
    assert Path(ring.get_router("r1")["data_dir"]).is_dir()


@pytest.mark.parametrize("deleted_path", [".", "routers/r1/process.lock"])
def test_down_stops_the_routers_of_deleted_files(ring, deleted_path):
    subprocess.run(["rm", "-r", (ring.directory / deleted_path).resolve()], check=True)
    assert "`lab down`" in ring.start(make_ring(), expected_status=1).stderr
    if deleted_path == ".":
        shutil.rmtree(ring.directory)
    else:
        for command in [("kill", "r1"), ("status",)]:
            assert "`lab down`" in ring.run("lab", *command, expected_status=1).stderr
    assert ring.run_json("lab", "down") == {"routers": 4}
    assert ring.list_process_ids() == []
    ring.start(make_ring())


def test_commands_fail_if_a_router_exits_at_its_start(ring):
    ring.run("lab", "kill", "r0")
    assert "was not running" in ring.run("lab", "kill", "r0").stderr
    with socket.create_server(("127.0.0.1", ring.base_port)):
        assert "cannot listen" in ring.run("lab", "start", "r0", expected_status=1).stderr
    data_directory = Path(ring.get_router("r0")["data_dir"])
    (data_directory / "state.db-wal").unlink()
    (data_directory / "state.db").write_text("not a database" * 100)
    assert "the database is corrupt" in ring.run("lab", "start", "r0", expected_status=1).stderr
    ring.run("lab", "down")
    assert "the database is corrupt" in ring.start(make_ring(), "--timeout", "0", expected_status=1).stderr
    assert ring.list_process_ids() == []
