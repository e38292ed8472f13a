#!/usr/bin/python3
"""Measure restoration on real processes, for each workload and policy, and print a Markdown table.

Runs alternate between the policies. A run with a broken promise has no figure, and ends the benchmark.
Install its packages with `scripts/install-packages scripts/benchmark-packages.txt`.
"""
from __future__ import annotations

import argparse
import json
import statistics
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt  # type: ignore[import]

Report = dict[str, Any]

POLICY_OPTIONS: dict[str, list[str]] = {
    "default": [],
    "no-plans": ["--no-plans"],
    "feedback": ["--no-plans", "--no-detours"],
    "detours": ["--no-plans", "--no-feedback"],
    "plans": ["--no-detours", "--no-feedback"],
    "conventional": ["--no-plans", "--no-detours", "--no-feedback"],
}
COLUMNS = ["Workload", "Policy", "Cut", "Tunnels", "Floor p99, ms", "p99, ms (range)", "Ratio",
           "Weighted p99, ms", "Planner's bandwidth", "Metric ratio"]


def run_lab(arguments: argparse.Namespace, workload: Path, policy: str, run_index: int) -> Report:
    report_path = arguments.output_directory / f"{workload.name}.{policy}.{run_index}.json"
    with tempfile.TemporaryDirectory() as lab_directory:
        subprocess.run([arguments.pomona, "--lab", lab_directory, "lab", "run", workload,
                        "--report", report_path, "--base-port", str(arguments.base_port),
                        *POLICY_OPTIONS[policy]], check=True, stdout=subprocess.DEVNULL)
    report: Report = json.loads(report_path.read_text())
    return report


def format_cut_row(workload: str, policy: str, cuts: list[Report]) -> str:
    """Summarize one cut over all runs: medians, except for the worst bandwidth and metric ratios."""
    p99_values = [cut["restore_ms"]["p99"] for cut in cuts]
    p99 = statistics.median(p99_values)
    floor = statistics.median(cut["floor_ms"]["p99"] for cut in cuts)
    cells = [
        workload, policy, f"{cuts[0]['target']}, {cuts[0]['mode']}",
        f"{statistics.median(cut['affected_tunnels'] for cut in cuts):.0f}",
        f"{floor:.1f}",
        f"{p99:.1f} ({min(p99_values):.1f} to {max(p99_values):.1f})",
        f"{p99 / floor:.2f}" if floor else "",
        f"{statistics.median(cut['restore_ms']['weighted_p99'] for cut in cuts):.1f}",
        f"{min(cut['restored_mbps'] / max(cut['planner_mbps'], 1) for cut in cuts):.1%}",
        f"{max(cut['metric_ratio'] or 0 for cut in cuts):.3f}",
    ]
    return format_row(cells)


def format_row(cells: list[str]) -> str:
    return "| " + " | ".join(cells) + " |"


def plot_first_cut(reports_by_policy: dict[str, list[Report]], output_path: Path) -> None:
    """Plot the run with the median p99 of each policy, and the floor."""
    figure, axes = plt.subplots(figsize=(8, 4.2), layout="constrained")
    for policy, reports in reports_by_policy.items():
        cuts = [report["cuts"][0] for report in reports]
        cuts.sort(key=lambda cut: float(cut["restore_ms"]["p99"]))
        cut = cuts[len(cuts) // 2]
        axes.plot(cut["restored_curve"]["ms"], cut["restored_curve"]["tunnels"], label=policy)
    axes.plot(cut["floor_curve"]["ms"], cut["floor_curve"]["tunnels"], "k--", label="floor")
    axes.set(xscale="log", xlim=(1, 2000), ylim=(0, None), xlabel="Time since the cut, ms",
             ylabel="Tunnels restored", title=f"{reports[0]['workload']}: cut of {cut['target']}")
    axes.grid(alpha=0.3, which="both")
    axes.legend(loc="lower right")
    figure.savefig(output_path, dpi=110)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", type=Path, nargs="+", metavar="WORKLOAD")
    parser.add_argument("--policies", nargs="+", choices=POLICY_OPTIONS, default=["default"])
    parser.add_argument("--runs", type=int, default=3, help="of each workload and policy")
    parser.add_argument("--pomona", default="build/bin/pomona")
    parser.add_argument("--base-port", type=int, default=10000)
    parser.add_argument("--output-directory", type=Path, default=Path("build/benchmark"),
                        help="receives each report, and a plot for each workload")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    rows = [format_row(COLUMNS), format_row(["---"] * len(COLUMNS))]
    for workload in arguments.workloads:
        reports_by_policy: dict[str, list[Report]] = {policy: [] for policy in arguments.policies}
        for run_index in range(arguments.runs):
            for policy, reports in reports_by_policy.items():
                reports.append(run_lab(arguments, workload, policy, run_index))
        for policy, reports in reports_by_policy.items():
            for cuts in zip(*(report["cuts"] for report in reports)):
                rows.append(format_cut_row(workload.name, policy, list(cuts)))
        plot_first_cut(reports_by_policy, arguments.output_directory / f"{workload.name}.png")
    print("\n".join(rows))


if __name__ == "__main__":
    main()
