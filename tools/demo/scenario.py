"""Runs the scale-out on real processes and records what happens. It judges nothing."""

import shutil
import time
from collections.abc import Callable
from pathlib import Path

from cassandra.cluster import Cluster

from tools.demo import settings
from tools.demo.bench_process import BenchProcess, Record, run_bench
from tools.demo.copy_bandwidth import measure_copy_bandwidth
from tools.demo.figures import find_relief_time
from tools.demo.fill import fill_cluster, format_tablets_option
from tools.demo.observations import Observations, find_handover_times, list_uploads
from tools.demo.processes import PeriodicThread
from tools.demo.progress import Progress
from tools.demo.settings import MEBIBYTE, Scale
from tools.support.local_cluster import CommandError, LocalCluster, wait_until
from tools.support.minio_server import MinioServer

DISK_SAMPLE_INTERVAL_SECONDS = 0.2
STATUS_INTERVAL_SECONDS = 0.5
FLUSH_INTERVAL_SECONDS = 0.25
BASELINE_SECONDS = 5
PHASE_TIMEOUT_SECONDS = 120
LOAD_PAYLOAD_FRACTION = 0.02
RESTORE_NODE_COUNT = 4
NO_CREDENTIALS_ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "",
    "AWS_SECRET_ACCESS_KEY": "",
    "AWS_SHARED_CREDENTIALS_FILE": "/dev/null",
    "AWS_CONFIG_FILE": "/dev/null",
}


