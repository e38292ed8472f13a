"""`pomona router restart` on real processes."""
import concurrent.futures
import contextlib
import os
import re
import shutil
import signal
import socket
import subprocess
import threading

import pytest

from host_faults import make_fault_environment
from lab_harness import POMONA, POMONAD, make_ring, run_pomona, wait_until, write_workload
from standalone_router import ADMIN_TOKEN, StandaloneRouter


def list_paths(lab):
    return {(tunnel["head_end"], tunnel["name"]): (tunnel["path"], tunnel["path_changed_unix_us"])
            for tunnel in lab.run_json("tunnel", "list")["tunnels"] if not tunnel["name"].startswith("churn")}


def list_boot_ids(lab):
    return {router["name"]: router["boot_id"] for router in lab.run_json("status")["routers"]}


@contextlib.contextmanager
def write_continuously(lab, head_end, tail_end):
    """Yields the list of the statuses that new tunnels get meanwhile. Each is repeated after a 503."""
    statuses = []
    is_done = threading.Event()

    def write_tunnels():
        while not is_done.wait(0.005):
            path = f"/v1/tunnels/churn{statuses.count(201)}"
            try:
                status, _ = lab.call_api(head_end, "PUT", path, {"tail_end": tail_end, "bandwidth_mbps": 1})
                statuses.append(status)
            except OSError as error:
                statuses.append(repr(error))
    writer = threading.Thread(target=write_tunnels)
    writer.start()
    try:
        yield statuses
    finally:
        is_done.set()
        writer.join()


@pytest.mark.sanitized
def test_every_router_restarts_under_writes_and_no_path_changes(create_lab):
    lab = create_lab(make_ring(8, delay_us=2000))
    for index in range(8):
        lab.add_tunnel(f"r{index}", "video", f"r{(index + 3) % 8}", 1000)
    paths, boot_ids, process_ids = list_paths(lab), list_boot_ids(lab), lab.list_process_ids()
    with write_continuously(lab, "r0", "r3") as statuses:
        result = lab.run("router", "restart", "--all")
    assert "[8/8] Restarted" in result.stdout
    assert set(statuses) <= {201, 503}
    assert lab.fetch("r0", "status")["up_tunnel_count"] == 1 + statuses.count(201) > 1
    assert list_paths(lab) == paths
    assert not set(list_boot_ids(lab).values()) & set(boot_ids.values())
    assert lab.list_process_ids() == process_ids
    lab.run("check", "--wait", "--all-up", "--redundant")


def test_a_slow_disk_interrupts_no_tunnel(create_lab, tmp_path):
    lab = create_lab()
    lab.start(make_ring(), env=make_fault_environment(tmp_path))
    lab.add_tunnel("r0", "video", "r1", 1000)
    paths = list_paths(lab)
    lab.run("outages")  # Waits until the outage file exists.
    (tmp_path / "slow_disk").touch()
    lab.run("router", "restart", "r0")
    (tmp_path / "slow_disk").unlink()
    assert list_paths(lab) == paths
    assert lab.run_json("outages")["outages"] == []


@pytest.mark.parametrize("fault, message", [("slow_start", "would be silent"), ("crash_at_start", "SIGABRT")])
def test_a_slow_or_crashing_start_interrupts_no_tunnel(create_lab, tmp_path, fault, message):
    lab = create_lab()
    lab.start(make_ring(), env=make_fault_environment(tmp_path))
    lab.add_tunnel("r0", "video", "r1", 1000)
    paths = list_paths(lab)
    (tmp_path / fault).touch()
    assert message in lab.run("router", "restart", "r1", expected_status=1).stderr
    lab.run("check", "--wait", "--all-up", "--redundant")
    assert list_paths(lab) == paths and lab.run_json("outages")["outages"] == []


def test_a_silent_name_server_delays_no_reconnection(create_lab, tmp_path):
    lab = create_lab()
    lab.start(make_ring(), env=make_fault_environment(tmp_path))
    lab.add_tunnel("r0", "video", "r1", 1000)
    paths = list_paths(lab)
    replace_in_file(lab.get_config_path("r0"), r'address = "127.0.0.1', 'address = "looked-up.test')
    assert lab.call_api("r0", "POST", "/v1/reload")[0] < 300
    (tmp_path / "silent_dns_after_restart").touch()
    lab.run("router", "restart", "r0", "--timeout", "10")
    assert list_paths(lab) == paths and lab.run_json("outages")["outages"] == []


