"""Creates the tables, and runs the background work around the scale-out, through CQL and the admin API."""

import contextlib
import random
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from tools.demo import settings
from tools.demo.bench_process import BenchProcess, Record
from tools.demo.figures import RELIEF_TOLERANCE_POINTS
from tools.demo.fill import format_tablets_option
from tools.demo.machines.plan import (
    EXPIRING_KEYSPACE,
    PEAK_KEYSPACE,
    PHASE_TIMEOUT_SECONDS,
    POSITIONS_TABLE,
    TIME_TO_LIVE_SECONDS,
    Plan,
)
from tools.demo.machines.records import append_records
from tools.demo.processes import PeriodicThread
from tools.demo.progress import Progress
from tools.support.local_cluster import CommandError, wait_until

POLL_INTERVAL_SECONDS = 1
COMPACTION_INTERVAL_SECONDS = 3
COMMAND_TIMEOUT_SECONDS = 15


def create_tables(plan: Plan) -> None:
    def format_fraction(divisor: int) -> str:
        return format_tablets_option(max(plan.tablet_count // divisor, 1))

    expiring = (
        f"{format_fraction(8)} AND gc_grace_seconds = 10"
        f" AND default_time_to_live = {TIME_TO_LIVE_SECONDS}"
        " AND compaction = {'class': 'TimeWindowCompactionStrategy',"
        " 'compaction_window_unit': 'SECONDS', 'compaction_window_size': 10}"
    )
    for keyspace, positions_options, payloads_options in (
        (settings.KEYSPACE, format_tablets_option(1), format_fraction(2)),  # The fill replaces the positions.
        (PEAK_KEYSPACE, format_fraction(1), format_fraction(8)),
        (EXPIRING_KEYSPACE, expiring, expiring),
    ):
        with BenchProcess(
            plan,
            keyspace=keyspace,
            requests=0,
            threads=1,
            positions_options=positions_options,
            payloads_options=payloads_options,
        ) as bench:
            bench.wait_for_summary()
    plan.wait_until_settled()


def restore_backup(plan: Plan) -> None:
    plan.run_command("restore", plan.backup_location)


def _compute_live_percent(node: Record) -> float:
    return float(100 * node["live_bytes"] / node["capacity_bytes"])


class Driver:
    def __init__(self, plan: Plan, output_directory: Path, progress: Progress) -> None:
        self._plan = plan
        self._output_directory = output_directory
        self._progress = progress
        self._status: Record = plan.retry_command("status")
        tablets = plan.retry_command("tablet", "list", POSITIONS_TABLE)["tablets"]
        self._unsplit_ranges = [tablet["range"] for tablet in tablets]
        random.Random(1).shuffle(self._unsplit_ranges)

    def run_scale_out(self) -> None:
        """Requires that the clients offer their load."""
        plan = self._plan
        poller = PeriodicThread(self._poll_status, POLL_INTERVAL_SECONDS)
        result: Record = {"start_time": time.time()}
        initial_tablet_count = self._status["tablet_count"]
        time.sleep(plan.baseline_seconds)
        result["background_work_time"] = time.time()
        backup_id = self._start_backup()
        workers = [
            PeriodicThread(self._split_tablet, 1 / plan.splits_per_second),
            PeriodicThread(self._compact_payloads, COMPACTION_INTERVAL_SECONDS),
        ]
        self._wait_until(lambda: self._status["tablet_count"] > initial_tablet_count, "a tablet has split")
        self._progress.print_step(f"Start the {len(plan.added_hosts)} new nodes now")
        self._wait_until(self._is_balanced, "the new nodes have their share")
        for worker in workers:
            worker.stop()
        self._finish_background_work(backup_id)
        poller.stop()
        result["settled_time"] = time.time()
        result["split_count"] = plan.retry_command("status")["tablet_count"] - initial_tablet_count
        result["moves"] = plan.retry_command("tablet", "moves", timeout_seconds=120)["moves"]
        append_records(self._output_directory / "driver.jsonl", result)
        self._progress.print_step("The cluster has settled. Stop the load now")

    def _wait_until(self, is_satisfied: Callable[[], object], description: str) -> None:
        def poll() -> object:
            time.sleep(POLL_INTERVAL_SECONDS)
            return is_satisfied()

        wait_until(poll, description, PHASE_TIMEOUT_SECONDS)

    def _list_nodes(self) -> list[Record]:
        return [node for node in self._status["nodes"] if node["state"] != "removed"]

    def _poll_status(self) -> None:
        self._status = status = self._plan.retry_command("status")
        nodes = self._list_nodes()
        percents = [_compute_live_percent(node) for node in nodes]
        up_count = sum(node["is_up"] for node in nodes)
        if up_count == len(nodes):
            totals = {key: sum(node[key] for node in nodes) for key in ("live_bytes", "replica_count")}
            append_records(self._output_directory / "status.jsonl", {"time": time.time(), **totals})
        self._progress.print_step(
            f"  {up_count} nodes up, {min(percents):.1f}-{max(percents):.1f}% live;"
            f" {status['moving_tablet_count']} moving, {status['splitting_tablet_count']} splitting,"
            f" {status['rebuilding_tablet_count']} rebuilding"
        )

    def _is_balanced(self) -> bool:
        """Nodes are compared within each rack, because racks of unequal capacity end at different levels."""
        hosts = {node["host"] for node in self._status["nodes"]}
        percents_by_rack = defaultdict(list)
        for node in self._list_nodes():
            percents_by_rack[node["rack"]].append(_compute_live_percent(node))
        return hosts >= set(self._plan.added_hosts) and all(
            max(percents) - min(percents) <= RELIEF_TOLERANCE_POINTS for percents in percents_by_rack.values()
        )

    def _get_backup_state(self, backup_id: str) -> str:
        job = self._plan.retry_command("backup", "status", backup_id)
        if job["state"] == "failed":
            raise CommandError(f"the backup failed: {job['message']}")
        return str(job["state"])

    def _start_backup(self) -> str:
        """Returns the id of the backup."""
        plan = self._plan
        self._progress.print_step("Starting a backup, major compactions and splits")
        plan.retry_command("throttle", "--upload", plan.upload_rate)
        job = plan.run_command("backup", "create", plan.backup_location, "--detach")
        self._wait_until(lambda: self._get_backup_state(job["id"]) != "preparing", "the snapshot is taken")
        return str(job["id"])

    def _split_tablet(self) -> None:
        if self._unsplit_ranges:
            self._try_command("tablet", "split", POSITIONS_TABLE, self._unsplit_ranges.pop())

    def _compact_payloads(self) -> None:
        self._try_command("compact", f"{settings.KEYSPACE}.sensor_payloads", "--detach")

    def _try_command(self, *arguments: str) -> None:
        """A node can be down, or the tablet busy. The report requires moves that overlapped this work."""
        with contextlib.suppress(CommandError, subprocess.TimeoutExpired):
            self._plan.run_command(*arguments, timeout_seconds=COMMAND_TIMEOUT_SECONDS)

    def _finish_background_work(self, backup_id: str) -> None:
        self._progress.print_step("The live bytes are level. Waiting for the backup, splits and compactions")
        self._wait_until(lambda: self._get_backup_state(backup_id) == "complete", "the backup is complete")
        self._progress.print_step("The backup is complete")
        self._wait_until(
            lambda: not any(node["pending_major_compaction_count"] for node in self._list_nodes()),
            "the major compaction is complete",
        )
        self._plan.wait_until_settled()
