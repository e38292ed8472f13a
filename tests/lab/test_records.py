"""Outages, availability and changes on real processes, through the command line."""
import contextlib
import csv
import http.client
import io
import json
import re
import sqlite3
import subprocess
import time
import tomllib
from pathlib import Path

import pytest

from lab_harness import BIN_DIRECTORY, make_link, make_ring, make_topology, wait_until

FORMULA = "=1+1"


def read_time_us():
    return time.time_ns() // 1000


def list_outages(lab, *arguments):
    return lab.run_json("outages", *arguments)["outages"]


def read_availability(lab, since_us, *arguments):
    return lab.run_json("availability", "--from", since_us, "--to", "now", *arguments)["tunnels"]


def restart_router(lab, router, *arguments):
    lab.run("lab", "kill", router)
    lab.run("lab", "start", router, *arguments)
    lab.wait_until_ready(router)
    wait_until(lambda: lab.fetch(router, "status")["down_tunnel_count"] == 0)


@pytest.fixture
def lab(create_lab):
    """A ring in which r0/video takes the SRLG duct, and r3/idle does not."""
    topology = make_ring()
    topology["links"][0]["srlgs"] = ["duct"]
    lab = create_lab(topology)
    lab.add_tunnel("r0", "video", "r1", 1000, customer=FORMULA)
    lab.add_tunnel("r3", "idle", "r2", 1000, customer="Bank")
    return lab


def cut_duct(lab):
    """Return a time before the cut and that of the repair."""
    cut_time_us = read_time_us()
    lab.run("lab", "cut", "duct")
    wait_until(lambda: len(lab.fetch("r0", "tunnels/video")["path"]) == 3)
    return cut_time_us, lab.fetch("r0", "tunnels/video")["path_changed_unix_us"]


@pytest.mark.sanitized
def test_an_outage_outlasts_a_restart_and_the_deletion_and_each_filter_finds_it(lab):
    cut_time_us, repair_time_us = cut_duct(lab)
    [provisional] = list_outages(lab)
    wait_until(lambda: "\npomona_outages_total 1\n" in lab.call_api("r0", "GET", "/metrics")[1])
    [outage] = list_outages(lab)  # Its start is final only once it is counted.
    for row in (provisional, outage):
        assert row.items() >= {"head_end": "r0", "name": "video", "cause": "link_failure", "links": ["r0_r1"],
                               "end_unix_us": repair_time_us}.items()
        assert cut_time_us - 500_000 < row["start_unix_us"] < repair_time_us
    assert lab.fetch("r0", "status")["counters"]["outage_us"] == outage["duration_us"]

    restart_router(lab, "r0")
    lab.run("tunnel", "delete", "r0/video")
    assert [row["cause"] for row in list_outages(lab, "video")] == ["link_failure", "head_end_down"]
    assert list_outages(lab, "--srlg", "duct") == list_outages(lab, "--link", "r0_r1") == [outage]
    assert list_outages(lab, "--customer", "bank") == list_outages(lab, "--since", "now") == []
    assert [row["tunnel_count"] for row in lab.run_json("outages", "--by-failure")["failures"]] == [1, 1]

    [video] = read_availability(lab, "1h", "--customer", FORMULA)
    assert (video["outage_count"], video["deleted"]) == (2, True)
    [period] = lab.run_json("outages", "video")["unknown_tunnel_periods"]
    assert period["end_unix_us"] == list_outages(lab, "video")[1]["start_unix_us"]
    assert video["unknown_us"] == period["end_unix_us"] - period["start_unix_us"] < 5_000_000
    assert video["downtime_us"] == sum(row["duration_us"] for row in list_outages(lab, "r0/video"))
    table = lab.run("availability", "--month", time.strftime("%Y-%m", time.gmtime()), "--csv").stdout
    rows = {row["name"]: row for row in csv.DictReader(io.StringIO(table))}
    assert rows["video"]["customer"] == "'" + FORMULA
    assert float(rows["video"]["downtime_s"]) == video["downtime_us"] / 1e6
    assert float(rows["idle"]["availability_percent"]) == 100
    assert "'" + FORMULA in lab.run("outages", "--csv").stdout


