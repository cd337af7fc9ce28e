"""The stages of an upgrade. The clients, the maintenance and the checks are those of tools.faults."""

import contextlib
import hashlib
import os
import random
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from tools.demo.processes import PeriodicThread
from tools.faults import schema
from tools.faults.availability import RECOVERY_SECONDS
from tools.faults.backups import BackupChecker
from tools.faults.bulk import BulkData
from tools.faults.client import record_full_scans, run_clients
from tools.faults.environment import Environment
from tools.faults.history import Read, Request, Write, load_records
from tools.faults.maintenance import Maintenance
from tools.faults.settings import PROGRESS_TIMEOUT_SECONDS
from tools.support.local_cluster import CommandError, LocalCluster, Node, open_driver_session, wait_until

FILL_PERCENT = 30
COMMAND_INTERVAL_SECONDS = 0.3
# About the duration of `upgrade finalize`.
MAX_CRASH_DELAY_SECONDS = 0.1

# The table, and the range as DEPTH-INDEX.
TabletKey = tuple[str, str]


def get_parent_key(key: TabletKey) -> TabletKey:
    depth, index = map(int, key[1].split("-"))
    return key[0], f"{depth - 1}-{index // 2}"


def hash_files(directory: Path) -> dict[Path, bytes]:
    return {
        path: hashlib.sha256(path.read_bytes()).digest() for path in directory.rglob("*") if path.is_file()
    }