def test_a_corrupt_database_is_refused(ring):
    request = {"tail_end": "r1", "bandwidth_mbps": 1, "description": "marker-of-a-saved-row"}
    assert ring.call_api("r0", "PUT", "/v1/tunnels/video", request)[0] == 201
    ring.run("router", "restart", "r0")  # Its first write moves the row from the write-ahead log to the file.
    boot_ids = list_boot_ids(ring)
    path = ring.get_config_path("r0").with_name("data") / "state.db"
    with open(path, "r+b") as file:
        for match in re.finditer(b"marker-of-a-saved-row", path.read_bytes()):
            file.seek(match.start())
            file.write(b"M")
    with open(path.with_name("state.db-wal"), "r+b") as file:
        file.write(b"no header")
    assert f"cannot read {path}" in ring.run("router", "restart", "r0", expected_status=1).stderr
    assert list_boot_ids(ring) == boot_ids and not path.with_name("rehearsal").exists()


def test_a_running_query_gets_503_and_delays_nothing(create_lab, tmp_path):
    lab = create_lab()
    lab.start(make_ring(), env=make_fault_environment(tmp_path))
    lab.add_tunnel("r0", "video", "r1", 1000)
    paths = list_paths(lab)
    lab.run("outages")
    (tmp_path / "stalled_query").touch()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        query = executor.submit(lab.call_api, "r0", "GET", "/v1/availability")
        assert not concurrent.futures.wait([query], timeout=0.5).done
        try:
            lab.run("router", "restart", "r0", "--timeout", "10")
        finally:
            (tmp_path / "stalled_query").unlink()
        assert query.result()[0] == 503
    assert list_paths(lab) == paths and lab.run_json("outages")["outages"] == []


def test_reads_during_a_restart_are_answered_or_postponed(create_lab, tmp_path):
    lab = create_lab(make_ring())
    with concurrent.futures.ThreadPoolExecutor() as executor:
        restarts = executor.submit(lambda: [lab.run("router", "restart", "r0") for _ in range(10)])
        reads = [executor.submit(lambda read=read: [read() for _ in iter(restarts.done, True)])
                 for read in (lambda: lab.run("export", tmp_path / "backup", "--replace"),
                              lambda: lab.run("drain", "list"))]
    assert restarts.result() and all(read.result() for read in reads)


def test_an_interrupted_run_can_be_repeated(ring):
    ring.add_tunnel("r0", "video", "r2", 1000)
    paths = list_paths(ring)
    with subprocess.Popen([POMONA, "--lab", ring.directory, "router", "restart", "--all"],
                          stdout=subprocess.PIPE) as run:
        run.stdout.readline()
        run.kill()
    assert len(ring.run_json("router", "restart", "--all")["restarted"]) == 4
    assert list_paths(ring) == paths


