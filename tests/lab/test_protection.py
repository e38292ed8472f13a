"""Protected tunnels and node diversity, through the command line, the API, spreadsheets and backups."""
from lab_harness import make_link, make_topology, wait_until


def get_paths(lab):
    tunnel = lab.fetch("r0", "tunnels/bank")
    return tunnel["path"], tunnel["standby_path"]


def test_protected_tunnel_switches_and_reports_its_missing_standby(ring):
    direct, around = ["r0_r1"], ["r3_r0", "r2_r3", "r1_r2"]
    options = ["tunnel", "add", "r0/bank", "--to", "r1", "--bandwidth", "1G", "--protection", "standby"]
    assert ring.run_json(*options, "--dry-run")["standby_path"] == around
    assert "Standby path" in ring.run(*options).stdout
    assert ring.run_json("tunnel", "switch", "r0/bank")["path"] == around
    assert get_paths(ring) == (around, direct)
    assert ring.run_json("tunnel", "list", "--without-standby")["tunnels"] == []

    ring.run("lab", "cut", "r2_r3")
    wait_until(lambda: get_paths(ring) == (direct, []))
    wait_until(lambda: "would share link r0_r1" in ring.run("tunnel", "show", "r0/bank").stdout)
    assert "missing" in ring.run("tunnel", "list", "--without-standby").stdout
    assert "pomona_tunnels_without_standby 1" in ring.call_api("r0", "GET", "/metrics")[1]
    status, body = ring.call_api("r0", "POST", "/v1/tunnels/bank/switch")
    assert (status, body["error"]["code"]) == (409, "diversity")

    ring.run("lab", "repair", "r2_r3")
    wait_until(lambda: get_paths(ring) == (direct, around))
    ring.run("check", "--wait")


def test_backup_restores_both_paths_and_a_table_changes_the_protection(ring, tmp_path):
    table = tmp_path / "tunnels.csv"
    table.write_text("name,head_end,tail_end,bandwidth,Protection\nbank,r0,r1,1G,Standby\n")
    ring.run("apply", table)
    ring.run("tunnel", "switch", "r0/bank")
    paths = get_paths(ring)
    ring.run("export", tmp_path / "backup")
    ring.run("tunnel", "delete", "r0/bank")
    ring.run("apply", tmp_path / "backup")
    wait_until(lambda: get_paths(ring) == paths)

    table.write_text("name,head_end,tail_end,bandwidth,protection\nbank,r0,r1,1G,1+1\n")
    assert "expected none or standby" in ring.run("apply", table, expected_status=2).stderr
    table.write_text("name,head_end,tail_end,bandwidth,protection\nbank,r0,r1,1G,\n")
    ring.run("apply", table)
    assert get_paths(ring) == (paths[0], [])


def test_common_transit_router_is_shown_and_refused(create_lab):
    lab = create_lab(make_topology([make_link(a, b, name=f"{a}_{b}_{index}")
                                    for a, b in (("r0", "r1"), ("r1", "r2")) for index in range(2)]))
    options = ["--to", "r2", "--bandwidth", "1G"]
    lab.run("tunnel", "add", "r0/bank", *options)
    partner = lab.run_json("tunnel", "add", "r0/backup", *options, "--diverse-from", "bank")
    assert partner["achieved_diversity"] == "link"
    refusal = lab.run("tunnel", "set", "r0/backup", "--diversity", "node", expected_status=1)
    assert "transit routers" in refusal.stderr
    refusal = lab.run("tunnel", "set", "r0/bank", "--protection", "standby", expected_status=1)
    assert "would share router r1" in refusal.stderr
