"""What a case needs from a database under test."""

import contextlib
from abc import ABC, abstractmethod
from collections.abc import Iterator
from pathlib import Path

from tools.bench.resources import CpuLayout, read_cpu_seconds
from tools.support.local_cluster import Node

REPLICATION_FACTOR = 3
OPERATION_TIMEOUT_SECONDS = 3600


class System(ABC):
    """A cluster on this machine, with every node on its own CPUs. Methods return when their work is done."""

    # One round of the load that precedes a measurement.
    warmup_seconds: float
    # Requests in flight at which the write rate is highest.
    peak_concurrency: int
    # Writes/s at which latency and scale-out are measured.
    fixed_rate = 17_000
    # The text after WITH in CREATE TABLE: the usual one, and the one for the smallest files.
    table_options: str
    compact_table_options: str

    def __init__(self, directory: Path, layout: CpuLayout) -> None:
        self.directory = directory
        self.layout = layout

    def read_cpu_seconds(self) -> float:
        """Excludes JIT compilation, which a node that runs for days has long finished."""
        cpu_seconds = sum(read_cpu_seconds(node.pid) for node in self.list_running_nodes())
        return cpu_seconds - self.read_compilation_seconds()

    def read_compilation_seconds(self) -> float:
        return 0

    def list_running_nodes(self) -> list[Node]:
        return [node for node in self.get_nodes() if node.is_running()]

    def get_load_options(self) -> dict[str, object]:
        """The options that `tabletdb bench` needs to connect."""
        return {}

    def get_driver_options(self) -> dict[str, object]:
        """The arguments that the Python driver needs to connect."""
        return {}

    @contextlib.contextmanager
    def use_all_cpus(self) -> Iterator[None]:
        """Lets the nodes use more CPUs, if they can, during work that is not measured."""
        yield

    @abstractmethod
    def start(self) -> None:
        """Starts NODE_COUNT nodes."""

    @abstractmethod
    def kill(self) -> None:
        """Ends every process, also if start() has failed."""

    @abstractmethod
    def get_nodes(self) -> list[Node]: ...

    @abstractmethod
    def add_node(self) -> None:
        """Includes the transfer of its data, and the cleanup on the other nodes."""

    @abstractmethod
    def restart_node(self, node: Node) -> None:
        """Kills the node, and starts it again."""

    @abstractmethod
    def remove_node(self, node: Node) -> None:
        """Kills the node, and rebuilds its replicas on the others."""

    @abstractmethod
    def flush(self) -> None:
        """Includes the compactions that follow."""

    @abstractmethod
    def wait_for_compactions(self) -> None: ...

    @abstractmethod
    def compact(self, keyspace: str) -> None: ...

    @abstractmethod
    def repair(self, keyspace: str) -> None: ...

    @abstractmethod
    def drop_caches(self) -> None: ...

    @abstractmethod
    def measure_table_bytes(self, keyspace: str) -> int:
        """The SSTables of all nodes. Requires that no other user keyspace has data."""
