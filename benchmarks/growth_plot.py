#!/usr/bin/python3
"""Plot restoration time, CPU time and memory against the number of routers, from journal/growth.csv."""
from __future__ import annotations

import argparse
import csv
from pathlib import Path

import matplotlib.pyplot as plt  # type: ignore[import]

# The title of each panel, and the labels of its columns.
PANELS = {
    "The slower of two quiet cuts, ms": {"restore_p99_ms": "p99", "floor_p99_ms": "Floor"},
    "CPU time for each router, s": {"load_cpu_s": "Cold start and load"},
    "Memory for each router, MB": {"mean_pss_mb": "Mean PSS", "max_pss_mb": "Largest"},
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("table", type=Path)
    parser.add_argument("image", type=Path)
    arguments = parser.parse_args()
    rows = list(csv.DictReader(arguments.table.read_text().splitlines()))
    router_counts = [int(row["routers"]) for row in rows]
    figure, panels = plt.subplots(1, len(PANELS), figsize=(11, 3.2), layout="constrained")
    for panel, (title, labels) in zip(panels, PANELS.items()):
        for column, label in labels.items():
            panel.plot(router_counts, [float(row[column]) for row in rows], marker="o", label=label)
        panel.set(title=title, xlabel="Routers", xscale="log", ylim=(0, None))
        panel.set_xticks(router_counts, [f"{count:,}" for count in router_counts])
        panel.grid(alpha=0.3)
        panel.legend()
    figure.savefig(arguments.image, dpi=90)


if __name__ == "__main__":
    main()
