"""Runs an event on a full cluster with limited links, under the reference load."""

import contextlib
import logging
import math
import os
import statistics
import time
from pathlib import Path

from tools.bench.model import events
from tools.bench.model.background import BackgroundWork
from tools.bench.model.cluster import (
    BRIDGE_HOST,
    RACK_COUNT,
    Hardware,
    ModelCluster,
    create_links,
    limit_link,
    remove_link_limit,
    use_cpus,
)
from tools.bench.model.fill_cache import start_filled_cluster
from tools.bench.model.load import (
    LINK_BYTES_PER_SECOND_PER_CORE,
    WRITES_PER_SECOND_PER_CORE,
    ModelLoad,
    compute_tablet_count,
)
from tools.bench.model.probes import Probes, format_percentiles
from tools.bench.model.settings import Variant
from tools.bench.trial import KEYSPACE, Figures
from tools.demo.bench_process import BenchProcess, Record
from tools.demo.fill import format_tablets_option
from tools.support.local_cluster import CommandError, pause_processes, wait_until
from tools.support.minio_server import MinioServer

FILL_FRACTION = 0.88
READ_FRACTION = 0.05
PAYLOAD_FRACTION = 0.002
SLOW_FRACTION = 0.1  # Of the link rate, for a backup and for a slow source.
DEGRADED_NODE_INDEX = 1  # The slow source, or the dead node.
PROBED_SOURCE_INDEX = 2
# For etcd, the object store and this tool, whose bursts would otherwise count as client latency.
TOOL_CPU_FRACTION = 3 / 8
LARGE_TABLET_FACTOR = 4
WARMUP_SECONDS = 4
STEADY_SECONDS = 8
BACKGROUND_LEAD_SECONDS = 3
# With a split each time a link could carry this fraction of a disk, a scale-out has about ten.
SPLIT_INTERVAL_LEVEL = 0.06
BACKUP_TIMEOUT_SECONDS = 600


def format_figures(figures: Figures) -> str:
    return " ".join(f"{name}={value:{'.0f' if value >= 100 else '.3g'}}" for name, value in figures.items())


def compute_latency_figures(windows: list[Record], start_time: float, end_time: float) -> Figures:
    """Compares the worst second of the event with the median second before any background work."""
    figures = {}
    for kind in ("write", "read"):
        p99s = [(window["end_time"], window[f"{kind}s"]["p99_ms"]) for window in windows]
        steady_ms = statistics.median(
            p99 for _, p99 in p99s[WARMUP_SECONDS : WARMUP_SECONDS + STEADY_SECONDS]
        )
        event_p99s = [p99 for window_end_time, p99 in p99s if start_time < window_end_time < end_time + 1]
        logging.info("%s p99 of each second, ms: %s", kind, " ".join(f"{p99:.1f}" for p99 in event_p99s))
        figures[f"{kind}_p99_ms"] = steady_ms
        figures[f"{kind}_median_ratio"] = statistics.median(event_p99s) / steady_ms
        figures[f"{kind}_worst_ratio"] = max(event_p99s) / steady_ms
    return figures


