"""Three nodes that the operator has started, and a fourth that runs on this machine."""

import shutil
import subprocess
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from cassandra.cluster import Cluster as Driver

from tools.bench.tablet_sizes.monitor import scrape_metrics
from tools.demo.bench_process import Record
from tools.support.local_cluster import (
    BINARY,
    CommandError,
    build_server_command,
    run_json_command,
    wait_until,
)

OPERATION_TIMEOUT_SECONDS = 3600


class CqlAddress(NamedTuple):
    host: str
    cql_port: int


@dataclass
class MeasuredCluster:
    initial_hosts: list[str]
    local_host: str
    cql_port: int
    admin_port: int
    directory: Path
    server_arguments: list[str]
    _server: subprocess.Popen[bytes] | None = field(default=None, init=False)

    def get_nodes(self) -> list[CqlAddress]:
        """The nodes that stay up throughout."""
        return [CqlAddress(host, self.cql_port) for host in self.initial_hosts[:-1]]

    def run_command(self, *arguments: object) -> Any:
        admin_address = f"{self.initial_hosts[0]}:{self.admin_port}"
        return run_json_command([BINARY, *arguments, "--admin", admin_address], OPERATION_TIMEOUT_SECONDS)

    def execute_cql(self, statement: str) -> None:
        with Driver(self.initial_hosts[:1], port=self.cql_port) as driver:
            driver.connect().execute(statement, timeout=OPERATION_TIMEOUT_SECONDS)

    def get_node_status(self, host: str) -> Record:
        nodes: list[Record] = self.run_command("status")["nodes"]
        for node in nodes:
            if node["host"] == host and node["state"] != "removed":
                return node
        raise CommandError(f"no node has the host {host}; the hosts are {[node['host'] for node in nodes]}")

    def start_local_node(self, **settings: object) -> None:
        """Returns when the node serves."""
        settings |= {
            "host": self.local_host,
            "cql-port": self.cql_port,
            "admin-port": self.admin_port,
            "data-directory": self.directory / "node",
        }
        log_path = self.directory / "node.log"
        with log_path.open("a") as log:
            command = build_server_command(settings) + self.server_arguments
            self._server = server = subprocess.Popen(command, stdout=log, stderr=log)
        wait_until(
            lambda: server.poll() is not None or scrape_metrics(self.local_host, self.admin_port),
            "the local node serves",
            OPERATION_TIMEOUT_SECONDS,
        )
        if server.returncode is not None:
            raise CommandError(f"the local node has exited with {server.returncode}; see {log_path}")

    def kill_local_node(self) -> None:
        if self._server is not None:
            self._server.kill()
            self._server.wait()

    def delete_local_data(self) -> None:
        shutil.rmtree(self.directory / "node")
