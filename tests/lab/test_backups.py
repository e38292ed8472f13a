"""`export --replace` keeps what it could not read, and `apply BACKUP` restores all that the backup has."""
import csv
import fcntl
import hashlib
import json
import os
import re
import shutil
from pathlib import Path

import pytest

from api_proxy import serve_api_proxies
from lab_harness import make_link, make_ring, make_topology, run_pomona, wait_until
from test_import_export import list_tunnels

ROOT = Path(__file__).resolve().parents[2]


def make_parallel_ring(first_link_name):
    topology = make_ring()
    topology["links"][0].update(name=first_link_name, srlgs=["duct"])
    topology["links"].append(make_link("r0", "r1", name="parallel"))
    return topology


def list_drained_links(lab):
    return [link["name"] for link in lab.fetch("r0", "links")["links"] if link["drained"]]


@pytest.mark.parametrize("is_srlg_drained", [False, True])
def test_backup_has_the_drain_of_a_renamed_link(create_lab, tmp_path, is_srlg_drained):
    lab = create_lab(make_parallel_ring("old"))
    lab.run("drain", "link", "old")
    if is_srlg_drained:
        lab.run("drain", "srlg", "duct")
    lab.run("export", tmp_path / "before")
    lab.run("lab", "apply", lab.write_topology(make_parallel_ring("new")))
    lab.run("export", tmp_path / "after")
    restored = create_lab(make_parallel_ring("new"))
    for backup in (tmp_path / "before", tmp_path / "after"):
        result = lab.run_json("apply", backup, "--prune", "--yes")
        assert (result["drains_saved"], result["drains_cleared"], result["warnings"]) == (0, 0, [])
        restored.run("apply", backup)
        if is_srlg_drained:
            restored.run("undrain", "srlg", "duct")
        assert restored.fetch("r0", "drains")["drains"] and list_drained_links(restored) == ["new"]
        restored.run("undrain", "link", "new")


def test_restore_releases_bandwidth_before_it_takes_any(create_lab, tmp_path):
    lab = create_lab(make_topology([make_link("a", "b"), make_link("b", "d"), make_link("a", "c", metric=20),
                                    make_link("c", "d", metric=20)]))
    for name, bandwidth_mbps, priority in (("voice", 6000, 0), ("bulk", 3000, 7), ("video", 8000, 7)):
        lab.add_tunnel("a", name, "d", bandwidth_mbps, priority=priority)

    def list_paths():
        return {name: tunnel["path"] for name, tunnel in list_tunnels(lab).items()}
    expected_paths = list_paths()
    lab.run("export", tmp_path / "backup")
    for change in (("resize", "a/voice", "1G"), ("resize", "a/bulk", "8G"), ("delete", "a/video")):
        lab.run("tunnel", *change)
    assert lab.run_json("apply", tmp_path / "backup")["down"] == 0
    wait_until(lambda: list_paths() == expected_paths)


def test_prune_deletes_nothing_by_a_backup_without_checksums(ring, tmp_path):
    for name in ("first", "second"):
        ring.add_tunnel("r0", name, "r1", 100)
    backup = tmp_path / "backup"
    backup.mkdir()
    (backup / "missing-routers.csv").write_text("router\n")
    (backup / "drains.csv").write_text("kind,name\n")
    (backup / "tunnels.csv").write_text("name,head_end,tail_end,bandwidth_mbps\nfirst,r0,r1,100\n")
    assert "may be truncated" in ring.run("apply", backup, "--prune", "--yes", expected_status=2).stderr
    assert len(list_tunnels(ring)) == 2
    ring.run("apply", backup)
    assert ring.run_json("apply", backup / "tunnels.csv", "--prune", "--yes")["deleted"] == 1
    ring.run("apply", backup, "--prune")


def test_restore_saves_the_drain_of_a_stopped_router_at_its_neighbors(create_lab, tmp_path):
    lab = create_lab(make_ring(5))
    lab.run("drain", "router", "r1")
    lab.run("export", tmp_path / "backup")
    lab.run("undrain", "router", "r1")
    lab.run("lab", "kill", "r1")
    assert lab.run_json("apply", tmp_path / "backup", expected_status=1)["drains_saved"] == 1
    assert [drain["name"] for drain in lab.fetch("r0", "drains")["drains"]] == ["r1"]


def test_backup_has_the_drain_of_a_removed_link_beside_a_drained_one(create_lab, tmp_path):
    topology = make_parallel_ring("kept")
    lab = create_lab(topology)
    for name in ("kept", "parallel"):
        lab.run("drain", "link", name)
    topology["links"].pop()
    lab.run("lab", "apply", lab.write_topology(topology))
    lab.run("export", tmp_path / "backup")
    assert (tmp_path / "backup/drains.csv").read_text().split()[1:] == ["link,kept", "link,parallel"]


