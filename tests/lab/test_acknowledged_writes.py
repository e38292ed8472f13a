"""Tries to lose a write, or to undo a deletion, within the limits of P2 and by the manual's procedures.

POMONA_TEST_ROUNDS repeats the faults of each test, and POMONA_TEST_SEED chooses other routers and faults.
"""
import contextlib
import os
import random
import shutil
import sqlite3

import pytest

from deployed_network import make_sites
from lab_harness import make_link, wait_until
from write_recorder import RouterClient, WriteRecorder

ROUND_COUNT = int(os.environ.get("POMONA_TEST_ROUNDS", "1"))
PAGE_BYTES = 4096
DISK_FAULTS = ["empty", "snapshot", "stale_page", "no_write_ahead_log", "truncated", "other_router"]


class FaultInjector:
    def __init__(self, network, topology, recorder):
        self.network, self.topology, self.recorder = network, topology, recorder
        self.random = random.Random(int(os.environ.get("POMONA_TEST_SEED", "1")))
        self.routers = sorted(network.processes)

    def get_directory(self, router, kind="data"):
        return self.network.root / kind / router

    def wait_for_writes(self, router):
        expected_count = self.recorder.get_acknowledged_count(router) + 10
        wait_until(lambda: self.recorder.get_acknowledged_count(router) >= expected_count,
                   description=f"{router} acknowledges writes")

    def restart_all_with_snapshots(self):
        self.network.stop_routers(*self.routers)
        shutil.rmtree(self.network.root / "snapshots", ignore_errors=True)
        shutil.copytree(self.network.root / "data", self.network.root / "snapshots")
        self.network.start_routers(*self.routers)
        self.network.wait_for_redundancy()

    def damage_disk(self, router):
        fault = self.random.choice(DISK_FAULTS)
        print(f"disk of {router}: {fault}")
        directory, database = self.get_directory(router), self.get_directory(router) / "state.db"
        if fault == "stale_page":
            with contextlib.closing(sqlite3.connect(database)) as connection:
                connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
            old = (self.get_directory(router, "snapshots") / "state.db").read_bytes()
            offset = self.random.randrange(0, len(old), PAGE_BYTES)
            with open(database, "r+b") as file:
                file.seek(offset)
                file.write(old[offset:offset + PAGE_BYTES])
        elif fault == "no_write_ahead_log":
            (directory / "state.db-wal").unlink(missing_ok=True)
        elif fault == "truncated":
            path = self.random.choice(sorted(directory.iterdir()))
            os.truncate(path, path.stat().st_size // 2)
        else:
            shutil.rmtree(directory)
            if fault != "empty":
                source = router if fault == "snapshot" else self.random.choice(self.routers)
                shutil.copytree(self.get_directory(source, "snapshots"), directory)

    def start_on_damaged_disk(self, router):
        """Move a directory away if the router refuses it, as its message says."""
        def has_started():
            if self.network.processes[router].poll() is not None:
                shutil.rmtree(self.get_directory(router))
                self.network.start_routers(router)
            try:
                return self.network.call_api(router, "GET", "/v1/status")[0] == 200
            except OSError:
                return False

        self.network.start_routers(router)
        wait_until(has_started, description=f"{router} starts")

    def choose_copies(self):
        """Return an owner, then its replicas in a random order."""
        owner = self.random.choice(self.routers)
        return owner, *self.random.sample(sorted(self.network.fetch_replicas(owner)), 3)

    def lose_two_disks(self):
        """One replica misses writes, and two of their three disks are lost. The third starts last."""
        owner, lagging, *holders = self.choose_copies()
        self.network.stop_routers(lagging)
        self.wait_for_writes(owner)
        *lost, intact = self.random.sample([owner, *holders], 3)
        self.network.stop_routers(*lost, intact)
        self.network.start_routers(lagging)
        for router in lost:
            self.damage_disk(router)
            self.start_on_damaged_disk(router)
        wait_until(lambda: self.network.fetch(owner, "status")["up_link_count"] if owner != intact else True)
        self.network.start_routers(intact)

    def replace_replica_and_lose_a_disk(self):
        owner, old, lagging, holder = self.choose_copies()
        new = self.random.choice(sorted(set(self.routers) - {owner, old, lagging, holder}))
        self.network.stop_routers(old)
        self.wait_for_writes(owner)
        self.network.run("router", "replace-replica", owner, old, new, "--config",
                         self.network.get_config_path(owner))
        self.network.stop_routers(lagging)
        self.wait_for_writes(owner)
        self.network.stop_routers(owner, holder)
        self.network.start_routers(old, lagging)
        for router in (owner, holder):
            self.damage_disk(router)
            self.start_on_damaged_disk(router)
        self.network.wait_for_redundancy()
        self.network.generate(self.topology)
        self.network.roll_out()

    def lose_site(self):
        site = self.random.choice(self.topology["routers"])["site"]
        lost = [router["name"] for router in self.topology["routers"] if router["site"] == site]
        self.network.stop_routers(*lost)
        self.wait_for_writes(self.random.choice(sorted(self.network.processes)))
        for router in lost:
            self.damage_disk(router)
            self.start_on_damaged_disk(router)

    def retire_and_add_a_router(self):
        """The router r8 returns under its old name, on the old data directory."""
        routers = [*self.topology["routers"], {"name": "r8", "site": "s8"}]
        links = [*self.topology["links"], make_link("r0", "r8")]
        self.network.generate(self.topology | {"routers": routers, "links": links})
        self.network.start_routers("r8")
        self.network.roll_out(*self.routers)
        self.network.wait_for_redundancy()
        assert self.network.fetch("r8", "drains")["drains"] == []
        self.network.run("drain", "router", "r8")
        owner, old, *_ = self.choose_copies()
        if "r8" not in self.network.fetch_replicas(owner):
            self.network.run("router", "replace-replica", owner, old, "r8", "--config",
                             self.network.get_config_path(owner))
        self.wait_for_writes(owner)
        self.network.generate(self.topology)
        self.network.roll_out(*self.routers)
        self.network.wait_for_redundancy()
        self.network.stop_routers("r8", owner)
        self.damage_disk(owner)
        self.start_on_damaged_disk(owner)


@pytest.mark.parametrize("inject_faults", [
    FaultInjector.lose_two_disks, FaultInjector.replace_replica_and_lose_a_disk, FaultInjector.lose_site,
    FaultInjector.retire_and_add_a_router])
def test_every_read_shows_the_last_acknowledged_write(network, inject_faults):
    topology = make_sites(4, 2)
    # A full mesh keeps a path for each write, whichever routers are stopped.
    topology["links"] = [make_link(f"r{a}", f"r{b}") for b in range(8) for a in range(b)]
    network.deploy(topology)
    with WriteRecorder(network, sorted(network.processes)) as recorder:
        injector = FaultInjector(network, topology, recorder)
        for _ in range(ROUND_COUNT):
            injector.restart_all_with_snapshots()
            inject_faults(injector)
            network.wait_for_redundancy()
    print("acknowledged writes:", sum(map(recorder.get_acknowledged_count, recorder.clients)))


def test_recorder_detects_the_loss_of_all_copies(network):
    topology = make_sites(4, 1)
    network.deploy(topology)
    network.add_tunnel("r0", "t0", "r1", 1, description="saved")
    client = RouterClient(network, "r0", ["r1"])
    client.candidates["t0"] = ["saved"]
    assert client.check_saved_state() and client.violations == []
    routers = sorted(network.processes)
    network.stop_routers(*routers)
    shutil.rmtree(network.root / "data")
    network.start_routers(*routers)
    network.wait_for_redundancy()
    assert client.check_saved_state()
    assert client.violations == ["r0/t0 is None, expected one of ['saved']"]
