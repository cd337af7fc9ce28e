"""One run of a group of cases on a new cluster: starts the load generator, and checks what it reports."""

import sys
import time
from collections.abc import Callable
from dataclasses import dataclass

from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ConsistencyLevel, ExecutionProfile

from tools.bench.system import OPERATION_TIMEOUT_SECONDS, System
from tools.bench.tabletdb_system import TabletdbSystem
from tools.demo.bench_process import BenchProcess, Record, count_failed_requests
from tools.support.local_cluster import CommandError, Node

Figures = dict[str, float]

KEYSPACE = "fleet"
MAX_CLIENT_THREAD_COUNT = 4
FILL_BATCH_ROWS = 100
FILL_CONCURRENCY = 64
MIN_FILL_FRACTION = 0.99
DRIVER_TIMEOUT_SECONDS = 120
MAX_WARMUP_SECONDS = 90
MAX_WARM_COMPILER_CPUS = 0.3  # Of all nodes.


class WrongAnswerError(Exception):
    """The database has returned a wrong row, or has lost an acknowledged one."""


class UnsupportedError(Exception):
    """The case does not apply to this system."""


@dataclass(frozen=True)
class Settings:
    scale: float  # Multiplies row counts and durations.
    peak_seconds: float
    load_options: dict[str, str]  # They override those of every load.


def make_host_options(coordinators: list[Node]) -> dict[str, object]:
    return {"hosts": ",".join(node.host for node in coordinators), "no_discovery": True}


def check_answers(load: BenchProcess) -> Record:
    """Waits for the summary, and raises an error after a wrong answer."""
    summary = load.wait_for_summary(OPERATION_TIMEOUT_SECONDS)
    if summary["first_wrong_answer"]:
        raise WrongAnswerError(summary["first_wrong_answer"])
    if summary["first_failure"]:
        print(f"a request has failed: {summary['first_failure']}", file=sys.stderr)
    return summary


@dataclass(frozen=True)
class Measurement:
    summary: Record
    cpu_seconds: float  # Of all nodes.

    def count_successes(self) -> int:
        request_count: int = self.summary["writes"]["count"] + self.summary["reads"]["count"]
        return request_count - count_failed_requests(self.summary)

    def compute_rate(self) -> float:
        return self.count_successes() / float(self.summary["duration_seconds"])

    def compute_cpu_microseconds(self) -> float:
        """For each successful request."""
        return 1e6 * self.cpu_seconds / self.count_successes()


