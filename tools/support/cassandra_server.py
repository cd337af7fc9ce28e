"""A real Apache Cassandra node on a loopback address, for the differential test and for benchmarks.

Maven resolves the release named in tools/cassandra/pom.xml. Needs `mvn` and Java 17 on PATH.
`python -m tools.support.cassandra_server` runs one node until it is interrupted.
"""

import argparse
import hashlib
import ipaddress
import json
import secrets
import signal
import socket
import subprocess
import sys
import tempfile
from collections.abc import Mapping, Sequence
from pathlib import Path

from tools.support.local_cluster import REPOSITORY, CommandError, wait_until
from tools.support.server_process import ServerProcess

POM_FILE = REPOSITORY / "tools/cassandra/pom.xml"
LOGBACK_FILE = REPOSITORY / "tools/cassandra/logback.xml"
COPY_DEPENDENCIES_GOAL = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies"
CQL_PORT = 9042
START_TIMEOUT_SECONDS = 300
STOP_TIMEOUT_SECONDS = 60

# Cassandra and its libraries use these internal packages of the JDK.
OPENED_PACKAGES = (
    "java.base/java.io",
    "java.base/java.lang",
    "java.base/java.lang.module",
    "java.base/java.lang.reflect",
    "java.base/java.net",
    "java.base/java.nio",
    "java.base/java.util",
    "java.base/java.util.concurrent",
    "java.base/java.util.concurrent.atomic",
    "java.base/jdk.internal.loader",
    "java.base/jdk.internal.math",
    "java.base/jdk.internal.misc",
    "java.base/jdk.internal.module",
    "java.base/jdk.internal.ref",
    "java.base/jdk.internal.reflect",
    "java.base/sun.nio.ch",
    "java.management.rmi/com.sun.jmx.remote.internal.rmi",
    "java.management/com.sun.jmx.remote.security",
    "java.rmi/sun.rmi.registry",
    "java.rmi/sun.rmi.server",
    "jdk.management/com.sun.management.internal",
)


def resolve_libraries() -> Path:
    """Returns the directory of Cassandra's jars under build/, which Maven fills on the first call."""
    directory = REPOSITORY / "build/cassandra" / hashlib.sha256(POM_FILE.read_bytes()).hexdigest()[:16]
    marker_file = directory / "complete"
    if not marker_file.exists():
        properties = ("-DincludeScope=runtime", f"-DoutputDirectory={directory}")
        command = ("mvn", "--batch-mode", "--quiet", "--file", str(POM_FILE), COPY_DEPENDENCIES_GOAL)
        subprocess.run((*command, *properties), check=True)
        marker_file.touch()
    return directory


def run_nodetool(jmx_port: int, *arguments: str) -> str:
    """Returns the output of `nodetool ARGUMENTS` for the node with that cassandra.jmx.local.port."""
    command = [
        "java",
        "-Xmx256m",
        "-XX:TieredStopAtLevel=1",
        *(f"--add-opens={package}=ALL-UNNAMED" for package in OPENED_PACKAGES),
        f"-Dlogback.configurationFile={LOGBACK_FILE}",
        *("-classpath", f"{resolve_libraries()}/*", "org.apache.cassandra.tools.NodeTool"),
        *("--host", "127.0.0.1", "--port", str(jmx_port), *arguments),
    ]
    with tempfile.TemporaryDirectory() as history_directory:
        command.insert(1, f"-Duser.home={history_directory}")
        process = subprocess.run(command, capture_output=True, text=True)
    if process.returncode != 0:
        raise CommandError(f"nodetool {' '.join(arguments)} failed: {process.stdout}{process.stderr}")
    return process.stdout


def generate_loopback_address() -> str:
    return f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}.{1 + secrets.randbelow(254)}"


