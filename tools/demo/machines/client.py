"""The steps of one load machine. Each has its own vehicles, and checks its own rows."""

import contextlib
import fcntl
import statistics
import time
from collections.abc import Iterator
from pathlib import Path

from tools.demo import processes, settings
from tools.demo.bench_process import BenchProcess
from tools.demo.machines.plan import (
    ARCHIVE_KEYSPACE,
    EXPIRING_KEYSPACE,
    PHASE_TIMEOUT_SECONDS,
    TIME_TO_LIVE_SECONDS,
    Plan,
)
from tools.demo.machines.records import append_records
from tools.support.local_cluster import CommandError

VEHICLE_COUNT = 100_000
ARCHIVE_PAYLOAD_BYTES = 32 * 1024
FILL_POLL_INTERVAL_SECONDS = 0.5
LOAD_MIX = {"zipf_exponent": 0.7, "payload_fraction": 0.002, "read_fraction": 0.05}
EXPIRING_RATE_FRACTION = 0.005
ARCHIVE_RATE_FRACTION = 0.0004
VERIFY_CONCURRENCY = 256
ARCHIVE_VERIFY_CONCURRENCY = 64  # Its large rows fill the links sooner.
PEAK_CONCURRENCY = 4096
PEAK_SECONDS = 30
PERMANENT_KEYSPACES = (settings.KEYSPACE, ARCHIVE_KEYSPACE)


@contextlib.contextmanager
def lock_client_state(state_directory: Path, client_index: int) -> Iterator[None]:
    """A step saves its state files at its end, so a concurrent step would not know its rows."""
    state_directory.mkdir(parents=True, exist_ok=True)
    with (state_directory / f"client-{client_index}.lock").open("w") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise CommandError(
                f"another step with --client-index {client_index} is still using {state_directory}"
            ) from error
        yield