class UpgradeScenario:
    def __init__(
        self, environment: Environment, old_binary: Path, new_binary: Path, has_crashes: bool
    ) -> None:
        self._environment = environment
        self._cluster = environment.cluster
        self._old_binary = old_binary
        self._new_binary = new_binary
        self._has_crashes = has_crashes
        self._random = random.Random(environment.settings.seed)
        self._bulk_data = BulkData(environment)
        self._backup_checker = BackupChecker(environment, self._bulk_data)
        self._upgraded_names: set[str] = set()

    def run(self) -> None:
        environment = self._environment
        start_time = time.time()
        # This binary also runs the commands and restores the backups, until the upgrade is finalized.
        self._cluster.binary = self._old_binary
        environment.start_cluster()
        nodes = environment.list_nodes()
        with open_driver_session(nodes) as session:
            for statement in schema.list_create_statements(environment.settings.replication_factor):
                session.execute(statement)
        self._bulk_data.fill_disks([FILL_PERCENT])
        hosts, directory = [node.host for node in nodes], environment.history_directory
        with run_clients(environment.settings, hosts, nodes[0].cql_port, directory, environment.history):
            maintenance = PeriodicThread(
                Maintenance(environment).run_random_command, COMMAND_INTERVAL_SECONDS
            )
            self._run_stages([node.name for node in nodes])
            maintenance.stop()
        self._check_final_state()
        environment.require_running_nodes()
        self._cluster.stop()
        environment.record_operation("complete_run", start_time)

    def _run_stages(self, names: list[str]) -> None:
        first_half = names[: len(names) // 2]
        with self._run_stage("upgrade_half"):
            self._install_binary(first_half, self._new_binary)
        with self._run_stage("mixed_versions"):
            self._check_finalize_refused(set(names) - set(first_half))
            self._move_between_versions(from_upgraded=True)
            self._move_between_versions(from_upgraded=False)
            self._split_tablet()
            self._run_beside_crash(self._backup_checker.check_next_backup)
        with self._run_stage("roll_back"):
            self._install_binary(first_half, self._old_binary)
        with self._run_stage("upgrade_all"):
            self._install_binary(names, self._new_binary)
        with self._run_stage("finalize"):
            self._cluster.binary = self._new_binary
            self._finalize()
        with self._run_stage("finalized"):
            self._check_old_binary_refused(self._random.choice(names))
            self._split_tablet()
            self._run_beside_crash(self._backup_checker.check_next_backup)

    @contextlib.contextmanager
    def _run_stage(self, name: str) -> Iterator[None]:
        self._environment.print_event(f"stage {name}")
        start_time = time.time()
        yield
        self._environment.record_operation(f"stage {name}", start_time)

    def _require(self, is_satisfied: bool, message: str) -> None:
        if not is_satisfied:
            self._environment.report_violation("upgrade", message)

    def _get_status(self) -> Any:
        return self._environment.retry_command("status")

    def _start_node(self, name: str, binary: Path) -> None:
        LocalCluster(self._cluster.directory, self._cluster.environment, binary).restart_nodes(name)

    @contextlib.contextmanager
    def _restart_node(self, name: str) -> Iterator[Node]:
        """The node is down during the body, and has caught up afterwards."""
        environment = self._environment
        node = next(node for node in environment.list_nodes() if node.name == name)
        with environment.record_fault("power_loss_node" if self._has_crashes else "restart", [node]):
            if self._has_crashes:
                environment.kill_nodes([node])
                environment.disks[name].drop_unsynced_writes()
            else:
                os.kill(node.pid, signal.SIGTERM)
                wait_until(lambda: not node.is_running(), f"{name} has stopped")
            yield node
            self._start_node(name, self._new_binary if name in self._upgraded_names else self._old_binary)
        time.sleep(RECOVERY_SECONDS)

        def has_recovered() -> bool:
            status = self._get_status()
            return status["under_replicated_tablet_count"] == 0 and all(
                entry["clients"]["connection_count"] >= environment.settings.clients
                for entry in status["nodes"]
            )

        environment.wait_for_progress(
            has_recovered, f"{name} has caught up, and the clients have reconnected"
        )

    def _install_binary(self, names: list[str], binary: Path) -> None:
        for name in names:
            with self._restart_node(name):
                if binary == self._new_binary:
                    self._upgraded_names.add(name)
                else:
                    self._upgraded_names.remove(name)

    def _run_beside_crash(self, function: Callable[[], object]) -> None:
        with ThreadPoolExecutor() as executor:
            future = executor.submit(function)
            if self._has_crashes:
                time.sleep(self._random.uniform(0, MAX_CRASH_DELAY_SECONDS))
                with self._restart_node(self._random.choice(sorted(self._environment.disks))):
                    pass
            future.result()

    def _check_finalize_refused(self, old_names: set[str]) -> None:
        status = self._get_status()
        active_version = status["cluster"]["format"]["active_version"]
        versions = {node["name"]: node["newest_format_version"] for node in status["nodes"]}
        if {name for name, version in versions.items() if version == active_version} != old_names:
            raise ValueError(
                f"only {sorted(old_names)} must be limited to the active format version {active_version},"
                f" but the nodes support up to {versions}"
            )
        try:
            message = str(self._cluster.run("upgrade", "finalize"))
        except CommandError as error:
            message = str(error)
        self._require(all(name in message for name in old_names), f"finalize with old nodes: {message}")

    def _list_tablets(self) -> list[dict[str, Any]]:
        return list(self._environment.retry_command("tablet", "list", schema.KEYSPACE)["tablets"])

    def _list_tablet_keys(self) -> set[TabletKey]:
        return {(tablet["table"], tablet["range"]) for tablet in self._list_tablets()}

    def _move_between_versions(self, from_upgraded: bool) -> None:
        """The maintenance can preempt a command, so commands are sent until any such move has completed."""
        environment = self._environment
        start_time = time.time()
        sources = {name for name in environment.disks if (name in self._upgraded_names) == from_upgraded}
        destinations = environment.disks.keys() - sources
        earlier_ids = {move["id"] for move in environment.retry_command("tablet", "moves")["moves"]}

        def has_moved() -> bool:
            tablet = self._random.choice(self._list_tablets())
            holders = {replica["node"] for replica in tablet["replicas"]}
            if holders & sources and destinations - holders:
                nodes = ("--from", min(holders & sources), "--to", min(destinations - holders))
                environment.try_command("tablet", "move", tablet["table"], tablet["range"], *nodes)
            return any(
                move["stage"] == "done"
                and move["id"] not in earlier_ids
                and move["source"] in sources
                and move["destination"] in destinations
                for move in environment.retry_command("tablet", "moves")["moves"]
            )

        environment.wait_for_progress(has_moved, f"a replica has moved from one of {sorted(sources)}")
        environment.record_operation(
            f"move from {'new to old' if from_upgraded else 'old to new'}", start_time
        )

    def _split_tablet(self) -> None:
        environment = self._environment
        start_time = time.time()
        earlier_keys = self._list_tablet_keys()

        def has_split() -> bool:
            environment.try_command("tablet", "split", *self._random.choice(sorted(earlier_keys)))
            return any(get_parent_key(key) in earlier_keys for key in self._list_tablet_keys())

        environment.wait_for_progress(has_split, "a tablet has split")
        environment.record_operation("split", start_time)

    def _finalize(self) -> None:
        environment = self._environment
        if self._has_crashes:
            self._run_beside_crash(lambda: environment.try_operation("upgrade finalize"))
        environment.retry_command("upgrade", "finalize")
        status = self._get_status()
        versions = {node["newest_format_version"] for node in status["nodes"]}
        self._require(
            versions == {status["cluster"]["format"]["active_version"]}, f"after finalize: {status}"
        )

    def _check_old_binary_refused(self, name: str) -> None:
        active_version = self._get_status()["cluster"]["format"]["active_version"]
        with self._restart_node(name) as node:
            hashes = hash_files(node.data_directory.resolve())
            with contextlib.suppress(CommandError):
                self._start_node(name, self._old_binary)
            last_line = node.log_file.read_text().splitlines()[-1]
            expected_text = f"format version is {active_version}, but this release reads versions 1 to"
            self._require(expected_text in last_line, f"the old binary has logged: {last_line}")
            self._require(hash_files(node.data_directory.resolve()) == hashes, "the old binary changed files")

    def _check_final_state(self) -> None:
        environment = self._environment
        self._cluster.run("wait", "--timeout", PROGRESS_TIMEOUT_SECONDS)
        with open_driver_session(environment.list_nodes()) as session:
            record_full_scans(environment.history, session)
        self._bulk_data.verify_rows(self._cluster, "wrong_answer")
        if self._has_crashes:
            return
        # The history checker allows failures at a node that restarts.
        directory = environment.history_directory
        requests: list[Request] = [*load_records(directory, Read), *load_records(directory, Write)]
        for request in requests:
            if request.error:
                environment.report_violation("failed_request", f"{request.error}: {request.failed_attempts}")
