"""Summarizes repeated measurements: medians, ranges, and ratios between systems."""

import statistics
from dataclasses import dataclass, field
from typing import Any

SUBJECT = "tabletdb"
TARGETS = {
    "model-relief.floor_ratio": "1.10",
    "model-backup.floor_ratio": "1.15",
    "model-stalled-store.floor_ratio": "1.15",
    "model-slow-source.floor_ratio": "1.25",
    "model-replace.floor_ratio": "1.25",
    "model-large-tablets.freed_at_half": "0.4",
    **{
        f"model-{variant}.{kind}_worst_ratio": "1.5"
        for variant in ("relief", "backup", "stalled-store", "slow-source")
        for kind in ("write", "read")
    },
    "model-writes.peak_per_core": "50,000",
    "model-writes.unrouted_per_core": "35,000",
    "model-writes.paced_cpu_us": "90",
    "model-writes.paced_p99_ms": "4",
    "scale-out.seconds": "4",
    "relief.floor_ratio": "1.25",
    "scale-out-latency.p99_ratio": "1.5",
    "kill.p99_ratio": "3",
    "kill.longest_gap_ms": "100",
    "pause.p99_ratio": "3",
    "pause.longest_gap_ms": "100",
    "writes.peak_per_second": "560,000",
    "writes.peak_cpu_us": "10",
    "writes.paced_p99_ms": "1.5",
    "size.bytes_per_row": "10",
    **{
        f"reads.{query}_{state}_per_cpu_second": "3x cassandra"
        for query in ("latest", "history")
        for state in ("cached", "uncached")
    },
}


@dataclass
class Report:
    # The value of each repeat, by figure and system.
    values: dict[str, dict[str, list[float]]] = field(default_factory=dict)
    errors: list[str] = field(default_factory=list)

    def add_figures(self, case: str, system: str, figures: dict[str, float]) -> None:
        for name, value in figures.items():
            self.values.setdefault(f"{case}.{name}", {}).setdefault(system, []).append(value)

    def include_summary(self, summary: dict[str, Any], excluded_systems: list[str]) -> None:
        for name, figure in summary["figures"].items():
            for system, values in figure["runs"].items():
                if system not in excluded_systems:
                    self.values.setdefault(name, {})[system] = values

    def find_median(self, name: str, system: str) -> float | None:
        values = self.values.get(name, {}).get(system)
        return statistics.median(values) if values else None

    def summarize(self) -> dict[str, Any]:
        """A ratio is tabletdb's value over the other system's. Its range pairs the extreme runs."""
        figures = {}
        for name, systems in self.values.items():
            ranges = {
                system: {"median": statistics.median(values), "min": min(values), "max": max(values)}
                for system, values in systems.items()
            }
            subject = ranges.get(SUBJECT)
            ratios = {
                system: {
                    "median": subject["median"] / other["median"],
                    "min": subject["min"] / other["max"],
                    "max": subject["max"] / other["min"],
                }
                for system, other in ranges.items()
                if subject and system != SUBJECT and other["min"] > 0
            }
            figures[name] = {"target": TARGETS.get(name), "runs": systems, "values": ranges, "ratios": ratios}
        return {"figures": figures, "errors": self.errors}

    def format_table(self) -> str:
        figures = self.summarize()["figures"]
        systems = list(dict.fromkeys(system for systems in self.values.values() for system in systems))
        others = [system for system in systems if system != SUBJECT and SUBJECT in systems]
        rows = [["figure", *systems, *(f"{SUBJECT}/{system}" for system in others), "target"]]
        for name, figure in figures.items():
            cells = [figure["values"].get(system) for system in systems]
            cells += [figure["ratios"].get(system) for system in others]
            rows.append([name, *map(format_range, cells), figure["target"] or ""])
        widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
        lines = ["  ".join(map(str.ljust, row, widths)).rstrip() for row in rows]
        return "\n".join(lines + [f"FAILED: {error}" for error in self.errors])


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_range(values: dict[str, float] | None) -> str:
    if values is None:
        return "-"
    median, low, high = (format_number(values[key]) for key in ("median", "min", "max"))
    return median if low == high else f"{median} ({low}-{high})"
