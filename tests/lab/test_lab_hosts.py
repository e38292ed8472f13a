"""Labs that span machines, and `config generate`. Each machine is a loopback address."""
import json
import shutil
import signal
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab_harness import (POMONA, POMONAD, Lab, make_link, make_ring, make_topology, run_pomona, wait_until,
                         write_workload)
from write_recorder import write_continuously

HOSTS = ["h0", "h1", "h2", "h3"]
TOPOLOGY = make_ring(8)


@pytest.fixture
def hosts_file(tmp_path):
    """Puts r0 and r1 on h0, r2 and r3 on h1, and so on."""
    path = tmp_path / "hosts.csv"
    rows = [f"{host};127.0.0.{index + 1};r{2 * index} r{2 * index + 1}" for index, host in enumerate(HOSTS)]
    path.write_text("\n".join(["Host;Address;Routers", *rows]))
    return path


def write_plain_hosts_file(directory, host_count):
    """The file names no routers, so it suits every topology."""
    path = directory / "hosts.csv"
    rows = [f"h{index},127.0.0.{index + 1}\n" for index in range(host_count)]
    path.write_text("host,address\n" + "".join(rows))
    return path


def start_share(lab, host, *arguments):
    lab.run("lab", "up", lab.directory / "topology.json", "--host", host, *arguments)


def start_shares(create_lab, hosts_file, topology, hosts):
    """Return the running lab of each host, by the host's name."""
    prepared = create_lab()
    prepared.run("lab", "prepare", prepared.write_topology(topology), "--hosts", hosts_file,
                 "--base-port", prepared.base_port)
    labs = {host: create_lab() for host in hosts}
    for lab in labs.values():
        shutil.copytree(prepared.directory, lab.directory, dirs_exist_ok=True)
    with ThreadPoolExecutor(len(hosts)) as pool:
        list(pool.map(start_share, labs.values(), labs))
    return labs


@pytest.fixture
def shares(create_lab, hosts_file):
    return start_shares(create_lab, hosts_file, TOPOLOGY, HOSTS)


