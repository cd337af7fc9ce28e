"""The addresses and sizes of a run, and the operator commands of its cluster."""

import contextlib
import json
import random
import socket
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple, Self

from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile
from cassandra.policies import WhiteListRoundRobinPolicy

from tools.demo.settings import KEYSPACE, MEBIBYTE
from tools.support.local_cluster import BINARY, CommandError, run_json_command

POSITIONS_TABLE = f"{KEYSPACE}.positions"
PEAK_KEYSPACE = "peak"
EXPIRING_KEYSPACE = "expiring"
TIME_TO_LIVE_SECONDS = 20
MIN_FILL_PERCENT = 85
PHASE_TIMEOUT_SECONDS = 900
RETRY_DELAY_SECONDS = 0.5
CONNECT_TIMEOUT_SECONDS = 2


class Address(NamedTuple):
    host: str
    cql_port: int


@dataclass(frozen=True)
class Plan:
    initial_hosts: list[str]
    added_hosts: list[str]
    backup_location: str
    # The rate at which the operator has capped the link of every node, in each direction.
    link_bytes_per_second: float
    # The disks are filled by restoring a generated backup of 90 days of positions from the first of these.
    # They differ only in the endpoint of the store, so that its servers share the generator's uploads.
    archive_locations: list[str] = field(default_factory=list)
    # A row takes about 8.6 bytes on each of its three replicas.
    archive_row_count: int = 0
    # The Unix time at which the first day of the archive expires.
    expiry_time: int = 0
    client_count: int = 1
    # Initial nodes on which the operator injects faults. They get no request and no command.
    faulted_hosts: list[str] = field(default_factory=list)
    fault_seconds: float = 0  # Of the longest fault.
    # Host i of each list is in rack i % rack_count.
    rack_count: int = 3
    cql_port: int = 9042
    admin_port: int = 9180
    # Of the positions; a power of two. The other tables together have three quarters as many.
    tablet_count: int = 4096
    splits_per_second: float = 2
    # For each client.
    requests_per_second: int = 20_000
    client_thread_count: int = 2
    baseline_seconds: int = 20
    # In bytes per second for each node.
    upload_rate: int = 4 * MEBIBYTE

    @classmethod
    def load(cls, path: str) -> Self:
        return cls(**json.loads(Path(path).read_text()))

    def list_healthy_hosts(self) -> list[str]:
        return [host for host in self.initial_hosts if host not in self.faulted_hosts]

    def get_nodes(self) -> list[Address]:
        return [Address(host, self.cql_port) for host in self.list_healthy_hosts()]

    def _find_admin_url(self) -> str:
        hosts = self.list_healthy_hosts()
        for host in random.sample(hosts, len(hosts)):
            with (
                contextlib.suppress(OSError),
                socket.create_connection((host, self.admin_port), CONNECT_TIMEOUT_SECONDS),
            ):
                return f"http://{host}:{self.admin_port}"
        raise CommandError(f"none of initial_hosts accepts a connection on admin_port {self.admin_port}")

    def run_command(self, *arguments: object, timeout_seconds: float = PHASE_TIMEOUT_SECONDS) -> Any:
        """Runs `tabletdb ARGUMENTS` against a random node and returns the parsed output."""
        return run_json_command([BINARY, *arguments, "--admin", self._find_admin_url()], timeout_seconds)

    def retry_command(self, *arguments: object, timeout_seconds: float = 15) -> Any:
        """Repeats an idempotent command on other nodes until it succeeds, because some may be down."""
        deadline = time.monotonic() + PHASE_TIMEOUT_SECONDS
        while True:
            try:
                return self.run_command(*arguments, timeout_seconds=timeout_seconds)
            except (CommandError, subprocess.TimeoutExpired):
                if time.monotonic() > deadline:
                    raise
                time.sleep(RETRY_DELAY_SECONDS)

    def execute_statement(self, statement: str) -> None:
        hosts = self.list_healthy_hosts()[-1:]
        profile = ExecutionProfile(WhiteListRoundRobinPolicy(hosts), request_timeout=PHASE_TIMEOUT_SECONDS)
        # The token map and the connections to every node would take many seconds.
        with Cluster(
            hosts,
            port=self.cql_port,
            execution_profiles={EXEC_PROFILE_DEFAULT: profile},
            token_metadata_enabled=False,
        ) as driver:
            driver.connect().execute(statement)

    def wait_until_settled(self) -> None:
        self.retry_command("wait", "--timeout", 10)
