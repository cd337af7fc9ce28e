"""The data that `tabletdb bench` writes before the faults, and reads during and after them."""

import shutil
from collections.abc import Sequence

from tools.demo import settings as demo_settings
from tools.demo.bench_process import BenchProcess, Record, count_failed_requests, run_bench
from tools.demo.fill import fill_cluster
from tools.faults.environment import Environment
from tools.support.local_cluster import LocalCluster

KEYSPACE = demo_settings.KEYSPACE
# One large step can overshoot on a node before the balancer has evened out the tablets.
FILL_STEP_PERCENTS = (60, 80, 87, 90)
WRONG_ANSWER_COUNTS = ("stale_read_count", "missing_row_count", "invalid_row_count")


class BulkData:
    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._state = environment.scratch_directory / "bench.state"
        self._thread_count = environment.settings.get_thread_count()

    def fill_disks(self, step_percents: Sequence[int] = FILL_STEP_PERCENTS) -> None:
        environment = self._environment
        capacity_bytes = environment.settings.get_capacity_bytes()
        for min_percent in step_percents:
            percent = fill_cluster(
                environment.cluster, capacity_bytes, self._state, self._thread_count, min_percent
            )
        environment.print_event(f"the disks are {percent:.1f}% full")

    def start_reader(self) -> BenchProcess:
        return BenchProcess(
            self._environment.cluster,
            state=shutil.copy(self._state, self._state.with_name("reader.state")),
            keyspace=KEYSPACE,
            rate=max(1, int(self._environment.settings.rate / 4)),
            threads=1,
            read_fraction=1,
            payload_fraction=0.5,
            allow_failures=True,
        )

    def check_answers(self, summary: Record, kind: str) -> None:
        if any(summary[name] for name in WRONG_ANSWER_COUNTS) or summary["returned_row_count"] == 0:
            self._environment.report_violation(kind, str(summary))

    def verify_rows(self, cluster: LocalCluster, kind: str) -> None:
        """Reads every row. Requires that no fault is injected into `cluster`."""
        summary = run_bench(
            cluster, "verify", state=self._state, keyspace=KEYSPACE, threads=self._thread_count
        )
        self.check_answers(summary, kind)
        if count_failed_requests(summary):
            self._environment.report_violation("failed_request", f"bench verify: {summary['first_failure']}")
