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


@pytest.mark.parametrize(("bandwidth_mbps", "expected_status"), [(1000, 0), (6000, 1)])
def test_a_dry_run_swaps_a_pair_if_the_links_hold_both(create_lab, bandwidth_mbps, expected_status):
    lab = create_lab(make_ring(6))
    lab.add_tunnel("r0", "main", "r4", bandwidth_mbps)
    lab.add_tunnel("r0", "backup", "r2", bandwidth_mbps, diverse_from="main")
    apply_after_dry_run(lab, f"main,r0,r3,{bandwidth_mbps}M,7,,\nbackup,r0,r4,{bandwidth_mbps}M,7,,main\n",
                        expected_status=expected_status)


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
    assert answer["exact"]
    ring.run("apply", path, "--prune", expected_status=1)
    assert ring.fetch("r0", "tunnels/waiting")["state"] == "up"


def test_a_dry_run_counts_the_decrease_of_a_down_tunnel(ring):
    take_down_beside_old_tunnel(ring, "r0")
    apply_after_dry_run(ring, "new,r0,r1,6G,7,,\nwaiting,r0,r1,2G,7,,\n", "--prune")


def test_apply_leaves_freed_bandwidth_to_a_down_tunnel_of_another_head_end(ring):
    take_down_beside_old_tunnel(ring, "r3")
    apply_after_dry_run(ring, "new,r0,r1,6G,7,,\nwaiting,r3,r1,8G,7,,\n", "--prune", expected_status=1)
    assert ring.fetch("r3", "tunnels/waiting")["state"] == "up"


def test_a_dry_run_moves_a_partner_onto_freed_bandwidth(ring):
    ring.add_tunnel("r0", "first", "r1", 6000)
    ring.add_tunnel("r0", "old", "r1", 6000)
    apply_after_dry_run(ring, "first,r0,r1,6G,7,,\nsecond,r0,r1,1G,7,1,first\n", "--prune")


def test_a_dry_run_moves_a_partner_onto_the_present_path_of_its_row(create_lab, tmp_path):
    lab = create_lab(make_topology([make_link(*ends) for ends in ("ab", "bc", "cd", "da", "ac")]))
    lab.add_tunnel("a", "old", "c", 7000)
    lab.run("tunnel", "add", "b/backup", "--to", "c", "--bandwidth", "5G", "--explicit-hops", "a,d,c")
    lab.add_tunnel("b", "primary", "a", 2000, diverse_from="backup")
    path = tmp_path / "shorter.csv"
    path.write_text("name,head_end,tail_end,bandwidth,explicit_hops\nbackup,b,c,5G,a c\nprimary,b,a,2G,\n")
    for options in (["--dry-run"], []):
        lab.run("apply", path, "--prune", *options)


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


def list_uncertain_rows(lab, rows, *options):
    path = lab.directory.with_name("tunnels.csv")
    path.write_text("name,head_end,tail_end,bandwidth,priority,max_hops,diverse_from\n" + rows)
    answer = lab.run_json("apply", path, "--dry-run", *options, expected_status=None)
    names = [change["name"] for change in answer["changes"] if change.get("uncertain")]
    assert answer["exact"] == (not names)
    text = lab.run("apply", path, "--dry-run", *options, expected_status=None).stdout
    assert ("Not exact" in text) == bool(names)
    return names


def test_a_dry_run_names_the_rows_that_compete_and_is_exact_otherwise(ring):
    assert list_uncertain_rows(ring, "".join(f"t{index},r0,r1,100M,7,,\n" for index in range(100))) == []
    pair_rows = "first,r0,r1,8G,7,,\nsecond,r0,r1,8G,7,,first\nhuge,r1,r2,50G,7,,\n"
    assert list_uncertain_rows(ring, pair_rows) == []
    competing_rows = "urgent,r2,r1,1G,0,,\nfirst,r0,r1,6G,7,1,\nsecond,r0,r1,6G,7,1,\nhuge,r1,r2,50G,7,,\n"
    assert list_uncertain_rows(ring, competing_rows) == ["first", "second"]
    ordered_rows = "main,r0,r1,1G,0,1,\nlarge,r0,r3,10G,7,1,\n"
    assert list_uncertain_rows(ring, ordered_rows) == []
    apply_after_dry_run(ring, ordered_rows)


def test_a_dry_run_names_a_row_that_competes_with_a_tunnel_on_a_drain(ring):
    ring.add_tunnel("r0", "old", "r1", 6000)
    ring.add_tunnel("r3", "stuck", "r2", 6000)
    ring.run("drain", "link", "r2_r3")
    rows = "main,r0,r2,1G,7,,\nstuck,r3,r2,6G,7,,\nnew,r0,r1,6G,7,1,\n"
    assert list_uncertain_rows(ring, rows, "--prune") == ["new"]


@pytest.fixture
def star(create_lab):
    """The tunnel a/main runs to b."""
    lab = create_lab(make_topology([make_link("a", neighbor) for neighbor in "bcde"]))
    lab.add_tunnel("a", "main", "b", 6000)
    return lab


def test_apply_creates_a_mutual_partner_on_the_link_that_a_saved_tunnel_leaves(star):
    apply_after_dry_run(star, "main,a,c,6G,7,,backup\nbackup,a,b,1G,7,,main\n")
    assert star.fetch("a", "tunnels/backup")["diverse_from"] == "main"