def test_a_run_stops_at_the_first_harm(create_lab):
    lab = create_lab(make_ring(12, delay_us=10_000))
    with subprocess.Popen([POMONA, "--lab", lab.directory, "router", "restart", "--all", "--parallel", "1"],
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as run:
        run.stdout.readline()
        lab.run("lab", "cut", "r5_r6")
        error = run.communicate()[1]
    assert run.returncode == 1 and "stopped after" in error and "lost the link r5_r6" in error


def test_a_cut_stays_in_force_and_a_changed_metric_applies(ring):
    assert ring.call_api("r0", "PUT", "/v1/links/r0_r1/emulation", {"state": "signal"})[0] == 204
    wait_until(lambda: ring.fetch_link("r1", "r0_r1")["state"] == "down")
    path = ring.get_config_path("r0")
    path.write_text(path.read_text().replace("metric = 10\n", "metric = 17\n"))
    ring.run("router", "restart", "r0")
    assert ring.fetch_link("r0", "r3_r0")["metric"] == 17
    assert ring.fetch_link("r0", "r0_r1")["state"] == "down"


def test_a_changed_metric_moves_the_routers_own_tunnel(ring):
    ring.add_tunnel("r0", "video", "r2", 1000)
    idle_link = "r3_r0" if "r0_r1" in ring.fetch("r0", "tunnels/video")["path"] else "r0_r1"
    path = ring.get_config_path("r0")
    replace_in_file(path, f'metric = 10\n(name = "{idle_link}")', r"metric = 1\n\1")
    ring.run("router", "restart", "r0")
    wait_until(lambda: idle_link in ring.fetch("r0", "tunnels/video")["path"])


def test_a_load_from_the_api_outlasts_that_of_the_unchanged_file(ring):
    replace_in_file(ring.get_config_path("r0"), r'(name = "r0_r1")', r"load_mbps = 100\n\1")
    assert ring.call_api("r0", "POST", "/v1/reload")[0] < 300
    assert ring.call_api("r0", "PUT", "/v1/links/r0_r1/load", {"load_mbps": 200})[0] < 300
    ring.run("router", "restart", "r0")
    assert ring.fetch_link("r0", "r0_r1")["load_mbps"] == 200


@pytest.mark.parametrize("old_text, new_text, message", [
    ("metric = 10\n", "metric = 11\n", "carries tunnels, but the configuration changes its metric"),
    ('network_id = "', 'network_id = "other', "a reload would refuse the file"),
    ("name =", "name ==", "pomonad.toml"),
    ("reservable_mbps = 10000", "reservable_mbps = 10", "reserved, but its reservable_mbps is 10"),
    ('name = "r0_r1"', 'name = "other"', "r0_r1 to r1 carries tunnels"),
    ('data_directory = "', 'data_directory = "other', "data_directory changed")])
def test_a_configuration_that_cannot_take_over_is_refused(ring, old_text, new_text, message):
    ring.add_tunnel("r0", "video", "r1", 1000)
    boot_ids = list_boot_ids(ring)
    path = ring.get_config_path("r0")
    assert old_text in path.read_text()
    path.write_text(path.read_text().replace(old_text, new_text))
    assert message in ring.run("router", "restart", "r0", expected_status=1).stderr
    assert list_boot_ids(ring) == boot_ids
    ring.add_tunnel("r0", "video", "r1", 2000)


def replace_in_file(path, pattern, replacement):
    text, count = re.subn(pattern, replacement, path.read_text())
    assert count > 0
    path.write_text(text)


# r0 dials its links, and r3 accepts them. Nothing listens on the address 127.0.0.2.
@pytest.mark.parametrize("router, is_reloaded", [("r0", False), ("r0", True), ("r3", False), ("r3", True)])
def test_settings_that_prevent_a_reconnection_are_refused(ring, router, is_reloaded):
    ring.add_tunnel("r0", "video", "r3", 1000)
    paths, boot_ids = list_paths(ring), list_boot_ids(ring)
    config_path = ring.get_config_path(router)
    edits = [("tls_group", config_path, "X25519", "P-256"),
             ("address", config_path, 'address = "127.0.0.1', 'address = "127.0.0.2')]
    if not is_reloaded:  # A reload of an unknown key closes the connections.
        edits.append(("network key", ring.directory / "secrets/network.key", "[0-9a-f]{64}", "ab" * 32))
    for setting, path, pattern, replacement in edits:
        original_text = path.read_text()
        replace_in_file(path, pattern, replacement)
        if is_reloaded:
            assert ring.call_api(router, "POST", "/v1/reload")[0] < 300
        error = ring.run("router", "restart", router, "--timeout", "5", expected_status=1).stderr
        assert "could not reconnect" in error and setting in error
        path.write_text(original_text)
        assert ring.call_api(router, "POST", "/v1/reload")[0] < 300
    assert list_boot_ids(ring) == boot_ids
    ring.run("router", "restart", router)
    assert list_paths(ring) == paths


def test_a_neighbor_that_has_reloaded_a_wrong_address_reconnects(ring):
    ring.add_tunnel("r0", "video", "r3", 1000)
    paths = list_paths(ring)
    replace_in_file(ring.get_config_path("r0"), r'(\[\[links]]\naddress = "127.0.0).1', r"\1.2")
    assert ring.call_api("r0", "POST", "/v1/reload")[0] < 300
    for _ in range(2):
        ring.run("router", "restart", "r3", "--timeout", "5")
    assert list_paths(ring) == paths and ring.fetch_link("r0", "r3_r0")["state"] == "up"


def test_restarts_on_links_of_150_ms_interrupt_no_tunnel(create_lab):
    lab = create_lab(make_ring(5, delay_us=150_000), "--delay")
    for index in range(5):
        lab.add_tunnel(f"r{index}", "video", f"r{(index + 2) % 5}", 10)
    paths = list_paths(lab)
    for router in ("r0", "r2", "r4"):  # They dial both, one and none of their links.
        lab.run("router", "restart", router)
    assert list_paths(lab) == paths and lab.run_json("outages")["outages"] == []


def test_a_tls_group_that_no_trial_can_test_is_refused(create_lab):
    lab = create_lab(make_ring(8))
    path = lab.get_config_path("r7")
    replace_in_file(path, r'(\[\[links]]\naddress = "127.0.0).1', r"\1.2")
    replicas = [replica["name"] for replica in lab.fetch("r7", "status")["replicas"]]
    for router in ["r7", *replicas]:
        replace_in_file(lab.get_config_path(router), "X25519", "P-256")
        assert lab.call_api(router, "POST", "/v1/reload")[0] < 300
    assert "still uses X25519" in lab.run("router", "restart", "r7", expected_status=1).stderr


def test_a_tls_group_that_all_routers_have_reloaded_permits_a_restart(ring):
    ring.add_tunnel("r0", "video", "r2", 1000)
    paths = list_paths(ring)
    routers = list(list_boot_ids(ring))
    for router in routers:
        replace_in_file(ring.get_config_path(router), "X25519", "P-256")
        assert ring.call_api(router, "POST", "/v1/reload")[0] < 300
    ring.run("router", "restart", "--all")
    assert list_paths(ring) == paths
    assert not any(ring.fetch(router, "status")["counters"]["refused_connections"] for router in routers)


class InstalledRouter(StandaloneRouter):
    """The router a, whose program a test can replace, with the tunnel `video` to its neighbor b."""

    def __init__(self, directory, base_port):
        super().__init__(directory, base_port, "a", {"ab": "b"})
        self.program = directory / "pomonad"
        self.program.symlink_to(POMONAD)

    def install_script(self, text):
        self.program.unlink()
        self.program.write_text(f"#!/bin/sh\n{text}\n")
        self.program.chmod(0o755)

    def restart(self, expected_status):
        return run_pomona("--api", "http://{}:{}".format(*self.api_address), "router", "restart", "a",
                          expected_status=expected_status, env={**os.environ, "POMONA_TOKEN": ADMIN_TOKEN})

    def get_path_change_time(self):
        tunnel = self.call("GET", "/v1/tunnels/video")[1]
        assert tunnel["state"] == "up"
        return tunnel["path_changed_unix_us"]


@pytest.fixture
def installed(tmp_path, reserve_ports):
    base_port = reserve_ports()
    router = InstalledRouter(tmp_path, base_port)
    neighbor = router.neighbor = StandaloneRouter(tmp_path, base_port, "b", {"ab": "a"})
    with socket.socket(type=socket.SOCK_DGRAM, family=socket.AF_UNIX) as router.manager, \
            contextlib.ExitStack() as cleanup:
        router.manager.bind(f"\0pomona-restart-{os.getpid()}")
        router.manager.settimeout(10)
        cleanup.callback(neighbor.stop)
        cleanup.callback(router.stop)
        neighbor.start()
        router.start(os.environ | {"NOTIFY_SOCKET": f"@pomona-restart-{os.getpid()}"}, router.program)
        request = {"tail_end": "b", "bandwidth_mbps": 1}
        wait_until(lambda: router.call("PUT", "/v1/tunnels/video", request)[0] < 300)
        yield router


def test_the_service_manager_sees_one_process_that_runs_the_new_program(installed):
    changed = installed.get_path_change_time()
    new_program = shutil.copy(POMONAD, installed.program.with_name("new-pomonad"))
    installed.program.unlink()
    installed.program.symlink_to(new_program)
    wait_until(lambda: installed.call("GET", "/v1/outages")[0] == 200)  # It opens the outage file.
    descriptor_count = len(os.listdir(f"/proc/{installed.process.pid}/fd"))
    for _ in range(3):
        installed.restart(expected_status=0)
    assert os.readlink(f"/proc/{installed.process.pid}/exe") == str(new_program)
    wait_until(lambda: len(os.listdir(f"/proc/{installed.process.pid}/fd")) <= descriptor_count)
    assert installed.get_path_change_time() == changed
    installed.process.send_signal(signal.SIGTERM)
    assert [installed.manager.recv(100) for _ in range(5)] == [b"READY=1"] * 4 + [b"STOPPING=1"]


@pytest.mark.parametrize("script, message", [
    ("echo a library is missing >&2; exit 127", "a library is missing"), ("kill -SEGV $$", "SIGSEGV"),
    ("exit 0", "gave no verdict")])
def test_a_program_that_cannot_start_is_refused(installed, script, message):
    boot_id = installed.call("GET", "/v1/status")[1]["boot_id"]
    installed.install_script(script)
    assert message in installed.restart(expected_status=1).stderr
    assert installed.call("GET", "/v1/status")[1]["boot_id"] == boot_id


# Each script passes its rehearsal, and then breaks what the start needs.
@pytest.mark.parametrize("script, message", [
    ('rm "$0"', "cannot execute"), ('[ -z "$3" ] && echo broken >> "$2"', "could not start"),
    ('chmod -x "$0"', "Permission denied"), ('ln -sf /bin/false "$0"', "has changed since its rehearsal")])
def test_a_start_that_fails_returns_to_the_previous_program(installed, script, message):
    changed = installed.get_path_change_time()
    installed.install_script(f'{script}\nexec {POMONAD} "$@"')
    assert message in installed.restart(expected_status=1).stderr
    wait_until(lambda: installed.call("GET", "/v1/status")[1]["ready"])
    assert installed.get_path_change_time() == changed
    assert "event=restart_failed" in installed.read_log()


def test_a_neighbor_that_only_dials_resumes_although_it_has_reloaded_another_tls_group(installed):
    changed = installed.get_path_change_time()
    acceptor = installed.neighbor
    boot_id = acceptor.call("GET", "/v1/status")[1]["boot_id"]
    acceptor.edit_config('address = "127.0.0.1', 'address = "127.0.0.2')
    installed.edit_config("emulation", 'tls_group = "P-256"\nemulation')
    for router in (acceptor, installed):
        assert router.call("POST", "/v1/reload")[0] < 300
    run_pomona("--api", "http://{}:{}".format(*acceptor.api_address), "router", "restart", "b",
               env={**os.environ, "POMONA_TOKEN": ADMIN_TOKEN})
    assert acceptor.call("GET", "/v1/status")[1]["boot_id"] != boot_id
    wait_until(lambda: acceptor.call("GET", "/v1/status")[1]["counters"]["handshakes"] > 0)
    assert installed.get_path_change_time() == changed


def test_the_previous_program_remembers_a_refused_file(installed):
    text = installed.config_file.read_text()
    installed.config_file.write_text(text + "broken")
    assert installed.call("POST", "/v1/reload")[0] == 400
    installed.config_file.write_text(text)
    installed.install_script(f'[ -z "$3" ] && echo broken >> "$2"\nexec {POMONAD} "$@"')
    installed.restart(expected_status=1)
    assert installed.call("GET", "/v1/status")[1]["configuration_error"]


def test_a_start_that_outlasts_the_adjacency_is_an_outage_from_the_handover(installed):
    installed.install_script(f'[ -z "$3" ] && date +%s%6N > "$0.time" && sleep 4\nexec {POMONAD} "$@"')
    installed.restart(expected_status=None)
    outages = wait_until(lambda: installed.call("GET", "/v1/outages")[1].get("outages"))
    assert outages[-1]["start_unix_us"] <= int(installed.program.with_suffix(".time").read_text())


def test_a_checked_run_accepts_a_restart(ring, tmp_path):
    workload = write_workload(tmp_path / "workload", make_ring(), [("video", "r0", "r2", 1000)],
                              [{"at_ms": 4000, "type": "delete_tunnel", "head_end": "r0", "name": "video"}])
    with subprocess.Popen([POMONA, "--lab", ring.directory, "lab", "run", workload, "--attach"],
                          stdout=subprocess.PIPE, text=True) as run:
        wait_until(lambda: ring.fetch("r0", "status")["up_tunnel_count"] == 1)
        ring.run("router", "restart", "--all")
        output = run.communicate()[0]
    assert run.returncode == 0, output