class Scenario:
    def __init__(self, variant: Variant, hardware: Hardware, directory: Path) -> None:
        self._variant = variant
        self._hardware = hardware
        self._directory = directory
        self._racks = [index % RACK_COUNT for index in range(variant.node_count)]
        added_counts = [
            math.ceil(self._racks.count(rack) * ratio) for rack, ratio in enumerate(variant.added_ratios)
        ]
        self._added_racks = [
            rack
            for index in range(max(added_counts))
            for rack in range(RACK_COUNT)
            if index < added_counts[rack]
        ]
        self._link_count = variant.node_count + len(self._added_racks)
        self._link_rate = hardware.shard_count * LINK_BYTES_PER_SECOND_PER_CORE
        self._core_count = variant.node_count * hardware.shard_count
        self._dead_node_bytes = 0
        self._backup_id = ""
        create_links(self._link_count)
        self._client_cpus = hardware.get_client_cpus(self._link_count)
        load_cpu_count = len(self._client_cpus) - int(TOOL_CPU_FRACTION * len(self._client_cpus))
        self._load_cpus = self._client_cpus[:load_cpu_count]
        self._tool_cpus = self._client_cpus[load_cpu_count:] or self._client_cpus
        os.sched_setaffinity(0, self._client_cpus)
        self._store = MinioServer(directory / "minio", BRIDGE_HOST)
        count = compute_tablet_count(self._core_count)
        self._load = ModelLoad(
            directory / "load.state",
            f"tablets = {{'initial_count': {count // 4}}}",
            format_tablets_option(count // LARGE_TABLET_FACTOR)
            if variant.has_large_tablets
            else f"tablets = {{'initial_count': {count}}}",
        )

    def run(self) -> Figures:
        with use_cpus(self._tool_cpus), self._store if self._variant.has_backup else contextlib.nullcontext():
            with self._create_cluster("cluster") as cluster:
                with use_cpus(self._client_cpus):
                    self._prepare_cluster(cluster)
                figures = self._measure_under_load(cluster)
                logging.info("unverified figures: %s", format_figures(figures))
                if not self._variant.has_verification:
                    return figures | {"failed": self._load.failed_request_count}
                if self._variant.has_backup:
                    cluster.run("throttle", "--upload", 0)
                    wait_until(
                        lambda: self._get_backup_state(cluster) == "complete",
                        "the backup is complete",
                        BACKUP_TIMEOUT_SECONDS,
                    )
                for index in range(self._link_count):
                    remove_link_limit(index)
                with use_cpus(self._client_cpus):
                    self._load.verify(cluster)
            if self._variant.has_backup:
                self._verify_backup()
        return figures | {"failed": self._load.failed_request_count}

    def _create_cluster(self, name: str) -> ModelCluster:
        return ModelCluster(self._directory / name, self._hardware, self._store.get_client_environment())

    def _get_cache_directory(self) -> Path | None:
        variant = self._variant
        name = f"{variant.node_count}x{self._hardware.shard_count}x{variant.shard_mebibytes}"
        suffix = "-large-tablets" if variant.has_large_tablets else ""
        return variant.fill_cache / (name + suffix) if variant.fill_cache else None

    def _prepare_cluster(self, cluster: ModelCluster) -> None:
        start_filled_cluster(cluster, self._racks, self._load, FILL_FRACTION, self._get_cache_directory())
        for index in range(self._link_count):
            is_slow = self._variant.has_slow_source and index == DEGRADED_NODE_INDEX
            limit_link(index, self._link_rate * (SLOW_FRACTION if is_slow else 1))
        if self._variant.event == "replace":
            name = cluster.nodes[DEGRADED_NODE_INDEX].name
            self._dead_node_bytes = events.get_live_bytes(cluster, name)
            cluster.kill_process(name)
            cluster.wait_for_nodes()

    def _start_load(self, cluster: ModelCluster) -> BenchProcess:
        write_rate = self._variant.load_fraction * self._core_count * WRITES_PER_SECOND_PER_CORE
        return self._load.start(
            cluster,
            threads=len(self._load_cpus),
            routing=True,
            rate=write_rate / (1 - READ_FRACTION),
            read_fraction=READ_FRACTION,
            payload_fraction=PAYLOAD_FRACTION,
            checkpoint=self._load.checkpoint,
        )

    def _measure_under_load(self, cluster: ModelCluster) -> Figures:
        probes = None
        with use_cpus(self._load_cpus):
            if self._variant.has_probes:
                probes = Probes(self._directory, PROBED_SOURCE_INDEX, len(self._racks))
            process = self._start_load(cluster)
        with process:
            process.wait_for_records("window", WARMUP_SECONDS + STEADY_SECONDS)
            steady_end_time = time.time()
            if self._variant.has_backup:
                self._start_backup(cluster, process)
            background = self._start_background_work(cluster)
            time.sleep(BACKGROUND_LEAD_SECONDS)
            with pause_processes([self._store.get_pid()] if self._variant.is_store_stalled else []):
                start_time = time.time()
                if self._variant.event == "replace":
                    figures = events.measure_replacement(cluster, DEGRADED_NODE_INDEX, self._dead_node_bytes)
                else:
                    figures = events.measure_scale_out(cluster, self._added_racks)
                end_time = time.time()
            background.stop()
            process.wait_for_records("window", 2)
            process.process.terminate()
            self._load.finish(process)
        for name, samples in (probes.stop() if probes else {}).items():
            steady = format_percentiles(samples, steady_end_time - STEADY_SECONDS, steady_end_time)
            event = format_percentiles(samples, start_time, end_time)
            logging.info("probe %s, p50/p99 in ms: steady %s, event %s", name, steady, event)
        figures |= compute_latency_figures(process.list_records("window"), start_time, end_time)
        return figures | background.summarize(start_time, end_time)

    def _start_background_work(self, cluster: ModelCluster) -> BackgroundWork:
        # A split rewrites its tablet. With a stalled store the old files stay, so splits of the large table
        # would raise every disk beyond the margin of relief, wherever those files are.
        splits_small_table = self._variant.has_large_tablets or self._variant.is_store_stalled
        table = "positions" if splits_small_table else "sensor_payloads"
        interval_seconds = max(0.5, events.compute_transfer_seconds(cluster, SPLIT_INTERVAL_LEVEL))
        return BackgroundWork(
            cluster, f"{KEYSPACE}.{table}" if self._variant.has_splits else None, interval_seconds
        )

    def _start_backup(self, cluster: ModelCluster, process: BenchProcess) -> None:
        cluster.run("throttle", "--upload", round(SLOW_FRACTION * self._link_rate))
        process.save_checkpoint()
        self._backup_id = cluster.run("backup", "create", self._store.get_location("model"), "--detach")["id"]
        wait_until(
            lambda: self._get_backup_state(cluster) != "preparing", "the backup has captured its files"
        )

    def _get_backup_state(self, cluster: ModelCluster) -> str:
        job = cluster.run("backup", "status", self._backup_id)
        if job["state"] == "failed":
            raise CommandError(f"the backup has failed: {job['message']}")
        return str(job["state"])

    def _verify_backup(self) -> None:
        """Restores into a new cluster of the final size, and reads back the rows that preceded the backup."""
        logging.info("restoring the backup")
        with use_cpus(self._client_cpus), self._create_cluster("restored") as cluster:
            cluster.start_nodes(self._racks + self._added_racks)
            cluster.wait_for_nodes()
            cluster.run("restore", self._store.get_location("model"))
            self._load.verify(cluster, checkpoint=self._load.checkpoint)
