"""The time to relief and its floor, for racks that get different numbers of new nodes."""

import math
import statistics
from dataclasses import dataclass

from tools.demo.figures import RELIEF_TOLERANCE_POINTS, get_live_bytes
from tools.demo.machines.plan import Plan
from tools.demo.observations import Observations


@dataclass(frozen=True)
class Relief:
    seconds: float
    floor_seconds: float
    copy_seconds: float  # Until no new node is below its final level by more than the tolerance.
    node_seconds: dict[str, float]  # Until each node first is within the tolerance of its final level.


def measure_relief(plan: Plan, observed: Observations) -> Relief:
    """Each rack has its own final level, which grows with the data. The floor is that of the slowest rack."""
    start_time = observed.scale_out_time
    tolerance_bytes = RELIEF_TOLERANCE_POINTS / 100 * observed.capacity_bytes
    # The files that the backup holds at start_time are no part of the final level.
    filled = next(sample for sample in observed.disk.samples if sample.time >= observed.background_work_time)
    filled_live_bytes = get_live_bytes(observed, filled.time)
    # Logs and manifests do not move.
    fixed_bytes = (sum(filled.used_bytes[host] for host in plan.initial_hosts) - filled_live_bytes) / len(
        plan.initial_hosts
    )
    start_growth = get_live_bytes(observed, start_time) / filled_live_bytes
    final_live_bytes: dict[str, float] = {}
    floor_seconds = 0.0
    for rack in range(plan.rack_count):
        hosts = plan.initial_hosts[rack :: plan.rack_count]
        added_hosts = plan.added_hosts[rack :: plan.rack_count]
        added_count = len(added_hosts)
        initial_bytes = statistics.fmean(filled.used_bytes[host] for host in hosts) - fixed_bytes
        level_bytes = initial_bytes * len(hosts) / (len(hosts) + added_count)
        final_live_bytes |= dict.fromkeys(hosts + added_hosts, level_bytes)
        floor_bytes = (start_growth * (initial_bytes - level_bytes) - tolerance_bytes) * len(hosts)
        floor_seconds = max(floor_seconds, floor_bytes / (added_count * plan.link_bytes_per_second))

    def measure_seconds(hosts: list[str], sign: int) -> float:
        """`sign` is 1 for nodes that approach their level from above, and -1 for the others."""
        for sample in observed.disk.samples:
            growth = get_live_bytes(observed, sample.time) / filled_live_bytes
            excesses = (
                sample.used_bytes.get(host, 0) - fixed_bytes - growth * final_live_bytes[host]
                for host in hosts
            )
            if sample.time >= start_time and all(sign * excess <= tolerance_bytes for excess in excesses):
                return sample.time - start_time
        return math.inf

    return Relief(
        measure_seconds(plan.initial_hosts, 1),
        floor_seconds,
        measure_seconds(plan.added_hosts, -1),
        {host: measure_seconds([host], 1) for host in plan.initial_hosts}
        | {host: measure_seconds([host], -1) for host in plan.added_hosts},
    )