class Scenario:
    """The caller ends every process, also after an exception, and then calls join_threads()."""

    def __init__(self, directory: Path, scale: Scale, progress: Progress, is_secure: bool = False) -> None:
        self._directory = directory
        self._is_secure = is_secure
        self._scale = scale
        self._progress = progress
        self._store = MinioServer(directory / "minio")
        self._location = self._store.get_location("demo")
        self._cluster = LocalCluster(directory / "cluster", self._store.get_client_environment())
        self._state = directory / "bench.state"
        self._checkpoint = directory / "bench.checkpoint"
        self._observed = Observations(scale.disk_capacity_bytes, scale.get_upload_rate())
        self._threads: list[PeriodicThread] = []
        self._load: BenchProcess | None = None
        self._status: Record = {}

    def run(self) -> Observations:
        self._start_cluster()
        self._fill_cluster()
        load = self._start_load()
        backup_id = self._start_background_work(load)
        self._scale_out()
        self._finish_background_work(backup_id)
        self._verify_cluster(load)
        self._verify_backup()
        return self._observed

    def request_thread_stop(self) -> None:
        for thread in self._threads:
            thread.request_stop()

    def join_threads(self) -> None:
        for thread in self._threads:
            thread.join()

    def _start_thread(self, function: Callable[[], object], interval_seconds: float) -> PeriodicThread:
        self._threads.append(PeriodicThread(function, interval_seconds))
        return self._threads[-1]

    def _wait_until(self, is_satisfied: Callable[[], object], description: str) -> None:
        def poll() -> object:
            for thread in self._threads:
                thread.raise_if_failed()
            if aborts := _list_exited_nodes(self._cluster):
                raise CommandError(f"P3 is violated: {aborts[0]}")
            time.sleep(DISK_SAMPLE_INTERVAL_SECONDS)
            return is_satisfied()

        wait_until(poll, description, PHASE_TIMEOUT_SECONDS)

    def _poll_status(self) -> None:
        self._status = status = self._cluster.run("status")
        if all(node["is_up"] for node in status["nodes"]):
            self._observed.live_bytes.append(
                (time.time(), sum(node["live_bytes"] for node in status["nodes"]))
            )
        used_bytes = self._observed.disk.samples[-1].used_bytes
        used_percent = {
            name: 100 * size / self._scale.disk_capacity_bytes for name, size in used_bytes.items()
        }
        windows = self._load.list_records("window") if self._load else []
        self._progress.show_cluster(status, used_percent, windows[-1] if windows else None)

    def _sample_disks(self) -> None:
        self._observed.disk.measure_nodes(self._cluster.get_nodes())

    def _start_cluster(self) -> None:
        capacity_bytes = self._scale.disk_capacity_bytes
        self._progress.print_step("Measuring the copy bandwidth of this machine")
        self._observed.copy_bandwidth = measure_copy_bandwidth(self._directory, capacity_bytes)
        self._progress.print_step(
            f"Starting MinIO, etcd and {settings.INITIAL_NODE_COUNT} nodes of {settings.SHARD_COUNT} shards"
            f" and {capacity_bytes // MEBIBYTE} MiB"
        )
        self._store.start()
        self._cluster.start(
            settings.INITIAL_NODE_COUNT, settings.SHARD_COUNT, capacity_bytes, is_secure=self._is_secure
        )
        self._sample_disks()
        self._start_thread(self._sample_disks, DISK_SAMPLE_INTERVAL_SECONDS)
        self._start_thread(self._poll_status, STATUS_INTERVAL_SECONDS)

    def _fill_cluster(self) -> None:
        self._progress.print_step(
            f"Filling the disks to {settings.MIN_FILL_PERCENT}-{settings.MAX_FILL_PERCENT}%"
        )
        self._observed.fill_percent = fill_cluster(
            self._cluster, self._scale.disk_capacity_bytes, self._state, self._scale.client_thread_count
        )

    def _start_load(self) -> BenchProcess:
        self._progress.print_step(f"Offering {self._scale.requests_per_second:,} checked requests/s")
        self._load = BenchProcess(
            self._cluster,
            state=self._state,
            checkpoint=self._checkpoint,
            keyspace=settings.KEYSPACE,
            rate=self._scale.requests_per_second,
            threads=self._scale.client_thread_count,
            payload_fraction=LOAD_PAYLOAD_FRACTION,
        )
        self._load.wait_for_records("window", BASELINE_SECONDS)
        return self._load

    def _start_background_work(self, load: BenchProcess) -> str:
        """Returns the id of the backup."""
        upload_rate, compaction_rate = self._scale.get_upload_rate(), self._scale.get_compaction_rate()
        self._progress.print_step(
            f"Starting a backup at {upload_rate / MEBIBYTE:g} MiB/s, and a major compaction and splits at"
            f" {compaction_rate / MEBIBYTE:g} MiB/s, for each node. Moves are not throttled"
        )
        self._observed.background_work_time = time.time()
        self._cluster.run("throttle", "--compaction", compaction_rate, "--upload", upload_rate)
        load.save_checkpoint()
        backup_id: str = self._cluster.run("backup", "create", self._location, "--detach")["id"]
        self._wait_until(lambda: self._get_backup_state(backup_id) != "preparing", "the snapshot is taken")
        self._cluster.run("compact", "--detach")
        self._lower_tablet_size()
        self._wait_until(lambda: self._status["splitting_tablet_count"] > 0, "tablets are splitting")
        return backup_id

    def _lower_tablet_size(self) -> None:
        """Makes the tablets of sensor_payloads split that are larger than the average."""
        live_bytes = self._observed.live_bytes[-1][1]
        mean_bytes = live_bytes // settings.REPLICATION_FACTOR // settings.PAYLOAD_TABLET_COUNT
        option = format_tablets_option(settings.PAYLOAD_TABLET_COUNT, mean_bytes // 2)
        nodes = self._cluster.get_nodes()
        with Cluster(
            [node.host for node in nodes], port=nodes[0].cql_port, **self._cluster.get_driver_options()
        ) as driver:
            driver.connect().execute(f"ALTER TABLE {settings.KEYSPACE}.sensor_payloads WITH {option}")

    def _scale_out(self) -> None:
        splitting_count = self._status["splitting_tablet_count"]
        self._progress.print_step(
            f"Adding {settings.ADDED_NODE_COUNT} nodes while {splitting_count} tablets split"
        )
        flush_thread = self._start_thread(self._flush_during_moves, FLUSH_INTERVAL_SECONDS)
        self._observed.scale_out_time = time.time()
        self._add_nodes()
        self._wait_until(lambda: find_relief_time(self._observed), "every disk is near the average")
        flush_thread.stop()

    def _add_nodes(self) -> None:
        """One node gets no S3 credentials. It adopts no pins, so the sources of its moves must uphold P6."""
        self._cluster.run("balancer", "pause")
        self._cluster.add_nodes(settings.ADDED_NODE_COUNT - 1)
        LocalCluster(self._cluster.directory, NO_CREDENTIALS_ENVIRONMENT).add_nodes(1)
        self._cluster.run("balancer", "resume")

    def _flush_during_moves(self) -> None:
        """The load alone would flush a replica only every few seconds, and a move takes far less."""
        if self._cluster.run("status")["moving_tablet_count"] > 0:
            self._cluster.run("flush")

    def _get_backup_state(self, backup_id: str) -> str:
        job = self._cluster.run("backup", "status", backup_id)
        if job["state"] == "failed":
            raise CommandError(f"the backup failed: {job['message']}")
        return str(job["state"])

    def _finish_background_work(self, backup_id: str) -> None:
        self._progress.print_step("The disks are level. Finishing the backup without a throttle")
        self._cluster.run("throttle", "--upload", 0)
        self._wait_until(lambda: self._get_backup_state(backup_id) == "complete", "the backup is complete")
        self._progress.print_step("Finishing the splits and the major compaction without a throttle")
        self._cluster.run("throttle", "--compaction", 0)
        self._wait_until(
            lambda: not any(node.get("pending_major_compaction_count") for node in self._status["nodes"]),
            "the major compaction is complete",
        )
        self._cluster.run("wait", "--timeout", PHASE_TIMEOUT_SECONDS)
        self._observed.settled_time = time.time()

    def _verify_cluster(self, load: BenchProcess) -> None:
        observed = self._observed
        observed.load = load.stop()
        observed.windows = load.list_records("window")
        self._load = None
        observed.moves = [
            move
            for move in self._cluster.run("tablet", "moves")["moves"]
            if observed.scale_out_time <= move["start_time"] <= observed.settled_time
        ]
        initial_tablet_count = settings.PAYLOAD_TABLET_COUNT + settings.POSITION_TABLET_COUNT
        observed.split_count = self._cluster.run("status")["tablet_count"] - initial_tablet_count
        self._progress.print_step(
            f"Reading back {observed.load['acknowledged_row_count']:,} acknowledged rows"
        )
        observed.verification = self._run_verification(self._cluster)
        for thread in self._threads:
            thread.stop()
        self._progress.print_step("Stopping the cluster and deleting its data")
        self._stop_cluster(self._cluster)
        log_files = {node.name: node.log_file for node in self._cluster.get_nodes()}
        observed.uploads = list_uploads(log_files, self._store.list_objects())
        observed.handover_times = find_handover_times(log_files)

    def _verify_backup(self) -> None:
        self._progress.print_step(f"Restoring the backup into a new cluster of {RESTORE_NODE_COUNT} nodes")
        cluster = LocalCluster(self._directory / "restored", self._store.get_client_environment())
        cluster.start(RESTORE_NODE_COUNT, settings.SHARD_COUNT, 3 * self._scale.disk_capacity_bytes)
        cluster.run("restore", self._location, timeout_seconds=PHASE_TIMEOUT_SECONDS)
        self._progress.print_step("Reading back the rows that were acknowledged before the backup")
        self._observed.restore_verification = self._run_verification(cluster, checkpoint=self._checkpoint)
        self._stop_cluster(cluster)

    def _run_verification(self, cluster: LocalCluster, **options: object) -> Record:
        thread_count = self._scale.client_thread_count
        return run_bench(
            cluster, "verify", state=self._state, keyspace=settings.KEYSPACE, threads=thread_count, **options
        )

    def _stop_cluster(self, cluster: LocalCluster) -> None:
        exited_nodes = _list_exited_nodes(cluster)
        cluster.stop()
        self._observed.aborts += exited_nodes + cluster.find_crash_reports()
        for node in cluster.get_nodes():
            shutil.rmtree(node.data_directory)


def _list_exited_nodes(cluster: LocalCluster) -> list[str]:
    return [f"{node.name} has exited" for node in cluster.get_nodes() if not node.is_running()]
