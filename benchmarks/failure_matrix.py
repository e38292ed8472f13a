#!/usr/bin/python3
"""Measure restoration for each element at each moment, and write a table, a plot and JSON.

Routers avoid a link that has failed repeatedly, so failures share a network only if they share no link.
docs/report.md defines the figures and the guards. The last line gives the worst failure's figure.
Install its packages with `scripts/install-packages scripts/benchmark-packages.txt`.
"""
from __future__ import annotations

import argparse
import json
import shlex
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

from failure_matrix_output import format_compact_table, format_summary, format_table, plot_rows, write_json
from failure_matrix_rows import Report, Row, Sample, make_sample

KINDS = ["link", "conduit", "router", "site"]
MOMENTS = ["quiet", "after-repair", "after-return", "burst-20", "burst-100", "wave", "second-50"]
# Outlasts the 10 s after which a report compares the path metrics again.
LONG_FAILURE_MS = 10_200


@dataclass
class Batch:
    """The failures that share one network, and the directory of their workload."""
    source: Path
    moment: str
    directory: Path
    seed: int
    has_control: bool  # It starts with a burst without a failure.
    elements: list[str]
    rows: list[tuple[int, Row]] = field(default_factory=list)  # Each with its element's position.


def list_elements(arguments: argparse.Namespace) -> list[str]:
    busiest = [] if arguments.no_busiest else arguments.kinds
    return [*busiest, *(f"random-{kind}" for _ in range(arguments.random_count) for kind in arguments.kinds)]


def generate_workload(arguments: argparse.Namespace, batch: Batch) -> None:
    phases = [f"{element}:{batch.moment}" for element in ["none"] * batch.has_control + batch.elements]
    length_options = ["--failure-ms", str(LONG_FAILURE_MS)] if batch.moment in arguments.long_moments else []
    subprocess.run([arguments.pomona, "workload", "generate", batch.source, "--keep-tunnels", "--phases",
                    ",".join(phases), "--seed", str(batch.seed), "--output", batch.directory,
                    *length_options], check=True, stdout=subprocess.DEVNULL)


def fails_link_twice(workload: Path) -> bool:
    events = map(json.loads, (workload / "events.jsonl").read_text().splitlines())
    failures = [event for event in events if event["type"] in ("cut", "kill_router")]
    return any(sum(event.get("link") == link["name"] or event.get("srlg") in link.get("srlgs", []) or
                   event.get("router") in (link["a"], link["b"]) for event in failures) > 1
               for link in json.loads((workload / "topology.json").read_text())["links"])


def generate_batches(arguments: argparse.Namespace, source: Path, moment: str, parent: Path) -> list[Batch]:
    """Add each element to the first batch in which no link then fails twice."""
    batches: list[Batch] = []
    for position, element in enumerate(list_elements(arguments)):
        for batch in batches:
            batch.elements.append(element)
            generate_workload(arguments, batch)
            if not fails_link_twice(batch.directory):
                break
            batch.elements.pop()
            generate_workload(arguments, batch)
        else:
            has_control = not batches and moment.startswith("burst-") and not arguments.no_control
            batch = Batch(source, moment, parent / f"{source.name}.{moment}.{len(batches)}",
                          arguments.seed + len(batches), has_control, [element])
            generate_workload(arguments, batch)
            batches.append(batch)
        labels = [element, f"{element}+conduit"] if moment.startswith("second-") else [element]
        batch.rows += [(position, Row(source.name, moment, label)) for label in labels]
    return batches


def run_workload(arguments: argparse.Namespace, workload: Path, report_path: Path,
                 run_index: int) -> Report | None:
    """Return None if the run wrote no report. Its output is kept beside `report_path`."""
    report_path.unlink(missing_ok=True)
    with tempfile.TemporaryDirectory() as lab_directory, report_path.with_suffix(".log").open("w") as log:
        command = (["sim", "run", "--seed", str(arguments.seed + run_index)] if arguments.sim else
                   ["--lab", lab_directory, "lab", "run", "--base-port", str(arguments.base_port)])
        with subprocess.Popen([arguments.pomona, *command, workload, "--report", report_path,
                               *shlex.split(arguments.run_options)], stdout=log, stderr=log) as process:
            try:
                process.wait(arguments.timeout_s)
            except subprocess.TimeoutExpired:
                print(f"stopped after --timeout-s {arguments.timeout_s}", file=log, flush=True)
                process.terminate()
    text = report_path.read_text() if report_path.exists() else ""
    report: Report | None = json.loads(text) if text else None
    return report


