"""A dry run agrees with the real run, and an exit status with the answer."""
import pytest

from lab_harness import make_link, make_ring, make_topology, wait_until


@pytest.fixture
def ring(create_lab):
    """The tunnel r0/main runs to r2 over r3."""
    topology = make_ring(metric=10)
    topology["links"][1]["metric"] = 20
    lab = create_lab(topology)
    lab.add_tunnel("r0", "main", "r2", 1000)
    return lab


def apply_after_dry_run(lab, rows, *options, expected_status=0):
    path = lab.directory.with_name("tunnels.csv")
    path.write_text("name,head_end,tail_end,bandwidth,priority,max_hops,diverse_from\n" + rows)
    lab.run("apply", path, "--dry-run", *options, expected_status=expected_status)
    lab.run("apply", path, *options, expected_status=expected_status)


def test_apply_changes_a_tunnel_before_its_new_partner(ring):
    apply_after_dry_run(ring, "main,r0,r1,1G,7,1,\nbackup,r0,r1,1G,0,,main\n")


@pytest.mark.parametrize("tail_end", ["r1", "r3"])
def test_apply_moves_a_pair_whichever_tunnel_must_go_first(ring, tail_end):
    ring.add_tunnel("r0", "backup", "r2", 1000, diverse_from="main")
    apply_after_dry_run(ring, f"main,r0,{tail_end},1G,0,,\nbackup,r0,{tail_end},1G,7,,main\n")


def test_apply_changes_a_tunnel_whose_partner_the_table_releases(ring):
    ring.add_tunnel("r0", "backup", "r1", 1000, max_hops=1, diverse_from="main")
    apply_after_dry_run(ring, "main,r0,r1,1G,0,1,\nbackup,r0,r1,1G,7,1,\n")


def test_a_dry_run_refuses_a_pair_that_must_swap_sides(create_lab):
    lab = create_lab(make_ring(6))
    lab.add_tunnel("r0", "main", "r4", 1000)
    lab.add_tunnel("r0", "backup", "r2", 1000, diverse_from="main")
    apply_after_dry_run(lab, "main,r0,r3,1G,7,,\nbackup,r0,r4,1G,7,,main\n", expected_status=1)


def test_a_dry_run_counts_what_a_new_partner_frees(ring):
    ring.add_tunnel("r0", "first", "r1", 6000)
    apply_after_dry_run(ring, "first,r0,r3,6G,7,,\nsecond,r0,r1,6G,7,1,first\n")


def test_a_dry_run_passes_a_pair_that_swaps_over_a_third_link(create_lab, tmp_path):
    lab = create_lab(make_topology([make_link("a", "b", name=name, metric=metric, admin_groups=[name])
                                    for metric, name in enumerate(["north", "south", "spare"], 1)]))
    lab.add_tunnel("a", "main", "b", 1000)
    lab.add_tunnel("a", "backup", "b", 1000, diverse_from="main")
    path = tmp_path / "swapped.csv"
    path.write_text("name,head_end,tail_end,bandwidth,include_admin_groups\n"
                    "main,a,b,1G,south\nbackup,a,b,1G,north\n")
    lab.run("apply", path, "--dry-run")


def test_apply_decreases_a_tunnel_whose_backup_is_down(ring):
    ring.add_tunnel("r0", "backup", "r2", 1000, diverse_from="main")
    ring.run("lab", "cut", "r1_r2")
    wait_until(lambda: ring.fetch("r0", "tunnels/backup")["state"] == "down")
    apply_after_dry_run(ring, "main,r0,r2,500M,7,,\n")


def test_a_dry_run_ignores_a_partner_that_is_pruned(create_lab):
    lab = create_lab(make_ring(5))
    lab.add_tunnel("r0", "main", "r1", 1000)
    lab.add_tunnel("r0", "backup", "r3", 1000, diverse_from="main")
    apply_after_dry_run(lab, "main,r0,r4,1G,7,,\n", "--prune")


def test_a_refused_cycle_of_saved_tunnels_deletes_neither(ring):
    for name in ("first", "second"):
        ring.add_tunnel("r0", name, "r1", 1000, max_hops=1)
    apply_after_dry_run(ring, "first,r0,r1,1G,7,1,second\nsecond,r0,r1,1G,7,1,first\n", expected_status=1)
    assert len(ring.fetch("r0", "tunnels")["tunnels"]) == 3


def test_the_description_of_a_partner_makes_no_room(ring, tmp_path):
    ring.add_tunnel("r0", "backup", "r2", 1000, diverse_from="main")
    path = tmp_path / "descriptions.csv"
    path.write_text("name,head_end,tail_end,bandwidth,description\nmain,r0,r2,50G,\nbackup,r0,r2,1G,ticket\n")
    ring.run("apply", path, "--dry-run", expected_status=1)


