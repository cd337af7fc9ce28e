"""Single-row writes for each core, from the reference load to an overload. The links have no limit."""

import contextlib
import dataclasses
import os
import re
import statistics
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from tools.bench.model.cluster import RACK_COUNT, Hardware, ModelCluster
from tools.bench.model.load import (
    REQUESTS_IN_FLIGHT_PER_CORE,
    WRITES_PER_SECOND_PER_CORE,
    ModelLoad,
    compute_tablet_count,
)
from tools.bench.model.metrics import sum_metric
from tools.bench.model.settings import Variant
from tools.bench.resources import read_cpu_seconds
from tools.bench.throughput_cases import list_p99s
from tools.bench.trial import Figures, Measurement
from tools.support.local_cluster import REPOSITORY, Node

OVERLOAD_FACTORS = (2, 5)
OVERLOAD_SECONDS = 15  # Longer than the load generator's timeout.
DRIVER_WARMUP_SECONDS = 15
DRIVER_SECONDS = 10
HOT_VEHICLE_COUNT = 8
REQUEST_BALANCING_SECONDS = 90
RATE_SAMPLE_SECONDS = 5


def measure_load(cluster: ModelCluster, load: ModelLoad, **options: object) -> tuple[Measurement, float]:
    """Also returns the p99 of the median second, in milliseconds."""
    start_cpu_seconds = cluster.read_cpu_seconds()
    with load.start(cluster, read_fraction=0, payload_fraction=0, late_fraction=0, **options) as process:
        summary = load.finish(process)
    measurement = Measurement(summary, cluster.read_cpu_seconds() - start_cpu_seconds)
    return measurement, statistics.median(list_p99s(process.list_records("window")))


def create_write_load(variant: Variant, hardware: Hardware, directory: Path) -> ModelLoad:
    """Also moves this process to the CPUs of the clients."""
    os.sched_setaffinity(0, hardware.get_client_cpus(variant.node_count))
    core_count = variant.node_count * hardware.shard_count
    positions, payloads = (
        f"tablets = {{'initial_count': {count}}}"
        for count in (compute_tablet_count(core_count * variant.replicas_per_core), 4)
    )
    return ModelLoad(directory / "load.state", positions, payloads, variant.retry_count)


@contextlib.contextmanager
def start_cluster(variant: Variant, hardware: Hardware, directory: Path) -> Iterator[ModelCluster]:
    with ModelCluster(directory / "cluster", hardware, {}) as cluster:
        cluster.start_nodes(variant.list_racks())
        cluster.wait_for_nodes()
        yield cluster


def measure_overload(variant: Variant, hardware: Hardware, directory: Path) -> Figures:
    """The peak falls as the data grows, so a goodput is over the mean of the peaks before and after it."""
    load = create_write_load(variant, hardware, directory)
    concurrency = 4 * variant.node_count * hardware.shard_count * REQUESTS_IN_FLIGHT_PER_CORE
    with start_cluster(variant, hardware, directory) as cluster:

        def measure_peak() -> float:
            return measure_load(cluster, load, routing=True, concurrency=concurrency, duration=8)[
                0
            ].compute_rate()

        peak = measure_peak()
        figures = {"peak": peak}
        for factor in OVERLOAD_FACTORS:
            shed_count = sum_metric(cluster.nodes, "shed_requests_total")
            overload, p99_ms = measure_load(
                cluster, load, routing=True, rate=factor * peak, duration=OVERLOAD_SECONDS
            )
            shed_count = sum_metric(cluster.nodes, "shed_requests_total") - shed_count
            # Below `factor` if the load generator could not send every request.
            figures[f"received_{factor}x"] = (
                (shed_count + overload.count_successes()) / OVERLOAD_SECONDS / peak
            )
            previous_peak, peak = peak, measure_peak()
            figures[f"goodput_{factor}x"] = overload.compute_rate() / statistics.mean([previous_peak, peak])
            figures[f"p99_{factor}x_ms"] = p99_ms
    return figures


