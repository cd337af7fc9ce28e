"""Apache Cassandra 5 with a batch commit log, the settings of its cassandra_latest.yaml, and no throttles."""

import contextlib
import os
import re
import signal
import socket
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.bench.resources import (
    CPUS_PER_NODE,
    NODE_COUNT,
    CpuLayout,
    evict_page_cache,
    list_threads,
    pin_threads,
    read_thread_cpu_seconds,
)
from tools.bench.system import OPERATION_TIMEOUT_SECONDS, REPLICATION_FACTOR, System
from tools.support.cassandra_server import (
    CassandraServer,
    generate_loopback_address,
    resolve_libraries,
    run_nodetool,
)
from tools.support.local_cluster import Node, wait_until

TOKENS_PER_NODE = 16
HEAP_SIZE = "4g"
SETTINGS = {
    "commitlog_sync": "batch",
    "commitlog_sync_period": "0ms",
    "commitlog_disk_access_mode": "auto",
    # With 128 or 512 writer threads the rate is no higher, and a write costs more (journal/benchmarks.md).
    "concurrent_writes": 32,
    "storage_compatibility_mode": "NONE",
    "memtable": {"configurations": {"default": {"class_name": "TrieMemtable"}}},
    "memtable_allocation_type": "offheap_objects",
    "sstable": {"selected_format": "bti"},
    "column_index_size": "4KiB",
    "key_cache_size": "0MiB",
    "trickle_fsync": True,
    "default_compaction": {
        "class_name": "UnifiedCompactionStrategy",
        "parameters": {"scaling_parameters": "T4"},
    },
    "compaction_throughput": "0MiB/s",
    "stream_throughput_outbound": "0MiB/s",
    "entire_sstable_stream_throughput_outbound": "0MiB/s",
    "crypto_provider": [
        {
            "class_name": "org.apache.cassandra.security.DefaultCryptoProvider",
            "parameters": [{"fail_on_missing_provider": "false"}],
        }
    ],
    "num_tokens": TOKENS_PER_NODE,
    "allocate_tokens_for_local_replication_factor": REPLICATION_FACTOR,
}
JVM_OPTIONS = (
    f"-XX:ActiveProcessorCount={CPUS_PER_NODE}",
    "-XX:CICompilerCount=6",
    "-XX:-UseDynamicNumberOfCompilerThreads",
    "-XX:+UseTransparentHugePages",
    "-XX:+UseG1GC",
    "-XX:+ParallelRefProcEnabled",
    "-XX:MaxTenuringThreshold=2",
    "-XX:G1HeapRegionSize=16m",
    "-XX:+UnlockExperimentalVMOptions",
    "-XX:G1NewSizePercent=50",
    "-XX:MaxGCPauseMillis=300",
    "-XX:InitiatingHeapOccupancyPercent=70",
    "-XX:+AlwaysPreTouch",
    "-XX:+PerfDisableSharedMem",
    "-XX:G1RSetUpdatingPauseTimePercent=5",
    "-Dio.netty.tryReflectionSetAccessible=true",
    # The defaults make a joining node sleep for more than a minute, which says nothing about its speed.
    "-Dcassandra.ring_delay_ms=3000",
    "-Dcassandra.skip_wait_for_gossip_to_settle=0",
)


def build_command_prefix(cpus: list[int]) -> tuple[str, ...]:
    """Preloads jemalloc, as Cassandra's start script does."""
    return ("taskset", "-c", ",".join(map(str, cpus)), "env", f"LD_PRELOAD={sys.prefix}/lib/libjemalloc.so")


def list_compiler_threads(node: Node) -> list[int]:
    return [thread_id for thread_id, name in list_threads(node.pid).items() if "CompilerThre" in name]