def test_a_crash_directly_after_a_cut_leaves_no_uptime_and_does_not_start_early(lab):
    time.sleep(6)
    cut_time_us, _ = cut_duct(lab)
    crash_time_us = read_time_us()
    restart_router(lab, "r0")
    document = lab.run_json("outages", "r0/video")
    outages, periods = document["outages"], document["unknown_tunnel_periods"]
    first_start_us = min(row["start_unix_us"] for row in outages + periods)
    assert crash_time_us - 5_000_000 < first_start_us < crash_time_us
    assert first_start_us < cut_time_us or outages[0]["cause"] == "link_failure"
    assert outages[-1]["cause"] == "head_end_down" and outages[-1]["end_unix_us"] > crash_time_us
    assert outages[-1]["start_unix_us"] > crash_time_us - 500_000
    [video] = read_availability(lab, crash_time_us, "r0/video")
    assert video["downtime_us"] + video["unknown_us"] == outages[-1]["end_unix_us"] - crash_time_us


@pytest.mark.parametrize("source", ["backup", "backup/tunnels.csv"])
def test_rebuilt_network_has_an_unknown_past(lab, create_lab, tmp_path, source):
    since_us = read_time_us() - 60_000_000
    lab.run("export", tmp_path / "backup")
    new_lab = create_lab(make_ring())
    restore_time_us = read_time_us()
    new_lab.run("apply", tmp_path / source)
    rows = read_availability(new_lab, since_us)
    assert [row["unknown_us"] >= restore_time_us - since_us for row in rows] == [True, True]


def test_tunnels_of_an_edited_table_of_a_backup_are_new(lab, create_lab, tmp_path):
    since_us = read_time_us() - 60_000_000
    lab.run("export", tmp_path / "backup")
    table = tmp_path / "backup/tunnels.csv"
    table.write_text(table.read_text().replace("video", "audio"))
    new_lab = create_lab(make_ring())
    new_lab.run("apply", table)
    assert [row["unknown_us"] for row in read_availability(new_lab, since_us)] == [0, 0]


def test_a_pause_is_stored_only_once_its_losses_are_listed(lab):
    """A crash would keep the provisional start of an earlier write."""
    list_outages(lab)
    lab.run("lab", "pause", "r0")
    since_us = read_time_us()
    time.sleep(6)
    until_us = read_time_us()
    lab.run("lab", "resume", "r0")
    heartbeat = get_data_directory(lab, "r0") / "outages.heartbeat"
    wait_until(lambda: heartbeat.stat().st_mtime * 1e6 > since_us + 3_000_000)
    assert heartbeat.stat().st_mtime * 1e6 > until_us + 390_000
    restart_router(lab, "r0")
    [video] = lab.run_json("availability", "r0/video", "--since", since_us, "--until", until_us)["tunnels"]
    assert video["availability_percent"] == 0


def test_an_announced_restart_is_neither_an_outage_nor_unknown(lab):
    cut_duct(lab)
    lab.run("router", "restart", "--all")
    assert [(row["name"], row["cause"]) for row in list_outages(lab)] == [("video", "link_failure")]
    assert [row["unknown_us"] for row in read_availability(lab, "1h")] == [0, 0]


def test_the_end_of_an_outage_is_stored_before_the_next_heartbeat(create_lab):
    lab = create_lab(make_topology([make_link("a", "b")]))
    lab.add_tunnel("a", "t", "b", 1)
    lab.run("lab", "cut", "a_b")
    time.sleep(2.5)
    list_outages(lab)  # The next heartbeat is over 2 s later.
    lab.run("lab", "repair", "a_b")
    with contextlib.closing(sqlite3.connect(get_data_directory(lab, "a") / "outages.db")) as file:
        query = "SELECT end, recorded_until FROM outages, progress WHERE end < 1e18"
        [(end_us, recorded_until_us)] = wait_until(lambda: file.execute(query).fetchall())
    # A pass with a change is complete up to 1.9 s before its start. That does not depend on the disk.
    assert recorded_until_us + 1_900_000 < end_us + 1_500_000


def test_a_query_makes_no_write_just_after_a_cut_and_lists_the_outage_without_an_end(create_lab):
    lab = create_lab(make_topology([make_link("a", "b")]))
    lab.add_tunnel("a", "t", "b", 1)
    cut_time_us = read_time_us()
    lab.run("lab", "cut", "a_b")
    assert [row["end_unix_us"] for row in list_outages(lab)] == [None]
    write_time_us = (get_data_directory(lab, "a") / "outages.db-wal").stat().st_mtime * 1e6
    assert write_time_us > cut_time_us + 390_000
    assert "ongoing" in lab.run("outages").stdout


def get_data_directory(lab, router):
    return lab.directory / lab.get_router(router)["data_dir"]