class Trial:
    """Every load uses the reference profile and `keyspace`; keyword options override those of the profile."""

    def __init__(self, system: System, settings: Settings, peak_rate: float | None) -> None:
        self.system = system
        self.settings = settings
        self.peak_rate = peak_rate  # Writes/s, if this trial or an earlier one has measured it.
        self.keyspace = KEYSPACE
        self.row_count = 0  # Acknowledged in `keyspace`.
        self.has_unverified_writes = False
        self.failed_request_count = 0
        self._keyspace_count = 0
        self._is_started = False

    def start_system(self) -> None:
        """Does nothing if an earlier case has started it."""
        if not self._is_started:
            self.system.start()
            self._is_started = True

    def scale_count(self, count: float, minimum: int = 1) -> int:
        return max(minimum, round(count * self.settings.scale))

    def scale_seconds(self, seconds: float) -> int:
        return self.scale_count(seconds, minimum=2)

    def require_tabletdb(self) -> TabletdbSystem:
        if not isinstance(self.system, TabletdbSystem):
            raise UnsupportedError
        return self.system

    def start_load(self, **options: object) -> BenchProcess:
        table_options = self.system.table_options
        defaults: dict[str, object] = {"positions_options": table_options, "payloads_options": table_options}
        return self._start_bench(**(defaults | options | self.settings.load_options))

    def finish_load(self, load: BenchProcess) -> Record:
        """Waits for the summary. Counts failed requests, and raises an error after a wrong answer."""
        summary = check_answers(load)
        self.failed_request_count += count_failed_requests(summary)
        self.row_count = summary["acknowledged_row_count"]
        self.has_unverified_writes |= summary["writes"]["count"] > 0
        return summary

    def stop_load(self, load: BenchProcess) -> Record:
        load.process.terminate()
        return self.finish_load(load)

    def measure_load(self, **options: object) -> Measurement:
        """Requires the option duration or requests."""
        start_cpu_seconds = self.system.read_cpu_seconds()
        with self.start_load(**options) as load:
            summary = self.finish_load(load)
        measurement = Measurement(summary, self.system.read_cpu_seconds() - start_cpu_seconds)
        if measurement.count_successes() == 0:
            raise CommandError(f"every request has failed: {summary['first_failure']}")
        return measurement

    def measure_flushed_load(self, **options: object) -> Measurement:
        """The CPU time includes a flush after the load, and the compactions that follow."""
        start_cpu_seconds = self.system.read_cpu_seconds()
        summary = self.measure_load(**options).summary
        self.system.flush()
        return Measurement(summary, self.system.read_cpu_seconds() - start_cpu_seconds)

    def warm_up(self, **options: object) -> None:
        seconds = self.system.warmup_seconds * min(1, max(self.settings.scale, 0.3))
        self.repeat_until_compiled(lambda: self.measure_load(duration=seconds, **options), MAX_WARMUP_SECONDS)

    def repeat_until_compiled(self, run_load: Callable[[], object], max_seconds: float) -> None:
        """Runs the load until the JIT compilers are nearly idle. Its failed requests are not counted."""
        failed_request_count = self.failed_request_count
        deadline = time.monotonic() + max_seconds * min(1, 3 * self.settings.scale)
        with self.system.use_all_cpus():
            while True:
                start_time = time.monotonic()
                start_seconds = self.system.read_compilation_seconds()
                run_load()
                compilation_seconds = self.system.read_compilation_seconds() - start_seconds
                now = time.monotonic()
                if compilation_seconds <= MAX_WARM_COMPILER_CPUS * (now - start_time) or now > deadline:
                    break
        self.failed_request_count = failed_request_count

    def fill(self, vehicle_count: int, rows_per_vehicle: int, **options: object) -> None:
        """Writes the positions that `keyspace` still lacks in batches, and flushes them."""
        row_count = vehicle_count * rows_per_vehicle
        with self.system.use_all_cpus():
            # A batch ends with its partition, so one load can write too few rows.
            while self.row_count < MIN_FILL_FRACTION * row_count:
                self.measure_load(
                    vehicles=vehicle_count,
                    requests=max(MAX_CLIENT_THREAD_COUNT, (row_count - self.row_count) // FILL_BATCH_ROWS),
                    batch_rows=FILL_BATCH_ROWS,
                    concurrency=FILL_CONCURRENCY,
                    **options,
                )
            self.system.flush()

    def verify(self, **options: object) -> None:
        """Reads back every row that was written."""
        options |= make_host_options(self.system.list_running_nodes())
        with (
            self.system.use_all_cpus(),
            self._start_bench("verify", timeout=DRIVER_TIMEOUT_SECONDS, **options) as verification,
        ):
            summary = self.finish_load(verification)
        if summary["first_failure"]:
            raise CommandError(f"the verification is incomplete: {summary['first_failure']}")
        self.has_unverified_writes = False

    def create_driver(self) -> Cluster:
        nodes = self.system.get_nodes()
        profile = ExecutionProfile(
            consistency_level=ConsistencyLevel.QUORUM, request_timeout=DRIVER_TIMEOUT_SECONDS
        )
        return Cluster(
            [node.host for node in nodes],
            port=nodes[0].cql_port,
            execution_profiles={EXEC_PROFILE_DEFAULT: profile},
            connect_timeout=DRIVER_TIMEOUT_SECONDS,
            control_connection_timeout=DRIVER_TIMEOUT_SECONDS,
            **self.system.get_driver_options(),
        )

    def use_new_keyspace(self) -> None:
        """Verifies and drops the current one, if it has rows."""
        if self.has_unverified_writes:
            self.verify()
        if self.row_count:
            self.drop_keyspace()
        self._keyspace_count += 1
        self.keyspace = f"{KEYSPACE}{self._keyspace_count}"
        self.row_count = 0

    def drop_keyspace(self) -> None:
        with self.create_driver() as driver:
            driver.connect().execute(f"DROP KEYSPACE {self.keyspace}")

    def _start_bench(self, *subcommand: str, **options: object) -> BenchProcess:
        defaults: dict[str, object] = {
            "profile": "reference",
            "hosts": make_host_options(self.system.list_running_nodes())["hosts"],
            "keyspace": self.keyspace,
            "state": self.system.directory / f"{self.keyspace}.state",
            "threads": min(MAX_CLIENT_THREAD_COUNT, len(self.system.layout.get_client_cpus())),
        }
        return BenchProcess(self.system, *subcommand, **(defaults | self.system.get_load_options() | options))
