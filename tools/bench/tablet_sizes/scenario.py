"""The measured operations. Each needs the state that those before it in STEPS have left."""

import contextlib
import os
import shutil
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from tools.bench.tablet_sizes.cluster import OPERATION_TIMEOUT_SECONDS, MeasuredCluster
from tools.bench.tablet_sizes.monitor import MetricsMonitor
from tools.demo.bench_process import BenchProcess, Record, count_failed_requests
from tools.support.local_cluster import BINARY, CommandError, wait_until

Figures = dict[str, float]
TABLE = "fleet.positions"
SPLIT_POLL_INTERVAL_SECONDS = 0.2
# With more skew, one of so few tablets is hot, and its split would overlap the measured operations.
ZIPF_EXPONENT = 0.5
READ_COUNTERS = ("files", "blocks", "disk_reads", "disk_bytes")


@dataclass(frozen=True)
class Settings:
    backup_location: str
    vehicle_count: int
    checked_vehicle_count: int
    tablet_depth: int
    requests_per_second: int
    steady_seconds: float


def check_summary(summary: Record) -> Record:
    if summary["first_wrong_answer"]:
        raise CommandError(f"wrong answer: {summary['first_wrong_answer']}")
    return summary


def summarize_load(load: BenchProcess) -> Figures:
    summary = check_summary(load.wait_for_summary(OPERATION_TIMEOUT_SECONDS))
    figures: Figures = {"failed_requests": count_failed_requests(summary)}
    if summary["first_failure"]:
        print(f"first failure: {summary['first_failure']}", flush=True)
    for operation in ("write", "read"):
        windows = (window[f"{operation}s"] for window in load.list_records("window"))
        if p99s := [window["p99_ms"] for window in windows if window["count"]]:
            figures |= {
                f"{operation}_p99_ms": statistics.median(p99s),
                f"worst_{operation}_p99_ms": max(p99s),
            }
    return figures


