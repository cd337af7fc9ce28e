"""The variants of the model."""

import math
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Literal

from tools.bench.model.cluster import RACK_COUNT
from tools.bench.model.faults import DEGRADED_NODE_INDEX


@dataclass(frozen=True)
class Variant:
    event: Literal[
        "scale-out",
        "replace",
        "restore",
        "writes",
        "overload",
        "java-driver",
        "hot-tablets",
        "degraded",
        "catch-up",
        "backfill",
        "scan",
        "soak",
        "disk",
        "split",
        "compaction",
        "repair",
        "repair-difference",
        "average",
        "amplification",
    ] = "scale-out"
    node_count: int = 18
    shard_mebibytes: int = 2048
    disk: str = "shared"  # Or "memory", or a key of DISK_PROFILES.
    link_bytes_per_second_per_core: float = 625e6 / 8
    fill_fraction: float = 0.88
    peak_fraction: float | None = None  # Replaces the reference load.
    retry_count: int = 0
    replicas_per_core: int = 100
    has_small_rows: bool = False  # The disks are filled with positions instead of blobs.
    has_distinct_files: bool = False  # Each replica rewrites those rows. After the restore they share files.
    fill_seconds: float | None = None  # Of small rows. The oldest window expires soon after this time.
    is_dense: bool = False
    schema: str = "positions"  # Or "untuned".
    row_count: int = 20_000_000
    has_future_row: bool = False
    fault: str = "none"  # Or a key of FAULTS.
    seconds: float = 15
    added_node_count: int | None = None  # Replaces added_ratios.
    load_fraction: float = 1  # Of the reference cluster's requests for each core.
    added_ratios: tuple[float, float, float] = (1 / 3, 1 / 3, 1 / 3)  # New over initial nodes, in each rack.
    has_backup: bool = False  # At a tenth of the link rate.
    is_store_stalled: bool = False
    has_slow_source: bool = False  # With a tenth of the link rate.
    # Of their CPU time, for the leader and for the initial nodes after it, once the backup has its captures.
    slow_cpu_fractions: tuple[float, ...] = ()
    shard_count: int = 1
    has_large_tablets: bool = False
    has_splits: bool = True
    outage_seconds: float = 300
    has_probes: bool = False
    has_verification: bool = True
    fill_cache: Path | None = None

    def list_racks(self) -> list[int]:
        """Of each initial node."""
        return [index % RACK_COUNT for index in range(self.node_count)]

    def list_added_racks(self) -> list[int]:
        if self.event not in ("scale-out", "replace"):
            return []
        if self.added_node_count:  # A single new node relieves the degraded one.
            return [(DEGRADED_NODE_INDEX + index) % RACK_COUNT for index in range(self.added_node_count)]
        racks = self.list_racks()
        counts = [math.ceil(racks.count(rack) * ratio) for rack, ratio in enumerate(self.added_ratios)]
        return [rack for index in range(max(counts)) for rack in range(RACK_COUNT) if index < counts[rack]]

    def count_nodes(self) -> int:
        return self.node_count + len(self.list_added_racks())


PER_CORE = Variant(node_count=3, disk="memory", shard_mebibytes=65536)
VARIANTS = {
    "relief": Variant(),
    "backup": Variant(has_backup=True),
    "stalled-store": Variant(has_backup=True, is_store_stalled=True),
    "slow-source": Variant(has_slow_source=True),
    "backup-slow-source": Variant(has_backup=True, has_slow_source=True),
    # The peak and the steady period add a few points to the disks.
    "busy": Variant(peak_fraction=0.65, fill_fraction=0.85),
    # More nodes than cores, so the links and the load of each are smaller too.
    "80-nodes": Variant(
        node_count=60,
        disk="memory",
        shard_mebibytes=512,
        link_bytes_per_second_per_core=250e6 / 8,
        load_fraction=0.2,
    ),
    "240-nodes": Variant(
        node_count=180,
        disk="memory",
        shard_mebibytes=128,
        link_bytes_per_second_per_core=60e6 / 8,
        load_fraction=0.02,
    ),
    "unequal-racks": Variant(added_ratios=(1 / 2, 1 / 3, 1 / 6)),
    # Each new node needs 15 tablets. With 8, at most 3 could have left their sources at half of the time.
    "large-tablets": Variant(
        node_count=3, shard_mebibytes=18432, added_ratios=(1, 1, 1), has_large_tablets=True
    ),
    "small-rows": Variant(has_small_rows=True, disk="nvme"),
    # Few nodes with large disks, since at this link rate a disk of 2 GiB has relief after three seconds.
    "dense": Variant(
        has_small_rows=True,
        is_dense=True,
        disk="nvme-array",
        node_count=9,
        shard_mebibytes=4096,
        link_bytes_per_second_per_core=3.1e9 / 8,
        load_fraction=4340 / 2083,
        replicas_per_core=234,
    ),
    # For 8 CPUs. The links and the files are those of the run on 80 machines.
    "slow-nodes": Variant(
        has_small_rows=True,
        has_distinct_files=True,
        has_backup=True,
        slow_cpu_fractions=(1 / 12, 1 / 2),
        disk="memory",
        node_count=6,
        shard_count=2,
        shard_mebibytes=512,
        link_bytes_per_second_per_core=125e6 / 8,
        load_fraction=0.25,
        replicas_per_core=32,
    ),
    "split": replace(PER_CORE, event="split"),
    "compaction": replace(PER_CORE, event="compaction"),
    "repair": replace(PER_CORE, event="repair"),
    "repair-difference": replace(PER_CORE, event="repair-difference"),
    "average": replace(PER_CORE, event="average"),
    "amplification-90": replace(PER_CORE, event="amplification", fill_fraction=0.9),
    # At 96% a node refuses writes.
    "amplification-96": replace(PER_CORE, event="amplification", fill_fraction=0.957),
    "replace": Variant(event="replace"),
    "restore": Variant(event="restore", node_count=3, disk="memory", fill_fraction=0.7),
    "writes": Variant(event="writes", node_count=24),
    "backfill": Variant(event="backfill", node_count=6, peak_fraction=0.3),
    "scan": Variant(event="scan", node_count=6, peak_fraction=0.3),
    "soak": Variant(event="soak", node_count=12, shard_mebibytes=5120, peak_fraction=0.8, seconds=1800),
    "disk": Variant(event="disk", node_count=1, shard_mebibytes=64, disk="cloud"),
    "overload": Variant(event="overload", node_count=6, shard_mebibytes=8192),
    "java-driver": Variant(event="java-driver", node_count=24, shard_mebibytes=8192),
    "hot-tablets": Variant(event="hot-tablets", node_count=12, shard_mebibytes=8192),
    "degraded": Variant(event="degraded", node_count=24, shard_mebibytes=8192),
    "catch-up": Variant(event="catch-up", node_count=24, shard_mebibytes=8192),
}
