"""A long run near the peak, which shows whether a backlog grows."""

import statistics
import time
from pathlib import Path

from tools.bench.model.cluster import Hardware, ModelCluster
from tools.bench.model.latency import compute_success_rate
from tools.bench.model.load import (
    LIVE_MIX,
    PEAK_SECONDS,
    PEAK_WARMUP_SECONDS,
    REQUESTS_IN_FLIGHT_PER_CORE,
    ModelLoad,
)
from tools.bench.model.metrics import sum_metric
from tools.bench.model.settings import Variant
from tools.bench.model.writes import create_write_load, start_cluster
from tools.bench.throughput_cases import list_p99s
from tools.bench.trial import Figures
from tools.demo.disk_monitor import list_sstables

SAMPLE_COUNT = 60
# Empty tables have no files to read or compact, and a far higher peak.
AGING_SECONDS = 90
SUSTAINED_PEAK_SECONDS = 30


def compute_growth(samples: list[float]) -> float:
    """The median of the last third over that of the second. The first third starts with an empty cluster."""
    third = len(samples) // 3
    return statistics.median(samples[-third:]) / max(statistics.median(samples[third:-third]), 1e-9)


def measure_peaks(cluster: ModelCluster, load: ModelLoad, concurrency: int) -> tuple[float, float]:
    """Returns the peak on empty tables, and the sustained one."""
    seconds = AGING_SECONDS + SUSTAINED_PEAK_SECONDS
    with load.start(cluster, concurrency=concurrency, duration=seconds, **LIVE_MIX) as process:
        load.finish(process)
    windows = process.list_records("window")
    return (
        compute_success_rate(windows[PEAK_WARMUP_SECONDS:PEAK_SECONDS]),
        compute_success_rate(windows[AGING_SECONDS:seconds]),
    )


def measure_soak(variant: Variant, hardware: Hardware, directory: Path) -> Figures:
    assert variant.peak_fraction
    load = create_write_load(variant, hardware, directory)
    concurrency = variant.node_count * hardware.shard_count * REQUESTS_IN_FLIGHT_PER_CORE
    with start_cluster(variant, hardware, directory) as cluster:
        initial_peak, peak = measure_peaks(cluster, load, concurrency)
        file_counts: list[float] = []
        with load.start(cluster, rate=variant.peak_fraction * peak, **LIVE_MIX) as process:
            for _ in range(SAMPLE_COUNT):
                time.sleep(variant.seconds / SAMPLE_COUNT)
                file_counts.append(
                    statistics.mean(
                        len(list_sstables(node.data_directory, node.pid)) for node in cluster.nodes
                    )
                )
            missed_count = sum_metric(cluster.nodes, "missed_writes")
            process.process.terminate()
            load.finish(process)
        final_peak = load.measure_peak(cluster, concurrency, **LIVE_MIX)
        if variant.has_verification:
            load.verify(cluster)
    p99s = list_p99s(process.list_records("window"))
    return {
        "initial_peak": initial_peak,
        "peak": peak,
        "final_peak": final_peak,
        "p99_ms": statistics.median(p99s),
        "worst_p99_ms": max(p99s),
        "p99_growth": compute_growth(p99s),
        "files_per_node": file_counts[-1],
        "file_growth": compute_growth(file_counts),
        "missed_writes": missed_count,
        **load.get_figures(),
    }