class Client:
    def __init__(self, plan: Plan, index: int, state_directory: Path, output_directory: Path) -> None:
        self._plan = plan
        self._index = index
        self._state_directory = state_directory
        self._output_directory = output_directory

    def offer_peak_load(self) -> None:
        with self._start_load(
            settings.KEYSPACE,
            duration=PEAK_SECONDS,
            concurrency=PEAK_CONCURRENCY,
            **(LOAD_MIX | {"read_fraction": 0}),
        ) as bench:
            bench.wait_for_summary()
        append_records(self._get_output_path("peak"), *bench.records)

    def fill_disks(self) -> None:
        plan = self._plan
        self._fill_keyspace(
            settings.KEYSPACE, plan.backup_fill_percent, payload_fraction=0.5, concurrency=1024
        )
        # The last points are filled slowly, so that a late measurement overshoots little.
        for percent, concurrency in ((plan.fill_percent - 7, 80), (plan.fill_percent, 4)):
            self._fill_keyspace(
                ARCHIVE_KEYSPACE,
                percent,
                payload_fraction=1,
                payload_bytes=ARCHIVE_PAYLOAD_BYTES,
                concurrency=concurrency,
            )

    def offer_load(self) -> None:
        """Runs until a signal arrives."""
        plan = self._plan
        rate = plan.requests_per_second
        with (
            self._start_load(settings.KEYSPACE, rate=rate, **LOAD_MIX) as load,
            self._start_load(
                ARCHIVE_KEYSPACE,
                rate=ARCHIVE_RATE_FRACTION * rate,
                payload_fraction=0.5,
                history_fraction=0,
                threads=1,
            ) as archive_load,
            self._start_load(
                EXPIRING_KEYSPACE,
                rate=EXPIRING_RATE_FRACTION * rate,
                payload_fraction=0.5,
                read_fraction=0,
                threads=1,
            ) as expiring_load,
        ):
            try:
                for bench in (load, archive_load):
                    bench.wait_for_records("window", (plan.baseline_seconds + 3) // 4)
                    bench.save_checkpoint()
                    bench.list_records("checkpoint")[0]["time"] = time.time()
                raise CommandError(f"tabletdb bench exited with {load.process.wait()}")
            except processes.Terminated:
                summaries = [bench.stop() for bench in (expiring_load, archive_load)]
                load.stop()
        append_records(self._get_output_path("load"), *load.records, *summaries)

    def verify_rows(self) -> None:
        """Reads back what this client wrote in the steps that it ran."""
        for keyspace in PERMANENT_KEYSPACES:
            self._verify_keyspace("verification", keyspace)
        if (state := self._get_state_path(EXPIRING_KEYSPACE)).exists():
            time.sleep(max(0, state.stat().st_mtime + TIME_TO_LIVE_SECONDS + 1 - time.time()))
            self._verify_keyspace("expired", EXPIRING_KEYSPACE)

    def verify_restored_rows(self) -> None:
        """Reads back what was acknowledged before the backup."""
        for keyspace in PERMANENT_KEYSPACES:
            checkpoint = self._get_checkpoint_path(keyspace)
            self._verify_keyspace(
                "restored", keyspace, **({"checkpoint": checkpoint} if checkpoint.exists() else {})
            )

    def _get_checkpoint_path(self, keyspace: str) -> Path:
        return self._get_state_path(f"{keyspace}-checkpoint")

    def _get_state_path(self, name: str) -> Path:
        return self._state_directory / f"{name}-{self._index}.state"

    def _get_output_path(self, name: str) -> Path:
        return self._output_directory / f"{name}-{self._index}.jsonl"

    def _start_load(self, keyspace: str, **options: object) -> BenchProcess:
        if self._plan.faulted_hosts:
            hosts = self._plan.list_healthy_hosts() + self._plan.added_hosts
            options |= {"hosts": ",".join(hosts), "no_discovery": True}
        return BenchProcess(
            self._plan,
            keyspace=keyspace,
            state=self._get_state_path(keyspace),
            checkpoint=self._get_checkpoint_path(keyspace),
            routing=True,
            connections=1,
            existing_tables=True,
            vehicles=VEHICLE_COUNT,
            first_vehicle=self._index * VEHICLE_COUNT,
            seed=self._index,
            **(
                {"payload_bytes": settings.PAYLOAD_BYTES, "threads": self._plan.client_thread_count} | options
            ),
        )

    def _fill_keyspace(self, keyspace: str, percent: float, **options: object) -> None:
        """The fill has no rate limit, so slow machines can time out. The report counts those writes."""
        if self._measure_fill_percent() >= percent:
            return
        with self._start_load(
            keyspace, read_fraction=0, late_fraction=0, round_robin=True, **options
        ) as bench:
            bench.wait_for_records("window")
            while bench.process.poll() is None and self._measure_fill_percent() < percent:
                time.sleep(FILL_POLL_INTERVAL_SECONDS)
            summary = bench.stop()
        append_records(self._get_output_path("fill"), summary)

    def _measure_fill_percent(self) -> float:
        """Of the median node, without the working space of compactions."""
        nodes = self._plan.retry_command("space", timeout_seconds=2)["nodes"]
        return float(
            statistics.median(
                100 * (node["live_bytes"] + node["log_bytes"]) / node["capacity_bytes"] for node in nodes
            )
        )

    def _verify_keyspace(self, output_name: str, keyspace: str, **options: object) -> None:
        with BenchProcess(
            self._plan,
            "verify",
            state=self._get_state_path(keyspace),
            keyspace=keyspace,
            threads=self._plan.client_thread_count,
            concurrency=ARCHIVE_VERIFY_CONCURRENCY if keyspace == ARCHIVE_KEYSPACE else VERIFY_CONCURRENCY,
            routing=True,
            **options,
        ) as bench:
            append_records(self._get_output_path(output_name), bench.wait_for_summary(PHASE_TIMEOUT_SECONDS))