def read_copied_time_us(lab):
    """Return the time up to which all three replicas have the records of r0."""
    times_us = []
    for router in ("r1", "r2", "r3"):
        uri = f"file:{get_data_directory(lab, router) / 'outage-copy-r0.db'}?mode=rw"
        try:
            with contextlib.closing(sqlite3.connect(uri, uri=True, isolation_level=None)) as file:
                times_us += file.execute("SELECT recorded_until FROM progress").fetchone()
        except sqlite3.OperationalError:
            return 0
    return min(times_us)


def record_copied_outage(lab):
    """Return the settled outage of a cut, once the replicas have it."""
    _, repair_time_us = cut_duct(lab)
    settling_time_us = repair_time_us + 2_000_000
    wait_until(lambda: list_outages(lab, "r0/video") and read_copied_time_us(lab) > settling_time_us)
    return list_outages(lab, "r0/video")


def test_a_deleted_outage_file_returns_from_the_replicas(lab):
    outages = record_copied_outage(lab)
    (get_data_directory(lab, "r0") / "outages.db").unlink()
    wait_until(lambda: lab.call_api("r0", "GET", "/v1/outages")[0] == 200)
    assert list_outages(lab, "r0/video") == outages


def test_a_copy_that_cannot_be_written_fails_the_check_of_redundancy(lab):
    wait_until(lambda: read_copied_time_us(lab))
    path = get_data_directory(lab, "r1") / "outage-copy-r0.db"
    path.with_suffix(".db.partial").joinpath("obstacle").mkdir(parents=True)
    path.unlink()
    lab.add_tunnel("r0", "audio", "r1", 1)
    wait_until(lambda: any(replica["lacks_outages"] for replica in lab.fetch("r0", "status")["replicas"]))
    result = lab.run("check", "--redundant", expected_status=1)
    assert "outage records on its replica r1" in result.stdout + result.stderr


def test_erasing_a_log_erases_the_copies_of_its_outages(lab):
    wait_until(lambda: read_copied_time_us(lab))
    lab.run("lab", "kill", "r0")
    wait_until(lambda: lab.call_api("r1", "POST", "/v1/logs/r0/erase", {"accept_data_loss": True})[0] < 300)
    wait_until(lambda: not (get_data_directory(lab, "r1") / "outage-copy-r0.db").exists())


@pytest.mark.sanitized
@pytest.mark.parametrize("disk", ["empty", "snapshot"])
def test_a_lost_disk_gets_its_records_back_and_only_its_last_time_is_unknown(lab, disk):
    lab.run("lab", "snapshot", "r0")
    outages = record_copied_outage(lab)
    lab.run("tunnel", "resize", "r0/video", "2G")
    lab.run("lab", "kill", "r0")
    since_us = read_time_us()
    time.sleep(0.5)
    start_us = read_time_us()
    lab.run("lab", "start", "r0", "--disk", disk)
    lab.wait_until_ready("r0")
    wait_until(lambda: lab.call_api("r0", "GET", "/v1/outages")[0] == 200)
    assert list_outages(lab, "r0/video")[:1] == outages
    [video] = lab.run_json("availability", "r0/video", "--since", "1h", "--until",
                           outages[0]["end_unix_us"])["tunnels"]
    assert (video["downtime_us"], video["unknown_us"]) == (outages[0]["duration_us"], 0)
    [video] = read_availability(lab, since_us, "r0/video")
    assert video["unknown_us"] >= start_us - since_us and video["availability_percent"] < 100
    assert "r0 has no record" in lab.run("outages").stderr
    changes = lab.run_json("changes", "video")["changes"]
    assert [change["after"]["bandwidth_mbps"] for change in changes] == [1000, 2000]


def test_a_silent_head_end_or_a_typing_error_is_not_good_news(lab):
    for command in (["outages"], ["availability", "--from", "1h"], ["changes"]):
        assert "vidoe" in lab.run(*command, "vidoe", expected_status=1).stderr
        assert "Bonk" in lab.run(*command, "--customer", "Bonk", expected_status=1).stderr
    assert "dukt" in lab.run("outages", "--srlg", "dukt", expected_status=None).stderr
    assert "not a time" in lab.run("outages", "--since", "01/02/2027", expected_status=2).stderr
    lab.run("lab", "kill", "r0")
    for command in (["outages"], ["availability", "--from", "1h"], ["changes"]):
        assert lab.run_json(*command, expected_status=1)["unanswered"][0]["router"] == "r0"
        assert "incomplete without r0" in lab.run(*command, "--csv", expected_status=1).stderr


