"""`topology import`, `workload generate`, `tunnel apply`, `export` and `plan`, as an operator uses them."""
import csv
import json
import os
import pty

from lab_harness import make_link, make_ring, make_topology, run_pomona, wait_until

HEADER = "name,head_end,tail_end,bandwidth_mbps,priority,diverse_from,description\n"


def write_table(tmp_path, rows):
    path = tmp_path / "table.csv"
    path.write_text(HEADER + rows)
    return path


def list_tunnels(lab):
    tunnels = lab.run_json("tunnel", "list")["tunnels"]
    return {f"{tunnel['head_end']}/{tunnel['name']}": tunnel for tunnel in tunnels}


def list_requests(lab):
    state_fields = {"revision", "path", "last_path", "path_delay_us", "path_changed_unix_us"}
    return {name: {key: value for key, value in tunnel.items() if key not in state_fields}
            for name, tunnel in list_tunnels(lab).items()}


def make_diamond():
    return make_topology([make_link("a", "b", srlgs=["north"], metric=3, delay_us=700, admin_groups=["gold"]),
                          make_link("b", "d", srlgs=["north"]),
                          make_link("a", "c", srlgs=["south"], capacity_mbps=4000),
                          make_link("c", "d", srlgs=["south"])])


def test_imported_links_run_a_generated_workload(tmp_path):
    links = tmp_path / "links.csv"
    links.write_text("From;To;Capacity\na;b;10G\nb;c;10G\nc;d;10G\nd;e;10G\ne;a;10G\n")
    topology = tmp_path / "topology.json"
    assert "without a delay" in run_pomona("topology", "import", links, "--output", topology).stdout
    run_pomona("topology", "import", links, "--output", links, expected_status=2)
    run_pomona("workload", "generate", topology, "--output", tmp_path / "workload",
               "--phases", "cut,faults", "--faults", 8)
    run_pomona("sim", "run", tmp_path / "workload", "--report", tmp_path / "report.json")
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["initial"]["acknowledged"] == 333
    assert report["cuts"][0]["restored_tunnels"] > 0


def test_demands_find_their_graph_and_seed_a_workload(tmp_path):
    (tmp_path / "net.graph").write_text("NODES 2\nlabel x y\na 0 0\nb 0 0\n\n"
                                        "EDGES 2\nlabel src dest weight bw delay\n"
                                        "e0 0 1 1 9000 500\ne1 1 0 1 9000 500\n")
    (tmp_path / "net.0000.demands").write_text("DEMANDS 1\nlabel src dest bw\nd0 1 0 2000\n")
    run_pomona("topology", "import", tmp_path / "net.0000.demands", "--output", tmp_path / "net.json")
    run_pomona("topology", "import", tmp_path / "net.0000.demands", "--output", tmp_path / "both",
               "--tunnel-output", tmp_path / "both", expected_status=2)
    run_pomona("workload", "generate", tmp_path / "net.json", "--tunnel-file", tmp_path / "net.tunnels.csv",
               "--output", tmp_path / "workload")
    assert (tmp_path / "workload" / "tunnels.csv").read_text().splitlines()[1:] == ["t000000,b,a,2,7"]


def test_a_table_of_tunnels_may_use_the_labels_of_the_imported_links(create_lab, tmp_path):
    links, tunnels = tmp_path / "links.csv", tmp_path / "tunnels.csv"
    links.write_text("Near,Far,Conduit\nPort Alpha,Bergstädt,Duct 1\n", encoding="utf-8")
    tunnels.write_text("name,from,to,bandwidth\nt,Port Alpha,Bergstädt,1G\n", encoding="utf-8")
    run_pomona("topology", "import", "--column", "a=Near", "--column", "b=Far", links,
               "--group-spaces", "name", "--output", tmp_path / "net.json")
    lab = create_lab(json.loads((tmp_path / "net.json").read_text()))
    assert "is read as the router Bergstadt" in lab.run("apply", tunnels).stderr
    [tunnel] = lab.run_json("tunnel", "list", "--srlg", "Duct-1")["tunnels"]
    assert tunnel["tail_end"] == "Bergstadt"


