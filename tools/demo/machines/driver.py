"""Creates the tables, and runs the background work around the scale-out, through CQL and the admin API."""

import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile
from cassandra.policies import WhiteListRoundRobinPolicy

from tools.demo import settings
from tools.demo.bench_process import BenchProcess, Record
from tools.demo.figures import RELIEF_TOLERANCE_POINTS
from tools.demo.fill import format_tablets_option
from tools.demo.machines.plan import (
    ARCHIVE_KEYSPACE,
    EXPIRING_KEYSPACE,
    PHASE_TIMEOUT_SECONDS,
    TIME_TO_LIVE_SECONDS,
    Plan,
)
from tools.demo.machines.records import append_records
from tools.demo.processes import PeriodicThread
from tools.demo.progress import Progress
from tools.support.local_cluster import CommandError, wait_until

POLL_INTERVAL_SECONDS = 1
# Archive tablets that are larger than this multiple of the mean split.
SPLIT_SIZE_FACTOR = 1.1


def create_tables(plan: Plan) -> None:
    def format_fraction(divisor: int) -> str:
        return format_tablets_option(max(plan.tablet_count // divisor, 1))

    expiring = (
        f"{format_fraction(32)} AND gc_grace_seconds = 10"
        f" AND default_time_to_live = {TIME_TO_LIVE_SECONDS}"
        " AND compaction = {'class': 'TimeWindowCompactionStrategy',"
        " 'compaction_window_unit': 'SECONDS', 'compaction_window_size': 10}"
    )
    for keyspace, positions_options, payloads_options in (
        (settings.KEYSPACE, format_fraction(2), format_fraction(4)),
        (ARCHIVE_KEYSPACE, format_fraction(8), format_fraction(1)),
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

    def run_scale_out(self) -> None:
        """Requires that the clients offer their load."""
        plan = self._plan
        poller = PeriodicThread(self._poll_status, POLL_INTERVAL_SECONDS)
        result: Record = {"start_time": time.time()}
        initial_tablet_count = self._status["tablet_count"]
        time.sleep(plan.baseline_seconds)
        result["background_work_time"] = time.time()
        backup_id = self._start_background_work()
        self._progress.print_step(f"Start the {len(plan.added_hosts)} new nodes now")
        self._wait_until(self._is_balanced, "the new nodes have their share")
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

    def _start_background_work(self) -> str:
        """Returns the id of the backup."""
        plan = self._plan
        self._progress.print_step("Starting a backup, a major compaction and splits")
        plan.retry_command("throttle", "--compaction", plan.compaction_rate, "--upload", plan.upload_rate)
        job = plan.run_command("backup", "create", plan.backup_location, "--detach")
        self._wait_until(lambda: self._get_backup_state(job["id"]) != "preparing", "the snapshot is taken")
        plan.run_command("compact", settings.KEYSPACE, "--detach")
        self._lower_tablet_size()
        self._wait_until(lambda: self._status["splitting_tablet_count"] > 0, "tablets are splitting")
        return str(job["id"])

    def _lower_tablet_size(self) -> None:
        plan = self._plan
        capacity_bytes = sum(node["capacity_bytes"] for node in self._list_nodes())
        archive_bytes = capacity_bytes * (plan.fill_percent - plan.backup_fill_percent) / 100
        mean_bytes = archive_bytes / settings.REPLICATION_FACTOR / plan.tablet_count
        option = format_tablets_option(plan.tablet_count, round(SPLIT_SIZE_FACTOR * mean_bytes / 2))
        hosts = plan.list_healthy_hosts()[-1:]
        # The token map and the connections to every node would take many seconds.
        with Cluster(
            hosts,
            port=plan.cql_port,
            execution_profiles={EXEC_PROFILE_DEFAULT: ExecutionProfile(WhiteListRoundRobinPolicy(hosts))},
            token_metadata_enabled=False,
        ) as driver:
            driver.connect().execute(f"ALTER TABLE {ARCHIVE_KEYSPACE}.sensor_payloads WITH {option}")

    def _finish_background_work(self, backup_id: str) -> None:
        self._progress.print_step("The live bytes are level. Waiting for the backup, splits and compactions")
        self._wait_until(lambda: self._get_backup_state(backup_id) == "complete", "the backup is complete")
        self._progress.print_step("The backup is complete. Removing the limit on compaction")
        self._plan.retry_command("throttle", "--compaction", 0, "--upload", 0)
        self._wait_until(
            lambda: not any(node["pending_major_compaction_count"] for node in self._list_nodes()),
            "the major compaction is complete",
        )
        self._plan.wait_until_settled()
