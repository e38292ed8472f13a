"""A tunnel's prefixes, through the command line, spreadsheets and backups."""


def test_prefixes_outlast_an_export_and_a_backup(ring, tmp_path):
    prefixes = ["192.0.2.0/24", "10.0.0.0/8"]
    ring.run("tunnel", "add", "r0/video", "--to", "r2", "--bandwidth", "1G", "--bidirectional",
             "--prefix", prefixes[0], "--prefix", prefixes[1])
    assert ring.fetch("r2", "tunnels/video")["prefixes"] == []
    assert "192.0.2.0/24" in ring.run("tunnel", "show", "r0/video").stdout
    ring.run("export", tmp_path / "backup")
    ring.run("tunnel", "set", "r0/video", "--prefix", "none")
    assert ring.fetch("r0", "forwarding")["entries"][0]["prefixes"] == []
    ring.run("apply", tmp_path / "backup")
    assert ring.fetch("r0", "tunnels/video")["prefixes"] == prefixes

    table = tmp_path / "tunnels.csv"
    table.write_text("name,head_end,tail_end,bandwidth\nvideo,r0,r2,2G\n")
    ring.run("apply", table)
    assert ring.fetch("r0", "tunnels/video")["prefixes"] == prefixes
    table.write_text('name,head_end,tail_end,bandwidth,Prefixes\nvideo,r0,r2,2G,"10.1.0.0/16, 10.2.0.0/16"\n')
    ring.run("apply", table)
    assert ring.fetch("r0", "tunnels/video")["prefixes"] == ["10.1.0.0/16", "10.2.0.0/16"]


def test_an_invalid_prefix_is_named(ring):
    result = ring.run("tunnel", "add", "r0/video", "--to", "r2", "--bandwidth", "1G",
                      "--prefix", "10.1.2.3/16", expected_status=2)
    assert "expected 10.1.0.0/16" in result.stderr
    for prefixes in (["2001:db8::/32"], [f"10.{index}.0.0/16" for index in range(65)]):
        status, body = ring.call_api("r0", "PUT", "/v1/tunnels/video",
                                     {"tail_end": "r2", "bandwidth_mbps": 1, "prefixes": prefixes})
        assert status == 400 and "prefixes" in body["error"]["message"]
