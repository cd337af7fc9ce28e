"""One run: fills the cluster, injects faults under load, and then checks the state that is left."""

import time
from typing import Any

from tools.demo.processes import PeriodicThread
from tools.faults import schema, transactions
from tools.faults.availability import RECOVERY_SECONDS
from tools.faults.backups import BackupChecker
from tools.faults.bulk import BulkData
from tools.faults.client import record_full_scans, run_clients
from tools.faults.environment import POLL_INTERVAL_SECONDS, Environment
from tools.faults.maintenance import Maintenance
from tools.faults.scaling import Scaler
from tools.faults.schedule import FaultSchedule
from tools.faults.settings import PROGRESS_TIMEOUT_SECONDS
from tools.faults.space import DiskBoundChecker, check_orphan_files
from tools.faults.truncation import TruncationChecker
from tools.support.local_cluster import open_driver_session

DISK_SAMPLE_INTERVAL_SECONDS = 0.05
COMMAND_INTERVAL_SECONDS = 0.1
BACKUP_INTERVAL_SECONDS = 45
MOVE_SAMPLE_INTERVAL_SECONDS = 1
MAX_FAULT_ROUND_COUNT = 3
# The throttles let each node transfer or compact its whole capacity in these times, so that faults overlap.
THROTTLE_SECONDS = {"--stream": 20, "--upload": 30, "--compaction": 30}
MAX_COMPACTION_WAIT_SECONDS = 60


class Scenario:
    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._settings = environment.settings
        self._cluster = environment.cluster
        self._bulk_data = BulkData(environment)

    def run(self) -> None:
        environment = self._environment
        start_time = time.time()
        environment.start_cluster()
        disk_checker = DiskBoundChecker(environment)
        disk_thread = PeriodicThread(disk_checker.sample_disks, DISK_SAMPLE_INTERVAL_SECONDS)
        with open_driver_session(environment.list_nodes()) as session:
            for statement in schema.list_create_statements(self._settings.replication_factor):
                session.execute(statement)
        self._bulk_data.fill_disks()
        self._set_throttles(is_enabled=True)
        nodes = environment.list_nodes()
        clients = run_clients(
            self._settings,
            [node.host for node in nodes],
            nodes[0].cql_port,
            environment.history_directory,
            environment.history,
        )
        with clients, self._bulk_data.start_reader() as reader, open_driver_session(nodes) as session:
            with transactions.check_transactions(environment):
                self._run_faults(session)
            self._bulk_data.check_answers(reader.stop(), "wrong_answer")
        self._check_final_state()
        disk_thread.stop()
        environment.print_event(f"the fullest disk reached {disk_checker.peak_fraction:.1%}")
        environment.require_running_nodes()
        self._cluster.stop()
        environment.record_operation("complete_run", start_time)

    def _set_throttles(self, is_enabled: bool) -> None:
        capacity_bytes = self._settings.get_capacity_bytes() if is_enabled else 0
        rates = [f"{flag}={capacity_bytes // seconds}" for flag, seconds in THROTTLE_SECONDS.items()]
        self._environment.retry_command("throttle", *rates)

    def _run_faults(self, session: Any) -> None:
        environment = self._environment
        scaler = Scaler(environment)
        backup_checker = BackupChecker(environment, self._bulk_data)
        truncation_checker = TruncationChecker(environment, session, backup_checker.backup_lock)
        # The only backup of a short round can fail legitimately. Another round then has the next one.
        with FaultSchedule(environment) as schedule:
            for round_index in range(MAX_FAULT_ROUND_COUNT):
                if round_index > 0:
                    environment.print_event("no backup was restored, so the faults continue")
                    self._set_throttles(is_enabled=True)
                    backup_checker.cancel_stop()
                self._run_fault_round(schedule, scaler, backup_checker, truncation_checker)
                if backup_checker.has_restored_backup:
                    break
        environment.print_event(
            f"up to {scaler.peak_move_count} moves were in flight,"
            f" and up to {scaler.peak_added_replica_count} replicas on added nodes"
        )

    def _run_fault_round(
        self,
        schedule: FaultSchedule,
        scaler: Scaler,
        backup_checker: BackupChecker,
        truncation_checker: TruncationChecker,
    ) -> None:
        environment = self._environment
        watcher = PeriodicThread(scaler.watch_leaving_nodes, POLL_INTERVAL_SECONDS)
        threads = [
            PeriodicThread(Maintenance(environment).run_random_command, COMMAND_INTERVAL_SECONDS),
            PeriodicThread(backup_checker.check_next_backup, BACKUP_INTERVAL_SECONDS),
            PeriodicThread(truncation_checker.run_random_request, COMMAND_INTERVAL_SECONDS),
            PeriodicThread(scaler.watch_moves, MOVE_SAMPLE_INTERVAL_SECONDS),
        ]
        if self._settings.transaction_program:
            maintenance = Maintenance(environment, transactions.KEYSPACE)
            threads.append(PeriodicThread(maintenance.run_random_command, COMMAND_INTERVAL_SECONDS))
        end_time = time.monotonic() + self._settings.duration
        time.sleep(RECOVERY_SECONDS)
        while time.monotonic() < end_time:
            scaler.advance()
            schedule.inject_next_fault()
            environment.require_running_nodes()
            for thread in (watcher, *threads):
                thread.raise_if_failed()
        environment.print_event("the faults have ended")
        backup_checker.request_stop()
        for thread in threads:
            thread.request_stop()
        self._set_throttles(is_enabled=False)
        environment.wait_for_progress(schedule.poll_rebuild, "the rebuild has ended")
        environment.wait_for_progress(scaler.poll_step, "the scale-out or scale-in has ended")
        for thread in (watcher, *threads):
            thread.stop()

    def _check_final_state(self) -> None:
        environment = self._environment
        self._cluster.run("wait", "--timeout", PROGRESS_TIMEOUT_SECONDS)
        with open_driver_session(environment.list_nodes()) as session:
            record_full_scans(environment.history, session)
            # A row that only one replica has, and that no quorum has shown yet, now reaches all of them.
            for command in ("repair", "flush", "compact"):
                self._cluster.run(command, schema.KEYSPACE, timeout_seconds=PROGRESS_TIMEOUT_SECONDS)
            record_full_scans(environment.history, session)
        self._bulk_data.verify_rows(self._cluster, "wrong_answer")
        environment.wait_for_progress(
            lambda: not any(node["pending_major_compaction_count"] for node in self._list_node_statuses()),
            "every major compaction is complete",
        )
        for move in self._cluster.run("tablet", "moves")["moves"]:
            if move["compaction_wait_seconds"] > MAX_COMPACTION_WAIT_SECONDS:
                environment.report_violation("compaction_wait", str(move))
        check_orphan_files(environment)

    def _list_node_statuses(self) -> list[dict[str, int]]:
        return [node for node in self._cluster.run("status")["nodes"] if node["is_up"]]
