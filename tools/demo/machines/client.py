"""The steps of one load machine. Each has its own vehicles, and checks its own rows."""

import contextlib
import fcntl
import os
import time
from collections.abc import Iterator
from pathlib import Path

from tools.bench.model.archive import FIRST_LIVE_VEHICLE
from tools.demo import processes, settings
from tools.demo.bench_process import BenchProcess
from tools.demo.machines.archive import write_archive_state
from tools.demo.machines.plan import (
    EXPIRING_KEYSPACE,
    PEAK_KEYSPACE,
    PHASE_TIMEOUT_SECONDS,
    TIME_TO_LIVE_SECONDS,
    Plan,
)
from tools.demo.machines.records import append_records
from tools.support.local_cluster import CommandError

VEHICLE_COUNT = 100_000
LOAD_MIX = {"zipf_exponent": 0.7, "payload_fraction": 0.002, "read_fraction": 0.05}
EXPIRING_RATE_FRACTION = 0.005
VERIFY_CONCURRENCY = 256
VERIFY_RETRY_COUNT = 20  # The read-back has no rate limit, so slow machines refuse some of its reads.
PEAK_CONCURRENCY = 4096
PEAK_SECONDS = 30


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
            PEAK_KEYSPACE,
            duration=PEAK_SECONDS,
            concurrency=PEAK_CONCURRENCY,
            **(LOAD_MIX | {"read_fraction": 0}),
        ) as bench:
            bench.wait_for_summary()
        append_records(self._get_output_path("peak"), *bench.records)

    def offer_load(self) -> None:
        """Runs until a signal arrives."""
        plan = self._plan
        rate = plan.requests_per_second
        with (
            self._start_load(settings.KEYSPACE, rate=rate, **LOAD_MIX) as load,
            self._start_load(
                EXPIRING_KEYSPACE,
                rate=EXPIRING_RATE_FRACTION * rate,
                payload_fraction=0.5,
                read_fraction=0,
                threads=1,
            ) as expiring_load,
        ):
            try:
                load.wait_for_records("window", (plan.baseline_seconds + 3) // 4)
                load.save_checkpoint()
                load.list_records("checkpoint")[0]["time"] = time.time()
                raise CommandError(f"tabletdb bench exited with {load.process.wait()}")
            except processes.Terminated:
                expiring_summary = expiring_load.stop()
                load.stop()
        append_records(self._get_output_path("load"), *load.records, expiring_summary)

    def verify_rows(self) -> None:
        """Reads back what this client wrote, and its part of the archive."""
        self._verify_state("verification", settings.KEYSPACE, self._get_state_path(settings.KEYSPACE))
        self._verify_archive("verification")
        state = self._get_state_path(EXPIRING_KEYSPACE)
        time.sleep(max(0, state.stat().st_mtime + TIME_TO_LIVE_SECONDS + 1 - time.time()))
        self._verify_state("expired", EXPIRING_KEYSPACE, state)

    def verify_restored_rows(self) -> None:
        """Reads back what was acknowledged before the backup."""
        keyspace = settings.KEYSPACE
        self._verify_state(
            "restored",
            keyspace,
            self._get_state_path(keyspace),
            checkpoint=self._get_checkpoint_path(keyspace),
        )
        self._verify_archive("restored")

    def _verify_archive(self, output_name: str) -> None:
        state = self._get_state_path("archive")
        write_archive_state(self._plan, self._index, state)
        time.sleep(max(0, self._plan.expiry_time + 1 - time.time()))
        self._verify_state(output_name, settings.KEYSPACE, state)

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
            first_vehicle=FIRST_LIVE_VEHICLE + self._index * VEHICLE_COUNT,
            seed=self._index,
            **(
                {"payload_bytes": settings.PAYLOAD_BYTES, "threads": self._plan.client_thread_count} | options
            ),
        )

    def _verify_state(self, output_name: str, keyspace: str, state: Path, **options: object) -> None:
        with BenchProcess(
            self._plan,
            "verify",
            state=state,
            keyspace=keyspace,
            threads=len(os.sched_getaffinity(0)),
            concurrency=VERIFY_CONCURRENCY,
            retries=VERIFY_RETRY_COUNT,
            connections=1,
            routing=True,
            **options,
        ) as bench:
            append_records(self._get_output_path(output_name), bench.wait_for_summary(PHASE_TIMEOUT_SECONDS))
