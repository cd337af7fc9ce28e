"""Runs a nearly full cluster whose disks only expiry keeps level.

Three nodes take a constant load on a table with one TTL and 90 time windows. A backup runs, one node is down
for three TTL periods, and at the end a fourth node joins. Exits with 1 unless no request fails, disk use
stays close to the unexpired data, and the scale-out moves no expired file.
"""

import argparse
import contextlib
import json
import os
import statistics
import sys
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from typing import Any

from tools.demo.bench_process import BenchProcess, count_failed_requests
from tools.demo.settings import MEBIBYTE
from tools.support.local_cluster import LocalCluster, Node

WINDOW_COUNT = 90
MAX_EXCESS_POINTS = 4
MAX_USED_PERCENT = 98
PAYLOAD_BYTES = 4096
ESTIMATED_ROW_BYTES = {"positions": 10, "payloads": PAYLOAD_BYTES}
FULL_DISK_TABLET_COUNT = 128  # By default a table starts with fewer, and splits as it grows.
STAT_BLOCK_BYTES = 512
STOPPED_NODE = "node3"
RESTART_SECONDS = 5  # All data of the stopped node has expired by its restart; it has this long to drop it.
ADDED_NODE = "node4"


@dataclass(frozen=True)
class Settings:
    table: str
    ttl_seconds: int
    period_count: int
    capacity_bytes: int
    unexpired_percent: float
    tablet_count: int
    directory: Path | None


@dataclass
class Figures:
    writes_per_second: int
    min_unexpired_percent: float = 100  # Of the nodes that stay up, before the scale-out.
    max_unexpired_percent: float = 0
    max_used_percent: float = 0
    # Use on the file system, without a backup's files. The second does not rely on the server's estimate.
    max_excess_points: float = 0
    max_percent_without_backup: float = 0
    failed_request_count: int = 0
    backup_state: str = ""
    moved_file_count: int = 0
    moved_expired_file_count: int = 0

    def is_passing(self, settings: Settings) -> bool:
        return (
            self.min_unexpired_percent >= settings.unexpired_percent - MAX_EXCESS_POINTS
            and self.max_excess_points <= MAX_EXCESS_POINTS
            and self.max_unexpired_percent <= settings.unexpired_percent + MAX_EXCESS_POINTS
            and self.max_used_percent < MAX_USED_PERCENT
            and self.failed_request_count == 0
            and self.backup_state == "complete"
            and self.moved_file_count > 0
            and self.moved_expired_file_count == 0
        )