@pytest.mark.sanitized
def test_changes_name_the_token_and_both_values(lab, tmp_path):
    token = "0123456789abcdef0123"
    config = lab.get_config_path("r0")
    token_file = config.parent / tomllib.loads(config.read_text())["api"]["admin_token_file"]
    token_file.write_text(token_file.read_text() + f"{token} name=night-shift\n")
    assert lab.call_api("r0", "POST", "/v1/reload")[0] == 204
    own_file = tmp_path / "token"
    own_file.touch(0o600)
    own_file.write_text(token)
    since_us = read_time_us()

    lab.run("--token-file", own_file, "tunnel", "resize", "r0/video", "2G")
    lab.run("tunnel", "resize", "r0/video", "2G")
    lab.run("tunnel", "resize", "r0/video", "20G", expected_status=1)
    lab.call_api("r0", "POST", "/v1/tunnel-batches",
                 {"tunnels": [{"name": "video", "tail_end": "r1", "bandwidth_mbps": 3000}]},
                 {"Authorization": f"Bearer {token}"})
    lab.run("tunnel", "delete", "r0/video")

    changes = lab.run_json("changes", "--since", since_us)["changes"]
    assert [(row["user"], row["before"]["bandwidth_mbps"], (row["after"] or {}).get("bandwidth_mbps"))
            for row in changes] == [("night-shift", 1000, 2000), ("night-shift", 2000, 3000),
                                    ("admin", 3000, None)]
    assert "bandwidth_mbps: 1G -> 2G" in lab.run("changes", "--user", "night-shift").stdout


def test_concurrent_queries_of_changes_stay_within_the_memory_limit(create_lab):
    """A list of 24,000 such changes holds about 10 MB of the 16 MiB, until its client has read it."""
    ring = create_lab(make_ring(), "--set", "limits.max_change_bytes=16000000")
    for version in range(24):
        tunnels = [{"name": f"t{index}", "tail_end": "r1", "bandwidth_mbps": 1,
                    "description": f"{version:200}"} for index in range(1000)]
        wait_until(lambda: ring.call_api("r0", "POST", "/v1/tunnel-batches", {"tunnels": tunnels})[0] == 200)
    headers = {"Authorization": f"Bearer {ring.read_inventory()['token']}"}
    address = ring.get_router("r0")["api"].removeprefix("http://")
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(contextlib.closing(http.client.HTTPConnection(address)))
                       for _ in range(20)]
        for connection in connections:
            connection.request("GET", "/v1/changes", headers=headers)
        responses = [connection.getresponse() for connection in connections]
        statuses = [response.status for response in responses]
    assert set(statuses) <= {200, 503}
    assert statuses.count(200) <= 3
    assert wait_until(lambda: ring.call_api("r0", "GET", "/v1/changes?limit=1")[0] == 200)


def test_a_drain_keeps_its_reason(lab):
    lab.run("drain", "srlg", "duct", "--reason", FORMULA)
    lab.run("drain", "srlg", "duct")
    restart_router(lab, "r0", "--disk", "empty")
    [drain] = lab.fetch("r0", "drains?details=true")["drains"]
    assert (drain["reason"], drain["user"]) == (FORMULA, "admin")
    assert FORMULA in lab.run("drain", "list").stdout
    lab.run("undrain", "srlg", "duct", "--reason", "spliced")
    changes = lab.run_json("changes", "--head-end", "r0")["changes"]
    assert [(row["action"], row["name"], row["reason"]) for row in changes[1:]] == [
        ("drain", "duct", FORMULA), ("undrain", "duct", "spliced")]
    assert "'" + FORMULA in lab.run("changes", "--csv").stdout
    assert lab.call_api("r0", "PUT", "/v1/drains/srlg/duct", {"reason": "x" * 1025})[0] == 400


def test_a_year_is_not_a_month(lab):
    assert "is not a month" in lab.run("availability", "--month", "2027", expected_status=2).stderr


def test_the_total_for_a_link_covers_the_tunnels_that_it_spared(lab):
    cut_duct(lab)
    arguments = ("availability", "--since", "1h", "--until", read_time_us())
    report = lab.run_json(*arguments, "--link", "r0_r1")
    assert [row["name"] for row in report["tunnels"]] == ["video"]
    expected_us = lab.run_json(*arguments)["total"]["service_us"]
    assert report["total"]["service_us"] == pytest.approx(expected_us, abs=1000)