def test_apply_lists_invalid_rows_and_changes_nothing(ring, tmp_path):
    table = write_table(tmp_path, "good,r0,r1,1\nx,r0,r1,fast\ny,r0,r1,1,9\n")
    error = ring.run("tunnel", "apply", table, expected_status=2).stderr
    assert "row 3" in error and "row 4" in error
    table = write_table(tmp_path, "good,r0,r1,1\nx,r0,r9,1\ny,r0,r1,1,7,nobody\n")
    error = ring.run("tunnel", "apply", table, expected_status=2).stderr
    assert "row 3" in error and "row 4" in error
    assert not list_tunnels(ring)


def test_apply_names_the_option_that_decides_an_ambiguous_number(ring, tmp_path):
    table = write_table(tmp_path, 't,r0,r1,"6,110"\n')
    assert "--decimal-mark point" in ring.run("tunnel", "apply", table, expected_status=2).stderr
    ring.run("tunnel", "apply", table, "--decimal-mark", "point")
    assert list_tunnels(ring)["r0/t"]["bandwidth_mbps"] == 6110


def test_apply_places_priorities_first_and_saves_refused_rows_as_text(ring, tmp_path):
    table = write_table(tmp_path, "low,r0,r2,8G,7,,=1+1\nsecond,r0,r2,8G,0,first\nfirst,r0,r2,8G,1\n")
    refused = tmp_path / "refused.csv"
    result = ring.run_json("tunnel", "apply", table, "--refused", refused, expected_status=1)
    assert (result["created"], result["refused"], result["preempted"]) == (2, 1, [])
    assert set(list_tunnels(ring)) == {"r0/first", "r0/second"}
    [row] = csv.DictReader(refused.read_text().splitlines())
    assert (row["name"], row["description"], row["original_row"]) == ("low", "'=1+1", "2")
    assert row["refusal"].startswith("insufficient_bandwidth")

    ring.run("tunnel", "delete", "r0/second")
    wait_until(lambda: ring.run("tunnel", "apply", refused, expected_status=None).returncode == 0)
    assert list_tunnels(ring)["r0/low"]["description"] == "=1+1"


def test_dry_run_and_prune(ring, tmp_path):
    for name in ("same", "resized", "extra"):
        ring.add_tunnel("r0", name, "r1", 10)
    before = list_tunnels(ring)
    table = write_table(tmp_path, "same,r0,r1,10\nresized,r0,r1,20\nnew,r1,r0,30\nhuge,r1,r0,1T\n")
    expected_counts = dict.fromkeys(("created", "changed", "unchanged", "deleted", "refused"), 1)
    result = ring.run_json("tunnel", "apply", table, "--prune", "--dry-run", expected_status=1)
    assert expected_counts.items() <= result.items()
    assert list_tunnels(ring) == before

    result = ring.run_json("tunnel", "apply", table, "--prune", "--yes", expected_status=1)
    assert expected_counts.items() <= result.items()
    assert {name: tunnel["bandwidth_mbps"] for name, tunnel in list_tunnels(ring).items()} == {
        "r0/same": 10, "r0/resized": 20, "r1/new": 30}
    ring.run("tunnel", "apply", write_table(tmp_path, ""), "--prune", expected_status=2)


def test_apply_keeps_the_fields_of_absent_columns_and_shows_old_and_new(ring, tmp_path):
    ring.add_tunnel("r0", "first", "r2", 10)
    ring.add_tunnel("r0", "second", "r2", 10, priority=1, max_delay_us=9000, diverse_from="first")
    expected = list_requests(ring)
    table = tmp_path / "resize.csv"
    table.write_text("name,from,to,bandwidth,max_delay_us\nsecond,r0,r2,20,\n")
    preview = ring.run("apply", table, "--dry-run").stdout
    assert "bandwidth_mbps: 10M -> 20M; max_delay_us: 9ms -> -" in preview
    ring.run("apply", table)
    expected["r0/second"].update(bandwidth_mbps=20, max_delay_us=None)
    assert list_requests(ring) == expected

    table.write_text("name,from,to,bandwidth,max_hops\nsecond,r0,r2,1T,\n")
    ring.run("apply", table, "--refused", tmp_path / "refused.csv", expected_status=1)
    assert (tmp_path / "refused.csv").read_text().startswith(
        "name,head_end,tail_end,bandwidth_mbps,max_hops,original_row")


