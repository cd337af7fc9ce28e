"""Compares the one-second windows of an event with those of a steady period."""

import logging
import statistics
from typing import NamedTuple

from tools.bench.trial import Figures
from tools.demo.bench_process import Record, count_failed_requests

WARMUP_SECONDS = 4
STEADY_SECONDS = 8


class Period(NamedTuple):
    start_time: float
    end_time: float


def list_inner_windows(windows: list[Record], period: Period) -> list[Record]:
    return [window for window in windows if period.start_time + 1 <= window["end_time"] <= period.end_time]


def list_overlapping_windows(windows: list[Record], period: Period) -> list[Record]:
    return [window for window in windows if period.start_time < window["end_time"] < period.end_time + 1]


def compute_success_rate(windows: list[Record]) -> float:
    count = sum(
        window["writes"]["count"] + window["reads"]["count"] - count_failed_requests(window)
        for window in windows
    )
    return float(count / sum(window["duration_seconds"] for window in windows))


def compute_latency_figures(windows: list[Record], steady: Period, event: Period) -> Figures:
    """Cuts `steady` to the length of `event`, since a longer period has a worse worst second."""
    event_windows = list_overlapping_windows(windows, event)
    steady_windows = list_inner_windows(windows, steady)[-len(event_windows) :]
    figures: Figures = {"steady_seconds": len(steady_windows)}
    for kind in ("write", "read"):
        steady_p99s = [window[f"{kind}s"]["p99_ms"] for window in steady_windows]
        event_p99s = [window[f"{kind}s"]["p99_ms"] for window in event_windows]
        for name, p99s in (("steady", steady_p99s), ("event", event_p99s)):
            logging.info(
                "%s %s p99 of each second, ms: %s", name, kind, " ".join(f"{p99:.1f}" for p99 in p99s)
            )
        steady_ms = statistics.median(steady_p99s)
        figures[f"{kind}_p99_ms"] = steady_ms
        figures[f"{kind}_median_ratio"] = statistics.median(event_p99s) / steady_ms
        figures[f"{kind}_worst_ratio"] = max(event_p99s) / steady_ms
        figures[f"{kind}_worst_vs_worst"] = max(event_p99s) / max(steady_p99s)
    return figures
