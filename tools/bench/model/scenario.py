"""Runs an event on a full cluster with limited links, under the reference load."""

import contextlib
import logging
import math
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.bench.model import events
from tools.bench.model.archive import LOAD_SECONDS, PositionArchive
from tools.bench.model.background import BackgroundWork
from tools.bench.model.cluster import (
    BRIDGE_HOST,
    Hardware,
    ModelCluster,
    get_host,
    limit_link,
    remove_link_limit,
    use_cpus,
)
from tools.bench.model.faults import DEGRADED_NODE_INDEX, FAULT_SECONDS, inject_fault, throttle_nodes
from tools.bench.model.fill_cache import start_filled_cluster
from tools.bench.model.latency import STEADY_SECONDS, WARMUP_SECONDS, Period, compute_latency_figures
from tools.bench.model.load import (
    LIVE_MIX,
    READ_FRACTION,
    REQUESTS_IN_FLIGHT_PER_CORE,
    WRITES_PER_SECOND_PER_CORE,
    ModelLoad,
    compute_tablet_count,
)
from tools.bench.model.metrics import sum_metric
from tools.bench.model.probes import Probes, format_percentiles
from tools.bench.model.releases import ReleaseMonitor
from tools.bench.model.settings import Variant
from tools.bench.resources import evict_page_cache, read_cpu_seconds
from tools.bench.targets import format_figures
from tools.bench.trial import KEYSPACE, Figures
from tools.demo.bench_process import BenchProcess
from tools.demo.fill import format_tablets_option
from tools.support.local_cluster import CommandError, pause_processes, wait_until
from tools.support.minio_server import MinioServer

PAYLOAD_FRACTION = 0.002
SLOW_FRACTION = 0.1  # Of the link rate, for a backup and for a slow source.
PROBED_SOURCE_INDEX = 1
# For etcd, the object store and this tool, whose bursts would otherwise count as client latency.
TOOL_CPU_FRACTION = 3 / 8
MANY_NODES_TOOL_CPU_FRACTION = 5 / 8
LARGE_TABLET_FACTOR = 4
# The steady period precedes the event, so it lasts as long as an event with this ratio to the floor.
EXPECTED_FLOOR_RATIO = 1.5
FAULT_DELAY_FRACTION = 0.25  # Of the floor.
BACKGROUND_LEAD_SECONDS = 3
# With a split each time a link could carry this fraction of a disk, a scale-out has about ten.
SPLIT_INTERVAL_LEVEL = 0.06
BACKUP_TIMEOUT_SECONDS = 600