def test_prune_names_what_it_deletes_and_asks_at_a_terminal(ring, tmp_path):
    for name in ("kept", "extra"):
        ring.add_tunnel("r0", name, "r1", 10)
    table = write_table(tmp_path, "kept,r0,r1,10\n")
    controller, terminal = pty.openpty()
    for answer, status, expected_names in ((b"\n", 1, {"r0/kept", "r0/extra"}), (b"y\n", 0, {"r0/kept"})):
        os.write(controller, answer)
        errors = ring.run("apply", table, "--prune", stdin=terminal, expected_status=status).stderr
        assert errors.index("deletes the tunnel r0/extra") < errors.index("[y/N]")
        assert set(list_tunnels(ring)) == expected_names
    ring.add_tunnel("r0", "extra", "r1", 10)
    assert "r0/extra" in ring.run("apply", table, "--prune", "--yes", stdin=terminal).stderr
    os.close(controller)
    os.close(terminal)


def test_a_change_names_the_reverse_direction_and_the_diverse_partner(ring):
    ring.run("tunnel", "add", "r0/both", "--to", "r2", "--bandwidth", 10, "--bidirectional")
    ring.add_tunnel("r0", "spare", "r2", 10, diverse_from="both")
    assert "pomona tunnel resize r2/both 20M" in ring.run("tunnel", "resize", "r0/both", 20).stderr
    assert not ring.run("tunnel", "resize", "r2/both", 20).stderr
    assert "pomona tunnel set r2/both" in ring.run("tunnel", "set", "r0/both", "--priority", 1).stderr
    notes = ring.run("tunnel", "delete", "r0/both").stderr
    assert "pomona tunnel delete r2/both" in notes and "diverse partner r0/spare" in notes


def test_an_empty_value_is_a_usage_error(ring):
    ring.add_tunnel("r0", "t", "r1", 10, description="text")
    for arguments in (("tunnel", "delete", "r0/t", "--if-revision", ""),
                      ("tunnel", "delete", "--if-revision=", "r0/t"),
                      ("tunnel", "set", "r0/t", "--diverse-from", ""),
                      ("tunnel", "set", "r0/t", "--exclude-srlgs", ""),
                      ("tunnel", "reoptimize", ""),
                      ("tunnel", "list", "--srlg", ""),
                      ("status", "--token-file", "")):
        assert "the value is empty" in ring.run(*arguments, expected_status=2).stderr
    assert ring.run_json("tunnel", "set", "r0/t", "--description", "")["description"] == ""


def test_an_empty_or_truncated_backup_destroys_nothing(ring, tmp_path):
    empty, backup = tmp_path / "empty", tmp_path / "backup"
    ring.run("export", empty)
    for name in ("first", "second"):
        ring.add_tunnel("r0", name, "r1", 100)
    ring.run("export", backup)
    assert "has no tunnels" in ring.run("apply", empty, "--prune", expected_status=2).stderr
    text = (backup / "tunnels.csv").read_text()
    (backup / "tunnels.csv").write_text(text[:text.index("second")])
    assert "not a complete backup" in ring.run("apply", backup, "--prune", expected_status=2).stderr
    assert len(list_tunnels(ring)) == 2

    (backup / "tunnels.csv").write_text(text)
    for name in ("first", "second"):
        ring.run("tunnel", "delete", f"r0/{name}")
    assert "the backup is kept" in ring.run("export", backup, "--replace", expected_status=1).stderr
    assert ring.run_json("apply", backup)["created"] == 2


