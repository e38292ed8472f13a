"""The failure matrix as tables, JSON and a plot."""
from __future__ import annotations

import dataclasses
import itertools
import json
from pathlib import Path

import matplotlib.pyplot as plt  # type: ignore[import]

from failure_matrix_rows import Row

TARGET_MS = 50
# The title, the value and its format, for the columns that show a median.
MEDIAN_COLUMNS = [
    ("Tunnels", "planner_tunnels", ".0f"), ("Floor", "floor_ms", ".0f"), ("p50", "p50_ms", ".0f"),
    ("Slowest", "slowest_ms", ".0f"), ("Bandwidth", "bandwidth_ratio", ".1%"),
    ("97% at", "bandwidth_restored_ms", ".0f"), ("Request delay", "request_delay_ms", ".0f"),
    ("Metric", "metric_ratio", ".2f"), ("Settled metric", "settled_metric_ratio", ".2f"),
    ("Return", "return_ratio", ".0%"), ("Short again", "short_path_ratio", ".0%"),
    ("Routes", "routes_converged_ms", ".0f"), ("Cost window", "cost_window_ms", ".0f"),
    ("CPU s", "cpu_s", ".1f"), ("Frames", "frames", ".0f"), ("Messages", "signaling_messages", ".0f"),
    ("Initial tunnels", "initial_tunnels", ".0f"),
]


def format_median(row: Row, name: str, value_format: str = ".0f") -> str:
    median = row.compute_median(name)
    return "-" if median is None else format(median, value_format)


def format_figure(row: Row, name: str) -> str:
    if not row.has_figure():
        return "none"
    values = row.list_values(name)
    return format_median(row, name) + (f" ({min(values):.0f} to {max(values):.0f})" if values[1:] else "")


def format_table(rows: list[Row]) -> str:
    """Return Markdown. Times are in ms."""
    header = ["Workload", "Moment", "Element", "Target", "p99", "By bandwidth", "Missed guards",
              *(title for title, _, _ in MEDIAN_COLUMNS)]
    lines = [header, ["---"] * len(header)]
    for row in rows:
        lines.append([row.workload, row.moment, row.element, max(sample.target for sample in row.samples),
                      format_figure(row, "p99_ms"), format_figure(row, "weighted_p99_ms"),
                      ", ".join(guard.name for guard in row.list_missed_guards()),
                      *(format_median(row, name, value_format) for _, name, value_format in MEDIAN_COLUMNS)])
    return "\n".join("| " + " | ".join(cells) + " |" for cells in lines)


def format_compact_cell(row: Row) -> str:
    if not row.has_figure():
        return "none"
    guard_letters = "".join(guard.letter for guard in row.list_missed_guards())
    counts = [row.compute_median(name) for name in ["frames", "signaling_messages"]]
    return ":".join([f"{format_median(row, 'p99_ms')}/{format_median(row, 'weighted_p99_ms')}{guard_letters}",
                     format_median(row, "planner_tunnels"), format_median(row, "cpu_s", ".1f"),
                     *("-" if count is None else f"{count / 1000:.0f}" for count in counts)])


def format_compact_table(rows: list[Row]) -> str:
    lines = ["By element: p99/by bandwidth, missed guards:tunnels:CPU s:1,000 frames:1,000 messages"]
    for (workload, moment), group in itertools.groupby(rows, lambda row: (row.workload, row.moment)):
        lines.append(" ".join([workload, moment, *map(format_compact_cell, group)]))
    return "\n".join(lines)


def format_summary(rows: list[Row]) -> str:
    """The last line has a figure only if every failure has one."""
    errors = dict.fromkeys(f"{row.workload} {row.moment}: {sample.error[:200]}"
                           for row in rows for sample in row.samples if sample.error)
    if errors:
        return "\n".join([*errors, "worst p99: none"])
    worst_ms = max(row.compute_median(name) or 0 for row in rows for name in ["p99_ms", "weighted_p99_ms"])
    missed_count = sum(bool(row.list_missed_guards()) for row in rows)
    return f"worst p99: {worst_ms:.1f} ms; {missed_count} of {len(rows)} failures miss a guard"


def write_json(rows: list[Row], output_path: Path) -> None:
    output_path.write_text(json.dumps([dataclasses.asdict(row) for row in rows], indent=1) + "\n")


def plot_rows(rows: list[Row], output_path: Path) -> None:
    """Plot the median and the range of each p99, with one panel for each workload."""
    workloads = list(dict.fromkeys(row.workload for row in rows))
    moments = list(dict.fromkeys(row.moment for row in rows))
    elements = list(dict.fromkeys(row.element for row in rows))
    figure, panels = plt.subplots(len(workloads), 1, figsize=(10, 0.6 + 3.2 * len(workloads)), squeeze=False,
                                  layout="constrained")
    for workload, (axes,) in zip(workloads, panels):
        for row in rows:
            median = row.compute_median("p99_ms")
            if row.workload != workload or not row.has_figure() or median is None:
                continue
            index = elements.index(row.element)
            position = moments.index(row.moment) + 0.8 * ((index + 0.5) / len(elements) - 0.5)
            values = row.list_values("p99_ms")
            axes.errorbar(position, median, [[median - min(values)], [max(values) - median]], fmt="o",
                          color=f"C{index}", capsize=2)
        axes.axhline(TARGET_MS, color="black", linestyle="--", linewidth=1)
        axes.set(title=workload, yscale="log", ylim=(5, 2500), ylabel="p99 restoration time, ms",
                 xlim=(-0.5, len(moments) - 0.5))
        axes.set_xticks(range(len(moments)), moments)
        axes.set_yticks([10, 25, 50, 100, 250, 500, 1000, 2000], "10 25 50 100 250 500 1000 2000".split())
        axes.grid(alpha=0.3, axis="y")
    markers = [plt.Line2D([], [], marker="o", linestyle="", color=f"C{index}")
               for index in range(len(elements))]
    panels[0][0].legend(markers, elements, loc="upper left", bbox_to_anchor=(1, 1))
    figure.savefig(output_path, dpi=110)
