"""Measures when the files of moved replicas leave the disks of the initial nodes during a backup."""

import logging
import shutil
import time
from collections import defaultdict
from pathlib import Path

from tools.bench.model.cluster import ModelCluster
from tools.bench.trial import Figures
from tools.demo.bench_process import Record
from tools.demo.disk_monitor import DiskHistory, DiskSample, get_sstable_path, list_sstables
from tools.demo.figures import measure_releases
from tools.demo.observations import Observations, find_handover_times, list_uploads
from tools.demo.processes import PeriodicThread
from tools.support.minio_server import MinioServer

SAMPLE_INTERVAL_SECONDS = 0.5
REMOVAL_TIMEOUT_SECONDS = 30


class ReleaseMonitor:
    """Lists the SSTables of the cluster's present nodes from construction until finish()."""

    def __init__(self, cluster: ModelCluster) -> None:
        self._cluster = cluster
        self._node_count = len(cluster.nodes)
        self._history = DiskHistory()
        self._files: set[tuple[str, str]] = set()
        self._thread = PeriodicThread(self._add_sample, SAMPLE_INTERVAL_SECONDS)

    def finish(self, store: MinioServer, start_time: float) -> Figures:
        """Of the moves since `start_time`. Waits REMOVAL_TIMEOUT_SECONDS at most for their files."""
        names = {node.name for node in self._cluster.nodes[: self._node_count]}
        moves = [
            move
            for move in self._cluster.run("tablet", "moves")["moves"]
            if move["stage"] == "done" and move["start_time"] >= start_time and move["source"] in names
        ]
        files = {file for move in moves for file in list_dropped_files(move)}
        deadline = time.monotonic() + REMOVAL_TIMEOUT_SECONDS
        time.sleep(2 * SAMPLE_INTERVAL_SECONDS)
        while files & self._files and time.monotonic() < deadline:
            time.sleep(SAMPLE_INTERVAL_SECONDS)
        self._thread.stop()
        self._history.add_sample(DiskSample(time.time(), {}), set())

        delays: dict[str, float] = defaultdict(float)
        for move in moves:
            for name, path in list_dropped_files(move):
                removal_time = self._history.find_removal_time(name, path, move["commit_time"])
                delays[name] = max(delays[name], removal_time - move["commit_time"])
        logging.info(
            "seconds until moved files were free: %s", {n: round(delays[n], 1) for n in sorted(delays)}
        )
        log_files = {}  # Copies, since the store must have every object that they name.
        for node in self._cluster.nodes[: self._node_count]:
            log_files[node.name] = Path(shutil.copy(node.log_file, node.log_file.with_suffix(".copy")))
        object_times = store.list_objects()
        releases = measure_releases(
            Observations(
                capacity_bytes=self._cluster.hardware.get_node_bytes(),
                upload_rate=0,
                disk=self._history,
                moves=moves,
                uploads=list_uploads(log_files, object_times),
                handover_times=find_handover_times(log_files),
            )
        )
        return {
            "max_free_seconds": max(delays.values(), default=0),
            "unfreed_files": len(files & self._files),
            "max_release_seconds": releases.max_held_removal_seconds,
            "overtaking_uploads": releases.max_overtaking_upload_count,
        }

    def _add_sample(self) -> None:
        self._files = {
            (node.name, path)
            for node in self._cluster.nodes[: self._node_count]
            for path in list_sstables(node.data_directory, node.pid)
        }
        self._history.add_sample(DiskSample(time.time(), {}), self._files)


def list_dropped_files(move: Record) -> list[tuple[str, str]]:
    """The name of the source, and the path below its data directory."""
    return [(move["source"], get_sstable_path(move["source_shard"], file)) for file in move["dropped_files"]]
