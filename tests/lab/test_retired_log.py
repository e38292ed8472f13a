"""The erasure of a retired router's saved requests from its replicas."""
import contextlib
import sqlite3

from lab_harness import make_ring, wait_until

CONSENT = "--accept-data-loss"


def count_stored_rows(lab, router, owner):
    path = lab.get_config_path(router).parent / "data/state.db"
    with contextlib.closing(sqlite3.connect(path)) as database:
        query = "SELECT count(*) FROM rows WHERE table_name = ?"
        return database.execute(query, [f"log/{owner}".encode()]).fetchone()[0]


def test_replicas_erase_the_log_of_a_retired_router(create_lab):
    lab = create_lab(make_ring(5))
    lab.add_tunnel("r4", "t", "r0", 100)
    lab.run("check", "--wait", "--redundant")
    replicas = [replica["name"] for replica in lab.fetch("r4", "status")["replicas"]]
    lab.run("lab", "snapshot", replicas[0])
    lab.run("lab", "apply", lab.write_topology(make_ring(4)), CONSENT)
    for replica in replicas:
        lab.run("lab", "kill", replica)
        assert count_stored_rows(lab, replica, "r4") == 0

    lab.run("lab", "start", replicas[0], "--disk", "snapshot")
    assert CONSENT in lab.run("router", "erase-log", "r4", expected_status=2).stderr
    lab.run("lab", "kill", replicas[0])
    assert count_stored_rows(lab, replicas[0], "r4") > 0
    lab.run("lab", "start", replicas[0])
    wait_until(lambda: lab.run("status", replicas[0], expected_status=None).stdout)
    assert replicas[1] in lab.run("router", "erase-log", "r4", CONSENT, expected_status=1).stderr
    lab.run("lab", "kill", replicas[0])
    assert count_stored_rows(lab, replicas[0], "r4") == 0


def test_erasure_clears_the_drain_of_a_router_that_was_retired_while_dead(create_lab):
    lab = create_lab(make_ring(5))
    lab.run("lab", "kill", "r4")
    lab.run("drain", "router", "r4")
    lab.run("lab", "apply", lab.write_topology(make_ring(4)), CONSENT, "--force")
    assert lab.fetch("r0", "drains")["drains"]

    lab.run("router", "erase-log", "r4", CONSENT)

    assert [lab.fetch(router, "drains")["drains"] for router in ("r0", "r3")] == [[], []]


def test_log_of_a_router_in_the_inventory_is_kept(ring):
    ring.run("lab", "kill", "r0")
    assert "retire it first" in ring.run("router", "erase-log", "r0", CONSENT, expected_status=2).stderr