def test_a_dry_run_counts_what_deletions_and_decreases_free(ring):
    def make_pair(name, bandwidth):
        return f"{name},r0,r2,{bandwidth},7,,\n{name}-backup,r0,r2,{bandwidth},7,,{name}\n"

    apply_after_dry_run(ring, make_pair("old", "8G"), "--prune")
    apply_after_dry_run(ring, make_pair("new", "8G"), "--prune")
    apply_after_dry_run(ring, make_pair("new", "4G") + "bulk,r0,r1,6G,7,1,\n")
    apply_after_dry_run(ring, make_pair("new", "3G") + "bulk,r0,r1,7G,7,1,\n")
    apply_after_dry_run(ring, make_pair("new", "2G") + "bulk,r0,r1,9G,7,1,\n", expected_status=1)


def test_a_dry_run_leaves_freed_bandwidth_to_a_down_tunnel(ring, tmp_path):
    for name in ("old", "waiting"):
        ring.add_tunnel("r0", name, "r1", 8000)
    ring.run("lab", "cut", "r1_r2")
    wait_until(lambda: ring.fetch("r0", "tunnels/waiting")["state"] == "down")
    path = tmp_path / "renamed.csv"
    path.write_text("name,head_end,tail_end,bandwidth\nnew,r0,r1,8G\nwaiting,r0,r1,8G\n")
    ring.run("apply", path, "--dry-run", "--prune", expected_status=1)


def take_down_beside_old_tunnel(ring, head_end):
    """r0/old has 6 of 10 Gbit/s on the only link to r1, and `head_end`/waiting needs 8 there."""
    ring.add_tunnel("r0", "old", "r1", 6000)
    ring.add_tunnel(head_end, "waiting", "r1", 8000)
    ring.run("lab", "cut", "r1_r2")
    wait_until(lambda: ring.fetch(head_end, "tunnels/waiting")["state"] == "down")


def test_a_dry_run_refuses_a_row_that_a_returning_tunnel_displaces(ring, tmp_path):
    take_down_beside_old_tunnel(ring, "r0")
    path = tmp_path / "smaller.csv"
    path.write_text("name,head_end,tail_end,bandwidth\nnew,r0,r1,4G\nwaiting,r0,r1,8G\n")
    answer = ring.run_json("apply", path, "--dry-run", "--prune", expected_status=1)
    assert answer["changes"][0]["error"]["code"] == "insufficient_bandwidth"
    assert "row 2 races" in answer["warnings"][0]
    is_admitted = ring.run("apply", path, "--prune", expected_status=None).returncode == 0
    assert ring.fetch("r0", "tunnels/waiting")["state"] == ("down" if is_admitted else "up")


def test_a_dry_run_counts_the_decrease_of_a_down_tunnel(ring):
    take_down_beside_old_tunnel(ring, "r0")
    apply_after_dry_run(ring, "new,r0,r1,6G,7,,\nwaiting,r0,r1,2G,7,,\n", "--prune")


def test_a_dry_run_names_a_row_that_races_with_another_head_end(ring, tmp_path):
    take_down_beside_old_tunnel(ring, "r3")
    path = tmp_path / "renamed.csv"
    path.write_text("name,head_end,tail_end,bandwidth\nnew,r0,r1,6G\nwaiting,r3,r1,8G\n")
    assert "row 2 races" in ring.run_json("apply", path, "--dry-run", "--prune")["warnings"][0]


def test_a_dry_run_moves_a_partner_onto_freed_bandwidth(ring):
    ring.add_tunnel("r0", "first", "r1", 6000)
    ring.add_tunnel("r0", "old", "r1", 6000)
    apply_after_dry_run(ring, "first,r0,r1,6G,7,,\nsecond,r0,r1,1G,7,1,first\n", "--prune")


def test_a_dry_run_counts_deletions_toward_max_tunnels(create_lab):
    lab = create_lab(make_ring(), "--set", "limits.max_tunnels=1")
    lab.add_tunnel("r0", "old", "r1", 1000)
    apply_after_dry_run(lab, "new,r0,r1,1G,7,,\n", "--prune")
    apply_after_dry_run(lab, "first,r0,r1,1G,7,,\nsecond,r0,r1,1G,7,,\n", "--prune", expected_status=1)


def test_the_description_of_a_down_tunnel_needs_no_path(ring, tmp_path):
    for link in ("r1_r2", "r2_r3"):
        ring.run("lab", "cut", link)
    wait_until(lambda: ring.fetch("r0", "status")["reachable_router_count"] == 3)
    path = tmp_path / "descriptions.csv"
    path.write_text("name,head_end,tail_end,bandwidth,description\nmain,r0,r2,1G,ticket 7\n")
    ring.run("apply", path, "--dry-run")
    ring.run("apply", path)


def test_status_fails_while_a_router_is_not_ready(ring):
    for router in ("r2", "r3"):
        ring.run("lab", "kill", router)
    wait_until(lambda: not ring.is_ready("r0"))
    status = ring.run_json("status", expected_status=1)
    assert status["unanswered"][0]["error"]["code"] == "not_ready"
    assert len(status["routers"]) == 2
