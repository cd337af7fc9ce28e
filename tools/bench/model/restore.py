"""Restores a backup through limited links, and measures the queue that the downloads leave on one."""

import logging
import time
from pathlib import Path

from tools.bench.model.cluster import BRIDGE_HOST, Hardware, ModelCluster, limit_link, remove_link_limit
from tools.bench.model.load import ModelLoad, compute_tablet_count
from tools.bench.model.probes import Probes, compute_percentile_ms
from tools.bench.model.settings import Variant
from tools.bench.trial import Figures
from tools.support.minio_server import MinioServer


def measure_restore(variant: Variant, hardware: Hardware, directory: Path) -> Figures:
    racks = variant.list_racks()
    link_rate = hardware.shard_count * hardware.link_bytes_per_second_per_core
    tablet_count = compute_tablet_count(len(racks) * hardware.shard_count * variant.replicas_per_core)
    table_options = f"tablets = {{'initial_count': {tablet_count}}}"
    load = ModelLoad(directory / "load.state", table_options, table_options, variant.retry_count)
    with MinioServer(directory / "minio", BRIDGE_HOST) as store:
        with ModelCluster(directory / "cluster", hardware, store.get_client_environment()) as cluster:
            cluster.start_nodes(racks)
            cluster.wait_for_nodes()
            load.fill_disks(cluster, variant.fill_fraction)
            cluster.run("backup", "create", store.get_location("model"))
        with ModelCluster(directory / "restored", hardware, store.get_client_environment()) as cluster:
            cluster.start_nodes(racks)
            cluster.wait_for_nodes()
            for index in range(len(racks)):
                limit_link(index, link_rate)
            probes = Probes(directory, 0, 0)
            logging.info("restoring the backup")
            start_time = time.time()
            cluster.run("restore", store.get_location("model"))
            end_time = time.time()
            samples = probes.stop()["destination_link"]
            floor_seconds = cluster.count_live_bytes() / len(racks) / link_rate
            for index in range(len(racks)):
                remove_link_limit(index)
            if variant.has_verification:
                load.verify(cluster)
    return {
        "restore_s": end_time - start_time,
        "floor_ratio": (end_time - start_time) / floor_seconds,
        "link_p50_ms": compute_percentile_ms(samples, start_time, end_time, 0.5),
        "link_p99_ms": compute_percentile_ms(samples, start_time, end_time, 0.99),
    }
