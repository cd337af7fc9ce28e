"""Measures how soon the links of new nodes are full, at a higher rate than the disks are sampled."""

import statistics
import time
from collections.abc import Sequence

from tools.bench.model.cluster import read_received_bytes
from tools.bench.trial import Figures
from tools.demo.processes import PeriodicThread

SAMPLE_INTERVAL_SECONDS = 0.05
WINDOW_SECONDS = 0.5
FULL_FRACTION = 0.9


def find_full_seconds(times: Sequence[float], byte_counts: Sequence[int], link_rate: float) -> float | None:
    """The start of the first window in which the link carried FULL_FRACTION of `link_rate`, if any."""
    samples = list(zip(times, byte_counts, strict=True))
    for start_time, start_bytes in samples:
        end = next((sample for sample in samples if sample[0] >= start_time + WINDOW_SECONDS), None)
        if end and end[1] - start_bytes >= FULL_FRACTION * link_rate * (end[0] - start_time):
            return start_time
    return None


class LinkMonitor:
    """Construct it just before the nodes with `indexes` start."""

    def __init__(self, indexes: Sequence[int], link_rate: float) -> None:
        self._indexes = indexes
        self._link_rate = link_rate
        self._start_time = time.monotonic()
        self._samples: list[tuple[float, list[int]]] = []
        self._thread = PeriodicThread(self._take_sample, SAMPLE_INTERVAL_SECONDS)

    def stop(self) -> Figures:
        self._thread.stop()
        times, byte_counts = zip(*self._samples, strict=True)
        results = [find_full_seconds(times, link, self._link_rate) for link in zip(*byte_counts, strict=True)]
        full_times = [seconds for seconds in results if seconds is not None]
        figures: Figures = {"never_full_links": len(results) - len(full_times)}
        if full_times:
            figures |= {
                "median_link_full_seconds": statistics.median(full_times),
                "last_link_full_seconds": max(full_times),
            }
        return figures

    def _take_sample(self) -> None:
        self._samples.append((time.monotonic() - self._start_time, read_received_bytes(self._indexes)))