def test_each_direction_keeps_its_values(create_lab, tmp_path):
    b_to_a = {"capacity_mbps": 20, "metric": 500, "delay_us": 3000, "admin_groups": ["uplink"]}
    lab = create_lab(make_topology([make_link("remote", "hub", capacity_mbps=80, b_to_a=b_to_a),
                                    make_link("hub", "other"), make_link("other", "remote", metric=900)]))
    lab.add_tunnel("remote", "large", "hub", 50, max_hops=1, exclude_admin_groups=["uplink"])
    lab.add_tunnel("hub", "small", "remote", 15, include_admin_groups=["uplink"])
    lab.add_tunnel("hub", "detoured", "remote", 50)
    assert list_tunnels(lab)["hub/detoured"]["path"] == ["hub_other", "other_remote"]
    lab.run("check", "--wait")
    backup = tmp_path / "backup"
    lab.run("export", backup)
    links = {link["name"]: link for link in json.loads((backup / "topology.json").read_text())["links"]}
    assert links["remote_hub"]["capacity_mbps"] == 80
    assert links["remote_hub"]["b_to_a"] == {**b_to_a, "reservable_mbps": 20}
    run_pomona("sim", "run", backup, "--report", tmp_path / "report.json")
    assert json.loads((tmp_path / "report.json").read_text())["initial"]["acknowledged"] == 3


def test_backup_restores_a_network_completely(create_lab, tmp_path):
    lab = create_lab(make_diamond())
    lab.add_tunnel("a", "main", "d", 100, priority=2, max_delay_us=9000, max_hops=4,
                   description=' @a,"b"\nü ')
    lab.add_tunnel("a", "spare", "d", 100, diverse_from="main")
    lab.run("tunnel", "set", "a/main", "--diverse-from", "spare")
    lab.add_tunnel("b", "gold", "a", 5, include_admin_groups=["gold"], exclude_srlgs=["south"])
    lab.add_tunnel("d", "hops", "a", 5, explicit_hops=[{"router": "c", "strict": False}],
                   exclude_admin_groups=["gold"])
    for kind, name in (("srlg", "north"), ("link", "a_b"), ("router", "c")):
        lab.run("drain", kind, name)
    requests, drains = list_requests(lab), lab.run_json("drain", "list")
    lab.run("lab", "cut", "a_b")
    backup = tmp_path / "backup"
    lab.run("export", backup)
    lab.run("export", backup, expected_status=2)

    def read_links(directory):
        links = json.loads((directory / "topology.json").read_text())["links"]
        return {link["name"]: link for link in links}
    assert read_links(backup) == read_links(lab.directory)

    restored = create_lab(json.loads((backup / "topology.json").read_text()))
    restored.add_tunnel("c", "stray", "d", 1)
    restored.run("drain", "link", "c_d")
    restored.run("apply", backup, "--prune", "--yes")
    assert list_requests(restored) == requests
    assert restored.run_json("drain", "list") == drains
    assert restored.run_json("apply", backup)["unchanged"] == 4


