"""The figures and the guards of one failure of the matrix, from the reports of its runs."""
from __future__ import annotations

import statistics
from dataclasses import dataclass, field
from typing import Any

Report = dict[str, Any]


@dataclass(frozen=True)
class Guard:
    name: str
    letter: str  # In the compact table.
    value_name: str
    limit: float
    tight_limit: float | None = None
    is_minimum: bool = False

    def is_missed(self, value: float | None, is_tight: bool) -> bool:
        limit = self.tight_limit if is_tight and self.tight_limit is not None else self.limit
        return value is not None and (value < limit if self.is_minimum else value > limit)


GUARDS = [
    Guard("bandwidth", "B", "bandwidth_ratio", 0.99, is_minimum=True),
    Guard("slowest", "S", "slowest_without_shortage_ms", 500),
    Guard("refusals", "N", "needless_refusals", 0),
    Guard("requests", "Q", "request_delay_ms", 150),
    Guard("metric", "M", "metric_ratio", 1.15, 1.3),
    Guard("settled metric", "L", "settled_metric_ratio", 1.05, 1.1),
    Guard("return", "U", "best_return_ratio", 0.9, is_minimum=True),
    Guard("routes", "R", "routes_converged_ms", 200),
    Guard("instant", "I", "unarmed_failures", 0),
]


@dataclass
class Sample:
    """One failure in one run. With an `error`, it has no values."""
    error: str = ""
    target: str = ""
    values: dict[str, float | None] = field(default_factory=dict)
    missed_guards: list[str] = field(default_factory=list)


@dataclass
class Row:
    workload: str
    moment: str
    element: str
    samples: list[Sample] = field(default_factory=list)

    def has_figure(self) -> bool:
        return not any(sample.error for sample in self.samples)

    def list_values(self, name: str) -> list[float]:
        return [value for sample in self.samples if (value := sample.values.get(name)) is not None]

    def compute_median(self, name: str) -> float | None:
        values = self.list_values(name)
        return statistics.median(values) if values else None

    def list_missed_guards(self) -> list[Guard]:
        """Return those that any run missed."""
        return [guard for guard in GUARDS
                if any(guard.name in sample.missed_guards for sample in self.samples)]


def get_last_point(curve: Report, axis: str) -> float | None:
    return float(curve[axis][-1]) if curve[axis] else None


def make_sample(report: Report, cut: Report, reference_latency_ms: float | None, is_tight: bool) -> Sample:
    """`reference_latency_ms` is what a request takes without a failure."""
    if cut["planner_tunnels"] == 0:
        return Sample(error=f"{cut['target']} hit no tunnel that can be restored")
    counters = cut["cost"]["counters"]
    # The floor counts the tunnels whose ends are still connected.
    has_shortage = cut["planner_tunnels"] < (get_last_point(cut["floor_curve"], "tunnels") or 0)
    slowest_ms = get_last_point(cut["restored_curve"], "ms")
    has_request_delay = reference_latency_ms is not None and cut["requests"]["acknowledged"] > 0
    values: dict[str, float | None] = {
        "p50_ms": cut["restore_ms"]["p50"],
        "p99_ms": cut["restore_ms"]["p99"],
        "weighted_p99_ms": cut["restore_ms"]["weighted_p99"],
        "floor_ms": cut["floor_ms"]["p99"],
        "slowest_ms": slowest_ms,
        "slowest_without_shortage_ms": None if has_shortage else slowest_ms,
        "request_delay_ms":
            cut["requests"]["latency_ms"]["max"] - reference_latency_ms if has_request_delay else None,
        **{name: cut[name] for name in ["affected_tunnels", "planner_tunnels", "bandwidth_ratio",
                                        "bandwidth_restored_ms", "metric_ratio", "settled_metric_ratio",
                                        "return_ratio", "short_path_ratio", "routes_converged_ms"]},
        "best_return_ratio":
            None if cut["return_ratio"] is None else max(cut["return_ratio"], cut["short_path_ratio"]),
        "cost_window_ms": cut["cost"]["window_ms"],
        "cpu_s": counters["cpu_time_us"] / 1e6 if "cpu_time_us" in counters else None,
        "frames": counters.get("frames_sent"),
        "signaling_messages": counters.get("signaling_messages_sent"),
        "initial_tunnels": report["initial"]["acknowledged"],
        "needless_refusals": report["needless_refusals"],
        "unarmed_failures": report["observation"]["unarmed_failures"],
    }
    return Sample(target=cut["target"], values=values, missed_guards=[
        guard.name for guard in GUARDS if guard.is_missed(values[guard.value_name], is_tight)])