def measure_java_driver(variant: Variant, hardware: Hardware, directory: Path) -> Figures:
    load = create_write_load(variant, hardware, directory)
    core_count = variant.node_count * hardware.shard_count
    with start_cluster(variant, hardware, directory) as cluster:
        measure_load(cluster, load, requests=1000, rate=500)  # Creates the tables.
        command: list[object] = ["java", "-cp", REPOSITORY / "build/drivers/java/*"]
        command += [REPOSITORY / "tools/bench/DriverLoad.java", cluster.nodes[0].host]
        command += [core_count * REQUESTS_IN_FLIGHT_PER_CORE, DRIVER_WARMUP_SECONDS + DRIVER_SECONDS + 2]
        with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True) as driver:
            samples = []
            for seconds in (DRIVER_WARMUP_SECONDS, DRIVER_SECONDS):
                time.sleep(seconds)
                cpu_seconds = cluster.read_cpu_seconds()
                samples.append(
                    (
                        time.monotonic(),
                        cpu_seconds,
                        read_cpu_seconds(driver.pid),
                        sum_metric(cluster.nodes, "request_duration_seconds_count"),
                    )
                )
            output = driver.communicate()[0]
    failures = re.search(r"(\d+) failed", output)
    if not failures:
        raise RuntimeError(f"DriverLoad.java exited with {driver.returncode}: {output}")
    elapsed_seconds, cpu_seconds, driver_seconds, write_count = (
        end - start for start, end in zip(*samples, strict=True)
    )
    return {
        "peak_per_core": write_count / elapsed_seconds / core_count,
        "peak_cpu_us": 1e6 * cpu_seconds / write_count,
        "driver_cores": driver_seconds / elapsed_seconds,
        "failed": int(failures[1]),
    }


def measure_request_imbalance(nodes: list[Node]) -> float:
    """The requests to the replicas of the busiest node, over the mean."""
    counts = [sum_metric([node], "replica_duration_seconds_count") for node in nodes]
    time.sleep(RATE_SAMPLE_SECONDS)
    rates = [
        sum_metric([node], "replica_duration_seconds_count") - count
        for node, count in zip(nodes, counts, strict=True)
    ]
    return max(rates) / statistics.mean(rates)


def measure_hot_tablets(variant: Variant, hardware: Hardware, directory: Path) -> Figures:
    """Three of the nodes join late. The disks stay nearly empty, so the later moves are for requests."""
    load = create_write_load(variant, hardware, directory)
    initial_variant = dataclasses.replace(variant, node_count=variant.node_count - RACK_COUNT)
    rate = variant.load_fraction * variant.node_count * hardware.shard_count * WRITES_PER_SECOND_PER_CORE
    mix = {
        "vehicles": HOT_VEHICLE_COUNT,
        "zipf_exponent": 0,
        "rows_per_partition": 80_000,
        "overwrite_fraction": 0.9,
        "read_fraction": 0,
        "payload_fraction": 0,
    }
    with start_cluster(initial_variant, hardware, directory) as cluster:
        with load.start(cluster, routing=True, rate=rate, **mix) as process:
            process.wait_for_records("window")
            cluster.start_nodes(range(RACK_COUNT))
            cluster.wait_for_nodes()
            cluster.run("wait")
            cluster.run("balancer", "pause")
            figures = {"initial_imbalance": measure_request_imbalance(cluster.nodes)}
            cluster.run("balancer", "resume")
            time.sleep(REQUEST_BALANCING_SECONDS)
            figures["imbalance"] = measure_request_imbalance(cluster.nodes)
            process.process.terminate()
            load.finish(process)
        load.verify(cluster)
    return figures | {"failed": load.failed_request_count}


def measure_writes(variant: Variant, hardware: Hardware, directory: Path) -> Figures:
    load = create_write_load(variant, hardware, directory)
    core_count = variant.node_count * hardware.shard_count
    rate = variant.load_fraction * core_count * WRITES_PER_SECOND_PER_CORE
    concurrency = core_count * REQUESTS_IN_FLIGHT_PER_CORE
    with start_cluster(variant, hardware, directory) as cluster:
        measure_load(cluster, load, routing=True, rate=rate, duration=4)  # The warm-up.
        paced, paced_p99_ms = measure_load(cluster, load, routing=True, rate=rate, duration=6)
        peak, peak_p99_ms = measure_load(cluster, load, routing=True, concurrency=concurrency, duration=15)
        unrouted, _ = measure_load(cluster, load, no_routing=True, concurrency=concurrency, duration=8)
        if variant.has_verification:
            load.verify(cluster)
    return {
        "paced_cpu_us": paced.compute_cpu_microseconds(),
        "paced_p99_ms": paced_p99_ms,
        "peak_per_core": peak.compute_rate() / core_count,
        "peak_cpu_us": peak.compute_cpu_microseconds(),
        "peak_p99_ms": peak_p99_ms,
        "unrouted_per_core": unrouted.compute_rate() / core_count,
        "failed": load.failed_request_count,
    }


# By Variant.event.
WRITE_MEASUREMENTS = {
    "writes": measure_writes,
    "overload": measure_overload,
    "java-driver": measure_java_driver,
    "hot-tablets": measure_hot_tablets,
}