def test_each_host_runs_its_share_and_reaches_every_router(shares):
    lab = shares["h0"]
    assert [router["name"] for router in lab.read_inventory()["routers"] if router.get("pid")] == ["r0", "r1"]
    assert lab.get_router("r7")["api"].startswith("https://127.0.0.4:")
    replicas = [replica["name"] for replica in lab.fetch("r0", "status")["replicas"]]
    assert sorted(int(name[1:]) // 2 for name in replicas) == [1, 2, 3]

    lab.add_tunnel("r4", "t", "r5", 100)
    lab.run("lab", "cut", "r4_r5")
    wait_until(lambda: len(lab.fetch("r4", "tunnels/t")["path"]) == 7)
    assert "runs on the host h2" in lab.run("lab", "kill", "r4", expected_status=1).stderr
    lab.run("lab", "down")
    assert [len(share.list_process_ids()) for share in shares.values()] == [0, 2, 2, 2]


def test_status_reads_its_ca_file_once(shares):
    lab = shares["h0"]
    certificate = (lab.directory / lab.read_inventory()["ca_file"]).read_text()
    lab.run("status", "--ca-file", "/dev/stdin", input=certificate)


def test_hosts_agree_on_the_plan_while_a_router_is_killed(shares):
    topology = make_topology([*TOPOLOGY["links"], *(make_link("r0", f"n{index}") for index in range(4))])
    shares["h1"].run("lab", "kill", "r2")
    for lab in shares.values():
        lab.run("lab", "apply", lab.write_topology(topology), "--force")
    assert len({(lab.directory / "plan.json").read_text() for lab in shares.values()}) == 1


@pytest.mark.parametrize("router_count", [3, 4])
def test_a_router_is_added_on_its_own_host_last(create_lab, tmp_path, router_count):
    """The new router fills the replica sets of three routers, and spreads those of four in three sites."""
    def make_sited_ring(count):
        sites = {3: 0} if router_count == 4 else {}
        routers = [{"name": f"r{index}", "site": f"s{sites.get(index, index)}"} for index in range(count)]
        return make_ring(count) | {"routers": routers}

    hosts = [f"h{index}" for index in range(router_count + 1)]
    hosts_file = write_plain_hosts_file(tmp_path, len(hosts))
    labs = start_shares(create_lab, hosts_file, make_sited_ring(router_count), hosts)
    labs["h0"].add_tunnel("r0", "t", "r1", 100)
    new_router = f"r{router_count}"
    for lab in labs.values():
        lab.run("lab", "apply", lab.write_topology(make_sited_ring(router_count + 1)))
        labs["h0"].add_tunnel("r0", f"after-{lab.directory.name}", "r1", 100)
    assert new_router in [replica["name"] for replica in labs["h0"].fetch("r0", "status")["replicas"]]
    labs["h0"].run("check", "--wait", "--redundant")


def test_replicas_that_later_hosts_have_yet_to_start_are_postponed(create_lab, tmp_path):
    topology = make_topology([make_link("r0", "r1")])
    labs = start_shares(create_lab, write_plain_hosts_file(tmp_path, 4), topology, HOSTS)
    for lab in labs.values():
        result = lab.run("lab", "apply", lab.write_topology(make_ring()))
        labs["h0"].add_tunnel("r0", f"after-{lab.directory.name}", "r1", 100)
        assert ("run `lab apply` here again" in result.stderr) == (lab in (labs["h0"], labs["h1"]))
    for lab in (labs["h0"], labs["h1"]):
        lab.run("lab", "apply", lab.write_topology(make_ring()))
    assert len(labs["h0"].fetch("r0", "status")["replicas"]) == 3
    labs["h0"].run("check", "--wait", "--redundant")


def test_a_router_is_removed_on_its_own_host_first(create_lab, tmp_path):
    def make_sited_ring(indexes):
        names = [f"r{index}" for index in indexes]
        topology = make_topology([make_link(*ends) for ends in zip(names, names[1:] + names[:1])])
        return topology | {"routers": [{"name": f"r{index}", "site": f"s{index % 6}"} for index in indexes]}

    hosts_file = write_plain_hosts_file(tmp_path, 3)
    labs = start_shares(create_lab, hosts_file, make_sited_ring(range(8)), HOSTS[:3])
    own_host = json.loads((labs["h0"].directory / "plan.json").read_text())["routers"]["r6"]["host"]
    for lab in [labs.pop(own_host), *labs.values()]:
        lab.run("lab", "apply", lab.write_topology(make_sited_ring([0, 1, 2, 3, 4, 5, 7])))


def test_removed_replicas_run_until_their_remote_owner_has_replaced_them(create_lab, tmp_path):
    labs = start_shares(create_lab, write_plain_hosts_file(tmp_path, 4), TOPOLOGY, HOSTS)
    placement = json.loads((labs["h0"].directory / "plan.json").read_text())["routers"]["r0"]
    names = [f"r{index}" for index in range(8) if f"r{index}" not in placement["replicas"][:2]]
    topology = make_topology([make_link(*ends) for ends in zip(names, names[1:] + names[:1])])
    own_lab = labs.pop(placement["host"])
    with ThreadPoolExecutor(len(labs)) as pool:
        changes = [pool.submit(lab.run, "lab", "apply", lab.write_topology(topology), "--force")
                   for lab in labs.values()]
        time.sleep(5)
        assert own_lab.is_ready("r0")
        own_lab.run("lab", "apply", own_lab.write_topology(topology), "--force")
        for change in changes:
            change.result()
    own_lab.add_tunnel("r0", "t", names[1], 100)


def test_run_expects_the_loss_and_the_replacement_of_a_host(shares, tmp_path):
    tunnels = [(f"t{index}", f"r{index}", f"r{(index + 3) % 8}", 100) for index in range(8)]
    events = [{"at_ms": 0, "type": "drain", "link": "r0_r1"},
              {"at_ms": 100, "type": "undrain", "link": "r0_r1"},
              {"at_ms": 10_000, "type": "cut", "link": "r4_r5"}]
    workload = write_workload(tmp_path / "workload", TOPOLOGY, tunnels, events)
    command = [POMONA, "--lab", shares["h0"].directory, "--json", "lab", "run", workload, "--attach",
               "--may-fail", "h2"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        assert any("issuing" in line for line in process.stderr)
        shares["h2"].run("lab", "down")
        wait_until(lambda: shares["h0"].fetch("r1", "tunnels/t1")["state"] == "down")
        start_share(shares["h2"], "h2", "--fresh")
        output, progress = process.communicate(timeout=180)
    assert (process.returncode, json.loads(output)["violations"]) == (0, []), progress
    assert shares["h0"].fetch("r4", "tunnels/t4")["state"] == "up"


@pytest.mark.parametrize("cut_links", [[], ["r3_r4"]])
def test_replaced_host_starts_under_continuous_writes(shares, cut_links):
    shares["h0"].add_tunnel("r4", "t", "r7", 100)
    for link in cut_links:
        shares["h0"].run("lab", "cut", link)
    shares["h2"].run("lab", "down")
    with write_continuously(shares["h0"]):
        start_share(shares["h2"], "h2", "--fresh", "--timeout", 30)
        assert shares["h0"].fetch("r4", "status")["up_link_count"] == 2 - len(cut_links)
        assert shares["h0"].fetch("r4", "tunnels/t")["tail_end"] == "r7"


def test_run_checks_a_host_again_that_returns_without_a_restart(shares, tmp_path):
    tunnels = [(f"t{index}", f"r{index}", f"r{(index + 3) % 8}", 100) for index in range(8)]
    events = [{"at_ms": 10_000, "type": "cut", "link": "r4_r5"}]
    workload = write_workload(tmp_path / "workload", TOPOLOGY, tunnels, events)
    command = [POMONA, "--lab", shares["h0"].directory, "--json", "lab", "run", workload, "--attach",
               "--may-fail", "h2"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        assert any("issuing" in line for line in process.stderr)
        for action in ["pause", "resume"]:
            for router in ["r4", "r5"]:
                shares["h2"].run("lab", action, router)
            time.sleep(3)
        output, progress = process.communicate(timeout=180)
    report = json.loads(output)
    assert (process.returncode, report["violations"]) == (0, []), progress
    assert [cut["mode"] for cut in report["cuts"]] == ["host_loss", "signal"]
    assert report["cuts"][1]["restored_tunnels"] == 3
    assert report["cpu_s"] > 0


def start_run_with_remote_cut(lab, tmp_path):
    """Return the process once it has issued a first cut, which precedes that of r4_r5 by 400 ms."""
    events = [{"at_ms": 1000, "type": "cut", "link": "r2_r3"},
              {"at_ms": 1000, "type": "repair", "link": "r2_r3"},
              {"at_ms": 1400, "type": "cut", "link": "r4_r5"}]
    workload = write_workload(tmp_path / "workload", TOPOLOGY, [("t", "r0", "r1", 100)], events)
    process = subprocess.Popen([POMONA, "--lab", lab.directory, "--json", "lab", "run", workload, "--attach"],
                               stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert any('"cut"' in line for line in process.stderr)
    return process


def list_adjacency_states(lab, router, link):
    return [event["state"] for event in lab.fetch(router, "events")["events"]
            if event["kind"] == "adjacency" and event["link"] == link]


def test_link_ends_on_another_host_are_armed(shares, tmp_path):
    with start_run_with_remote_cut(shares["h0"], tmp_path) as process:
        process.send_signal(signal.SIGSTOP)
        try:
            wait_until(lambda: shares["h2"].fetch_link("r4", "r4_r5")["state"] == "down")
        finally:
            process.send_signal(signal.SIGCONT)
        report = json.loads(process.communicate(timeout=180)[0])
    assert (report["violations"], report["observation"]["unarmed_failures"]) == ([], 0)
    assert shares["h1"].fetch_link("r2", "r2_r3")["state"] == "up"


def test_interrupted_run_reverts_the_armed_ends_on_another_host(shares, tmp_path):
    with start_run_with_remote_cut(shares["h0"], tmp_path) as process:
        process.send_signal(signal.SIGINT)
        process.communicate(timeout=180)
    wait_until(lambda: list_adjacency_states(shares["h2"], "r4", "r4_r5") == ["up", "down", "up"])


def test_generated_files_run_a_network_and_stay_the_same(tmp_path, hosts_file, reserve_ports):
    network = Lab(tmp_path / "generated", reserve_ports())

    def generate_files():
        run_pomona("config", "generate", network.write_topology(TOPOLOGY), "--hosts", hosts_file, "--output",
                   network.directory, "--data-root", tmp_path / "data", "--base-port", network.base_port)
        return {path: path.read_bytes() for path in network.directory.rglob("*") if path.is_file()}

    assert generate_files() == generate_files()
    installed = tmp_path / "installed"
    shutil.move(network.directory / "hosts", installed)
    assert [path.name for path in (installed / "h1" / "secrets").glob("api-*.key")] == ["api-h1.key"]
    assert {stat.S_IMODE(path.stat().st_mode) for path in installed.glob("*/secrets/*")} == {0o600}

    daemons = [subprocess.Popen([POMONAD, "--config", path]) for path in installed.glob("*/*.toml")]
    try:
        network.wait_until_ready("r0")
        wait_until(lambda: len(network.fetch("r0", "routes")["routes"]) >= 7)
        assert network.add_tunnel("r0", "t", "r3", 100)["path"] == ["r0_r1", "r1_r2", "r2_r3"]
    finally:
        for daemon in daemons:
            daemon.kill()
            daemon.wait()