class CassandraServer(ServerProcess):
    """Serves CQL on `host`:9042 while it is entered as a context manager.

    Data and cassandra.log are kept below `directory`; a restart keeps the data. Nodes with the same `seeds`
    form a cluster. `overrides` replaces top-level keys of cassandra.yaml, and `jvm_options` follow the
    defaults. JMX is off unless `jvm_options` has -Dcassandra.jmx.local.port=N, which listens on 127.0.0.1.
    `command_prefix` precedes `java`, for example ("taskset", "-c", "0-3").
    """

    def __init__(
        self,
        directory: Path,
        host: str | None = None,
        seeds: Sequence[str] = (),
        heap_size: str = "2g",
        overrides: Mapping[str, object] | None = None,
        jvm_options: Sequence[str] = (),
        command_prefix: Sequence[str] = (),
    ) -> None:
        self.directory = directory
        self.host = host or generate_loopback_address()
        self.seeds = list(seeds) or [self.host]
        for address in (self.host, *self.seeds):
            if not ipaddress.ip_address(address).is_loopback:
                raise ValueError(f"host and seeds must be loopback addresses, got {address}")
        self.cql_port = CQL_PORT
        self.heap_size = heap_size
        self.overrides = dict(overrides or {})
        self.jvm_options = jvm_options
        self.command_prefix = command_prefix
        self.log_file = directory / "cassandra.log"
        self._process: subprocess.Popen[bytes] | None = None

    def start(self, timeout_seconds: float = START_TIMEOUT_SECONDS) -> None:
        """Returns when the node accepts CQL connections."""
        (self.directory / "triggers").mkdir(parents=True, exist_ok=True)
        configuration_file = self.directory / "cassandra.yaml"
        configuration_file.write_text(json.dumps(self._build_configuration(), indent=2))
        with self.log_file.open("ab") as log:
            self._process = subprocess.Popen(
                self._build_command(configuration_file),
                cwd=self.directory,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=subprocess.STDOUT,
            )
        wait_until(self._is_serving, f"Cassandra serves CQL on {self.host}", timeout_seconds)

    def stop(self) -> None:
        if self._process is None:
            return
        self._process.terminate()
        try:
            self._process.wait(STOP_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            self._process.kill()
            self._process.wait()
        self._process = None

    def kill(self) -> None:
        if self._process is not None:
            self._process.kill()
        self.stop()

    def get_pid(self) -> int:
        """Requires that start() was called."""
        assert self._process is not None
        return self._process.pid

    def _is_serving(self) -> bool:
        assert self._process is not None
        if self._process.poll() is not None:
            log_tail = self.log_file.read_text(errors="replace")[-4000:]
            raise RuntimeError(f"Cassandra exited with {self._process.returncode}:\n{log_tail}")
        with socket.socket() as probe:
            return probe.connect_ex((self.host, self.cql_port)) == 0

    def _build_configuration(self) -> dict[str, object]:
        seed_provider = {
            "class_name": "org.apache.cassandra.locator.SimpleSeedProvider",
            "parameters": [{"seeds": ",".join(self.seeds)}],
        }
        return {
            "cluster_name": "cassandra",
            "partitioner": "org.apache.cassandra.dht.Murmur3Partitioner",
            "endpoint_snitch": "SimpleSnitch",
            "seed_provider": [seed_provider],
            "num_tokens": 16,
            "listen_address": self.host,
            "rpc_address": self.host,
            "native_transport_port": self.cql_port,
            "commitlog_sync": "periodic",
            "commitlog_sync_period": "10s",
            "auto_snapshot": False,
            **self.overrides,
        }

    def _build_command(self, configuration_file: Path) -> list[str]:
        library_directory = resolve_libraries()
        properties = {
            "cassandra.config": configuration_file.resolve().as_uri(),
            "cassandra.storagedir": self.directory.resolve(),
            "cassandra.triggers_dir": (self.directory / "triggers").resolve(),
            "cassandra-foreground": "yes",
            "java.net.preferIPv4Stack": "true",
            "logback.configurationFile": LOGBACK_FILE,
            "user.timezone": "UTC",
        }
        if self.seeds == [self.host]:
            properties["cassandra.skip_wait_for_gossip_to_settle"] = 0
        return [
            *self.command_prefix,
            "java",
            f"-Xms{self.heap_size}",
            f"-Xmx{self.heap_size}",
            f"-javaagent:{next(library_directory.glob('jamm-*.jar'))}",
            *(f"--add-opens={package}=ALL-UNNAMED" for package in OPENED_PACKAGES),
            *(f"-D{name}={value}" for name, value in properties.items()),
            *self.jvm_options,
            "-classpath",
            f"{library_directory}/*",
            "org.apache.cassandra.service.CassandraDaemon",
        ]


def main() -> None:
    parser = argparse.ArgumentParser(description="Runs one Apache Cassandra node until SIGINT or SIGTERM.")
    parser.add_argument("--host", help="a loopback address; random by default")
    parser.add_argument("--seeds", nargs="+", default=[], help="the seed addresses; the host by default")
    parser.add_argument("--heap-size", default="2g")
    parser.add_argument("--overrides", type=json.loads, help="a JSON object of cassandra.yaml keys")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    with (
        tempfile.TemporaryDirectory(prefix="cassandra-") as directory,
        CassandraServer(Path(directory), **vars(arguments)) as server,
    ):
        print(f"Cassandra serves CQL on {server.host}:{server.cql_port}; log: {server.log_file}", flush=True)
        signal.pause()


if __name__ == "__main__":
    main()
