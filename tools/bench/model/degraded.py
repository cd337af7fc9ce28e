"""One node is degraded or away, while the others serve half of their peak load. The links have no limit."""

import contextlib
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from tools.bench.model.cluster import Hardware, ModelCluster
from tools.bench.model.faults import DEGRADED_NODE_INDEX, kill_and_restart
from tools.bench.model.latency import STEADY_SECONDS, WARMUP_SECONDS, Period, compute_latency_figures
from tools.bench.model.load import READ_FRACTION, REQUESTS_IN_FLIGHT_PER_CORE
from tools.bench.model.settings import Variant
from tools.bench.model.writes import create_write_load
from tools.bench.trial import Figures
from tools.demo.bench_process import BenchProcess
from tools.faults.degradation import can_throttle_disks, starve_process, throttle_disk
from tools.faults.disks import Disk, has_loop_devices
from tools.faults.isolation import run_privileged
from tools.support.local_cluster import Node, pause_processes

PEAK_SECONDS = 10
FAULT_SECONDS = 12
LOSS_PERCENT = 10
CATCH_UP_TIMEOUT_SECONDS = 600


@contextlib.contextmanager
def lose_packets(node: Node) -> Iterator[None]:
    nft = ("nsenter", f"--net=/run/netns/{node.name}", "nft")
    rule = f"numgen random mod 100 < {LOSS_PERCENT} drop"
    chains = "".join(
        f"chain {hook} {{ type filter hook {hook} priority 0; {rule}; }}; " for hook in ("input", "output")
    )
    run_privileged(*nft, f"table ip loss {{ {chains}}}")
    yield
    run_privileged(*nft, "delete table ip loss")


def create_fault(name: str, cluster: ModelCluster, disk: Disk) -> contextlib.AbstractContextManager[None]:
    node = cluster.nodes[DEGRADED_NODE_INDEX]
    return {
        "dead": kill_and_restart(cluster),
        "paused": pause_processes([node.pid]),
        "full": disk.fill_free_space(),
        "cpu": starve_process(node.pid),
        "disk": throttle_disk(node.pid, node.data_directory),
        "lossy": lose_packets(node),
    }.get(name) or contextlib.nullcontext()


def measure_catch_up(cluster: ModelCluster, process: BenchProcess, outage_seconds: float) -> Figures:
    process.wait_for_records("window", STEADY_SECONDS)
    steady = Period(time.time() - STEADY_SECONDS - 1, time.time())
    with kill_and_restart(cluster):
        time.sleep(outage_seconds)
        missed_count = sum(node.get("missed_write_count", 0) for node in cluster.run("status")["nodes"])
        start_time = time.time()
    cluster.run("wait", "--timeout", CATCH_UP_TIMEOUT_SECONDS)
    end_time = time.time()
    process.wait_for_records("window", 2)
    latencies = compute_latency_figures(process.list_records("window"), steady, Period(start_time, end_time))
    return {"seconds": end_time - start_time, "missed_writes": missed_count} | latencies


def measure_faults(cluster: ModelCluster, process: BenchProcess, disk: Disk) -> Figures:
    """The worst one-second p99 of each fault, over the p99 just before it. "none" shows the noise."""
    figures: Figures = {}
    for name in ("none", "paused", "full", "cpu", "disk", "lossy", "dead"):
        if name == "disk" and not (can_throttle_disks() and has_loop_devices()):
            print("warning: a slow disk needs root and the blkio control groups", file=sys.stderr)
            continue
        # The steady p99 rises as the data and its compactions grow.
        process.wait_for_records("window", STEADY_SECONDS)
        start_time = time.time()
        with create_fault(name, cluster, disk):
            time.sleep(FAULT_SECONDS)
            end_time = time.time()
        cluster.run("wait", "--timeout", CATCH_UP_TIMEOUT_SECONDS)
        process.wait_for_records("window", 2)
        latencies = compute_latency_figures(
            process.list_records("window"),
            Period(start_time - STEADY_SECONDS - 1, start_time),
            Period(start_time, end_time),
        )
        for kind in ("write", "read"):
            figures[f"{name}_{kind}_ms"] = latencies[f"{kind}_p99_ms"]
            figures[f"{name}_{kind}"] = latencies[f"{kind}_worst_ratio"]
            figures[f"{name}_{kind}_median"] = latencies[f"{kind}_median_ratio"]
    return figures


def measure_degraded_node(variant: Variant, hardware: Hardware, directory: Path) -> Figures:
    load = create_write_load(variant, hardware, directory)
    core_count = variant.node_count * hardware.shard_count
    with ModelCluster(directory / "cluster", hardware, {}) as cluster:
        disk = (
            Disk(directory / "disk", 2 * hardware.get_node_bytes()) if variant.event == "degraded" else None
        )
        if disk:
            (cluster.directory / f"node{DEGRADED_NODE_INDEX}").symlink_to(disk.data_directory)
        cluster.start_nodes(variant.list_racks())
        cluster.wait_for_nodes()
        hosts = [node.host for index, node in enumerate(cluster.nodes) if index != DEGRADED_NODE_INDEX]
        clients = {"hosts": ",".join(hosts), "no_discovery": True, "routing": True}
        concurrency = core_count * REQUESTS_IN_FLIGHT_PER_CORE
        mix = {"read_fraction": READ_FRACTION, "payload_fraction": 0}
        with load.start(cluster, concurrency=concurrency, duration=PEAK_SECONDS, **mix, **clients) as process:
            peak = load.finish(process)
        rate = variant.load_fraction * (peak["writes"]["count"] + peak["reads"]["count"]) / PEAK_SECONDS / 2
        with load.start(cluster, rate=rate, **mix, **clients) as process:
            process.wait_for_records("window", WARMUP_SECONDS)
            if disk:
                figures = measure_faults(cluster, process, disk)
            else:
                figures = measure_catch_up(cluster, process, variant.outage_seconds)
            process.process.terminate()
            load.finish(process)
        cluster.run("wait", "--timeout", CATCH_UP_TIMEOUT_SECONDS)
        figures["differing"] = cluster.run("repair")["repaired_partition_count"]
    return figures | {"rate": rate, "failed": load.failed_request_count}