class CassandraSystem(System):
    warmup_seconds = 8
    peak_concurrency = 1024
    fixed_rate = 5000  # Half of its peak. It cannot sustain the reference rate.
    table_options = "compression = {'class': 'LZ4Compressor'}"
    compact_table_options = "compression = {'class': 'ZstdCompressor', 'chunk_length_in_kb': 64}"

    def __init__(self, directory: Path, layout: CpuLayout) -> None:
        super().__init__(directory, layout)
        self._address_prefix = generate_loopback_address().rpartition(".")[0]
        self._servers: list[CassandraServer] = []
        self._jmx_ports: list[int] = []

    def start(self) -> None:
        resolve_libraries()
        token_count = NODE_COUNT * TOKENS_PER_NODE
        tokens = [str(-(2**63) + (2 * index + 1) * 2**63 // token_count) for index in range(token_count)]
        for index in range(NODE_COUNT):
            self._define_node(
                self.layout.cpus, initial_token=",".join(tokens[index::NODE_COUNT]), auto_bootstrap=False
            )
        with ThreadPoolExecutor() as executor:
            list(executor.map(CassandraServer.start, self._servers))
        wait_until(
            lambda: all(output.count("\nUN ") == NODE_COUNT for output in self._run_on_nodes("status")),
            "every node sees the others",
        )
        self._pin_nodes()

    @contextlib.contextmanager
    def use_all_cpus(self) -> Iterator[None]:
        for node in self.list_running_nodes():
            pin_threads(node.pid, self.layout.cpus)
        yield
        self._pin_nodes()

    def read_compilation_seconds(self) -> float:
        return sum(
            read_thread_cpu_seconds(thread_id)
            for node in self.list_running_nodes()
            for thread_id in list_compiler_threads(node)
        )

    def kill(self) -> None:
        for server in self._servers:
            server.kill()

    def get_nodes(self) -> list[Node]:
        return [
            Node(
                server.directory.name,
                server.get_pid(),
                server.host,
                server.cql_port,
                port,
                server.directory,
                server.log_file,
            )
            for server, port in zip(self._servers, self._jmx_ports, strict=True)
        ]

    def add_node(self) -> None:
        old_ports = self._list_running_ports()
        self._define_node(self.layout.get_node_cpus(len(self._servers))).start(OPERATION_TIMEOUT_SECONDS)
        wait_until(
            lambda: all(
                output.count("\nUN ") == len(old_ports) + 1
                for output in self._run_on_nodes("status", ports=old_ports)
            ),
            "the new node has joined",
        )
        self._run_on_nodes("cleanup", "--jobs", "0", ports=old_ports)

    def restart_node(self, node: Node) -> None:
        server = self._servers[self._jmx_ports.index(node.admin_port)]
        server.kill()
        server.command_prefix = build_command_prefix(self.layout.get_node_cpus(self._servers.index(server)))
        server.start()

    def remove_node(self, node: Node) -> None:
        os.kill(node.pid, signal.SIGKILL)
        port = next(port for port in self._jmx_ports if port != node.admin_port)
        pattern = re.compile(rf"\nDN +{re.escape(node.host)} .* ([0-9a-f-]{{36}}) ")
        wait_until(lambda: pattern.search(run_nodetool(port, "status")), f"{node.name} is down")
        run_nodetool(port, "removenode", pattern.findall(run_nodetool(port, "status"))[0])

    def flush(self) -> None:
        self._run_on_nodes("flush")
        self.wait_for_compactions()

    def wait_for_compactions(self) -> None:
        wait_until(
            lambda: all(
                re.search(r"pending tasks:? +0\b", output) for output in self._run_on_nodes("compactionstats")
            ),
            "no compaction is pending",
            OPERATION_TIMEOUT_SECONDS,
        )

    def compact(self, keyspace: str) -> None:
        self._run_on_nodes("compact", keyspace)

    def repair(self, keyspace: str) -> None:
        # With RF 3 on 3 nodes, one node's ranges are all ranges.
        run_nodetool(self._jmx_ports[0], "repair", "--full", keyspace)

    def drop_caches(self) -> None:
        """Without a restart, which would discard the compiled code. Mapped index pages stay cached."""
        evict_page_cache(self.directory)

    def measure_table_bytes(self, keyspace: str) -> int:
        return sum(path.stat().st_size for path in self.directory.glob(f"*/data/{keyspace}/*/*.db"))

    def _define_node(self, cpus: list[int], **settings: object) -> CassandraServer:
        index = len(self._servers)
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self._jmx_ports.append(probe.getsockname()[1])
        server = CassandraServer(
            self.directory / f"node{index + 1}",
            host=f"{self._address_prefix}.{index + 1}",
            seeds=[f"{self._address_prefix}.{seed_index + 1}" for seed_index in range(NODE_COUNT)],
            heap_size=HEAP_SIZE,
            overrides=SETTINGS | settings,
            jvm_options=(*JVM_OPTIONS, f"-Dcassandra.jmx.local.port={self._jmx_ports[-1]}"),
            command_prefix=build_command_prefix(cpus),
        )
        self._servers.append(server)
        return server

    def _pin_nodes(self) -> None:
        # The second pass reaches the threads that an unpinned thread created during the first.
        for index, node in 2 * list(enumerate(self.get_nodes())):
            if node.is_running():
                pin_threads(node.pid, self.layout.get_node_cpus(index))
                # On two busy CPUs, the JIT compiler would need minutes.
                for thread_id in list_compiler_threads(node):
                    os.sched_setaffinity(thread_id, self.layout.get_client_cpus())

    def _list_running_ports(self) -> list[int]:
        return [node.admin_port for node in self.list_running_nodes()]

    def _run_on_nodes(self, *arguments: str, ports: list[int] | None = None) -> list[str]:
        with ThreadPoolExecutor() as executor:
            return list(
                executor.map(lambda port: run_nodetool(port, *arguments), ports or self._list_running_ports())
            )
