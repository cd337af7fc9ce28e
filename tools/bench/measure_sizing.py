"""Prints the costs of one node on which docs/reference/sizing.md is based."""

import contextlib
import shutil
import tempfile
import time
from pathlib import Path

from tools.demo.bench_process import count_failed_requests, run_bench
from tools.demo.fill import format_tablets_option
from tools.demo.settings import MEBIBYTE
from tools.support.local_cluster import CommandError, LocalCluster, open_driver_session, wait_until

SHARD_COUNT = 16
CAPACITY_BYTES = 2048 * MEBIBYTE
PAYLOAD_BYTES = 4096
REFERENCE_TABLET_COUNT = 32768
RESTART_COUNT = 3


def read_cpu_seconds(pid: int) -> float:
    paths = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def read_anonymous_mebibytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().partition("RssAnon:")[2].split()[0]) // 1024


def measure_restarts(cluster: LocalCluster, description: str) -> None:
    for _ in range(RESTART_COUNT):
        cluster.kill_nodes("node1")
        start_time = time.monotonic()
        cluster.restart_nodes("node1")
        seconds = time.monotonic() - start_time
        node = cluster.get_nodes()[0]
        print(
            f"{description}: restart in {seconds:.2f} s with {read_cpu_seconds(node.pid):.2f} s of CPU,"
            f" {read_anonymous_mebibytes(node.pid)} MiB of memory,"
            f" {len(list(Path(f'/proc/{node.pid}/fd').iterdir()))} descriptors"
        )
    status = next(entry for entry in cluster.run("status")["nodes"] if entry["name"] == node.name)
    print(f"  {status['replica_count']} replicas")
    for pattern in ("*.sst", "manifest-*", "records-*"):
        sizes = []
        for path in node.data_directory.rglob(pattern):
            with contextlib.suppress(FileNotFoundError):  # A compaction can delete it.
                sizes.append(path.stat().st_size)
        print(f"  {pattern}: {len(sizes)} files with {sum(sizes) / MEBIBYTE:.1f} MiB", flush=True)


def write_payloads(cluster: LocalCluster, byte_count: int) -> None:
    summary = run_bench(
        cluster,
        state=cluster.directory / "bench.state",
        requests=byte_count // PAYLOAD_BYTES,
        read_fraction=0,
        payload_fraction=1,
        payload_bytes=PAYLOAD_BYTES,
        zipf_exponent=0,
        replication="{'class': 'SimpleStrategy', 'replication_factor': 1}",
        positions_options=format_tablets_option(512),
        payloads_options=format_tablets_option(1024),
    )
    if failed_count := count_failed_requests(summary):
        raise CommandError(f"{failed_count} writes failed: {summary['first_failure']}")
    cluster.run("flush")
    wait_until(
        lambda: not cluster.run("status")["nodes"][0]["running_compaction_count"], "no compaction is running"
    )


def create_empty_table(cluster: LocalCluster, tablet_count: int) -> None:
    with open_driver_session(cluster.get_nodes()) as session:
        session.execute(
            f"CREATE TABLE fleet.empty{tablet_count} (key int PRIMARY KEY)"
            f" WITH {format_tablets_option(tablet_count)}",
            timeout=None,
        )


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, LocalCluster(Path(directory) / "cluster") as cluster:
        cluster.start(1, SHARD_COUNT, CAPACITY_BYTES)
        cluster.run("balancer", "pause")
        measure_restarts(cluster, "no table")
        write_payloads(cluster, PAYLOAD_BYTES)
        create_empty_table(cluster, 64)
        measure_restarts(cluster, "empty replicas")
        write_payloads(cluster, CAPACITY_BYTES * 3 // 4)
        measure_restarts(cluster, "with data")
        # A second, much larger node takes most tablets of the reference cluster.
        cluster.run("cluster", "add", "--nodes", 1, "--disk-capacity", shutil.disk_usage(directory).total)
        create_empty_table(cluster, REFERENCE_TABLET_COUNT)
        measure_restarts(cluster, "in a large cluster")


if __name__ == "__main__":
    main()