def make_samples(batch: Batch, report: Report, reference_latency_ms: float | None,
                 is_tight: bool) -> list[Sample]:
    """Return one sample for each of the batch's rows."""
    # After a repair or a return, every other failure only prepares the moment.
    cuts = report["cuts"][1::2] if batch.moment.startswith("after-") else report["cuts"]
    if report["violation_count"] > 0:
        first = report["violations"][0]
        error = f"{report['violation_count']} violations; {first['promise']}: {first['message']}"
    elif len(cuts) != len(batch.rows):
        error = "two failures struck together, and were measured as one"
    else:
        return [make_sample(report, cut, reference_latency_ms, is_tight) for cut in cuts]
    return [Sample(error=error) for _ in batch.rows]


def measure_moment(arguments: argparse.Namespace, batches: list[Batch], run_index: int) -> None:
    """Add a sample to each row of `batches`, which have one workload and moment."""
    reference_latency_ms = None  # What a request takes without a failure.
    for batch in batches:
        start_time = time.monotonic()
        report_path = arguments.output_directory / f"{batch.directory.name}.run-{run_index}.json"
        report = run_workload(arguments, batch.directory, report_path, run_index)
        print(f"{report_path}: {time.monotonic() - start_time:.0f} s", file=sys.stderr)
        if report is None:
            last_lines = report_path.with_suffix(".log").read_text().splitlines()[-1:]
            samples = [Sample(error="no report: " + "".join(last_lines)) for _ in batch.rows]
        else:
            if batch.has_control:
                reference_latency_ms = report["bursts"][0]["latency_ms"]["max"] if report["bursts"] else None
            elif not batch.moment.startswith("burst-"):
                reference_latency_ms = report["churn"]["undisturbed"]["latency_ms"]["p99"]
            samples = make_samples(batch, report, reference_latency_ms, batch.source in arguments.tight)
        for (_, row), sample in zip(batch.rows, samples, strict=True):
            row.samples.append(sample)


def measure_matrix(arguments: argparse.Namespace) -> list[Row]:
    with tempfile.TemporaryDirectory() as directory:
        groups = [generate_batches(arguments, source, moment, Path(directory))
                  for source in [*arguments.workloads, *arguments.tight] for moment in arguments.moments]
        for run_index in range(arguments.runs):
            for batches in groups:
                measure_moment(arguments, batches, run_index)
    return [row for batches in groups for _, row in
            sorted((entry for batch in batches for entry in batch.rows), key=lambda entry: entry[0])]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", type=Path, nargs="*", metavar="WORKLOAD")
    parser.add_argument("--tight", type=Path, nargs="+", default=[], metavar="WORKLOAD",
                        help="workloads with little spare capacity, whose paths may be longer")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--moments", nargs="+", default=MOMENTS, metavar="MOMENT",
                        help=f"those of `pomona workload generate` (default: {' '.join(MOMENTS)})")
    parser.add_argument("--random-count", type=int, default=0, help="random elements of each kind")
    parser.add_argument("--no-busiest", action="store_true", help="fail only the random elements")
    parser.add_argument("--no-control", action="store_true",
                        help="omit the burst without a failure, which the guard for requests needs")
    parser.add_argument("--long-moments", nargs="*", default=["quiet"], metavar="MOMENT",
                        help="their failures last 10 s, for the guard on settled paths (default: quiet)")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1, help="selects the requests and the random elements")
    parser.add_argument("--sim", action="store_true", help="use the simulator instead of real processes")
    parser.add_argument("--run-options", default="", metavar="TEXT",
                        help="for `lab run` or `sim run`, such as --run-options='--cores 32'")
    parser.add_argument("--timeout-s", type=float, help="for each network")
    parser.add_argument("--compact", action="store_true", help="print one line for each moment, too")
    parser.add_argument("--pomona", default="build/bin/pomona")
    parser.add_argument("--base-port", type=int, default=10000)
    parser.add_argument("--output-directory", type=Path, default=Path("build/benchmark/failure-matrix"),
                        help="receives each report, and matrix.md, matrix.json and matrix.png")
    arguments = parser.parse_args()
    names = [workload.name for workload in [*arguments.workloads, *arguments.tight]]
    if not names or len(set(names)) < len(names):
        parser.error("give at least one WORKLOAD, each with another directory name")
    if arguments.runs < 1 or (arguments.no_busiest and arguments.random_count < 1):
        parser.error("--runs, and --random-count with --no-busiest, must be at least 1")
    return arguments


def main() -> int:
    """Return 1 if a failure has no figure."""
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    try:
        rows = measure_matrix(arguments)
    except subprocess.CalledProcessError as error:
        return error.returncode  # `workload generate` has printed the cause.
    table = format_table(rows)
    (arguments.output_directory / "matrix.md").write_text(table + "\n")
    write_json(rows, arguments.output_directory / "matrix.json")
    plot_rows(rows, arguments.output_directory / "matrix.png")
    print(table)
    if arguments.compact:
        print(format_compact_table(rows))
    print(format_summary(rows))
    return 0 if all(row.has_figure() for row in rows) else 1


if __name__ == "__main__":
    sys.exit(main())
