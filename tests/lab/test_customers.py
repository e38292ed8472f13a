"""A tunnel's customer, through the command line, filters, predictions, spreadsheets and backups."""
from lab_harness import make_link, make_topology

FORMULA = '=HYPERLINK("http://127.0.0.1/", "Müller, Inc.")'


def test_a_customer_outlasts_a_restart_a_table_and_a_backup(ring, tmp_path):
    ring.run("tunnel", "add", "r0/video", "--to", "r2", "--bandwidth", "1G", "--bidirectional",
             "--customer", FORMULA)
    assert ring.fetch("r2", "tunnels/video")["customer"] == FORMULA
    assert FORMULA in ring.run("tunnel", "show", "r0/video").stdout
    ring.run("export", tmp_path / "backup")
    assert "'=HYPERLINK" in (tmp_path / "backup/tunnels.csv").read_text()

    before = ring.fetch("r0", "tunnels/video")
    after = ring.run_json("tunnel", "set", "r0/video", "--customer", "")
    assert (after["customer"], after["path_changed_unix_us"]) == ("", before["path_changed_unix_us"])
    ring.run("apply", tmp_path / "backup")
    ring.run("lab", "kill", "r0")
    ring.run("lab", "start", "r0")
    ring.wait_until_ready("r0")
    table = tmp_path / "tunnels.csv"
    table.write_text("name,head_end,tail_end,bandwidth\nvideo,r0,r2,2G\n")
    ring.run("apply", table)
    assert ring.fetch("r0", "tunnels/video")["customer"] == FORMULA
    table.write_text("name;head_end;tail_end;bandwidth;Customer\nvideo;r0;r2;2G;Acme\n")
    ring.run("apply", table)
    assert ring.fetch("r0", "tunnels/video")["customer"] == "Acme"

    status, body = ring.call_api("r0", "PATCH", "/v1/tunnels/video", {"customer": "x" * 257})
    assert status == 400 and "customer" in body["error"]["message"]


def test_lists_and_predictions_show_and_filter_customers(create_lab):
    lab = create_lab(make_topology([make_link("a", "b")]))
    lab.add_tunnel("a", "internal", "b", 1)
    assert "CUSTOMER" not in lab.run("tunnel", "list").stdout
    lab.add_tunnel("a", "bank", "b", 10, customer="Acme Bank")
    lab.add_tunnel("a", "shop", "b", 100, customer="Acme")
    assert "Acme Bank" in lab.run("tunnel", "list").stdout
    listing = lab.run_json("tunnel", "list", "--customer", "ACME")
    assert [row["name"] for row in listing["tunnels"]] == ["shop"]
    lab.run("tunnel", "list", "--customer", "", expected_status=2)

    cut, = lab.run_json("plan", "--cut", "a_b", "--customer", "acme bank")["cuts"]
    assert (cut["affected_mbps"], cut["down_mbps"]) == (10, 10)
    assert [row["customer"] for row in cut["down"]] == ["Acme Bank"]
    assert "Acne" in lab.run("plan", "--cut", "a_b", "--customer", "Acne", expected_status=2).stderr
    assert "Acme Bank" in lab.run("drain", "link", "a_b", "--dry-run", expected_status=1).stdout
