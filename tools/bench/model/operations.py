"""The CPU time of one operation on all rows of a table, which is written and operated on as a user would."""

import contextlib
import logging
import math
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from tools.bench.model.cluster import Hardware, ModelCluster
from tools.bench.model.faults import kill_and_restart
from tools.bench.model.load import ModelLoad
from tools.bench.model.settings import Variant
from tools.bench.model.writes import start_cluster
from tools.bench.trial import KEYSPACE, Figures, WrongAnswerError
from tools.demo.fill import format_tablets_option
from tools.support.local_cluster import CommandError, wait_until

TABLE = f"{KEYSPACE}.positions"
TIME_WINDOWS = "compaction = {'class': 'TimeWindowCompactionStrategy', 'compaction_window_unit': 'DAYS'}"
ROWS_PER_VEHICLE = 90 * 400
UNTUNED_ROW_FRACTION = 0.1  # Those rows are several times as large.
TABLETS_PER_SHARD = 8
DIFFERENCE_FRACTION = 1e-6
TIMEOUT_SECONDS = 800
WRITE_MIX: dict[str, object] = {"routing": True, "read_fraction": 0, "payload_fraction": 0}
# The options of the load generator, and the new rows of an average request. Late rows and overwrites are
# requests of one row, so these fractions give 5% of late rows, and one overwrite for five new rows.
FILL_MIXES: dict[str, tuple[dict[str, object], float]] = {
    "positions": ({"batch_rows": 100, "late_fraction": 0.84}, 16),
    "untuned": ({"untuned": True, "batch_rows": 20, "late_fraction": 0, "overwrite_fraction": 0.8}, 4),
}


def count_rows(variant: Variant) -> int:
    return round(variant.row_count * (UNTUNED_ROW_FRACTION if variant.schema == "untuned" else 1))


class FilledTable:
    def __init__(self, cluster: ModelCluster, load: ModelLoad, variant: Variant) -> None:
        self.cluster = cluster
        self.load = load
        self.row_count = 0
        self.figures: Figures = {}
        self.average_speed: float | None = None
        mix, rows_per_request = FILL_MIXES[variant.schema]
        row_count = count_rows(variant)
        logging.info("writing %d rows", row_count)
        self.write_rows(
            requests=math.ceil(row_count / rows_per_request),
            vehicles=math.ceil(row_count / ROWS_PER_VEHICLE),
            round_robin=True,
            concurrency=256,
            consistency="ALL",  # So that the replicas are equal.
            **mix,
        )
        cluster.run("flush")
        cluster.run("wait", "--timeout", TIMEOUT_SECONDS)
        cluster.wait_for_compactions()

    def write_rows(self, **options: object) -> None:
        with self.load.start(self.cluster, **WRITE_MIX, **options) as process:
            self.row_count = self.load.finish(process)["acknowledged_row_count"]

    @contextlib.contextmanager
    def measure_costs(self, live_bytes: int | None = None) -> Iterator[None]:
        """Includes the compactions that follow. Bytes count on every replica, and rows once."""
        cluster = self.cluster
        live_bytes = live_bytes or cluster.count_live_bytes()
        start_time, start_cpu_seconds = time.monotonic(), cluster.read_cpu_seconds()
        yield
        seconds = time.monotonic() - start_time
        if cluster.is_compacting():
            cluster.wait_for_compactions()
        cpu_seconds = cluster.read_cpu_seconds() - start_cpu_seconds
        self.figures |= {
            "million_rows": self.row_count / 1e6,
            "mb": live_bytes / 1e6,
            "seconds": seconds,
            "cpu_seconds": cpu_seconds,
            "mb_per_core_second": live_bytes / 1e6 / cpu_seconds,
            "million_rows_per_core_second": self.row_count / 1e6 / cpu_seconds,
        }


def split_tablets(table: FilledTable) -> None:
    cluster = table.cluster
    ranges = [tablet["range"] for tablet in cluster.run("tablet", "list", TABLE)["tablets"]]
    tablet_count = cluster.run("status")["tablet_count"] + len(ranges)
    with table.measure_costs():
        for tablet_range in ranges:
            cluster.run("tablet", "split", TABLE, tablet_range)
        wait_until(
            lambda: cluster.run("status")["tablet_count"] >= tablet_count,
            "all tablets have split",
            TIMEOUT_SECONDS,
        )


def compact_table(table: FilledTable) -> None:
    with table.measure_costs():
        table.cluster.run("compact", TABLE)


def repair_equal_replicas(table: FilledTable) -> None:
    """It is the table's first repair, so it covers all rows."""
    with table.measure_costs():
        table.figures["differing"] = table.cluster.run("repair", TABLE)["repaired_partition_count"]


def repair_difference(table: FilledTable) -> None:
    """A node misses one row in a million. The cost includes its boot and catch-up, and the first repair."""
    cluster = table.cluster
    live_bytes = cluster.count_live_bytes()
    missed_count = math.ceil(DIFFERENCE_FRACTION * table.row_count)
    with contextlib.ExitStack() as measurement:
        with kill_and_restart(cluster):
            table.write_rows(requests=missed_count, threads=1, late_fraction=0, zipf_exponent=0)
            measurement.enter_context(table.measure_costs(live_bytes))
        cluster.wait_for_nodes()
        cluster.run("wait", "--timeout", TIMEOUT_SECONDS)
        cluster.run("repair", TABLE)
    table.figures["missed_rows"] = missed_count


def compute_average(table: FilledTable) -> None:
    with table.cluster.open_session() as session, table.measure_costs():
        table.average_speed = session.execute(f"SELECT avg(speed) FROM {TABLE}").one()[0]
    table.figures["million_rows_per_second"] = table.row_count / 1e6 / table.figures["seconds"]


# By Variant.event.
OPERATIONS: dict[str, Callable[[FilledTable], None]] = {
    "split": split_tablets,
    "compaction": compact_table,
    "repair": repair_equal_replicas,
    "repair-difference": repair_difference,
    "average": compute_average,
}


def check_average(average: float, speed_sum: float, row_count: int) -> None:
    """The tolerance is twice the rounding error of a float."""
    if not math.isclose(average, speed_sum / row_count, rel_tol=2**-23):
        raise WrongAnswerError(f"avg(speed) is {average}, but the rows' mean is {speed_sum / row_count}")


def measure_operation(variant: Variant, hardware: Hardware, directory: Path) -> Figures:
    os.sched_setaffinity(0, hardware.get_client_cpus(variant.node_count))
    tablets = format_tablets_option(1 << (TABLETS_PER_SHARD * hardware.shard_count - 1).bit_length(), 2**36)
    options = tablets if variant.schema == "untuned" else f"{tablets} AND {TIME_WINDOWS}"
    load = ModelLoad(directory / "load.state", options, format_tablets_option(1), variant.retry_count)
    with start_cluster(variant, hardware, directory) as cluster:
        table = FilledTable(cluster, load, variant)
        if load.failed_request_count:
            raise CommandError(f"{load.failed_request_count} writes of the fill have failed")
        logging.info("measuring")
        OPERATIONS[variant.event](table)
        if variant.has_verification:
            summary = load.verify(cluster)
            if table.average_speed is not None:
                check_average(table.average_speed, summary["speed_sum"], summary["returned_row_count"])
    return table.figures | load.get_figures()
