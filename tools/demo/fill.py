"""Creates the tables and fills a cluster."""

import math
from pathlib import Path

from tools.demo import settings
from tools.demo.bench_process import count_failed_requests, run_bench
from tools.demo.disk_monitor import measure_directory
from tools.support.local_cluster import CommandError, LocalCluster, wait_until

PAYLOAD_FRACTION = 0.5
FILL_MARGIN_PERCENT = 0.5
# Large enough that no tablet splits.
INITIAL_TARGET_SIZE_BYTES = 2**30


def format_tablets_option(tablet_count: int, target_size_bytes: int = INITIAL_TARGET_SIZE_BYTES) -> str:
    return f"tablets = {{'initial_count': {tablet_count}, 'target_size_bytes': {target_size_bytes}}}"


def compute_tablet_counts(node_count: int) -> tuple[int, int]:
    """Returns powers of two for the payloads and the positions that give a shard about 100 replicas."""
    factor = node_count / settings.INITIAL_NODE_COUNT
    payload_count = 2 ** round(math.log2(factor * settings.PAYLOAD_TABLET_COUNT))
    total_count = factor * (settings.PAYLOAD_TABLET_COUNT + settings.POSITION_TABLET_COUNT)
    return payload_count, 2 ** round(math.log2(total_count - payload_count))


def fill_cluster(
    cluster: LocalCluster,
    capacity_bytes: int,
    state: Path,
    thread_count: int,
    min_percent: float = settings.MIN_FILL_PERCENT,
) -> float:
    """Writes until the disks are on average `min_percent` full without any temporary file.

    Returns that average in percent.
    """
    nodes = cluster.get_nodes()
    bytes_per_percent = len(nodes) * capacity_bytes / 100
    bytes_per_request = settings.REPLICATION_FACTOR * PAYLOAD_FRACTION * settings.PAYLOAD_BYTES
    payload_tablet_count, position_tablet_count = compute_tablet_counts(len(nodes))
    while True:
        used_bytes = sum(measure_directory(node.data_directory, node.pid)[0] for node in nodes)
        if used_bytes >= min_percent * bytes_per_percent:
            return used_bytes / bytes_per_percent
        # The estimate ignores keys and file overhead, so each round writes only a part of the remainder.
        missing_bytes = (min_percent + FILL_MARGIN_PERCENT) * bytes_per_percent - used_bytes
        summary = run_bench(
            cluster,
            state=state,
            requests=round(0.9 * missing_bytes / bytes_per_request),
            threads=thread_count,
            concurrency=512 * thread_count,
            read_fraction=0,
            payload_fraction=PAYLOAD_FRACTION,
            keyspace=settings.KEYSPACE,
            vehicles=10_000,
            rows_per_partition=50,
            payload_bytes=settings.PAYLOAD_BYTES,
            positions_options=format_tablets_option(position_tablet_count),
            payloads_options=format_tablets_option(payload_tablet_count),
        )
        if failed_count := count_failed_requests(summary):
            raise CommandError(f"{failed_count} writes failed during the fill: {summary['first_failure']}")
        cluster.run("flush")
        cluster.run("wait", "--timeout", 120)
        wait_until(lambda: not _is_compacting(cluster), "no compaction is running")


def _is_compacting(cluster: LocalCluster) -> bool:
    return any(node["running_compaction_count"] for node in cluster.run("status")["nodes"])