def test_export_does_not_wait_for_the_callers_lock_on_the_directory(ring, tmp_path):
    (tmp_path / "backup").mkdir()
    descriptor = os.open(tmp_path / "backup", os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    ring.run("export", tmp_path / "backup", timeout_s=30)
    os.close(descriptor)


def test_dry_run_of_a_restore_may_use_drained_links_too(ring, tmp_path):
    ring.add_tunnel("r0", "direct", "r1", 1, max_hops=1)
    ring.add_tunnel("r0", "diverse", "r1", 1, diverse_from="direct")
    ring.run("drain", "link", "r0_r1")
    ring.run("export", tmp_path / "backup")
    for name in ("diverse", "direct"):
        ring.run("tunnel", "delete", f"r0/{name}")
    for options in (["--dry-run"], []):
        result = ring.run_json("apply", tmp_path / "backup", *options)
        assert (result["created"], result["down"]) == (2, 0)


def get_paths(lab):
    return {tunnel["name"]: tunnel["path"] for tunnel in lab.fetch("a", "tunnels")["tunnels"]}


@pytest.fixture
def two_links(create_lab, tmp_path):
    """Only `short` has room for a/large. In the backup it is there, and a/small is on `long`."""
    lab = create_lab(make_topology([make_link("a", "b", name="short", metric=10), make_link("b", "c"),
                                    make_link("a", "b", name="long", metric=20, capacity_mbps=6000)]))
    lab.add_tunnel("a", "large", "b", 10_000)
    lab.add_tunnel("a", "small", "b", 6000, priority=3)
    lab.run("export", tmp_path / "backup")
    return lab


def test_restore_returns_an_unchanged_tunnel_that_keeps_another_down(two_links, tmp_path):
    two_links.run("lab", "cut", "long")
    wait_until(lambda: get_paths(two_links) == {"large": [], "small": ["short"]})
    result = two_links.run_json("apply", tmp_path / "backup", expected_status=1)
    assert (result["unchanged"], result["down"], result["changes"][0]["name"]) == (2, 1, "large")
    two_links.run("tunnel", "delete", "a/large")
    two_links.run("lab", "repair", "long")
    two_links.run("check", "--wait")
    assert two_links.run_json("apply", tmp_path / "backup")["down"] == 0
    assert get_paths(two_links) == {"large": ["short"], "small": ["long"]}


@pytest.mark.parametrize("is_cut", [False, True])
def test_restore_moves_no_unchanged_tunnel_that_blocks_nothing(create_lab, tmp_path, is_cut):
    lab = create_lab(make_topology([make_link("a", "b", name="short", metric=10), make_link("b", "c"),
                                    make_link("a", "b", name="long", metric=20)]))
    lab.add_tunnel("a", "far", "c", 100)
    lab.call_api("a", "PUT", "/v1/tunnels/near",
                 {"tail_end": "b", "bandwidth_mbps": 100, "restore": {"path": ["long"]}})
    lab.run("export", tmp_path / "backup")
    assert "near,long" in (tmp_path / "backup/paths.csv").read_text()
    lab.run("tunnel", "reoptimize")
    wait_until(lambda: get_paths(lab)["near"] == ["short"])
    if is_cut:
        lab.run("lab", "cut", "b_c")
        wait_until(lambda: get_paths(lab)["far"] == [])
    assert lab.run_json("apply", tmp_path / "backup", expected_status=int(is_cut))["down"] == int(is_cut)
    assert get_paths(lab)["near"] == ["short"]


def restore_tunnel(lab, name, bandwidth_mbps, path, **fields):
    lab.call_api("a", "PUT", f"/v1/tunnels/{name}",
                 {"tail_end": "b", "bandwidth_mbps": bandwidth_mbps, "restore": {"path": path}, **fields})


def test_restore_releases_a_tunnel_that_was_down_in_the_backup(create_lab, tmp_path):
    lab = create_lab(make_topology([make_link("a", "b"), make_link("b", "c")]))
    for name, bandwidth_mbps in (("working", 8000), ("waiting", 8000), ("bystander", 1000)):
        restore_tunnel(lab, name, bandwidth_mbps, ["a_b"])
    lab.run("export", tmp_path / "backup")
    lab.run("tunnel", "delete", "a/working")
    wait_until(lambda: get_paths(lab)["waiting"])
    before = {name: lab.fetch("a", f"tunnels/{name}") for name in ("waiting", "bystander")}
    result = lab.run_json("apply", tmp_path / "backup")
    assert [change["name"] for change in result["changes"] if "down_reason" in change] == ["waiting"]
    assert get_paths(lab) == {"working": ["a_b"], "waiting": [], "bystander": ["a_b"]}
    assert lab.fetch("a", "tunnels/waiting")["revision"] == before["waiting"]["revision"]
    assert lab.fetch("a", "tunnels/bystander") == before["bystander"]
    lab.run("tunnel", "delete", "a/working")
    wait_until(lambda: get_paths(lab)["waiting"])


def test_restore_swaps_working_tunnels_only_with_consent(create_lab, tmp_path):
    """Only `first` has room for a/extra, and only beside a/small."""
    lab = create_lab(make_topology([make_link("a", "b", name="first"), make_link("b", "c"),
                                    make_link("a", "b", name="second", capacity_mbps=8000)]))
    expected_paths = {"small": ["first"], "large": ["second"], "extra": ["first"]}
    for name, bandwidth_mbps in (("small", 6000), ("large", 8000), ("extra", 4000)):
        restore_tunnel(lab, name, bandwidth_mbps, expected_paths[name])
    lab.run("export", tmp_path / "backup")
    for name in expected_paths:
        lab.run("tunnel", "delete", f"a/{name}")
    restore_tunnel(lab, "small", 6000, ["second"])
    restore_tunnel(lab, "large", 8000, ["first"])
    before = {name: lab.fetch("a", f"tunnels/{name}") for name in ("small", "large")}
    result = lab.run_json("apply", tmp_path / "backup", expected_status=1)
    assert [change["name"] for change in result["changes"] if "down_reason" in change] == ["extra"]
    assert {name: lab.fetch("a", f"tunnels/{name}") for name in before} == before
    assert lab.run_json("apply", tmp_path / "backup", "--return-to-paths")["down"] == 0
    assert get_paths(lab) == expected_paths


def test_return_to_paths_moves_tunnels_that_block_nothing(create_lab, tmp_path):
    """a/left and a/right must swap their links, and a/free can move make-before-break."""
    lab = create_lab(make_topology([*(make_link("a", "b", name=name) for name in ("first", "second")),
                                    make_link("b", "c")]))
    tunnels = [("left", 8000, "first", "second"), ("right", 8000, "second", "first"),
               ("free", 1000, "first", "second")]
    for name, bandwidth_mbps, link, _ in tunnels:
        restore_tunnel(lab, name, bandwidth_mbps, [link])
    expected_paths = get_paths(lab)
    lab.run("export", tmp_path / "backup")
    for name in expected_paths:
        lab.run("tunnel", "delete", f"a/{name}")
    for name, bandwidth_mbps, _, other_link in tunnels:
        restore_tunnel(lab, name, bandwidth_mbps, [other_link])

    assert lab.run_json("apply", tmp_path / "backup", "--return-to-paths")["off_path"] == []
    assert get_paths(lab) == expected_paths
    events = lab.fetch("a", "tunnels/free")["history"]
    assert [event for event in events if event["state"] == "down"] == []

    lab.run("tunnel", "delete", "a/left")
    lab.run("drain", "link", "second", "--wait")
    result = lab.run("apply", tmp_path / "backup", "--return-to-paths", expected_status=1)
    assert "2 tunnels did not return to their paths, such as a/left" in result.stderr
    result = lab.run("apply", tmp_path / "backup/tunnels.csv", "--return-to-paths", expected_status=2)
    assert "needs a backup with paths" in result.stderr


def read_rows(path):
    with path.open(newline="", encoding="utf-8") as file:
        return list(csv.DictReader(file))


def test_a_fresh_export_has_what_release_0_2_1_restores(create_lab, tmp_path):
    """Release 0.2.1 exported the fixture, with every field of a tunnel, a preempted tunnel and a drain."""
    old_backup = shutil.copytree(ROOT / "tests/fixtures/backup-0.2.1", tmp_path / "old")
    lab = create_lab(json.loads((old_backup / "topology.json").read_text()))
    assert lab.run_json("apply", old_backup)["down"] == 1
    fresh_backup = tmp_path / "fresh"
    lab.run("export", fresh_backup)

    # Release 0.2.1 needs the checksum of each of its files, and skips only the columns that it does not know.
    checksums = set((fresh_backup / "SHA256SUMS").read_text().splitlines())
    for line in (old_backup / "SHA256SUMS").read_text().splitlines():
        name = line.split()[1]
        digest = hashlib.sha256((fresh_backup / name).read_bytes()).hexdigest()
        assert f"{digest}  {name}" in checksums
    assert (fresh_backup / "missing-routers.csv").read_text() == "router,error\n"
    instructions = (ROOT / "docs/operations.md").read_text().split("### Back to 0.2.1")[1].split("\n#")[0]
    for name in ("tunnels.csv", "paths.csv", "drains.csv"):
        old_rows, fresh_rows = read_rows(old_backup / name), read_rows(fresh_backup / name)
        assert [{column: row[column] for column in old_rows[0]} for row in fresh_rows] == old_rows
        for column in fresh_rows[0].keys() - old_rows[0].keys():
            assert f"`{column}`" in instructions, f"the manual must say that 0.2.1 lacks {column}"


def test_restore_returns_the_tunnel_that_kept_a_released_one_from_preempting(create_lab, tmp_path):
    """a/waiting needs a_c and c_b. In the backup, a/gold has a_c, and c/low has c_b."""
    lab = create_lab(make_topology([make_link("a", "c"), make_link("c", "b"),
                                    make_link("a", "c", name="narrow", capacity_mbps=7000)]))

    def restore_gold(link):
        restore_tunnel(lab, "gold", 7000, [link], tail_end="c", priority=0)
    restore_gold("a_c")
    restore_tunnel(lab, "waiting", 8000, [], priority=3)
    lab.add_tunnel("c", "low", "b", 8000)
    lab.run("export", tmp_path / "backup")
    lab.run("tunnel", "delete", "a/gold")
    restore_gold("narrow")
    wait_until(lambda: lab.fetch("c", "tunnels/low")["state"] == "down")
    lab.run("apply", tmp_path / "backup")
    assert get_paths(lab) == {"gold": ["a_c"], "waiting": []}
    assert lab.fetch("c", "tunnels/low")["state"] == "up"


def test_restore_releases_no_tunnel_that_would_preempt_again(create_lab, tmp_path):
    lab = create_lab(make_topology([make_link("a", "b"), make_link("b", "c"), make_link("b", "d")]))
    lab.run("lab", "cut", "b_c")
    restore_tunnel(lab, "gold", 8000, [], tail_end="c", priority=0)
    restore_tunnel(lab, "low", 8000, ["a_b"])
    lab.run("export", tmp_path / "backup")
    lab.run("lab", "repair", "b_c")
    wait_until(lambda: get_paths(lab) == {"gold": ["a_b", "b_c"], "low": []})
    before = lab.fetch("a", "tunnels/gold")
    assert "1 of the tunnels that were up" in lab.run("apply", tmp_path / "backup", expected_status=1).stderr
    assert lab.fetch("a", "tunnels/gold") == before


def test_restore_works_with_head_ends_of_release_0_3_0(create_lab, tmp_path):
    def refuse_new_options(request, forward_request):
        """The router refuses the renamed options, as release 0.3.0 refuses the real ones."""
        renamed_body = re.sub("(requires_free_path|hold_down_standby)", r"new_\1", request.body)
        status, body = forward_request(renamed_body)
        return status, body.replace(b'unknown field \\"new_', b'unknown field \\"')

    def get_paths():
        return {tunnel["name"]: tunnel["path"] for tunnel in lab.fetch("a", "tunnels")["tunnels"]}

    links = [make_link(*ends, capacity_mbps=100) for ends in ("ab", "ac", "cb", "cd")]
    lab = create_lab(make_topology(links))
    lab.run("tunnel", "add", "a/gold", "--to", "b", "--bandwidth", 60, "--priority", 3, "--max-hops", 1)
    lab.run("tunnel", "add", "a/bulk", "--to", "b", "--bandwidth", 60)
    expected_paths = get_paths()
    lab.run("export", tmp_path / "backup")
    lab.run("tunnel", "delete", "a/gold")
    lab.run("tunnel", "reoptimize")
    wait_until(lambda: get_paths() == {"bulk": ["a_b"]})
    lab.run("tunnel", "add", "a/filler", "--to", "c", "--bandwidth", 60, "--priority", 0, "--max-hops", 1)
    with serve_api_proxies(lab, refuse_new_options) as inventory:
        assert "would preempt a/bulk" in run_pomona("--inventory", inventory, "apply", tmp_path / "backup",
                                                    expected_status=1).stdout
        assert get_paths() == {"bulk": ["a_b"], "filler": ["a_c"]}
        lab.run("tunnel", "delete", "a/filler")
        run_pomona("--inventory", inventory, "apply", tmp_path / "backup")
    assert get_paths() == expected_paths
    assert lab.run_json("outages")["outages"] == []
