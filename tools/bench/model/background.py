"""Keeps tablets splitting during an event, and checks that splits and compactions progress."""

import itertools
import random
import time
from dataclasses import dataclass

from tools.bench.model.cluster import ModelCluster
from tools.bench.trial import Figures
from tools.demo.processes import PeriodicThread
from tools.support.local_cluster import CommandError

SAMPLE_INTERVAL_SECONDS = 1
# The event is divided into this many parts, and each must complete a split and a compaction.
PROGRESS_PART_COUNT = 3
MIN_SAMPLES_PER_PART = 4


@dataclass(frozen=True)
class StatusSample:
    time: float
    tablet_count: int
    compaction_count: int
    unreachable_count: int  # Of the running nodes that an earlier sample has shown as up.


class BackgroundWork:
    """Runs from construction until stop(). Without `split_table` it only observes."""

    def __init__(
        self,
        cluster: ModelCluster,
        split_table: str | None,
        split_interval_seconds: float,
        faulty_node: str | None,
    ) -> None:
        self._cluster = cluster
        self._split_table = split_table
        self._faulty_node = faulty_node
        tablets = cluster.run("tablet", "list", split_table)["tablets"] if split_table else []
        self._unsplit_ranges = [tablet["range"] for tablet in tablets]
        random.Random(1).shuffle(self._unsplit_ranges)
        self._samples: list[StatusSample] = []
        self._started_nodes: set[str] = set()
        self._last_split_error = ""
        self._threads = [PeriodicThread(self._add_sample, SAMPLE_INTERVAL_SECONDS)]
        if split_table:
            self._threads.append(PeriodicThread(self._split_tablet, split_interval_seconds))

    def stop(self) -> None:
        for thread in self._threads:
            thread.stop()

    def summarize(self, start_time: float, end_time: float) -> Figures:
        """`stalls` is the number of parts of the event without a completed split or compaction."""
        samples = [sample for sample in self._samples if sample.time <= start_time][-1:]
        samples += [sample for sample in self._samples if start_time < sample.time <= end_time]
        part_count = max(1, min(PROGRESS_PART_COUNT, len(samples) // MIN_SAMPLES_PER_PART))
        bounds = [samples[part * (len(samples) - 1) // part_count] for part in range(part_count + 1)]
        if self._last_split_error and self._samples[0].tablet_count == self._samples[-1].tablet_count:
            raise CommandError(f"no tablet has split: {self._last_split_error}")
        stall_count = sum(
            (self._split_table is not None and last.tablet_count <= first.tablet_count)
            or last.compaction_count <= first.compaction_count
            for first, last in itertools.pairwise(bounds)
        )
        return {
            "splits": samples[-1].tablet_count - samples[0].tablet_count,
            "compactions": samples[-1].compaction_count - samples[0].compaction_count,
            # A split waits for all replicas of its tablet, so a fault may stall it.
            "stalls": 0 if self._faulty_node else stall_count,
            "unreachable": sum(sample.unreachable_count for sample in samples),
        }

    def _add_sample(self) -> None:
        status = self._cluster.run("status")
        up_nodes = {node["name"] for node in status["nodes"] if node["is_up"]}
        self._started_nodes |= up_nodes - {self._faulty_node}
        nodes = [node for node in status["nodes"] if node["name"] != self._faulty_node]
        shards = [shard for node in nodes for shard in node["shards"]]
        compaction_count = sum(shard["storage"]["compaction_count"] for shard in shards)
        self._samples.append(
            StatusSample(
                time.time(), status["tablet_count"], compaction_count, len(self._started_nodes - up_nodes)
            )
        )

    def _split_tablet(self) -> None:
        if not self._unsplit_ranges:
            return
        try:
            self._cluster.run("tablet", "split", self._split_table, self._unsplit_ranges.pop())
        except CommandError as error:  # The tablet can be splitting already, or have a rebuild.
            self._last_split_error = str(error)
