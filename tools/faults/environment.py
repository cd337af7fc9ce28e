"""The cluster under test, its disks, and the history to which the harness's threads write."""

import contextlib
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from tools.faults.checker import HISTORY_DIRECTORY_NAME
from tools.faults.disks import Disk, mount_tmpfs
from tools.faults.history import Fault, HistoryWriter, Operation, Violation
from tools.faults.settings import (
    ADDED_NODE_CAPACITY_FACTOR,
    ETCD_MEMBER_COUNT,
    MEBIBYTE,
    PROGRESS_TIMEOUT_SECONDS,
    SHARD_COUNT,
    Settings,
)
from tools.support.local_cluster import CommandError, LocalCluster, Node, wait_until
from tools.support.minio_server import MinioServer

POLL_INTERVAL_SECONDS = 0.3
COMMAND_RETRY_SECONDS = 30


class NodeExitError(Exception):
    """A node has exited without having been killed."""


class Environment:
    """Only the main thread starts and stops processes of the cluster."""

    def __init__(self, settings: Settings, output_directory: Path) -> None:
        self.settings = settings
        self.output_directory = output_directory
        self.history_directory = output_directory / HISTORY_DIRECTORY_NAME
        self.history = HistoryWriter(self.history_directory, "harness")
        self.scratch_directory = output_directory / "scratch"
        mount_tmpfs(self.scratch_directory)
        self.store = MinioServer(self.scratch_directory / "minio")
        self.cluster = LocalCluster(output_directory / "cluster", self.store.get_client_environment())
        # By node name, for the nodes that have not been decommissioned.
        self.disks: dict[str, Disk] = {}
        self.leaving_node_names: set[str] = set()
        self.damaged_node_name: str | None = None
        self.damage_count = 0
        self._created_disk_count = 0

    def start_cluster(self) -> None:
        self.store.start()
        self.cluster.directory.mkdir()
        self._create_disks(self.settings.nodes, self.settings.get_capacity_bytes())
        options = {
            "nodes": self.settings.nodes,
            "shards": SHARD_COUNT,
            "etcd-members": ETCD_MEMBER_COUNT,
            "disk-capacity": self.settings.get_capacity_bytes(),
        }
        self.cluster.run("cluster", "up", *(f"--{name}={value}" for name, value in options.items()))

    def add_nodes(self, node_count: int) -> None:
        capacity_bytes = round(self.settings.disk_mebibytes * ADDED_NODE_CAPACITY_FACTOR) * MEBIBYTE
        self._create_disks(node_count, capacity_bytes)
        self.cluster.run("cluster", "add", "--nodes", node_count, "--disk-capacity", capacity_bytes)

    def _create_disks(self, count: int, capacity_bytes: int) -> None:
        for _ in range(count):
            self._created_disk_count += 1
            name = f"node{self._created_disk_count}"
            disk = Disk(self.scratch_directory / name, capacity_bytes)
            (self.cluster.directory / name).symlink_to(disk.data_directory)
            self.disks = self.disks | {name: disk}

    def remove_disk(self, name: str) -> None:
        disk = self.disks[name]
        self.disks = {other: value for other, value in self.disks.items() if other != name}
        self.leaving_node_names = self.leaving_node_names - {name}
        disk.remove()

    def list_nodes(self) -> list[Node]:
        return [node for node in self.cluster.get_nodes() if node.name in self.disks]

    def kill_nodes(self, nodes: list[Node]) -> None:
        self.require_running_nodes()
        self.cluster.kill_nodes(*(node.name for node in nodes))

    def restart_nodes(self, nodes: list[Node]) -> None:
        """Also starts etcd. A node whose decommissioning has ended refuses to start."""
        names = {node.name for node in nodes}
        if staying_names := names - self.leaving_node_names:
            self.cluster.restart_nodes(*staying_names)
        for name in names & self.leaving_node_names:
            self.try_command("cluster", "start", name)

    def require_running_nodes(self) -> None:
        """Only a node that is being decommissioned may exit by itself."""
        for node in self.list_nodes():
            if not node.is_running() and node.name not in self.leaving_node_names:
                raise NodeExitError(f"{node.name} has exited; see {node.log_file}")

    def print_event(self, message: str) -> None:
        print(f"{time.time():.3f} {message}", flush=True)

    def report_violation(self, kind: str, message: str) -> None:
        self.print_event(f"VIOLATION {kind}: {message}")
        self.history.append(Violation(start_time=time.time(), kind=kind, message=message))

    @contextlib.contextmanager
    def record_fault(self, name: str, nodes: list[Node]) -> Iterator[None]:
        # With one replica, any fault can make requests fail at every node.
        affected_nodes = nodes if self.settings.replication_factor > 1 else self.list_nodes()
        fault = Fault(start_time=time.time(), name=name, hosts=[node.host for node in affected_nodes])
        self.print_event(f"fault {name} {' '.join(node.name for node in nodes)}")
        try:
            yield
        finally:
            fault.end_time = time.time()
            self.history.append(fault)
            self.print_event(f"fault {name} has ended")

    def record_operation(self, name: str, start_time: float, error: object = None) -> None:
        message = None if error is None else str(error)
        self.history.append(Operation(start_time=start_time, end_time=time.time(), name=name, error=message))

    def try_command(self, *arguments: object) -> Any:
        """Returns None if the command fails, as any command may during a fault."""
        try:
            return self.cluster.run(*arguments)
        except CommandError:
            return None

    def retry_command(self, *arguments: object) -> Any:
        """For an idempotent command between faults, when a node can still be recovering or just leaving."""
        deadline = time.monotonic() + COMMAND_RETRY_SECONDS
        while time.monotonic() < deadline:
            if (result := self.try_command(*arguments)) is not None:
                return result
            time.sleep(POLL_INTERVAL_SECONDS)
        return self.cluster.run(*arguments)

    def try_operation(self, name: str, *arguments: object) -> Any:
        """Like try_command() for the command `name`, and records the outcome."""
        start_time = time.time()
        try:
            result = self.cluster.run(*name.split(), *arguments)
        except CommandError as error:
            self.record_operation(name, start_time, error)
            return None
        self.record_operation(name, start_time)
        return result

    def wait_for_progress(self, is_satisfied: Callable[[], object], description: str) -> None:
        def poll() -> object:
            time.sleep(POLL_INTERVAL_SECONDS)
            return is_satisfied()

        wait_until(poll, description, PROGRESS_TIMEOUT_SECONDS)
