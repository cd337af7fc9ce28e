"""Restores `positions` rows from MinIO over limited links, and compares the time with the links' floor."""

import argparse
import os
import sys
import tempfile
import time
from pathlib import Path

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
from tools.bench.model.load import ModelLoad
from tools.bench.model.settings import Variant
from tools.faults.isolation import is_isolated, run_isolated
from tools.support.local_cluster import BINARY, REPOSITORY
from tools.support.minio_server import MinioServer

SHARD_BYTES = 64 * 2**30
TABLETS_PER_SHARD = 32


def measure_restore(cluster: ModelCluster, location: str, load: ModelLoad, verifies_rows: bool) -> str:
    """The floor is the time in which the links deliver one copy of the source's files to each replica."""
    link_rate = cluster.hardware.shard_count * cluster.hardware.link_bytes_per_second_per_core
    cluster.start_nodes(range(RACK_COUNT))
    cluster.wait_for_nodes()
    for index in range(RACK_COUNT):
        limit_link(index, link_rate)
    start_time, start_cpu_seconds = time.monotonic(), cluster.read_cpu_seconds()
    job = cluster.run("restore", location)
    seconds, cpu_seconds = time.monotonic() - start_time, cluster.read_cpu_seconds() - start_cpu_seconds
    for index in range(RACK_COUNT):
        remove_link_limit(index)
    copy_bytes = cluster.run("backup", "list", location)["backups"][-1]["total_bytes"] / 2
    floor_seconds = copy_bytes / link_rate
    if verifies_rows:
        load.verify(cluster)
    return (
        f"{seconds:.1f} s, {seconds / floor_seconds:.2f} times the floor of {floor_seconds:.1f} s,"
        f" {job['total_bytes'] / RACK_COUNT / copy_bytes:.2f} copies a replica, {cpu_seconds:.1f} CPU-s"
    )


def measure_size(directory: Path, hardware: Hardware, row_count: int, verifies_rows: bool) -> None:
    tablets = f"tablets = {{'initial_count': {TABLETS_PER_SHARD * hardware.shard_count}}}"
    with (
        use_cpus(hardware.get_client_cpus(RACK_COUNT)),
        MinioServer(directory / "minio", BRIDGE_HOST) as store,
    ):
        load = ModelLoad(directory / "load.state", tablets, tablets, max_retry_count=3)
        environment = store.get_client_environment()
        with ModelCluster(directory / "source", hardware, environment) as cluster:
            cluster.start_nodes(range(RACK_COUNT))
            cluster.wait_for_nodes()
            mix = {"routing": True, "read_fraction": 0, "payload_fraction": 0}
            with load.start(cluster, requests=row_count, concurrency=2048, **mix) as process:
                load.finish(process)
            cluster.run("backup", "create", store.get_location("unrepaired"))
            cluster.run("repair")
            cluster.run("backup", "create", store.get_location("repaired"))
        for name in ("unrepaired", "repaired"):
            with ModelCluster(directory / name, hardware, environment) as cluster:
                result = measure_restore(cluster, store.get_location(name), load, verifies_rows)
            print(f"{row_count} rows, {name}: {result}", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[10**7, 10**8], help="[%(default)s]")
    parser.add_argument("--shards", type=int, default=1, help="of each of the three nodes [%(default)s]")
    parser.add_argument("--link-mb", type=float, help="MB/s for each shard [that of the reference cluster]")
    parser.add_argument("--binary", type=Path, default=BINARY, help="of the nodes")
    parser.add_argument("--no-verify", dest="verifies_rows", action="store_false", help="omit the read-back")
    arguments = parser.parse_args()
    if not is_isolated():
        return run_isolated("tools.bench.measure_restore", sys.argv[1:])
    create_links(RACK_COUNT)
    link_rate = arguments.link_mb * 1e6 if arguments.link_mb else Variant().link_bytes_per_second_per_core
    cpus = sorted(os.sched_getaffinity(0))
    hardware = Hardware(arguments.binary.resolve(), cpus, arguments.shards, SHARD_BYTES, link_rate)
    for row_count in arguments.rows:
        with tempfile.TemporaryDirectory(prefix="restore-", dir=REPOSITORY / "build") as name:
            measure_size(Path(name), hardware, row_count, arguments.verifies_rows)
    return 0


if __name__ == "__main__":
    sys.exit(main())
