"""tabletdb with its default settings."""

import contextlib
import json
import os
import signal
import time
from pathlib import Path

from tools.bench.resources import (
    CPUS_PER_NODE,
    NODE_COUNT,
    CpuLayout,
    evict_page_cache,
    pin_threads,
    read_written_bytes,
)
from tools.bench.system import OPERATION_TIMEOUT_SECONDS, System
from tools.demo.bench_process import Record
from tools.support.local_cluster import CommandError, LocalCluster, Node, is_process_running, wait_until
from tools.support.minio_server import MinioServer

DISK_CAPACITY = "100GiB"
IDLE_SECONDS = 0.5
MAX_IDLE_WRITTEN_BYTES = 2**20


class TabletdbSystem(System):
    warmup_seconds = 3
    peak_concurrency = 4096
    table_options = compact_table_options = "tablets = {'initial_count': 256}"

    def __init__(self, directory: Path, layout: CpuLayout, binary: Path, is_secure: bool) -> None:
        super().__init__(directory, layout)
        self.object_store = MinioServer(directory / "minio")  # Started by the case that needs it.
        self.cluster = LocalCluster(directory / "cluster", self.object_store.get_client_environment(), binary)
        self.shard_memory = "512MiB"
        self.is_secure = is_secure

    def get_load_options(self) -> dict[str, object]:
        return {"secrets": self.cluster.client_secrets} if self.is_secure else {}

    def get_driver_options(self) -> dict[str, object]:
        return self.cluster.get_driver_options()

    def run(self, *arguments: object) -> Record:
        result: Record = self.cluster.run(*arguments, timeout_seconds=OPERATION_TIMEOUT_SECONDS)
        return result

    def start(self) -> None:
        sizes = (
            "--shards",
            CPUS_PER_NODE,
            "--disk-capacity",
            DISK_CAPACITY,
            "--shard-memory",
            self.shard_memory,
        )
        self.run("cluster", "up", "--nodes", NODE_COUNT, *sizes, *["--secure"] * self.is_secure)
        self._pin_nodes()
        wait_until(self._is_disk_idle, "the new logs have been filled with zeros", OPERATION_TIMEOUT_SECONDS)

    def kill(self) -> None:
        cluster_file = self.cluster.directory / "cluster.json"
        if not cluster_file.exists():
            return
        description = json.loads(cluster_file.read_text())
        pids = [process["pid"] for process in (*description["nodes"], description["etcd"]) if process["pid"]]
        for pid in filter(is_process_running, pids):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not any(map(is_process_running, pids)), "the processes have exited")
        if reports := self.cluster.find_crash_reports():
            raise CommandError(f"a node has crashed: {reports[0]}")

    def get_nodes(self) -> list[Node]:
        return self.cluster.get_nodes()

    def add_node(self) -> None:
        self.cluster.add_nodes(1)
        self._pin_nodes()
        self.run("wait")

    def decommission_added_nodes(self) -> None:
        for node in self.list_running_nodes()[NODE_COUNT:]:
            self.run("node", "decommission", node.name)
            self.cluster.kill_nodes(node.name)

    def restart_node(self, node: Node) -> None:
        self.cluster.kill_nodes(node.name)
        self.cluster.restart_nodes(node.name)
        self._pin_nodes()

    def remove_node(self, node: Node) -> None:
        def is_down() -> bool:
            return not next(entry for entry in self.run("status")["nodes"] if entry["name"] == node.name)[
                "is_up"
            ]

        self.cluster.kill_nodes(node.name)
        wait_until(is_down, f"{node.name} is down")
        self.run("node", "remove", node.name)

    def flush(self) -> None:
        self.run("flush")
        self.run("wait")
        self.wait_for_compactions()

    def wait_for_compactions(self) -> None:
        wait_until(
            lambda: not any(node.get("running_compaction_count") for node in self.run("status")["nodes"]),
            "no compaction runs",
            OPERATION_TIMEOUT_SECONDS,
        )

    def compact(self, keyspace: str) -> None:
        self.run("compact", keyspace)

    def repair(self, keyspace: str) -> None:
        self.run("repair", keyspace)

    def drop_caches(self) -> None:
        self.cluster.stop()
        evict_page_cache(self.cluster.directory)
        self.cluster.restart_nodes()
        self._pin_nodes()
        self.run("wait")

    def measure_table_bytes(self, keyspace: str) -> int:
        return sum(node.get("live_bytes", 0) for node in self.run("status")["nodes"])

    def _is_disk_idle(self) -> bool:
        pids = [node.pid for node in self.get_nodes()]
        start_bytes = sum(map(read_written_bytes, pids))
        time.sleep(IDLE_SECONDS)
        return sum(map(read_written_bytes, pids)) - start_bytes <= MAX_IDLE_WRITTEN_BYTES

    def _pin_nodes(self) -> None:
        for index, node in enumerate(self.list_running_nodes()):
            pin_threads(node.pid, self.layout.get_node_cpus(index))
