"""Tells from its counters what limited a machine in a period."""

import bisect
from collections import Counter
from dataclasses import dataclass

from tools.demo.bench_process import Record

SATURATED_FRACTION = 0.85
STEP_SECONDS = 1
# In the order in which a step is tested for them.
STATES = ("booting", "no move", "link", "cpu", "cpu throttle", "disk", "peers")


@dataclass(frozen=True)
class Utilization:
    """Fractions of the capacity or of the time."""

    cpu: float
    stolen_cpu: float  # By other guests of a virtual machine's host.
    busiest_shard: float
    link: float  # In the busier direction.
    disk: float  # The device had a request, which does not mean that it was saturated.
    cpu_throttle: float  # It limited background work; the mean of the shards.
    disk_waiting_count: float  # The mean number of the moves' requests that wait for the disk scheduler.


@dataclass(frozen=True)
class Machine:
    samples: list[Record]
    metrics: list[Record]
    moves: list[Record]  # From or to this machine.
    link_bytes_per_second: float

    def measure_utilization(self, start_time: float, end_time: float) -> Utilization:
        def compute_rate(records: list[Record], key: str) -> float:
            first, last = _find_bounds(records, start_time, end_time)
            return float((last.get(key, 0) - first.get(key, 0)) / (last["time"] - first["time"]))

        first, last = _find_bounds(self.samples, start_time, end_time)
        shard_seconds = (
            seconds - first["shard_seconds"].get(name, 0) for name, seconds in last["shard_seconds"].items()
        )
        link_rate = max(compute_rate(self.samples, key) for key in ("rx_bytes", "tx_bytes"))
        return Utilization(
            cpu=compute_rate(self.samples, "busy_seconds"),
            stolen_cpu=compute_rate(self.samples, "stolen_seconds"),
            busiest_shard=max(shard_seconds, default=0) / (last["time"] - first["time"]),
            link=link_rate / self.link_bytes_per_second,
            disk=compute_rate(self.samples, "disk_busy_seconds"),
            cpu_throttle=compute_rate(self.metrics, "cpu_throttle_seconds_total")
            / len(last["shard_seconds"]),
            disk_waiting_count=compute_rate(self.metrics, "disk_wait_seconds_total:streaming"),
        )

    def count_states(self, start_time: float, end_time: float) -> Counter[str]:
        step_count = round((end_time - start_time) / STEP_SECONDS)
        return Counter(self._classify_step(start_time + index * STEP_SECONDS) for index in range(step_count))

    def find_metrics(self, time: float) -> Record:
        return _find_bounds(self.metrics, time, time)[0]

    def _classify_step(self, time: float) -> str:
        middle_time = time + STEP_SECONDS / 2
        if middle_time < self.metrics[0]["time"]:
            return "booting"
        if not any(move["start_time"] <= middle_time <= move["end_time"] for move in self.moves):
            return "no move"
        used = self.measure_utilization(time, time + STEP_SECONDS)
        if used.link >= SATURATED_FRACTION:
            return "link"
        if max(used.cpu + used.stolen_cpu, used.busiest_shard) >= SATURATED_FRACTION:
            return "cpu"
        if used.cpu_throttle >= 0.5:
            return "cpu throttle"
        return "disk" if used.disk_waiting_count >= 0.5 else "peers"


def _find_bounds(records: list[Record], start_time: float, end_time: float) -> tuple[Record, Record]:
    """Two different records: the last before each time, as far as there are any."""

    def find_index(time: float) -> int:
        return bisect.bisect_right(records, time, key=lambda record: record["time"]) - 1

    first_index = min(max(find_index(start_time), 0), len(records) - 2)
    return records[first_index], records[max(find_index(end_time), first_index + 1)]
