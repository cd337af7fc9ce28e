"""Shows where the time of a scale-out went."""

import contextlib
import itertools
import json
import logging
import math
import statistics
from dataclasses import asdict, dataclass
from typing import Any

from tools.bench.model.cluster import ModelCluster
from tools.bench.model.metrics import Metrics, read_metrics
from tools.bench.trial import Figures

# A smaller move spends most of its time in round trips, and not on the link.
MIN_LARGE_MOVE_BYTES = 2**21
COUNTERS = {
    "cpu": "process_cpu_seconds_total",
    "throttle": "cpu_throttle_seconds_total",
    **{
        f"{name}_disk_wait": f'disk_wait_seconds_total{{class="{name}"}}'
        for name in ("foreground", "streaming", "compaction")
    },
}


@dataclass(frozen=True)
class Sample:
    seconds: float
    levels: list[float]  # Of each initial node, as fractions of its capacity.
    busy_seconds: list[float]  # For each new node, the time that its link or disk has needed so far.


def find_relief_seconds(samples: list[Sample], index: int, relief_level: float) -> float:
    """The time of the first sample from which the node stays at or below `relief_level`, or of the last."""
    seconds = samples[-1].seconds
    for sample in reversed(samples):
        if sample.levels[index] > relief_level:
            break
        seconds = sample.seconds
    return seconds


def compute_link_use(samples: list[Sample], index: int) -> list[float]:
    """The busy fraction of a new node's link in each whole second."""
    bounds = [samples[0]]
    for sample in samples:
        if sample.seconds >= math.floor(bounds[-1].seconds) + 1:
            bounds.append(sample)
    return [
        (last.busy_seconds[index] - first.busy_seconds[index]) / (last.seconds - first.seconds)
        for first, last in itertools.pairwise(bounds)
    ]


def format_link_use(fractions: list[float]) -> str:
    """One digit for each second, in tenths. `#` is 97% or more."""
    return "".join("#" if fraction >= 0.97 else str(int(10 * fraction)) for fraction in fractions)


def read_all_metrics(cluster: ModelCluster) -> dict[str, Metrics]:
    """By node name. Omits the nodes that do not answer."""
    metrics = {}
    for node in cluster.get_nodes():
        with contextlib.suppress(OSError):
            metrics[node.name] = read_metrics(node)
    return metrics


class Timeline:
    """Construct it before the new nodes start."""

    def __init__(self, cluster: ModelCluster) -> None:
        self.samples: list[Sample] = []
        self._cluster = cluster
        self._node_count = len(cluster.nodes)
        self._initial_metrics = read_all_metrics(cluster)

    def report(self, relief_levels: dict[int, float], start_time: float) -> Figures:
        """Logs the details. `relief_levels` is by node index, and `start_time` is a wall time."""
        metrics = read_all_metrics(self._cluster)
        moves = [
            move
            for move in self._cluster.run("tablet", "moves")["moves"]
            if start_time <= move["start_time"] <= start_time + self.samples[-1].seconds
        ]
        details = {
            "start_time": start_time,
            "relief_levels": relief_levels,
            "samples": [asdict(sample) for sample in self.samples],
            "moves": moves,
            "metrics": [self._initial_metrics, metrics],
        }
        (self._cluster.directory / "timeline.log").write_text(json.dumps(details))

        times = sorted(
            (find_relief_seconds(self.samples, index, level), index) for index, level in relief_levels.items()
        )
        link_uses = [
            compute_link_use(self.samples, index) for index in range(len(self.samples[0].busy_seconds))
        ]
        logging.info("links: %s", " ".join(map(format_link_use, link_uses)))
        names = [node.name for node in self._cluster.nodes]
        last_index = times[-1][1]
        self._log_counters("initial nodes", names[: self._node_count], metrics)
        self._log_counters("new nodes", names[self._node_count :], metrics)
        self._log_counters(f"last, {names[last_index]}", [names[last_index]], metrics)
        log_moves("all", moves)
        log_moves("last", [move for move in moves if move["source"] == names[last_index]])
        return {
            "half_seconds": times[(len(times) - 1) // 2][0],
            "p90_seconds": times[math.ceil(0.9 * len(times)) - 1][0],
        } | self._divide_time(last_index, relief_levels)

    def _divide_time(self, last_index: int, relief_levels: dict[int, float]) -> Figures:
        """Divides the time beyond the floor, in the rack of the last node."""
        racks, first, last = self._cluster.racks, self.samples[0], self.samples[-1]
        sources = [index for index in relief_levels if racks[index] == racks[last_index]]
        busy_times = [
            seconds
            for rack, seconds in zip(racks[self._node_count :], last.busy_seconds, strict=True)
            if rack == racks[last_index]
        ]

        def convert_to_seconds(level: float) -> float:
            return self._cluster.hardware.compute_transfer_seconds(level / len(busy_times))

        freed_level = sum(first.levels[index] - last.levels[index] for index in sources)
        surplus_level = sum(relief_levels[index] - last.levels[index] for index in sources)
        return {
            "idle_seconds": last.seconds - statistics.mean(busy_times),
            "unfreed_seconds": statistics.mean(busy_times) - convert_to_seconds(freed_level),
            "surplus_seconds": convert_to_seconds(surplus_level),
        }

    def _log_counters(self, title: str, names: list[str], metrics: dict[str, Metrics]) -> None:
        """The mean of the nodes."""
        names = [name for name in names if name in metrics]
        if not names:
            return

        def compute_increase(counter: str) -> float:
            return statistics.mean(
                metrics[name].get(counter, 0) - self._initial_metrics.get(name, {}).get(counter, 0)
                for name in names
            )

        words = [
            f"{label}={seconds:.1f}s"
            for label, counter in COUNTERS.items()
            if (seconds := compute_increase(counter)) >= 0.05
        ]
        words.append(f"compacted={compute_increase('compacted_bytes_total') / 1e6:.0f}MB")
        if limits := [limit for name in names if (limit := metrics[name].get("disk_limit_bytes_per_second"))]:
            words.append(f"min_disk_limit={min(limits) / 1e6:.0f}MB/s")
        logging.info("%s: %s", title, " ".join(words))


def log_moves(title: str, moves: list[dict[str, Any]]) -> None:
    words = [f"{sum(move['stage'] == 'aborted' for move in moves)} aborted"]
    done_moves = [move for move in moves if move["stage"] == "done"]
    for name, is_large in (("large", True), ("small", False)):
        if group := [
            move for move in done_moves if (move["total_bytes"] >= MIN_LARGE_MOVE_BYTES) == is_large
        ]:
            times = sorted(move["commit_time"] - move["start_time"] for move in group)
            words.append(f"{len(group)} {name} in {statistics.median(times):.2f}/{times[-1]:.2f}s")
    if done_moves:
        words.append(f"handoff {max(move['handoff_duration_seconds'] for move in done_moves):.2f}s")
        words.append(f"cleanup {max(move['end_time'] - move['commit_time'] for move in done_moves):.2f}s")
    logging.info("moves of %s: %s", title, ", ".join(words))
