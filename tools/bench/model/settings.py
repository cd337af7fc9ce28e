"""The variants of the model."""

from dataclasses import dataclass
from pathlib import Path
from typing import Literal


@dataclass(frozen=True)
class Variant:
    event: Literal[
        "scale-out", "replace", "writes", "overload", "java-driver", "hot-tablets", "degraded", "catch-up"
    ] = "scale-out"
    node_count: int = 18
    shard_mebibytes: int = 2048
    load_fraction: float = 1  # Of the reference cluster's requests for each core.
    added_ratios: tuple[float, float, float] = (1 / 3, 1 / 3, 1 / 3)  # New over initial nodes, in each rack.
    has_backup: bool = False  # At a tenth of the link rate.
    is_store_stalled: bool = False
    has_slow_source: bool = False  # With a tenth of the link rate.
    has_large_tablets: bool = False
    has_splits: bool = True
    outage_seconds: float = 300
    has_probes: bool = False
    has_verification: bool = True
    fill_cache: Path | None = None


VARIANTS = {
    "relief": Variant(),
    "backup": Variant(has_backup=True),
    "stalled-store": Variant(has_backup=True, is_store_stalled=True),
    "slow-source": Variant(has_slow_source=True),
    "backup-slow-source": Variant(has_backup=True, has_slow_source=True),
    "unequal-racks": Variant(added_ratios=(1 / 2, 1 / 3, 1 / 6)),
    # Each new node needs 15 tablets. With 8, at most 3 could have left their sources at half of the time.
    "large-tablets": Variant(
        node_count=3, shard_mebibytes=18432, added_ratios=(1, 1, 1), has_large_tablets=True
    ),
    "replace": Variant(event="replace"),
    "writes": Variant(event="writes", node_count=24, shard_mebibytes=8192),
    "overload": Variant(event="overload", node_count=6, shard_mebibytes=8192),
    "java-driver": Variant(event="java-driver", node_count=24, shard_mebibytes=8192),
    "hot-tablets": Variant(event="hot-tablets", node_count=12, shard_mebibytes=8192),
    "degraded": Variant(event="degraded", node_count=24, shard_mebibytes=8192),
    "catch-up": Variant(event="catch-up", node_count=24, shard_mebibytes=8192),
}