class Scenario:
    def __init__(self, variant: Variant, hardware: Hardware, directory: Path) -> None:
        self._variant = variant
        self._hardware = hardware
        self._directory = directory
        self._racks = variant.list_racks()
        self._added_racks = variant.list_added_racks()
        self._link_count = variant.count_nodes()
        self._link_rate = hardware.shard_count * hardware.link_bytes_per_second_per_core
        self._core_count = variant.node_count * hardware.shard_count
        self._dead_node_bytes = 0
        self._backup_id = ""
        self._cpu_fractions: dict[int, float] = {}  # Of the slow nodes, by index.
        self._client_cpus = hardware.get_client_cpus(self._link_count)
        tool_fraction = MANY_NODES_TOOL_CPU_FRACTION if hardware.reserved_cpu_count else TOOL_CPU_FRACTION
        load_cpu_count = len(self._client_cpus) - int(tool_fraction * len(self._client_cpus))
        self._load_cpus = self._client_cpus[:load_cpu_count]
        self._tool_cpus = self._client_cpus[load_cpu_count:] or self._client_cpus
        os.sched_setaffinity(0, self._client_cpus)
        self._store = MinioServer(directory / "minio", BRIDGE_HOST)
        count = compute_tablet_count(self._core_count * variant.replicas_per_core)
        self._archive = PositionArchive(directory, count) if variant.has_small_rows else None
        payload_count = count // 4 if self._archive else count
        self._load = ModelLoad(
            directory / "load.state",
            f"tablets = {{'initial_count': {count // 4}}}",
            format_tablets_option(count // LARGE_TABLET_FACTOR)
            if variant.has_large_tablets
            else f"tablets = {{'initial_count': {payload_count}}}",
            variant.retry_count,
        )

    def run(self) -> Figures:
        with use_cpus(self._tool_cpus), self._store if self._variant.has_backup else contextlib.nullcontext():
            with self._create_cluster("cluster") as cluster:
                with use_cpus(self._client_cpus):
                    self._prepare_cluster(cluster)
                figures = self._measure_under_load(cluster)
                logging.info("unverified figures: %s", format_figures(figures))
                if not self._variant.has_verification:
                    return figures | self._load.get_figures()
                self._hardware.remove_disk_limits()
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
                    if self._archive:
                        figures |= self._archive.verify(cluster, self._load)
            if self._variant.has_backup:
                self._verify_backup()
        return figures | self._load.get_figures()

    def _create_cluster(self, name: str) -> ModelCluster:
        return ModelCluster(self._directory / name, self._hardware, self._store.get_client_environment())

    def _get_cache_directory(self) -> Path | None:
        variant = self._variant
        sizes = (
            variant.node_count,
            self._hardware.shard_count,
            variant.shard_mebibytes,
            variant.fill_fraction,
        )
        name = "x".join(map(str, sizes))
        suffix = "-large-tablets" if variant.has_large_tablets else ""
        return variant.fill_cache / (name + suffix) if variant.fill_cache else None

    def _prepare_cluster(self, cluster: ModelCluster) -> None:
        self._hardware.remove_disk_limits()
        if self._archive:
            cluster.start_nodes(self._racks)
            cluster.wait_for_nodes()
            self._archive.fill_disks(cluster, self._load, self._variant)
        else:
            fraction = self._variant.fill_fraction
            start_filled_cluster(cluster, self._racks, self._load, fraction, self._get_cache_directory())
        for disk in self._hardware.disks:  # A real node's data is far larger than its memory.
            evict_page_cache(disk.mount_point)
        self._hardware.limit_disks()
        for index in range(self._link_count):
            is_slow = self._variant.has_slow_source and index == DEGRADED_NODE_INDEX
            limit_link(index, self._link_rate * (SLOW_FRACTION if is_slow else 1))
        if fractions := self._variant.slow_cpu_fractions:
            leader_index = cluster.find_leader_index()
            indexes = [(leader_index + offset) % len(self._racks) for offset in range(len(fractions) + 1)]
            cluster.admin_index = indexes.pop()
            self._cpu_fractions = dict(zip(indexes, fractions, strict=True))
            logging.info("fractions of the CPU time, by node: %s", self._cpu_fractions)
        if self._variant.event == "replace":
            name = cluster.nodes[DEGRADED_NODE_INDEX].name
            self._dead_node_bytes = events.get_live_bytes(cluster, name)
            cluster.kill_process(name)
            cluster.wait_for_nodes()

    def _list_faulty_indexes(self) -> list[int]:
        return [*self._cpu_fractions, *([] if self._variant.fault == "none" else [DEGRADED_NODE_INDEX])]

    def _start_load(self, cluster: ModelCluster) -> tuple[BenchProcess, float]:
        """Also returns its requests for each second."""
        options = LIVE_MIX | {"threads": len(self._load_cpus)}
        if faulty_indexes := self._list_faulty_indexes():
            hosts = [get_host(index) for index in range(self._link_count) if index not in faulty_indexes]
            options |= {"hosts": ",".join(hosts), "no_discovery": True}
        if fraction := self._variant.peak_fraction:
            concurrency = self._core_count * REQUESTS_IN_FLIGHT_PER_CORE
            rate = fraction * self._load.measure_peak(cluster, concurrency, **options)
        else:
            write_rate = self._variant.load_fraction * self._core_count * WRITES_PER_SECOND_PER_CORE
            rate = write_rate / (1 - READ_FRACTION)
            options["payload_fraction"] = PAYLOAD_FRACTION
        return self._load.start(cluster, rate=rate, checkpoint=self._load.checkpoint, **options), rate

    def _measure_under_load(self, cluster: ModelCluster) -> Figures:
        probes = None
        if self._archive:  # A load that waited for the expiry would fill the disks further.
            self._archive.sleep_until_expiry(LOAD_SECONDS)
        with use_cpus(self._load_cpus):
            process, rate = self._start_load(cluster)
            if self._variant.has_probes:
                disks = self._hardware.disks
                directory = disks[PROBED_SOURCE_INDEX].mount_point if disks else self._directory
                probes = Probes(directory, PROBED_SOURCE_INDEX, len(self._racks))
        with process, contextlib.ExitStack() as faults:
            process.wait_for_records("window", WARMUP_SECONDS)
            floor_seconds = events.estimate_floor_seconds(cluster, self._added_racks)
            steady_seconds = self._compute_steady_seconds(floor_seconds)
            if self._archive:
                self._archive.sleep_until_expiry(steady_seconds + BACKGROUND_LEAD_SECONDS + floor_seconds / 2)
            compacted_bytes = sum_metric(cluster.get_nodes(), "compacted_bytes_total")
            steady = Period(time.time(), time.time() + steady_seconds)
            time.sleep(steady_seconds)
            compacted_bytes = sum_metric(cluster.get_nodes(), "compacted_bytes_total") - compacted_bytes
            if self._variant.has_backup:
                self._start_backup(cluster, process)
                releases = ReleaseMonitor(cluster)
            faults.enter_context(throttle_nodes(cluster, self._cpu_fractions))
            background = self._start_background_work(cluster)
            time.sleep(BACKGROUND_LEAD_SECONDS)
            with pause_processes([self._store.get_pid()] if self._variant.is_store_stalled else []):
                start_time, device_seconds = time.time(), self._read_device_cpu_seconds()
                figures = self._measure_event(cluster, floor_seconds)
                event = Period(start_time, time.time())
            if self._hardware.disks:
                device_seconds = self._read_device_cpu_seconds() - device_seconds
                figures["device_cpus"] = device_seconds / (event.end_time - start_time)
            if "start_time" in figures:  # Without the seconds in which the timeline reads all metrics.
                start_time = figures.pop("start_time")
                has_fault = self._variant.fault != "none"
                event = Period(start_time, event.end_time if has_fault else start_time + figures["seconds"])
            background.stop()
            if self._variant.has_backup:
                figures |= releases.finish(self._store, start_time)
            process.wait_for_records("window", 2)
            process.process.terminate()
            self._load.finish(process)
        for name, samples in (probes.stop() if probes else {}).items():
            percentiles = (format_percentiles(samples, *period) for period in (steady, event))
            logging.info("probe %s, p50/p99 in ms: steady %s, event %s", name, *percentiles)
        figures |= {"rate": rate, "steady_compacted_mb": compacted_bytes / 1e6 / len(self._racks)}
        figures |= compute_latency_figures(process.list_records("window"), steady, event)
        if self._archive:
            figures |= self._archive.summarize(event)
        return figures | background.summarize(*event)

    def _read_device_cpu_seconds(self) -> float:
        return sum(read_cpu_seconds(disk.process.pid) for disk in self._hardware.disks)

    def _compute_steady_seconds(self, floor_seconds: float) -> int:
        seconds = EXPECTED_FLOOR_RATIO * floor_seconds + (self._variant.fault != "none") * FAULT_SECONDS
        return math.ceil(max(seconds, STEADY_SECONDS)) + 2

    def _measure_event(self, cluster: ModelCluster, floor_seconds: float) -> Figures:
        if self._variant.event == "replace":
            return events.measure_replacement(cluster, DEGRADED_NODE_INDEX, self._dead_node_bytes)
        expiring_level = self._archive.get_expiring_level() if self._archive else 0
        if self._variant.fault == "none":
            return events.measure_scale_out(cluster, self._added_racks, expiring_level)
        with ThreadPoolExecutor(1) as pool:
            fault = pool.submit(
                inject_fault, self._variant.fault, cluster, FAULT_DELAY_FRACTION * floor_seconds
            )
            figures = events.measure_scale_out(cluster, self._added_racks, expiring_level)
            fault.result()
        cluster.wait_for_nodes()
        return figures

    def _start_background_work(self, cluster: ModelCluster) -> BackgroundWork:
        # A split rewrites its tablet. With a stalled store the old files stay, so splits of the large table
        # would raise every disk beyond the margin of relief, wherever those files are.
        splits_small_table = self._variant.has_large_tablets or self._variant.is_store_stalled
        table = "positions" if splits_small_table or self._archive else "sensor_payloads"
        interval_seconds = max(0.5, self._hardware.compute_transfer_seconds(SPLIT_INTERVAL_LEVEL))
        faulty_index = next(iter(self._list_faulty_indexes()), None)
        return BackgroundWork(
            cluster,
            f"{KEYSPACE}.{table}" if self._variant.has_splits else None,
            interval_seconds,
            None if faulty_index is None else cluster.nodes[faulty_index].name,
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
            if self._archive:
                self._archive.verify(cluster, self._load)


def measure_scenario(variant: Variant, hardware: Hardware, directory: Path) -> Figures:
    return Scenario(variant, hardware, directory).run()
