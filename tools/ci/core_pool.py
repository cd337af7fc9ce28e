"""Assigns cores to jobs.

A job that reserves all slots of its cores, such as a compiler, shares them with no other. Jobs that mostly
wait reserve a part of each core, and are packed onto the same cores.
"""

from collections.abc import Collection, Iterable
from dataclasses import dataclass

from tools.ci.job import SLOTS_PER_CORE, Demand


@dataclass(frozen=True, eq=False)
class Allocation:
    cores: list[int]
    slot_count: int
    memory_mebibytes: int
    expected_end_time: float


class CorePool:
    """A demand that exceeds the machine gets the whole machine."""

    def __init__(self, cores: Iterable[int], memory_mebibytes: int) -> None:
        self._free_slot_counts = dict.fromkeys(sorted(cores), SLOTS_PER_CORE)
        self._free_mebibytes = memory_mebibytes
        self._allocations: set[Allocation] = set()

    def has_memory_for(self, demand: Demand) -> bool:
        return demand.memory_mebibytes <= self._free_mebibytes or not self._allocations

    def has_free_slot(self) -> bool:
        return any(self._free_slot_counts.values())

    def try_allocate(self, demand: Demand, now: float, excluded_cores: Collection[int]) -> Allocation | None:
        core_count, slot_count = self._fit_to_machine(demand)
        free_counts = self._free_slot_counts
        cores = [
            core for core in free_counts if free_counts[core] >= slot_count and core not in excluded_cores
        ]
        if len(cores) < core_count:
            return None
        cores = sorted(sorted(cores, key=free_counts.__getitem__)[:core_count])
        allocation = Allocation(cores, slot_count, demand.memory_mebibytes, now + demand.expected_seconds)
        for core in cores:
            free_counts[core] -= slot_count
        self._free_mebibytes -= demand.memory_mebibytes
        self._allocations.add(allocation)
        return allocation

    def release(self, allocation: Allocation) -> None:
        for core in allocation.cores:
            self._free_slot_counts[core] += allocation.slot_count
        self._free_mebibytes += allocation.memory_mebibytes
        self._allocations.remove(allocation)

    def predict_start(self, demand: Demand, now: float) -> tuple[float, set[int]]:
        """Returns when and on which cores the demand will fit, if no other job starts on them."""
        core_count, slot_count = self._fit_to_machine(demand)
        free_counts = dict(self._free_slot_counts)
        cores = [core for core in free_counts if free_counts[core] >= slot_count]
        start_time = now
        for allocation in sorted(self._allocations, key=lambda allocation: allocation.expected_end_time):
            if len(cores) >= core_count:
                break
            start_time = max(now, allocation.expected_end_time)
            for core in allocation.cores:
                free_counts[core] += allocation.slot_count
                if free_counts[core] >= slot_count and core not in cores:
                    cores.append(core)
        return start_time, set(cores[:core_count])

    def _fit_to_machine(self, demand: Demand) -> tuple[int, int]:
        core_count = min(demand.core_count, len(self._free_slot_counts))
        return core_count, min(SLOTS_PER_CORE, -(-demand.core_count * demand.slot_count // core_count))