class Scenario:
    def __init__(
        self, cluster: MeasuredCluster, settings: Settings, report: Callable[[str, Figures], None]
    ) -> None:
        self._cluster = cluster
        self._settings = settings
        self._report = report
        self._state_path = cluster.directory / "fleet.state"
        self._checkpoint_path = cluster.directory / "checkpoint.state"

    def fill_cluster(self) -> None:
        cluster, settings = self._cluster, self._settings
        with self._measure("generate"):
            command = [
                BINARY.with_name("position_backup"),
                f"--location={settings.backup_location}",
                f"--vehicles={settings.vehicle_count}",
                f"--tablet-depth={settings.tablet_depth}",
                f"--state={self._state_path}",
                f"--state-vehicles={settings.checked_vehicle_count}",
                f"--threads={len(os.sched_getaffinity(0))}",
            ]
            subprocess.run(list(map(str, command)), check=True)
        with BenchProcess(cluster, requests=0, payloads_options="tablets = {'initial_count': 1}") as creation:
            creation.wait_for_summary()
        self._drop_table()
        with self._measure("fill") as figures:
            cluster.run_command("restore", settings.backup_location, "--table", TABLE)
            cluster.run_command("wait")
            figures["bytes"] = self._get_live_bytes(cluster.initial_hosts[0])
        newest_backup = cluster.run_command("backup", "list", settings.backup_location)["backups"][-1]
        cluster.run_command("backup", "delete", settings.backup_location, newest_backup["id"])

    def measure_reads(self) -> None:
        """Reads the latest position of each checked vehicle, at first with nothing in the nodes' caches."""
        vehicle_count = self._settings.checked_vehicle_count
        mix = {"read_fraction": 1, "history_fraction": 0, "round_robin": True, "concurrency": 64}
        for name, round_count in (("first-reads", 1), ("repeated-reads", 20)):
            with self._measure(name) as figures:
                monitor = self._start_monitor()
                with self._start_bench(requests=round_count * vehicle_count, **mix) as load:
                    figures |= summarize_load(load)
                figures["cpu_us_per_read"] = 1e6 * monitor.stop()["cpu_seconds"] / round_count / vehicle_count
                read_count = monitor.increases['replica_duration_seconds_count operation="read"']
                for counter in READ_COUNTERS:
                    increase = monitor.increases[f"partition_read_{counter}_total"]
                    figures[f"{counter}_per_replica_read"] = increase / read_count

    def measure_repairs(self) -> None:
        """The first repair runs after the load has ended, so that all CPU time is its own."""
        with self._measure_under_load("steady") as steady:
            time.sleep(self._settings.steady_seconds)
        self._cluster.run_command("flush")
        with self._measure("idle-repair") as figures:
            self._cluster.run_command("repair", TABLE)
            figures["rows"] = steady["writes"]
        with self._measure("empty-repair") as figures:
            figures["tablets"] = self._cluster.run_command("repair", TABLE)["tablet_count"]
        with self._measure_under_load("repair", self._settings.steady_seconds):
            self._cluster.run_command("repair", TABLE)

    def measure_scale_out(self) -> None:
        """The local node joins the rack of the last initial node, and then takes all of its data."""
        cluster = self._cluster
        leaving_node = cluster.get_node_status(cluster.initial_hosts[-1])
        with self._measure_under_load("scale-out") as figures:
            cluster.start_local_node(name="added", rack=leaving_node["rack"])
            cluster.run_command("wait", "--nodes", len(cluster.initial_hosts) + 1)
            figures["bytes"] = self._get_live_bytes(cluster.local_host)
        with self._measure_under_load("decommission") as figures:
            figures["bytes"] = self._get_live_bytes(leaving_node["host"])
            cluster.run_command("node", "decommission", leaving_node["name"])
            cluster.run_command("wait")

    def measure_restart(self) -> None:
        cluster = self._cluster
        rack = cluster.get_node_status(cluster.local_host)["rack"]
        with self._measure_under_load("restart") as figures:
            start_time = time.monotonic()
            cluster.kill_local_node()
            cluster.start_local_node(rack=rack)
            figures["seconds_until_serving"] = time.monotonic() - start_time
            cluster.run_command("wait")

    def measure_replacement(self) -> None:
        cluster = self._cluster
        dead_node = cluster.get_node_status(cluster.local_host)
        cluster.kill_local_node()
        cluster.delete_local_data()
        with self._measure_under_load("replacement") as figures:
            name = dead_node["name"]
            cluster.start_local_node(name=f"{name}-replacement", rack=dead_node["rack"], replaces=name)
            cluster.run_command("wait")
            figures["bytes"] = self._get_live_bytes(cluster.local_host)

    def measure_backup(self) -> None:
        shutil.copy(self._state_path, self._checkpoint_path)
        with self._measure_under_load("backup") as figures:
            job = self._cluster.run_command("backup", "create", self._settings.backup_location)
            figures["bytes"] = job["total_bytes"]

    def measure_splits(self) -> None:
        """Splits a tablet, and then its half. The first split may find the files already cut in two."""
        for name in ("split", "second-split"):
            self._split_first_tablet(name)

    def _split_first_tablet(self, name: str) -> None:
        cluster = self._cluster

        def list_ranges() -> list[str]:
            return [tablet["range"] for tablet in cluster.run_command("tablet", "list", TABLE)["tablets"]]

        def has_split() -> bool:
            time.sleep(SPLIT_POLL_INTERVAL_SECONDS)
            return first_range not in list_ranges()

        cluster.run_command("wait")
        first_range = list_ranges()[0]
        depth = int(first_range.partition("-")[0])
        with self._measure_under_load(name) as figures:
            figures["bytes"] = self._get_live_bytes(cluster.initial_hosts[0]) / 2**depth
            cluster.run_command("tablet", "split", TABLE, first_range)
            wait_until(has_split, f"tablet {first_range} has split", OPERATION_TIMEOUT_SECONDS)

    def measure_restore(self) -> None:
        """Meanwhile the load goes to another keyspace."""
        self._verify_rows("verification")
        self._drop_table()
        other_load = {"keyspace": "other_fleet", "state": self._cluster.directory / "other.state"}
        with self._measure_under_load("restore", **other_load) as figures:
            job = self._cluster.run_command("restore", self._settings.backup_location, "--table", TABLE)
            figures["bytes"] = job["total_bytes"]
        self._verify_rows("restored-verification", checkpoint=self._checkpoint_path)

    def _verify_rows(self, name: str, **options: object) -> None:
        with (
            self._measure(name) as figures,
            BenchProcess(self._cluster, "verify", state=self._state_path, threads=2, **options) as reader,
        ):
            figures |= summarize_load(reader)
            figures["rows"] = reader.wait_for_summary()["returned_row_count"]

    def _drop_table(self) -> None:
        self._cluster.execute_cql(f"DROP TABLE {TABLE}")
        self._cluster.run_command("wait")

    def _get_live_bytes(self, host: str) -> int:
        return int(self._cluster.get_node_status(host)["live_bytes"])

    def _start_monitor(self) -> MetricsMonitor:
        return MetricsMonitor(
            [*self._cluster.initial_hosts, self._cluster.local_host], self._cluster.admin_port
        )

    def _start_bench(self, **options: object) -> BenchProcess:
        """It does not connect to the nodes that are stopped, because it never retries a request."""
        defaults = {"state": self._state_path, "payload_fraction": 0, "threads": 1, "no_discovery": True}
        return BenchProcess(self._cluster, routing=True, zipf_exponent=ZIPF_EXPONENT, **(defaults | options))

    @contextlib.contextmanager
    def _measure_resources(self, figures: Figures) -> Iterator[None]:
        monitor = self._start_monitor()
        start_time = time.monotonic()
        yield
        figures["seconds"] = time.monotonic() - start_time
        figures |= monitor.stop()

    @contextlib.contextmanager
    def _measure(self, name: str) -> Iterator[Figures]:
        figures: Figures = {}
        with self._measure_resources(figures):
            yield figures
        self._report(name, figures)

    @contextlib.contextmanager
    def _measure_under_load(
        self, name: str, delay_seconds: float = 0, /, **load_options: object
    ) -> Iterator[Figures]:
        figures: Figures = {}
        with self._start_bench(rate=self._settings.requests_per_second, **load_options) as load:
            load.wait_for_records("window")
            time.sleep(delay_seconds)
            try:
                with self._measure_resources(figures):
                    yield figures
            finally:
                figures["writes"] = load.stop()["writes"]["count"]
            figures |= summarize_load(load)
        self._report(name, figures)


STEPS = {
    "fill": Scenario.fill_cluster,
    "reads": Scenario.measure_reads,
    "repair": Scenario.measure_repairs,
    "scale-out": Scenario.measure_scale_out,
    "restart": Scenario.measure_restart,
    "replacement": Scenario.measure_replacement,
    "backup": Scenario.measure_backup,
    "split": Scenario.measure_splits,
    "restore": Scenario.measure_restore,
}
