"""A scale-out and a replacement, each timed against the floor that the links set."""

import statistics
import time

from tools.bench.model.cluster import RACK_COUNT, ModelCluster, read_received_bytes
from tools.bench.model.load import LINK_BYTES_PER_SECOND_PER_CORE
from tools.bench.trial import Figures
from tools.demo.disk_monitor import measure_directory
from tools.support.local_cluster import Node

RELIEF_MARGIN = 0.03
DISK_SAMPLE_INTERVAL_SECONDS = 0.05


def measure_levels(cluster: ModelCluster, nodes: list[Node]) -> list[float]:
    """The fraction of each node's capacity that is in use on the file system."""
    return [
        measure_directory(node.data_directory, node.pid)[0] / cluster.hardware.get_node_bytes()
        for node in nodes
    ]


def measure_busy_seconds(cluster: ModelCluster, indexes: range) -> float:
    """The time that the busiest inbound link of these nodes has needed for its bytes so far."""
    received_bytes = max(map(read_received_bytes, indexes))
    return compute_transfer_seconds(cluster, received_bytes / cluster.hardware.get_node_bytes())


def compute_transfer_seconds(cluster: ModelCluster, level: float) -> float:
    """The time in which a node's link carries the fraction `level` of its capacity."""
    return level * cluster.hardware.shard_bytes / LINK_BYTES_PER_SECOND_PER_CORE


def measure_scale_out(cluster: ModelCluster, added_racks: list[int]) -> Figures:
    """A rack has relief when none of its initial nodes is over RELIEF_MARGIN above the rack's final level."""
    nodes = list(cluster.nodes)
    racks = [
        [index for index, rack in enumerate(cluster.racks) if rack == number] for number in range(RACK_COUNT)
    ]
    initial_levels = measure_levels(cluster, nodes)
    relief_levels, floors = [], []
    for rack, indexes in enumerate(racks):
        total = sum(initial_levels[index] for index in indexes)
        relief_levels.append(total / (len(indexes) + added_racks.count(rack)) + RELIEF_MARGIN)
        excess = total - len(indexes) * relief_levels[rack]
        floors.append(compute_transfer_seconds(cluster, excess / added_racks.count(rack)))

    start_time = time.monotonic()
    cluster.start_nodes(added_racks)
    samples = [(0.0, initial_levels)]
    added_indexes = range(len(nodes), len(cluster.nodes))
    startup_seconds = 0.0
    rack_seconds: dict[int, float] = {}
    while len(rack_seconds) < RACK_COUNT:
        time.sleep(DISK_SAMPLE_INTERVAL_SECONDS)
        levels = measure_levels(cluster, nodes)
        seconds = time.monotonic() - start_time
        samples.append((seconds, levels))
        busy_seconds = measure_busy_seconds(cluster, added_indexes)
        if not startup_seconds and busy_seconds > DISK_SAMPLE_INTERVAL_SECONDS:
            startup_seconds = seconds - busy_seconds
        for rack, indexes in enumerate(racks):
            if max(levels[index] for index in indexes) <= relief_levels[rack]:
                rack_seconds.setdefault(rack, seconds)
            else:
                rack_seconds.pop(rack, None)
        if seconds > 30 + 6 * max(floors):
            name = nodes[levels.index(max(levels))].name
            space = next(node for node in cluster.run("space")["nodes"] if node["name"] == name)
            raise TimeoutError(
                f"no relief after {seconds:.0f} s, {seconds / max(floors):.1f} times the floor:"
                f" the fullest disk is at {max(levels):.0%}: {space}"
            )

    half_time_levels = [levels for sample_seconds, levels in samples if sample_seconds <= seconds / 2][-1]
    figures = {
        "floor_ratio": seconds / max(floors),
        "seconds": seconds,
        "startup_seconds": startup_seconds,
        "received_ratio": busy_seconds / max(floors),
        "start_percent": 100 * statistics.mean(initial_levels),
        "max_percent": 100 * max(max(levels) for _, levels in samples),
        "freed_at_half": (sum(initial_levels) - sum(half_time_levels)) / (sum(initial_levels) - sum(levels)),
    }
    if len({added_racks.count(rack) for rack in range(RACK_COUNT)}) > 1:
        figures |= {f"rack{rack}_ratio": rack_seconds[rack] / floors[rack] for rack in range(RACK_COUNT)}
    return figures


def get_live_bytes(cluster: ModelCluster, name: str) -> int:
    return next(int(node["live_bytes"]) for node in cluster.run("space")["nodes"] if node["name"] == name)


def measure_replacement(cluster: ModelCluster, dead_index: int, live_bytes: int) -> Figures:
    start_time = time.monotonic()
    cluster.start_nodes([cluster.racks[dead_index]])
    cluster.wait_for_nodes()
    cluster.run("node", "replace", cluster.nodes[dead_index].name, "--with", cluster.nodes[-1].name)
    seconds = time.monotonic() - start_time
    busy_seconds = measure_busy_seconds(cluster, range(len(cluster.nodes))[-1:])
    # The dead node's bytes alone are no lower bound: other voters' files can be smaller.
    new_bytes = get_live_bytes(cluster, cluster.nodes[-1].name)
    floor_seconds = compute_transfer_seconds(
        cluster, min(live_bytes, new_bytes) / cluster.hardware.get_node_bytes()
    )
    return {
        "floor_ratio": seconds / floor_seconds,
        "seconds": seconds,
        "received_ratio": busy_seconds / floor_seconds,
        "replaced_fraction": new_bytes / live_bytes,
    }
