"""Compares the figures with the hard limits, which decide the exit code, and with the targets."""

import json
import math
from dataclasses import asdict, dataclass
from pathlib import Path

from tools.demo import settings
from tools.demo.figures import Figures, Latency, ReadBack
from tools.demo.settings import MEBIBYTE

MAX_DISK_PERCENT = 98
MAX_RELEASE_SECONDS = 5
# Uploads that are in flight when a cleanup ends may finish first.
MAX_OVERTAKING_UPLOAD_COUNT = 4


@dataclass(frozen=True)
class Check:
    name: str
    value: float
    unit: str = ""
    detail: str = ""
    minimum: float = -math.inf
    maximum: float = math.inf
    target: float | None = None  # A maximum.

    def is_violated(self) -> bool:
        """An infinite value stands for an event that never happened."""
        return not (math.isfinite(self.value) and self.minimum <= self.value <= self.maximum)


def list_checks(figures: Figures, min_fill_percent: float = settings.MIN_FILL_PERCENT) -> list[Check]:
    scenario_checks = _list_scenario_checks(figures, min_fill_percent)
    return _list_promise_checks(figures) + scenario_checks + _list_speed_checks(figures)


def report_checks(figures: Figures, checks: list[Check], json_path: Path | None) -> bool:
    """Returns whether every hard limit holds."""
    violations = [check.name.strip() for check in checks if check.is_violated()]
    print("", format_checks(checks), "", *figures.errors, sep="\n")
    print(f"FAILED: {'; '.join(violations)}" if violations else "PASSED: every hard limit holds")
    if json_path is not None:
        text = json.dumps({"violations": violations, **asdict(figures)})
        json_path.write_text(json.dumps(json.loads(text, parse_constant=lambda _: None), indent=2) + "\n")
    return not violations


def _list_promise_checks(figures: Figures) -> list[Check]:
    releases = figures.releases
    unheld_files, held_files = f"{releases.unheld_file_count:,} files", f"{releases.held_file_count:,} files"
    return [
        _check_read_back("P1 acknowledged writes missing", figures.cluster_read_back),
        Check(
            "P2 stale reads", figures.stale_read_count, "", f"of {figures.checked_read_count:,}", maximum=0
        ),
        Check("P3 node aborts", figures.abort_count, maximum=0),
        Check(
            "P4 longest wait on a compaction",
            figures.max_compaction_wait_seconds,
            "s",
            maximum=60,
            target=0.25,
        ),
        Check(
            "P5 commit until space is free",
            releases.max_unheld_removal_seconds,
            "s",
            unheld_files,
            maximum=300,
            target=2,
        ),
        Check(
            "  if a backup's pin is handed over first",
            releases.max_handed_over_removal_seconds,
            "s",
            f"{releases.handed_over_file_count:,} files",
            maximum=300,
        ),
        Check(
            "P6 uploads ahead of a held file",
            releases.max_overtaking_upload_count,
            maximum=MAX_OVERTAKING_UPLOAD_COUNT,
        ),
        Check(
            "P6 upload until space is free",
            releases.max_held_removal_seconds,
            "s",
            held_files,
            maximum=MAX_RELEASE_SECONDS,
            target=1,
        ),
        _check_read_back("Restored rows missing", figures.backup_read_back),
        Check("Invalid rows returned", _count_invalid_rows(figures), maximum=0),
        Check(
            "Failed requests", _count_failed_requests(figures), "", f"of {figures.request_count:,}", maximum=0
        ),
        Check("Peak disk use", figures.peak_disk_percent, "%", maximum=MAX_DISK_PERCENT),
    ]


def _list_scenario_checks(figures: Figures, min_fill_percent: float) -> list[Check]:
    """These fail a run that did not exercise what the promises are about."""
    moves = f"{figures.moved_bytes / MEBIBYTE:.0f} MiB; {figures.aborted_move_count} aborted"
    sample_counts = (
        figures.cluster_read_back.acknowledged_row_count,
        figures.backup_read_back.acknowledged_row_count,
        figures.checked_read_count,
        figures.releases.unheld_file_count + figures.releases.handed_over_file_count,
        figures.releases.held_file_count,
    )
    return [
        Check(
            "Disk use after the fill",
            figures.fill_percent,
            "%",
            "",
            min_fill_percent,
            settings.MAX_FILL_PERCENT,
        ),
        Check("Tablets split", figures.split_count, minimum=1),
        Check("Moves", figures.move_count, "", moves, minimum=1),
        *(
            Check(f"  that overlapped a {kind.replace('_', ' ')}", count, minimum=1)
            for kind, count in figures.overlap_counts.items()
        ),
        Check("Checks without a sample", sample_counts.count(0), maximum=0),
    ]


def _list_speed_checks(figures: Figures) -> list[Check]:
    uploads = f"{figures.held_upload_seconds:.1f} s of throttled uploads"
    floor = (
        f"{figures.floor_bytes / MEBIBYTE:.0f} MiB at {figures.copy_bytes_per_second / MEBIBYTE:.0f} MiB/s"
    )
    return [
        Check("Time to relief", figures.relief_seconds, "s", uploads),
        Check("  over the floor", figures.relief_seconds / figures.floor_seconds, "x", floor, target=1.25),
        Check("  until the new nodes are filled", figures.copy_seconds, "s"),
        Check("  interval of the disk samples", figures.disk_sample_interval_seconds, "s"),
        *_list_latency_checks("Write", figures.write_latency),
        *_list_latency_checks("Read", figures.read_latency),
    ]


def _list_latency_checks(kind: str, latency: Latency) -> list[Check]:
    median = f"median {latency.during_median_ms:.2f} ms"
    return [
        Check(f"{kind} p99 before", latency.before_median_ms, "ms", "median second"),
        Check(
            "  during, worst second",
            latency.during_max_ms,
            "ms",
            median,
            target=1.5 * latency.before_median_ms,
        ),
    ]


def _check_read_back(name: str, read_back: ReadBack) -> Check:
    return Check(name, read_back.missing_row_count, "", f"of {read_back.acknowledged_row_count:,}", maximum=0)


def _count_invalid_rows(figures: Figures) -> int:
    read_backs = (figures.cluster_read_back, figures.backup_read_back)
    return figures.invalid_row_count + sum(read_back.invalid_row_count for read_back in read_backs)


def _count_failed_requests(figures: Figures) -> int:
    read_backs = (figures.cluster_read_back, figures.backup_read_back)
    return figures.failed_request_count + sum(read_back.failed_read_count for read_back in read_backs)


def format_checks(checks: list[Check]) -> str:
    rows = [("", "Measured", "", "Limit", "Target")]
    for check in checks:
        target = ""
        if check.target is not None:
            outcome = "met" if check.value <= check.target else "missed"
            target = f"{_format_value(check.target, check.unit)}: {outcome}"
        rows.append(
            (check.name, _format_value(check.value, check.unit), check.detail, _format_limit(check), target)
        )
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)


def _format_value(value: float, unit: str) -> str:
    number = f"{value:,}" if isinstance(value, int) else f"{value:.0f}" if value >= 1000 else f"{value:.3g}"
    return f"{number} {unit}".rstrip()


def _format_limit(check: Check) -> str:
    bounds = [
        f"{operator} {_format_value(bound, check.unit)}"
        for operator, bound in ((">=", check.minimum), ("<=", check.maximum))
        if math.isfinite(bound)
    ]
    if check.is_violated():
        return f"{', '.join(bounds) or 'finite'}: VIOLATED"
    return f"{', '.join(bounds)}: ok" if bounds else ""
