"""Tables and topologies give the values that their authors mean."""
import json

from lab_harness import make_link, make_ring, make_topology, run_pomona


def apply_table(lab, tmp_path, text, **options):
    path = tmp_path / "table.csv"
    path.write_text(text, encoding="utf-8")
    return lab.run("apply", path, **options)


def test_diversity_column_uses_the_saved_partner(ring, tmp_path):
    ring.add_tunnel("r0", "first", "r2", 1)
    ring.add_tunnel("r0", "second", "r2", 1, diverse_from="first")
    header = "name,head_end,tail_end,bandwidth,diversity\n"
    apply_table(ring, tmp_path, header + "second,r0,r2,1,node\n")
    assert ring.fetch("r0", "tunnels/second")["diversity"] == "node"
    for name in ("first", "new"):
        result = apply_table(ring, tmp_path, f"{header}{name},r0,r2,1,node\n", expected_status=2)
        assert "requires diverse_from" in result.stderr


def test_pasted_spaces_are_skipped_in_a_table_but_kept_in_a_backup(ring, tmp_path):
    apply_table(ring, tmp_path, "name,from,to,bandwidth,customer\npasted,r0,r1,1,\u200bAcme \u00a0\n")
    assert ring.fetch("r0", "tunnels/pasted")["customer"] == "Acme"
    ring.add_tunnel("r0", "saved", "r1", 1, description="text\u00a0")
    ring.run("export", tmp_path / "backup")
    for path in (tmp_path / "backup", tmp_path / "backup/tunnels.csv"):
        assert ring.run_json("apply", path)["unchanged"] == 2


def test_repeated_add_may_reorder_its_prefixes(ring):
    for prefixes in ("10.1.0.0/16,10.2.0.0/16", "10.2.0.0/16,10.1.0.0/16"):
        ring.run("tunnel", "add", "r0/t", "--to", "r1", "--bandwidth", 1, "--prefixes", prefixes)


def test_dry_run_gives_a_range_for_rows_that_race(create_lab, tmp_path):
    lab = create_lab(make_topology([make_link("a", "c"), make_link("b", "c"), make_link("c", "d")]))
    path = tmp_path / "table.csv"
    path.write_text("name,from,to,bandwidth\nfirst,a,d,6G\nsecond,b,d,6G\nhuge,a,d,11G\n")
    prediction = lab.run_json("apply", path, "--dry-run", expected_status=1)
    assert prediction["refused_range"] == {"min": 1, "max": 3}


def test_config_check_knows_a_group_of_the_reverse_direction(create_lab):
    topology = make_ring()
    topology["links"][0]["b_to_a"] = {"admin_groups": ["leased"]}
    lab = create_lab(topology)
    lab.add_tunnel("r1", "bank", "r0", 1, exclude_admin_groups=["leased"])
    lab.run("config", "check", lab.write_topology(topology))


def test_export_omits_short_timers_that_only_one_end_has(ring, tmp_path):
    path = ring.directory / "routers/r0/pomonad.toml"
    timers = "\nkeepalive_interval_ms = 25\nhold_time_ms = 100"
    path.write_text(path.read_text().replace('name = "r0_r1"', 'name = "r0_r1"' + timers))
    assert ring.call_api("r0", "POST", "/v1/reload")[0] == 204
    ring.run("export", tmp_path / "backup")
    assert "hold_time_ms" not in (tmp_path / "backup/topology.json").read_text()


def test_import_lists_the_cells_that_it_copies_to_the_reverse_direction(tmp_path):
    path = tmp_path / "links.csv"
    path.write_text(",,A to Z,,Z to A,\nA end,Z end,Capacity,Admin groups,Capacity,Admin groups\n"
                    "lax,phx,100G,leased,400G,\n")
    result = run_pomona("topology", "import", path, "--output", tmp_path / "topology.json")
    assert "Empty cells of repeated columns" in result.stdout
    [link] = json.loads((tmp_path / "topology.json").read_text())["links"]
    assert link["b_to_a"]["capacity_mbps"] == 400_000


def test_empty_graphml_value_replaces_the_default(tmp_path):
    path = tmp_path / "graph.graphml"
    path.write_text("""<graphml><key id="g" for="edge" attr.name="admin_groups"><default>gold</default></key>
        <graph edgedefault="undirected"><node id="a"/><node id="b"/><node id="c"/>
        <edge source="a" target="b"/><edge source="b" target="c"><data key="g"/></edge></graph></graphml>""")
    run_pomona("topology", "import", path, "--output", tmp_path / "topology.json")
    links = json.loads((tmp_path / "topology.json").read_text())["links"]
    assert [link["admin_groups"] for link in links] == [["gold"], []]
