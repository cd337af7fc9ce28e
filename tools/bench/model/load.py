"""The client load of the model. Every answer is checked."""

import logging
import math
import os
import statistics
import time
from pathlib import Path

from tools.bench.model.cluster import ModelCluster
from tools.bench.model.latency import compute_success_rate
from tools.bench.system import REPLICATION_FACTOR
from tools.bench.trial import DRIVER_TIMEOUT_SECONDS, Figures, check_answers
from tools.demo.bench_process import BenchProcess, Record, count_failed_requests
from tools.support.local_cluster import CommandError

# The ratios of the reference cluster.
WRITES_PER_SECOND_PER_CORE = 2083

PAYLOAD_BYTES = 4096
MAX_FILL_ROUND_COUNT = 8
READ_FRACTION = 0.05
LIVE_MIX: dict[str, object] = {"routing": True, "read_fraction": READ_FRACTION, "payload_fraction": 0}
REQUESTS_IN_FLIGHT_PER_CORE = 256
PEAK_SECONDS = 10
PEAK_WARMUP_SECONDS = 2


def compute_tablet_count(replica_count: int) -> int:
    return 1 << round(math.log2(replica_count / REPLICATION_FACTOR))


class ModelLoad:
    def __init__(
        self, state: Path, positions_options: str, payloads_options: str, max_retry_count: int
    ) -> None:
        self.failed_request_count = 0
        self.retried_request_count = 0
        self.table_options = (positions_options, payloads_options)
        self.state = state
        self.checkpoint = state.with_suffix(".checkpoint")
        self._client_options: dict[str, object] = {
            "state": state,
            "threads": max(1, len(os.sched_getaffinity(0)) - 1),
            "consistency": "QUORUM",
            "retries": max_retry_count,
        }
        self._data_options: dict[str, object] = {
            "seed": int(time.time()),
            "vehicles": 200_000,
            "zipf_exponent": 0.7,
            "payload_bytes": PAYLOAD_BYTES,
            "positions_options": positions_options,
            "payloads_options": payloads_options,
        }

    def start(self, cluster: ModelCluster, **options: object) -> BenchProcess:
        return self._start_bench(cluster, **(self._data_options | options))

    def finish(self, process: BenchProcess) -> Record:
        summary = check_answers(process)
        self.failed_request_count += count_failed_requests(summary)
        self.retried_request_count += summary["retry_count"]
        return summary

    def get_figures(self) -> Figures:
        return {"retried": self.retried_request_count, "failed": self.failed_request_count}

    def measure_peak(self, cluster: ModelCluster, concurrency: int, **options: object) -> float:
        """Returns the successes for each second at full load. Failures at that load are not counted."""
        with self.start(cluster, concurrency=concurrency, duration=PEAK_SECONDS, **options) as process:
            check_answers(process)
        peak = compute_success_rate(process.list_records("window")[PEAK_WARMUP_SECONDS:PEAK_SECONDS])
        logging.info("the peak is %.0f requests/s; waiting until the cluster is settled", peak)
        cluster.run("wait", "--timeout", 120)
        return peak

    def verify(self, cluster: ModelCluster, **options: object) -> Record:
        """Reads back every acknowledged row, and returns the summary."""
        logging.info("reading back the rows")
        with self._start_bench(cluster, "verify", timeout=DRIVER_TIMEOUT_SECONDS, **options) as process:
            summary = check_answers(process)
        if summary["first_failure"]:
            raise CommandError(f"the verification is incomplete: {summary['first_failure']}")
        return summary

    def fill_disks(self, cluster: ModelCluster, target_fraction: float) -> None:
        logging.info("filling the disks")
        capacity_bytes = len(cluster.nodes) * cluster.hardware.get_node_bytes()
        for _ in range(MAX_FILL_ROUND_COUNT):
            fraction = statistics.mean(
                (node["live_bytes"] + node["log_bytes"]) / node["capacity_bytes"]
                for node in cluster.run("space")["nodes"]
            )
            if fraction > target_fraction - 0.005:
                logging.info(
                    "the disks are %.1f%% full; waiting until the cluster is settled", 100 * fraction
                )
                cluster.run("wait", "--timeout", 120)
                cluster.wait_for_compactions()  # Those of the fill would raise the steady period's latency.
                logging.info("the cluster is settled")
                return
            # The estimate ignores keys and file overhead, so each round writes only a part of the remainder.
            self.write_blobs(cluster, 0.96 * (target_fraction - fraction) * capacity_bytes)
        raise CommandError(f"the disks are {fraction:.0%} full after {MAX_FILL_ROUND_COUNT} rounds of writes")

    def write_blobs(self, cluster: ModelCluster, replicated_bytes: float) -> None:
        # At QUORUM the slowest replica would be skipped, and its catch-up can take minutes.
        mix = {"read_fraction": 0, "late_fraction": 0, "payload_fraction": 1, "consistency": "ALL"}
        row_count = round(replicated_bytes / REPLICATION_FACTOR / PAYLOAD_BYTES)
        with self.start(cluster, round_robin=True, routing=True, requests=row_count, **mix) as process:
            check_answers(process)
        cluster.run("flush")

    def _start_bench(self, cluster: ModelCluster, *subcommand: str, **options: object) -> BenchProcess:
        if cluster.get_nodes() != cluster.nodes:
            options["no_discovery"] = True
        return BenchProcess(cluster, *subcommand, **(self._client_options | options))