def test_restore_returns_every_tunnel_of_a_full_network(create_lab, tmp_path):
    topology = make_topology([make_link("a", "b"), make_link("b", "d"), make_link("a", "c", metric=20),
                              make_link("c", "d", metric=20), make_link("d", "spur")])
    lab = create_lab(topology)
    # Placed anew, largest first, these leave no path with capacity for the last one.
    for index, bandwidth_mbps in enumerate((4000, 3000, 2500) * 2):
        lab.add_tunnel("a", f"t{index}", "d", bandwidth_mbps)
    lab.add_tunnel("b", "gone", "a", 1)
    lab.add_tunnel("b", "orphan", "a", 1, diverse_from="gone")
    lab.run("tunnel", "delete", "b/gone")
    lab.add_tunnel("d", "victim", "spur", 8000)
    lab.add_tunnel("d", "gold", "spur", 8000, priority=0)
    wait_until(lambda: list_tunnels(lab)["d/victim"]["state"] == "down")
    backup = tmp_path / "backup"
    lab.run("export", backup)

    def list_paths(network):
        return {name: (tunnel["path"], tunnel["diverse_from"])
                for name, tunnel in list_tunnels(network).items()}
    restored = create_lab(topology)
    result = restored.run_json("apply", backup)
    assert (result["created"], result["down"], result["refused"]) == (9, 1, 0)
    assert list_paths(restored) == list_paths(lab)

    smaller = create_lab(make_topology([make_link("a", "d"), make_link("a", "b"), make_link("a", "c"),
                                        make_link("d", "spur", capacity_mbps=10)]))
    preview = smaller.run_json("apply", backup, "--dry-run", expected_status=1)
    certain = {f"{change['head_end']}/{change['name']}": "down" if "down_reason" in change else "up"
               for change in preview["changes"] if not change.get("uncertain")}
    assert {"d/gold": "down", "d/victim": "down", "b/orphan": "up"}.items() <= certain.items()
    assert preview["down"] > 2  # The link a_d lacks the bandwidth for t0 to t5 together.
    assert "SAVED BUT DOWN" in smaller.run("apply", backup, expected_status=1).stdout
    assert {name: list_tunnels(smaller)[name]["state"] for name in certain} == certain
    assert list_tunnels(smaller).keys() == list_tunnels(lab).keys()


def test_dry_run_sees_the_diverse_pairs_of_its_table(create_lab, tmp_path):
    lab = create_lab(make_topology([*make_diamond()["links"], make_link("a", "spur")]))
    lab.add_tunnel("a", "saved", "spur", 1)
    table = write_table(tmp_path, "main,a,d,1\nspare,a,d,1,7,main\n"
                                  "large,a,d,5G\ntoo-large,a,d,4500,7,large\n"
                                  "only,a,spur,1\nsecond,a,spur,1,7,only\nthird,a,spur,1,7,saved\n")

    def list_refused(*options):
        changes = lab.run_json("apply", table, *options, expected_status=1)["changes"]
        return [change["name"] for change in changes if change["outcome"] == "refused"]
    assert "not a tunnel of a" in lab.run("tunnel", "add", "a/t", "--to", "d", "--bandwidth", 1, "--dry-run",
                                          "--diverse-from", "main", expected_status=2).stderr
    assert list_refused("--dry-run") == ["too-large", "second", "third"]
    assert list_refused() == ["too-large", "second", "third"]


def test_router_that_does_not_answer_makes_export_and_apply_incomplete(create_lab, tmp_path):
    lab = create_lab(make_ring(5))
    lab.run("lab", "kill", "r3")
    table = write_table(tmp_path, "x,r0,r1,1\ny,r3,r1,1\n")
    result = lab.run_json("tunnel", "apply", table, expected_status=1)
    assert [change["outcome"] for change in result["changes"]] == ["created", "refused"]
    backup = tmp_path / "backup"
    assert "r3" in lab.run("export", backup, expected_status=1).stderr
    assert not backup.exists()
    lab.run("export", backup, "--partial", expected_status=1)
    assert "complete backup" in lab.run("apply", backup, "--prune", expected_status=2).stderr


def test_plan_predicts_what_a_cut_leaves_down(create_lab):
    lab = create_lab(make_diamond())
    lab.add_tunnel("a", "large", "d", 5000)
    lab.add_tunnel("a", "small", "d", 3000)
    [cut] = lab.run_json("plan", "--cut", "north")["cuts"]
    assert [tunnel["name"] for tunnel in cut["down"]] == ["large"]
    assert (cut["fullest_links"][0]["link"], cut["fullest_links"][0]["reserved_percent"]) == ("a_c", 75)
    assert "1 of 2 cuts would leave tunnels down" in lab.run("plan", "--all-srlgs").stdout
    lab.run("plan", "--cut", "east", expected_status=2)

    lab.run("lab", "cut", "north")
    wait_until(lambda: lab.fetch("a", "tunnels/large")["state"] == "down", timeout_s=2)  # Promise P3.
    wait_until(lambda: list_tunnels(lab)["a/small"]["path"] == ["a_c", "c_d"])
    assert list_tunnels(lab)["a/large"]["state"] == "down"