@pytest.mark.parametrize("link_ends", [("ab", "ac", "ad"), ("ab", "ac", "bc")])
def test_apply_creates_a_mutual_partner_with_the_bandwidth_of_a_saved_tunnel(create_lab, link_ends):
    """With b_c, `backup` first fits on a detour, over the link that `main` needs."""
    lab = create_lab(make_topology([make_link(*ends) for ends in link_ends]))
    lab.add_tunnel("a", "main", "b", 6000)
    path = lab.directory.with_name("tunnels.csv")
    path.write_text("name,head_end,tail_end,bandwidth,diverse_from\nmain,a,c,6G,backup\nbackup,a,b,6G,main\n")
    assert lab.run_json("apply", path)["down"] == 0
    assert {tunnel["name"]: (tunnel["diverse_from"], tunnel["path"])
            for tunnel in lab.fetch("a", "tunnels")["tunnels"]} == {"main": ("backup", ["a_c"]),
                                                                    "backup": ("main", ["a_b"])}


def test_a_mutual_partner_that_fits_nowhere_changes_nothing(star):
    before = star.fetch("a", "tunnels")
    path = star.directory.with_name("tunnels.csv")
    path.write_text("name,from,to,bandwidth,diverse_from\nmain,a,c,6G,backup\nbackup,a,b,11G,main\n")
    assert star.run_json("apply", path, expected_status=1)["refused"] == 2
    assert star.fetch("a", "tunnels") == before


def test_a_refused_mutual_pair_changes_nothing(star):
    star.add_tunnel("a", "blocker", "c", 1000, diverse_from="main")
    before = star.fetch("a", "tunnels")
    path = star.directory.with_name("tunnels.csv")
    path.write_text("name,head_end,tail_end,bandwidth,diverse_from\nmain,a,c,6G,backup\nbackup,a,b,1G,main\n")
    assert star.run_json("apply", path, expected_status=1)["refused"] == 2
    assert star.fetch("a", "tunnels") == before


def test_apply_repeats_a_row_whose_saved_partner_changes_in_a_later_wave(star):
    """`second` waits for its new partner, and `last` waits for `main`, which needs the link of `second`."""
    star.add_tunnel("a", "second", "c", 1000, diverse_from="main")
    path = star.directory.with_name("tunnels.csv")
    path.write_text("name,head_end,tail_end,bandwidth,diverse_from\n"
                    "main,a,c,6G,\nsecond,a,d,1G,new\nnew,a,e,1G,\nlast,a,e,1G,main\n")
    star.run("apply", path)


def test_apply_repeats_a_row_whose_bandwidth_a_later_wave_releases(star):
    path = star.directory.with_name("tunnels.csv")
    path.write_text("name,head_end,tail_end,bandwidth,diverse_from\n"
                    "large,a,b,6G,\nmain,a,c,6G,new\nnew,a,d,1G,\n")
    star.run("apply", path)


def test_a_dry_run_previews_a_partner_with_a_new_description_as_unchanged(create_lab, tmp_path):
    """Every other path of `main` shares an SRLG with the present path of `backup`, and no link holds both."""
    lab = create_lab(make_topology([
        make_link("a", "b", metric=12), make_link("b", "c", metric=12),
        make_link("c", "d", metric=21, srlgs=["duct"]), make_link("d", "a", metric=21, srlgs=["duct"]),
        make_link("a", "d", metric=35)]))
    lab.add_tunnel("a", "main", "c", 6000)
    lab.add_tunnel("a", "backup", "d", 6000, diverse_from="main")
    path = tmp_path / "described.csv"
    path.write_text("name,head_end,tail_end,bandwidth,description\nmain,a,c,6G,ticket\nbackup,a,b,6G,\n")
    for options in (["--dry-run"], []):
        lab.run("apply", path, *options, expected_status=1)


def test_a_dry_run_gives_one_tunnel_of_a_pair_the_bandwidth_that_the_other_leaves(star):
    star.add_tunnel("a", "backup", "c", 6000, diverse_from="main")
    apply_after_dry_run(star, "main,a,c,6G,7,,\nbackup,a,d,6G,7,,main\n")


def test_apply_sends_a_decrease_first_whose_path_meets_its_new_constraints(star):
    star.add_tunnel("a", "customer", "b", 3000)
    apply_after_dry_run(star, "main,a,b,6G,5,,\n")
    path = star.directory.with_name("tunnels.csv")
    path.write_text("name,head_end,tail_end,bandwidth,priority,max_hops\nmain,a,b,2G,5,1\nvideo,a,b,3G,3,\n")
    assert star.run_json("apply", path)["preempted"] == []


def test_a_dry_run_refuses_no_new_description_for_the_change_of_its_partner(create_lab, tmp_path):
    lab = create_lab(make_ring(6))
    lab.add_tunnel("r0", "main", "r5", 9500)  # Too much for a swap with `backup`.
    lab.add_tunnel("r0", "backup", "r3", 1000, diverse_from="main")
    lab.add_tunnel("r0", "old", "r2", 9000)
    path = tmp_path / "described.csv"
    path.write_text("name,head_end,tail_end,bandwidth,max_hops,description\n"
                    "main,r0,r2,2G,2,\nbackup,r0,r3,1G,,ticket\n")
    for options in (["--dry-run"], []):
        changes = lab.run_json("apply", path, "--prune", *options, expected_status=1)["changes"]
        assert [change["outcome"] for change in changes] == ["refused", "changed", "deleted"]


def test_a_dry_run_counts_its_new_rows_toward_max_tunnels(create_lab):
    lab = create_lab(make_ring(), "--set", "limits.max_tunnels=2")
    rows = "other,r1,r2,1M,7,,\nfirst,r0,r1,3M,7,,\nsecond,r0,r1,2M,7,,\n"
    assert list_uncertain_rows(lab, rows) == []
    rows += "third,r0,r1,1M,7,,\n"
    assert list_uncertain_rows(lab, rows) == ["first", "second", "third"]
    apply_after_dry_run(lab, rows, expected_status=1)