def list_file_statuses(node: Node) -> dict[str, os.stat_result]:
    statuses = {}
    for directory, _, names in os.walk(node.data_directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                statuses[name] = os.stat(f"{directory}/{name}")
    return statuses


def compute_excess_bytes(used_bytes: int, reports: list[dict[str, int]]) -> int:
    """Returns the use above the unexpired data and a backup's files.

    A catch-up can add several percent of the disk while `used_bytes` is measured, so `reports` are from
    before and after that. Each of them is also checked on its own, since it describes one instant.
    """
    needed_bytes = [report["unexpired_bytes"] + report["backup_bytes"] for report in reports]
    reported_bytes = [report["used_bytes"] - report["reserved_bytes"] for report in reports]
    return max(
        used_bytes - max(needed_bytes),
        *(reported - needed for reported, needed in zip(reported_bytes, needed_bytes, strict=True)),
    )


def start_load(cluster: LocalCluster, settings: Settings, rate: int) -> BenchProcess:
    table_options = (
        f"default_time_to_live = {settings.ttl_seconds}"
        " AND compaction = {'class': 'TimeWindowCompactionStrategy', 'compaction_window_unit': 'SECONDS',"
        f" 'compaction_window_size': {settings.ttl_seconds // WINDOW_COUNT}}}"
    )
    if settings.tablet_count:
        table_options += (
            f" AND tablets = {{'initial_count': {settings.tablet_count},"
            f" 'target_size_bytes': {settings.capacity_bytes // settings.tablet_count}}}"
        )
    options: dict[str, object] = {
        "hosts": ",".join(node.host for node in cluster.get_nodes() if node.name != STOPPED_NODE),
        "no_discovery": True,
        "allow_failures": True,
        "threads": 1,
        "rate": rate,
        "vehicles": 1000,
        "zipf_exponent": 0.5,
        "read_fraction": 0,
        "late_fraction": 0.05,
        "payload_fraction": int(settings.table == "payloads"),
        "payload_bytes": PAYLOAD_BYTES,
        f"{settings.table}_options": table_options,
    }
    return BenchProcess(cluster, **options)


def measure_growth(cluster: LocalCluster, seconds: float) -> float:
    """Returns the live bytes that a node gains each second."""
    times: list[float] = []
    sizes: list[float] = []
    while not times or times[-1] < times[0] + seconds:
        time.sleep(0.1)
        sizes.append(statistics.mean(node["live_bytes"] for node in cluster.run("space")["nodes"]))
        times.append(time.monotonic())
    return statistics.linear_regression(times, sizes).slope


def calibrate_rate(settings: Settings) -> int:
    """The size of a stored row depends on the rows in each file, and so on the rate."""
    row_bytes: float = ESTIMATED_ROW_BYTES[settings.table]
    bytes_per_second = settings.capacity_bytes * settings.unexpired_percent / 100 / settings.ttl_seconds
    settings = replace(settings, tablet_count=settings.tablet_count or FULL_DISK_TABLET_COUNT)
    for window_count in (8, 25):
        with (
            tempfile.TemporaryDirectory(dir=settings.directory) as directory,
            LocalCluster(Path(directory) / "cluster") as cluster,
        ):
            cluster.start(shard_count=1, disk_capacity=settings.capacity_bytes)
            rate = round(bytes_per_second / row_bytes)
            with start_load(cluster, settings, rate):
                window_seconds = settings.ttl_seconds / WINDOW_COUNT
                time.sleep(3 * window_seconds)
                row_bytes = measure_growth(cluster, window_count * window_seconds) / rate
            print(f"calibration: {row_bytes:.2f} bytes for each row", flush=True)
    return round(bytes_per_second / row_bytes)


class SteadyStateRun:
    def __init__(self, cluster: LocalCluster, load: BenchProcess, settings: Settings, rate: int) -> None:
        self.cluster = cluster
        self.load = load
        self.settings = settings
        self.figures = Figures(rate)
        self.write_times: dict[str, float] = {}  # Of the SSTables of the initial nodes.
        self.moved_files: set[str] = set()
        self.last_report_second = 0
        self.restart_time = 0.0

    def count_seconds(self) -> int:
        return len(self.load.list_records("window"))

    def get_space_reports(self) -> dict[str, Any]:
        return {report["name"]: report for report in self.cluster.run("space")["nodes"]}

    def sample_disks(self) -> None:
        self.load.wait_for_records("window")
        figures = self.figures
        percent_bytes = self.settings.capacity_bytes / 100
        reports = self.get_space_reports()
        descriptions = []
        for node in filter(Node.is_running, self.cluster.get_nodes()):
            statuses = list_file_statuses(node)
            earlier_reports, reports = reports, self.get_space_reports()
            if node.name == ADDED_NODE:
                self.moved_files |= statuses.keys() & self.write_times.keys()
                continue
            report = reports[node.name]
            used_bytes = sum(status.st_blocks for status in statuses.values()) * STAT_BLOCK_BYTES
            used_percent = used_bytes / percent_bytes
            unexpired_percent = report["unexpired_bytes"] / percent_bytes
            percent_without_backup = used_percent - report["backup_bytes"] / percent_bytes
            excess_points = (
                compute_excess_bytes(used_bytes, [earlier_reports[node.name], report]) / percent_bytes
            )
            if node.name != STOPPED_NODE and not self.write_times:
                figures.min_unexpired_percent = min(figures.min_unexpired_percent, unexpired_percent)
                figures.max_unexpired_percent = max(figures.max_unexpired_percent, unexpired_percent)
            figures.max_percent_without_backup = max(
                figures.max_percent_without_backup, percent_without_backup
            )
            figures.max_used_percent = max(figures.max_used_percent, used_percent)
            if node.name != STOPPED_NODE or time.monotonic() > self.restart_time + RESTART_SECONDS:
                if excess_points > max(MAX_EXCESS_POINTS, figures.max_excess_points + 0.5):
                    print(f"{self.count_seconds()} s: excess of {excess_points:.1f} points: {report}")
                figures.max_excess_points = max(figures.max_excess_points, excess_points)
            parts = ", ".join(
                f"{name} {report[f'{name}_bytes'] / percent_bytes:.1f}"
                for name in ("unexpired", "reclaimable", "log", "backup")
            )
            descriptions.append(f"{node.name} {used_percent:.1f}% ({parts})")
        if self.count_seconds() >= self.last_report_second + self.settings.ttl_seconds // 6:
            self.last_report_second = self.count_seconds()
            failed_count = sum(map(count_failed_requests, self.load.list_records("window")))
            print(
                f"{self.last_report_second} s: unexpired {unexpired_percent:.1f}%, worst excess"
                f" {figures.max_excess_points:.1f}, {failed_count} failed; {'; '.join(descriptions)}",
                flush=True,
            )

    def sample_until_fraction(self, fraction: float) -> None:
        while self.count_seconds() < fraction * self.settings.period_count * self.settings.ttl_seconds:
            self.sample_disks()

    def sample_until_done(self, future: Future[Any]) -> Any:
        while not future.done():
            self.sample_disks()
        self.sample_disks()
        return future.result()

    def scale_out(self, executor: ThreadPoolExecutor) -> None:
        for node in self.cluster.get_nodes():
            statuses = list_file_statuses(node).items()
            self.write_times |= {name: status.st_mtime for name, status in statuses if name.endswith(".sst")}
        last_expired_time = time.time() - self.settings.ttl_seconds
        self.cluster.add_nodes(1)
        self.sample_until_done(executor.submit(self.cluster.run, "wait", "--nodes", 4, "--timeout", 300))
        self.figures.moved_file_count = len(self.moved_files)
        self.figures.moved_expired_file_count = sum(
            self.write_times[name] < last_expired_time for name in self.moved_files
        )

    def run(self, backup_directory: Path) -> Figures:
        time.sleep(self.settings.ttl_seconds + 1)
        with ThreadPoolExecutor(1) as executor:
            self.sample_until_fraction(0.3)
            self.cluster.kill_nodes(STOPPED_NODE)
            self.sample_until_fraction(0.4)
            backup = executor.submit(self.cluster.run, "backup", "create", backup_directory)
            self.figures.backup_state = self.sample_until_done(backup)["state"]
            self.sample_until_fraction(0.6)
            self.cluster.restart_nodes(STOPPED_NODE)
            self.restart_time = time.monotonic()
            self.sample_until_fraction(1)
            self.scale_out(executor)
        summary = self.load.stop()
        self.figures.failed_request_count = count_failed_requests(summary)
        if summary["first_failure"]:
            print("first failure:", summary["first_failure"])
        return self.figures


def parse_settings() -> Settings:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("table", choices=ESTIMATED_ROW_BYTES)
    parser.add_argument("--window-seconds", type=int, default=2, help="the TTL is 90 windows")
    parser.add_argument("--periods", type=int, default=10, help="the length of the run in TTLs")
    parser.add_argument("--capacity-mebibytes", type=int, default=256)
    parser.add_argument("--unexpired-percent", type=float, default=88)
    parser.add_argument("--tablets", type=int, default=0, help="default: the server's choice")
    parser.add_argument("--directory", type=Path, help="default: the temporary directory")
    arguments = parser.parse_args()
    return Settings(
        arguments.table,
        arguments.window_seconds * WINDOW_COUNT,
        arguments.periods,
        arguments.capacity_mebibytes * MEBIBYTE,
        arguments.unexpired_percent,
        arguments.tablets,
        arguments.directory,
    )


def main() -> None:
    settings = parse_settings()
    rate = calibrate_rate(settings)
    with (
        tempfile.TemporaryDirectory(dir=settings.directory) as directory,
        LocalCluster(Path(directory) / "cluster") as cluster,
    ):
        cluster.start(shard_count=1, disk_capacity=settings.capacity_bytes)
        with start_load(cluster, settings, rate) as load:
            figures = SteadyStateRun(cluster, load, settings, rate).run(Path(directory) / "backups")
        crash_reports = cluster.find_crash_reports()
    print(*crash_reports, json.dumps(asdict(figures), indent=2), sep="\n")
    sys.exit(0 if figures.is_passing(settings) and not crash_reports else 1)


if __name__ == "__main__":
    main()