def test_a_long_list_of_outages_needs_little_memory(lab):
    row_count = 150_000
    list_outages(lab)
    lab.run("lab", "kill", "r0")
    path = get_data_directory(lab, "r0") / "outages.db"
    with contextlib.closing(sqlite3.connect(path)) as file:
        first_us = read_time_us() - 10**12
        file.execute("UPDATE progress SET complete_since = ?", (first_us,))
        file.executemany("INSERT INTO outages (name, start, end, cause) VALUES (x'74', ?1, ?1 + 5, x'78')",
                         ((first_us + index * 10**6,) for index in range(1, row_count + 1)))
        file.commit()
    lab.run("lab", "start", "r0")
    lab.wait_until_ready("r0")
    command = ["prlimit", f"--data={200 << 20}", BIN_DIRECTORY / "pomona", "--lab", lab.directory,
               "outages", "r0/t"]
    assert subprocess.check_output([*command, "--csv"]).count(b"\n") == row_count + 1
    assert len(json.loads(subprocess.check_output([*command, "--json"]))["outages"]) == row_count


def measure_query_memory_mib(lab, path):
    """Return the answer of r0 to `path`, and by how much the query has raised its peak memory."""
    process = Path("/proc", str(lab.get_router("r0")["pid"]))

    def read_peak_mib():
        return int(re.search(r"VmHWM:\s*(\d+)", (process / "status").read_text())[1]) / 1024

    first_peak_mib = read_peak_mib()
    status, document = lab.call_api("r0", "GET", path)
    assert status == 200
    return document, read_peak_mib() - first_peak_mib


def test_a_query_of_many_changes_needs_little_more_memory_than_their_records(create_lab):
    lab = create_lab(make_ring(capacity_mbps=100_000), "--set", "limits.max_change_bytes=16000000")
    for version in range(20):
        tunnels = [{"name": f"t{index}", "tail_end": "r1", "bandwidth_mbps": 1, "description": str(version)}
                   for index in range(2000)]
        wait_until(lambda: lab.call_api("r0", "POST", "/v1/tunnel-batches", {"tunnels": tunnels})[0] == 200)
    document, memory_mib = measure_query_memory_mib(lab, "/v1/changes")
    assert len(document["changes"]) > 30_000 and memory_mib < 15
    assert lab.fetch("r0", "changes?limit=25")["changes"] == document["changes"][-25:]


def test_a_report_of_many_deleted_tunnels_is_sent_in_pages(lab):
    row_count = 200_000
    list_outages(lab)
    lab.run("lab", "kill", "r0")
    with contextlib.closing(sqlite3.connect(get_data_directory(lab, "r0") / "outages.db")) as file:
        first_us = read_time_us() - 10**9
        file.execute("UPDATE progress SET complete_since = ?", (first_us,))
        file.executemany("INSERT INTO tunnels VALUES (NULL, ?1, x'', ?2, ?2 + 1000)",
                         ((b"old%d" % index, first_us) for index in range(row_count)))
        file.execute("INSERT INTO outages (name, start, end, srlgs) VALUES (?1, ?2, ?2 + 5, ?3)",
                     (b"old5", first_us, b"duct"))
        file.commit()
    lab.run("lab", "start", "r0")
    lab.wait_until_ready("r0")
    wait_until(lambda: lab.call_api("r0", "GET", "/v1/outages")[0] == 200)
    path = f"/v1/availability?from_unix_us=0&to_unix_us={first_us + 1000}"
    report, memory_mib = measure_query_memory_mib(lab, path)
    assert len({row["name"] for row in report["tunnels"]}) == len(report["tunnels"]) == row_count
    assert memory_mib < 40
    report = lab.call_api("r0", "GET", path + "&srlg=duct")[1]
    assert [(row["name"], row["downtime_us"]) for row in report["tunnels"]] == [("old5", 5)]
    assert report["unlisted_service_ms"] == row_count - 1


def test_a_report_names_a_retired_router(lab, tmp_path):
    lab.run("tunnel", "delete", "r3/idle")
    list_outages(lab)
    path = tmp_path / "smaller.json"
    links = [link for link in make_ring()["links"] if "r3" not in link["name"]]
    path.write_text(json.dumps(make_topology(links)))
    lab.run("lab", "apply", path)
    for command in (["outages"], ["availability", "--since", "1h"]):
        assert "without the records of r3" in lab.run(*command).stderr
    assert lab.run_json("outages", "--since", "now")["retired_routers"] == []
