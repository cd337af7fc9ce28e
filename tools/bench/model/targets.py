"""What each variant must show."""

from tools.bench.model.settings import Variant
from tools.bench.targets import Target

# A run counts only if no figure exceeds its limit.
LIMITS = {
    "failed": 0,
    "stalls": 0,
    "unreachable": 0,
    "differing": 0,
    "unrelieved": 0,
    "missed_expiry": 0,
    "max_percent": 98,
}


def list_latency_targets(limit: float, *comparisons: str) -> list[Target]:
    return [Target(f"{kind}_{name}", limit) for kind in ("write", "read") for name in comparisons]


def list_scale_out_targets(variant: Variant) -> list[Target]:
    if variant.disk == "shared":
        return []
    if variant.slow_cpu_fractions:
        return [Target("floor_ratio", 2), Target("max_free_seconds", 10)]
    if variant.has_small_rows:
        return [Target("floor_ratio", 1.25 if variant.is_dense else 1.1)]
    if variant.fault != "none" or variant.peak_fraction:
        return list_latency_targets(3, "worst_vs_worst")
    floor = Target("floor_ratio", 1.25 if variant.has_slow_source else 1.1)
    return [floor, *list_latency_targets(1.5, "median_ratio", "worst_vs_worst")]


def list_targets(variant: Variant) -> list[Target]:
    neighbor = [
        *list_latency_targets(2, "median_ratio", "worst_vs_worst"),
        Target("goodput", 0.9, is_minimum=True),
    ]
    targets = {
        "scale-out": list_scale_out_targets(variant),
        "backfill": neighbor,
        "scan": neighbor,
        "soak": [Target("p99_growth", 1.5), Target("file_growth", 1.5), Target("missed_writes", 0)],
        # The targets are those of positions. The untuned schema is compared with the same ones.
        "split": [Target("mb_per_core_second", 400, is_minimum=True)],
        "compaction": [Target("mb_per_core_second", 100, is_minimum=True)],
        "repair": [Target("mb_per_core_second", 1400, is_minimum=True)],
        "repair-difference": [Target("mb_per_core_second", 140, is_minimum=True)],
        "average": [Target("million_rows_per_core_second", 100, is_minimum=True)],
        "amplification": [Target("write_amplification", 5)],
        "writes": [
            Target("peak_per_core", 60_000, is_minimum=True),
            Target("unrouted_per_core", 40_000, is_minimum=True),
            Target("paced_cpu_us", 90),
            Target("paced_p99_ms", 4),
        ],
    }
    return [Target("failed", 0), *targets[variant.event]] if variant.event in targets else []
