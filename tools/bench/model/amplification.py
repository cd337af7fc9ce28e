"""Write amplification on a nearly full disk that expiry keeps level.

A time window holds a ninetieth of the disk and receives many flushes, as in the reference cluster. Only a few
windows are written and expire; blobs that never change stand in for the others.
"""

import dataclasses
import logging
import os
import statistics
import time
from pathlib import Path

from tools.bench.model.cluster import Hardware, ModelCluster
from tools.bench.model.load import ModelLoad
from tools.bench.model.metrics import sum_metric
from tools.bench.model.operations import TABLE, WRITE_MIX, count_rows
from tools.bench.model.settings import Variant
from tools.bench.model.writes import start_cluster
from tools.bench.trial import Figures
from tools.demo.fill import format_tablets_option
from tools.demo.processes import PeriodicThread

WINDOWS_PER_DISK = 90
TTL_WINDOW_COUNT = 4
MEASURED_WINDOW_COUNT = 3  # Their rows are read back before the first of them expires.
FLUSHES_PER_WINDOW = 32
TOP_UP_ROUND_COUNT = 2
MIN_WINDOW_SECONDS = 4
INITIAL_MARGIN = 0.12  # Of the disk, for the rows.
TABLET_COUNT = 4
VEHICLE_COUNT = 200
WRITES_PER_SECOND = {"positions": 30_000, "untuned": 3000}
ESTIMATED_ROW_BYTES = {"positions": 10, "untuned": 40}
MIXES: dict[str, dict[str, object]] = {
    "positions": {},
    "untuned": {"untuned": True, "overwrite_fraction": 0.2},
}
FUTURE_SECONDS = 365 * 86400


def format_time_windows(seconds: int) -> str:
    return (
        "compaction = {'class': 'TimeWindowCompactionStrategy', 'compaction_window_unit': 'SECONDS',"
        f" 'compaction_window_size': {seconds}}}"
    )


def sample_levels(cluster: ModelCluster, seconds: float) -> list[float]:
    """Of the fullest node, without reservations."""
    levels = []
    end_time = time.monotonic() + seconds
    while time.monotonic() < end_time:
        nodes = cluster.run("space")["nodes"]
        levels.append(
            max((node["live_bytes"] + node["log_bytes"]) / node["capacity_bytes"] for node in nodes)
        )
        time.sleep(0.2)
    logging.info("levels in percent: %s", " ".join(f"{100 * level:.1f}" for level in levels[::5]))
    return levels


def estimate_growth(levels: list[float]) -> float:
    """From the first to the last of evenly spaced samples."""
    return max(0, statistics.linear_regression(range(len(levels)), levels).slope * len(levels))


def read_written_bytes(cluster: ModelCluster) -> tuple[float, float]:
    return sum_metric(cluster.nodes, "flushed_bytes_total"), sum_metric(
        cluster.nodes, "compacted_bytes_total"
    )


def measure_amplification(variant: Variant, hardware: Hardware, directory: Path) -> Figures:
    """The bytes flushed and compacted over those flushed. The level peaks at Variant.fill_fraction."""
    os.sched_setaffinity(0, hardware.get_client_cpus(variant.node_count))
    rate = WRITES_PER_SECOND[variant.schema]
    window_seconds = max(MIN_WINDOW_SECONDS, round(count_rows(variant) / WINDOWS_PER_DISK / rate))
    node_bytes = WINDOWS_PER_DISK * window_seconds * rate * ESTIMATED_ROW_BYTES[variant.schema]
    hardware = dataclasses.replace(hardware, shard_bytes=node_bytes // hardware.shard_count)
    ttl_seconds = TTL_WINDOW_COUNT * window_seconds
    options = f"{format_tablets_option(TABLET_COUNT)} AND default_time_to_live = {ttl_seconds}"
    if variant.schema == "positions":
        options += f" AND {format_time_windows(window_seconds)}"
    blob_options = f"{format_tablets_option(16 * TABLET_COUNT)} AND {format_time_windows(1)}"
    blobs, warmup, measured = (
        ModelLoad(directory / f"{name}.state", options, blob_options, variant.retry_count)
        for name in ("blobs", "warmup", "measured")
    )
    mix = (
        WRITE_MIX | MIXES[variant.schema] | {"vehicles": VEHICLE_COUNT, "existing_tables": True, "rate": rate}
    )
    with start_cluster(variant, hardware, directory) as cluster:
        with blobs.start(cluster, requests=0, **MIXES[variant.schema]) as process:
            blobs.finish(process)
        blobs.fill_disks(cluster, variant.fill_fraction - INITIAL_MARGIN)
        if variant.has_future_row:
            timestamp = round(1e6 * (time.time() + FUTURE_SECONDS))
            cluster.execute(
                f"INSERT INTO {TABLE} (vehicle_id, day, ts) VALUES (-1, 0, 0) USING TIMESTAMP {timestamp}"
            )
        flushes = PeriodicThread(lambda: cluster.run("flush", TABLE), window_seconds / FLUSHES_PER_WINDOW)
        with warmup.start(cluster, first_vehicle=1_000_000, **mix) as process:
            logging.info("writing windows of %d s until the first have expired", window_seconds)
            time.sleep(ttl_seconds)
            # The level of a size-tiered table rises and falls with its largest runs, which last about a TTL.
            cycle_seconds = window_seconds if variant.schema == "positions" else ttl_seconds
            for later_round_count in reversed(range(TOP_UP_ROUND_COUNT)):
                levels = sample_levels(cluster, cycle_seconds)
                missing_level = variant.fill_fraction - max(levels)
                if variant.schema == "untuned":  # The tombstones of its maps stay for gc_grace_seconds.
                    later_cycle_count = later_round_count + (1 + MEASURED_WINDOW_COUNT) / TTL_WINDOW_COUNT
                    missing_level -= later_cycle_count * estimate_growth(levels)
                blobs.write_blobs(cluster, 0.9 * max(0, missing_level) * node_bytes * len(cluster.nodes))
            time.sleep(window_seconds)
            process.process.terminate()
            warmup.finish(process)
        start_bytes = read_written_bytes(cluster)
        seconds = MEASURED_WINDOW_COUNT * window_seconds
        with measured.start(cluster, first_vehicle=2_000_000, duration=seconds, **mix) as process:
            levels = sample_levels(cluster, seconds)
            measured.finish(process)
        flushed_bytes, compacted_bytes = (
            end - start for start, end in zip(start_bytes, read_written_bytes(cluster), strict=True)
        )
        flushes.stop()
        if variant.has_verification:
            measured.verify(cluster)
            blobs.verify(cluster)
    return {
        "write_amplification": 1 + compacted_bytes / flushed_bytes,
        "flushed_mb": flushed_bytes / 1e6,
        "disk_mb": node_bytes / 1e6,
        "mean_percent": 100 * statistics.mean(levels),
        "max_percent": 100 * max(levels),
        **measured.get_figures(),
    }
