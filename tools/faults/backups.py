"""Takes backups during the faults, restores each into a new cluster, and records what that contains."""

import shutil
import threading
import time
from typing import Any

from tools.faults.bulk import BulkData
from tools.faults.client import record_full_scans
from tools.faults.environment import Environment
from tools.faults.settings import PROGRESS_TIMEOUT_SECONDS
from tools.support.local_cluster import LocalCluster, open_driver_session

RESTORE_NODE_COUNT = 4
# The later backups of a location are incremental. Then it is deleted, which bounds the store's size.
BACKUPS_PER_LOCATION = 2
RETRY_DELAY_SECONDS = 1
END_STATES = ("complete", "failed", "cancelled")


def has_failed_legitimately(job: dict[str, Any], damage_count: int) -> bool:
    """True if the earlier data is gone: by TRUNCATE or DROP, or as pins gave their space to client writes.

    `damage_count` faults have destroyed a node's data during the job. Two can take two of three captures.
    """
    causes = ("dropped or truncated", "columns was dropped", "dropped pins because its disk was nearly full")
    return "can no longer be captured" in job["message"] and (
        damage_count > 1 or any(cause in job["message"] for cause in causes)
    )


class BackupChecker:
    def __init__(self, environment: Environment, bulk_data: BulkData) -> None:
        self._environment = environment
        self._bulk_data = bulk_data
        self._backup_count = 0
        self.has_restored_backup = False
        self._stop_requested = threading.Event()
        self.backup_lock = threading.Lock()

    def check_next_backup(self) -> None:
        """A fault can fail the command or the job. The attempt is then repeated until request_stop()."""
        while not self._try_check_backup() and not self._stop_requested.wait(RETRY_DELAY_SECONDS):
            pass

    def cancel_stop(self) -> None:
        self._stop_requested.clear()

    def request_stop(self) -> None:
        self._stop_requested.set()

    def _try_check_backup(self) -> bool:
        """Returns true if the backup has completed, and so was restored."""
        environment = self._environment
        prefix = f"location{self._backup_count // BACKUPS_PER_LOCATION}"
        location = environment.store.get_location(prefix)
        with self.backup_lock:
            start_time = time.time()
            rebuilt_count = environment.damage_count - (environment.damaged_node_name is not None)
            created = environment.try_operation("backup create", location, "--detach")
            # A command that failed can have started a job too.
            jobs = self._wait_for_jobs()
        if created is None:
            return False
        job = next(job for job in jobs if job["id"] == created["id"])
        environment.print_event(f"backup {job['id']} is {job['state']} {job['message']}")
        if job["state"] == "complete":
            self._check_restore(location, job["id"], (start_time, time.time()))
        elif not has_failed_legitimately(job, environment.damage_count - rebuilt_count):
            environment.report_violation("backup_failed", str(job))
        self._backup_count += 1
        if self._backup_count % BACKUPS_PER_LOCATION == 0:
            shutil.rmtree(environment.store.bucket_directory / prefix, ignore_errors=True)
        return bool(job["state"] == "complete")

    def _wait_for_jobs(self) -> list[dict[str, Any]]:
        jobs: list[dict[str, Any]] = []

        def have_jobs_ended() -> bool:
            status = self._environment.try_command("backup", "status")
            jobs[:] = status["backups"] if status else []
            return status is not None and all(job["state"] in END_STATES for job in jobs)

        self._environment.wait_for_progress(have_jobs_ended, "every backup has ended")
        return jobs

    def _check_restore(self, location: str, backup_id: str, backup_interval: tuple[float, float]) -> None:
        environment = self._environment
        start_time = time.time()
        directory = environment.scratch_directory / "restored"
        settings = environment.settings
        capacity_bytes = round(4 * settings.get_scale_factor()) * settings.get_capacity_bytes()
        try:
            with LocalCluster(
                directory, environment.cluster.environment, environment.cluster.binary
            ) as cluster:
                cluster.start(RESTORE_NODE_COUNT, settings.get_thread_count(), capacity_bytes)
                cluster.run(
                    "restore", location, "--backup", backup_id, timeout_seconds=PROGRESS_TIMEOUT_SECONDS
                )
                with open_driver_session(cluster.get_nodes()) as session:
                    record_full_scans(environment.history, session, backup_interval)
                self._bulk_data.verify_rows(cluster, "restore_wrong_answer")
        finally:
            for log_file in directory.glob("node*.log"):
                shutil.copy(log_file, environment.output_directory / f"restored-{log_file.name}")
        for report in cluster.find_crash_reports():
            environment.report_violation("abort", f"in the restored cluster: {report}")
        shutil.rmtree(directory)
        self.has_restored_backup = True
        environment.record_operation("restore", start_time)
        environment.print_event(f"backup {backup_id} is restored")
