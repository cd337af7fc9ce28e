"""A scale-out and a replacement, each timed against the floor that the links or the disks set."""

import logging
import shutil
import statistics
import time
from collections.abc import Sequence
from dataclasses import dataclass

from tools.bench.model.cluster import ModelCluster, read_received_bytes
from tools.bench.model.link_monitor import LinkMonitor
from tools.bench.model.timeline import Sample, Timeline
from tools.bench.trial import Figures
from tools.demo.disk_monitor import measure_directory

RELIEF_MARGIN = 0.03
DISK_SAMPLE_INTERVAL_SECONDS = 0.05


@dataclass(frozen=True)
class RackRelief:
    """A rack has relief when none of its initial nodes is over RELIEF_MARGIN above the rack's final level."""

    node_indexes: list[int]
    level: float
    moved_level: float  # What each new node must receive for that, as a fraction of its capacity.


def compute_reliefs(levels: list[float], racks: list[int], added_racks: list[int]) -> dict[int, RackRelief]:
    """For each rack that gains a node."""
    reliefs = {}
    for rack in sorted(set(added_racks)):
        indexes = [index for index, number in enumerate(racks) if number == rack]
        total = sum(levels[index] for index in indexes)
        level = total / (len(indexes) + added_racks.count(rack)) + RELIEF_MARGIN
        reliefs[rack] = RackRelief(indexes, level, (total - len(indexes) * level) / added_racks.count(rack))
    return reliefs


def measure_levels(cluster: ModelCluster, node_count: int) -> list[float]:
    """The fraction of each of the first nodes' capacity that is in use on the file system."""
    if disks := cluster.hardware.disks:
        sizes = [disk.measure_used_bytes() for disk in disks[:node_count]]
    elif cluster.hardware.has_node_mounts:
        sizes = [shutil.disk_usage(node.data_directory).used for node in cluster.nodes[:node_count]]
    else:
        sizes = [measure_directory(node.data_directory, node.pid)[0] for node in cluster.nodes[:node_count]]
    return [size / cluster.hardware.get_node_bytes() for size in sizes]


def measure_busy_seconds(cluster: ModelCluster, indexes: Sequence[int]) -> list[float]:
    """The time that each node has needed to receive its bytes so far."""
    return [
        cluster.hardware.compute_transfer_seconds(byte_count / cluster.hardware.get_node_bytes())
        for byte_count in read_received_bytes(indexes)
    ]


def estimate_floor_seconds(cluster: ModelCluster, added_racks: list[int]) -> float:
    reliefs = compute_reliefs(measure_levels(cluster, len(cluster.nodes)), cluster.racks, added_racks)
    return cluster.hardware.compute_transfer_seconds(max(relief.moved_level for relief in reliefs.values()))


def measure_scale_out(cluster: ModelCluster, added_racks: list[int], expiring_level: float) -> Figures:
    """`expiring_level` of each disk expires meanwhile, and counts in neither the floor nor the final level.

    Without relief after 30 s and six times the floor, it ends with the figure `unrelieved`.
    """
    node_count = len(cluster.nodes)
    initial_levels = measure_levels(cluster, node_count)
    reliefs = compute_reliefs(
        [level - expiring_level for level in initial_levels], cluster.racks, added_racks
    )
    floors = {
        rack: cluster.hardware.compute_transfer_seconds(relief.moved_level)
        for rack, relief in reliefs.items()
    }
    floor_seconds = max(floors.values())

    logging.info("adding %d nodes; the floor is %.1f s", len(added_racks), floor_seconds)
    timeline = Timeline(cluster)
    added_indexes = range(node_count, node_count + len(added_racks))
    transfer_rate = cluster.hardware.get_node_bytes() / cluster.hardware.compute_transfer_seconds(1)
    link_monitor = LinkMonitor(added_indexes, transfer_rate)
    start_time, start_wall_time = time.monotonic(), time.time()
    cluster.start_nodes(added_racks)
    launch_seconds = time.monotonic() - start_time
    samples = timeline.samples
    samples.append(Sample(0, initial_levels, [0] * len(added_racks)))
    startup_seconds = 0.0
    rack_seconds: dict[int, float] = {}
    while len(rack_seconds) < len(reliefs):
        time.sleep(DISK_SAMPLE_INTERVAL_SECONDS)
        levels = measure_levels(cluster, node_count)
        seconds = time.monotonic() - start_time
        samples.append(Sample(seconds, levels, measure_busy_seconds(cluster, added_indexes)))
        busy_seconds = max(samples[-1].busy_seconds)
        if not startup_seconds and busy_seconds > DISK_SAMPLE_INTERVAL_SECONDS:
            startup_seconds = seconds - busy_seconds
        for rack, relief in reliefs.items():
            if max(levels[index] for index in relief.node_indexes) <= relief.level:
                rack_seconds.setdefault(rack, seconds)
            else:
                rack_seconds.pop(rack, None)
        if seconds > 30 + 6 * floor_seconds:
            logging.info("no relief after %.0f s: %s", seconds, cluster.run("space")["nodes"])
            break

    half_time_levels = [sample.levels for sample in samples if sample.seconds <= seconds / 2][-1]
    figures = {
        "floor_ratio": seconds / floor_seconds,
        "seconds": seconds,
        "launch_seconds": launch_seconds,
        "start_time": start_wall_time,
        "startup_seconds": startup_seconds,
        **link_monitor.stop(),
        "received_ratio": busy_seconds / floor_seconds,
        "start_percent": 100 * statistics.mean(initial_levels),
        "max_percent": 100 * max(max(sample.levels) for sample in samples),
        "freed_at_half": (sum(initial_levels) - sum(half_time_levels)) / (sum(initial_levels) - sum(levels)),
    }
    relief_levels = {index: relief.level for relief in reliefs.values() for index in relief.node_indexes}
    figures |= timeline.report(relief_levels, start_wall_time)
    if len(rack_seconds) < len(reliefs):
        figures["unrelieved"] = len(reliefs) - len(rack_seconds)
    elif len({added_racks.count(rack) for rack in reliefs}) > 1:
        figures |= {f"rack{rack}_ratio": rack_seconds[rack] / floors[rack] for rack in reliefs}
    return figures


def get_live_bytes(cluster: ModelCluster, name: str) -> int:
    return next(int(node["live_bytes"]) for node in cluster.run("space")["nodes"] if node["name"] == name)


def measure_replacement(cluster: ModelCluster, dead_index: int, live_bytes: int) -> Figures:
    start_time = time.monotonic()
    cluster.start_nodes([cluster.racks[dead_index]])
    cluster.wait_for_nodes()
    cluster.run("node", "replace", cluster.nodes[dead_index].name, "--with", cluster.nodes[-1].name)
    seconds = time.monotonic() - start_time
    (busy_seconds,) = measure_busy_seconds(cluster, [len(cluster.nodes) - 1])
    # The dead node's bytes alone are no lower bound: other voters' files can be smaller.
    new_bytes = get_live_bytes(cluster, cluster.nodes[-1].name)
    floor_seconds = cluster.hardware.compute_transfer_seconds(
        min(live_bytes, new_bytes) / cluster.hardware.get_node_bytes()
    )
    return {
        "floor_ratio": seconds / floor_seconds,
        "seconds": seconds,
        "received_ratio": busy_seconds / floor_seconds,
        "replaced_fraction": new_bytes / live_bytes,
    }
