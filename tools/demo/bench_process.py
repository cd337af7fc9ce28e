"""Runs `tabletdb bench` and reads its JSON lines."""

import json
import signal
import subprocess
import threading
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Protocol, Self

from tools.support.local_cluster import BINARY, CommandError, LocalCluster, wait_until

Record = dict[str, Any]


class CqlNode(Protocol):
    @property
    def host(self) -> str: ...
    @property
    def cql_port(self) -> int: ...


class CqlCluster(Protocol):
    def get_nodes(self) -> Sequence[CqlNode]: ...


class BenchProcess:
    """Starts `tabletdb bench`; the option payload_bytes=1 becomes --payload-bytes=1, and True a flag."""

    def __init__(self, cluster: CqlCluster, *subcommand: str, **options: object) -> None:
        nodes = cluster.get_nodes()
        options = {
            "hosts": ",".join(node.host for node in nodes),
            "port": nodes[0].cql_port,
            "json": True,
        } | options
        if isinstance(cluster, LocalCluster) and cluster.client_secrets.exists():
            options["secrets"] = cluster.client_secrets
        arguments = [
            f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}")
            for name, value in options.items()
        ]
        self.records: list[Record] = []
        self.process = subprocess.Popen(
            [BINARY, "bench", *subcommand, *arguments],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        self._other_output = ""
        self._reader = threading.Thread(target=self._read_output, daemon=True)
        self._reader.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.process.kill()
        self.process.wait()

    def list_records(self, record_type: str) -> list[Record]:
        return [record for record in self.records if record["type"] == record_type]

    def wait_for_records(self, record_type: str, count: int = 1) -> None:
        """Waits for `count` more records of the type."""
        expected_count = len(self.list_records(record_type)) + count
        self._wait_for_record_count(record_type, expected_count)

    def save_checkpoint(self) -> None:
        """Requires the option checkpoint, and that the first window was printed."""
        expected_count = len(self.list_records("checkpoint")) + 1
        self.process.send_signal(signal.SIGUSR1)
        self._wait_for_record_count("checkpoint", expected_count)

    def wait_for_summary(self, timeout_seconds: float = 600) -> Record:
        """Also returns the summary of a run with failed requests or wrong answers."""
        self.process.wait(timeout_seconds)
        self._reader.join()
        self._wait_for_record_count("summary", 1)
        return self.list_records("summary")[0]

    def stop(self) -> Record:
        self.process.terminate()
        return self.wait_for_summary()

    def _wait_for_record_count(self, record_type: str, count: int) -> None:
        def has_records() -> bool:
            return len(self.list_records(record_type)) >= count

        wait_until(lambda: has_records() or not self._reader.is_alive(), f"bench has printed a {record_type}")
        if not has_records():
            raise CommandError(f"tabletdb bench exited with {self.process.wait()}: {self._other_output}")

    def _read_output(self) -> None:
        assert self.process.stdout is not None
        with self.process.stdout as lines:
            for line in lines:
                if line.startswith("{"):
                    self.records.append(json.loads(line))
                else:
                    self._other_output += line


def run_bench(cluster: CqlCluster, *subcommand: str, state: Path, **options: object) -> Record:
    with BenchProcess(cluster, *subcommand, state=state, **options) as bench:
        return bench.wait_for_summary()


def count_failed_requests(record: Record) -> int:
    return int(record["writes"]["failed_count"] + record["reads"]["failed_count"])
