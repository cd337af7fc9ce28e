"""Measures one node with the replicas and the files of 30 TB. The files are small, so that they fit tmpfs."""

import argparse
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from tools.bench.report import format_number
from tools.bench.resources import read_resident_bytes
from tools.bench.tablet_sizes.monitor import MetricsMonitor
from tools.bench.tablet_sizes.scenario import TABLE, ZIPF_EXPONENT, Figures, summarize_load
from tools.demo import processes
from tools.demo.bench_process import BenchProcess
from tools.demo.fill import format_tablets_option
from tools.support.local_cluster import BINARY, CommandError, LocalCluster, open_driver_session

FILES_PER_TERABYTE = 675_000 / 30
VEHICLES_PER_TABLET = 1.7  # With the late rows, 92% of the days of a tablet then have a file.
ROWS_PER_PARTITION = 10
TIMEOUT_SECONDS = 3600
REPLICATION = "{'class': 'SimpleStrategy', 'replication_factor': 1}"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tools.bench.many_files", description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"), help="needs 12 KiB for each file")
    parser.add_argument("--tablet-depth", type=int, default=13, help="there are 2^depth tablets of 83 files")
    parser.add_argument("--shards", type=int, default=32)
    parser.add_argument("--rate", type=int, default=20_000, help="requests per second; a tenth are reads")
    parser.add_argument("--seconds", type=float, default=20, help="of the idle period and of the load")
    parser.add_argument(
        "--steps", nargs="+", choices=STEPS, default=list(STEPS), help="those after the start"
    )
    return parser.parse_args()


class Benchmark:
    def __init__(self, cluster: LocalCluster, directory: Path, arguments: argparse.Namespace) -> None:
        self.failed_request_count = 0.0
        self._cluster = cluster
        self._arguments = arguments
        self._location = directory / "backup"
        self._state_path = directory / "fleet.state"

    def fill_and_restart(self) -> None:
        cluster, arguments = self._cluster, self._arguments
        cluster.start(node_count=1, shard_count=arguments.shards, disk_capacity=f"{2 * arguments.shards}GiB")
        cluster.kill_nodes()
        cluster.restart_nodes()
        empty_resident_bytes = read_resident_bytes(cluster.get_nodes()[0].pid)
        with self._measure("fill"):
            self._restore_positions()
        cluster.kill_nodes()
        cluster.get_nodes()[0].delete_machine_memory()
        start_time = time.monotonic()
        cluster.restart_nodes()
        with open_driver_session(cluster.get_nodes(), schema_metadata_enabled=False) as session:
            session.execute(f"SELECT * FROM {TABLE} WHERE vehicle_id = 0 AND day = 0")
        serving_seconds = time.monotonic() - start_time
        node = cluster.get_nodes()[0]
        cluster.run("wait")
        metadata_bytes = read_resident_bytes(node.pid) - empty_resident_bytes
        file_count = sum(1 for _ in node.data_directory.rglob("*.sst"))
        figures = {
            "seconds": serving_seconds,
            "replicas": cluster.run("status")["tablet_count"],
            "files": file_count,
            "metadata_mb_per_tb": metadata_bytes / 1e6 / (file_count / FILES_PER_TERABYTE),
        }
        print_figures("start", figures)

    def measure_idle(self) -> None:
        """The monitor scrapes the metrics each second."""
        with self._measure("idle"):
            time.sleep(self._arguments.seconds)

    def measure_load(self) -> None:
        with self._measure("load") as figures:
            options = {"rate": self._arguments.rate, "duration": self._arguments.seconds}
            with self._start_bench(zipf_exponent=ZIPF_EXPONENT, payload_fraction=0, **options) as load:
                figures |= summarize_load(load)

    def measure_flush(self) -> None:
        with self._measure("flush"):
            self._cluster.run("flush", timeout_seconds=TIMEOUT_SECONDS)

    def measure_backup(self) -> None:
        with self._measure("backup"):
            self._cluster.run("backup", "create", self._location, timeout_seconds=TIMEOUT_SECONDS)
        shutil.rmtree(self._location)

    def verify_rows(self) -> None:
        with self._measure("verify") as figures, self._start_bench("verify") as reader:
            figures |= summarize_load(reader)
            figures["rows"] = reader.wait_for_summary()["returned_row_count"]

    def _restore_positions(self) -> None:
        command = [
            BINARY.with_name("position_backup"),
            f"--location={self._location}",
            f"--state={self._state_path}",
            f"--vehicles={round(VEHICLES_PER_TABLET * 2**self._arguments.tablet_depth)}",
            f"--tablet-depth={self._arguments.tablet_depth}",
            "--corrections",
            f"--rows-per-partition={ROWS_PER_PARTITION}",
            f"--threads={len(os.sched_getaffinity(0))}",
        ]
        subprocess.run(list(map(str, command)), check=True)
        options = {"replication": REPLICATION, "payloads_options": format_tablets_option(1)}
        with BenchProcess(self._cluster, requests=0, **options) as creation:
            creation.wait_for_summary()
        with open_driver_session(self._cluster.get_nodes()) as session:
            session.execute(f"DROP TABLE {TABLE}")
        self._cluster.run("restore", self._location, "--table", TABLE, timeout_seconds=TIMEOUT_SECONDS)
        shutil.rmtree(self._location)
        self._cluster.run("wait", timeout_seconds=TIMEOUT_SECONDS)

    def _start_bench(self, *subcommand: str, **options: object) -> BenchProcess:
        return BenchProcess(self._cluster, *subcommand, state=self._state_path, routing=True, **options)

    @contextlib.contextmanager
    def _measure(self, name: str) -> Iterator[Figures]:
        node = self._cluster.get_nodes()[0]
        figures: Figures = {}
        monitor = MetricsMonitor([node.host], node.admin_port)
        start_time = time.monotonic()
        try:
            yield figures
            figures["seconds"] = time.monotonic() - start_time
        finally:
            figures |= monitor.stop()
        figures["cpu_stalls"] = monitor.increases['event_loop_stall_seconds_count clock="cpu"']
        self.failed_request_count += figures.get("failed_requests", 0)
        print_figures(name, figures)


STEPS = {
    "idle": Benchmark.measure_idle,
    "load": Benchmark.measure_load,
    "flush": Benchmark.measure_flush,
    "backup": Benchmark.measure_backup,
    "verify": Benchmark.verify_rows,
}


def print_figures(name: str, figures: Figures) -> None:
    print(name, *(f"{key}={format_number(value)}" for key, value in figures.items()), flush=True)


def main() -> int:
    arguments = parse_arguments()
    processes.raise_on_termination_signals()
    try:
        with (
            tempfile.TemporaryDirectory(prefix="many-files-", dir=arguments.directory) as name,
            LocalCluster(Path(name, "cluster")) as cluster,
        ):
            benchmark = Benchmark(cluster, Path(name), arguments)
            benchmark.fill_and_restart()
            for step in arguments.steps:
                STEPS[step](benchmark)
    except processes.Terminated as termination:
        return 128 + termination.signal_number
    except (CommandError, OSError, subprocess.SubprocessError) as error:
        print(f"FAILED: {error}", file=sys.stderr)
        return 1
    return int(benchmark.failed_request_count > 0)


if __name__ == "__main__":
    sys.exit(main())
