"""The `pomona sim` commands. The protocol's behavior in the simulator is tested in tests/scenarios."""

import json

from lab_harness import make_ring, run_pomona, write_workload

TUNNELS = [("t1", "r0", "r1", 100), ("t2", "r0", "r2", 200)]


def write_cut_workload(directory, **link_fields):
    topology = make_ring(**link_fields)
    cut = {"at_ms": 1000, "type": "cut", "link": topology["links"][0]["name"]}
    write_workload(directory, topology, TUNNELS, [cut])
    return directory


def test_seed_determines_the_report(tmp_path):
    workload = write_cut_workload(tmp_path / "workload", delay_us=1000)
    reports = []
    for index, seed in enumerate([7, 7, 8]):
        report_path = tmp_path / f"report{index}.json"
        run_pomona("sim", "run", workload, "--seed", seed, "--report", report_path)
        reports.append(json.loads(report_path.read_text()))

    assert reports[0] == reports[1]
    assert reports[0] != reports[2]
    (cut,) = reports[0]["cuts"]
    assert cut["restored_tunnels"] == cut["affected_tunnels"] > 0
    # The repair of t1 crosses the three other links, but needs no round trip.
    assert 3 <= cut["restore_ms"]["max"] < cut["floor_ms"]["max"]


def test_cpu_model_is_deterministic_and_fewer_cores_are_slower(tmp_path):
    workload = write_cut_workload(tmp_path / "workload", router_count=12)

    def run_with_cores(core_count):
        return json.loads(run_pomona("--json", "sim", "run", workload, "--cores", core_count,
                                     "--wakeup-cost", 500).stdout)

    one_core, many_cores = run_with_cores(1), run_with_cores(12)
    assert one_core == run_with_cores(1)
    assert one_core["cpu_s"] > 0
    assert one_core["cuts"][0]["cost"]["counters"]["wakeups"] > 0
    assert one_core["cuts"][0]["restore_ms"]["max"] > many_cores["cuts"][0]["restore_ms"]["max"]


def test_delay_that_no_lease_can_cover_is_refused(tmp_path):
    workload = write_cut_workload(tmp_path / "workload", delay_us=500_000)

    assert "delay_us" in run_pomona("sim", "run", workload, expected_status=2).stderr


def test_unwritable_report_is_refused_before_the_run(tmp_path):
    workload = write_cut_workload(tmp_path / "workload")

    result = run_pomona("sim", "run", workload, "--report", tmp_path / "missing/report.json",
                        expected_status=2)

    assert "cannot write the report" in result.stderr
    assert result.stdout == ""


def test_exploration_runs_every_seed():
    result = run_pomona("--json", "sim", "explore", "--first-seed", 5, "--seed-count", 6, "--jobs", 2)

    assert json.loads(result.stdout) == {"first_seed": 5, "seed_count": 6, "failures": []}


def test_trace_is_the_same_in_every_process():
    first, second = (run_pomona("sim", "explore", "--first-seed", 3, "--trace", "--frames").stdout
                     for _ in range(2))

    assert " frame " in first
    assert first == second
