"""Workloads and operations other than the reference, each at two sizes a factor of ten apart.

A figure NAME.small or NAME.large is a cost for each unit of work. NAME.growth is their quotient, which
exceeds 1 if the cost grows faster than the work.
"""

import contextlib
import itertools
import time
from collections.abc import Callable
from functools import partial

from cassandra.concurrent import execute_concurrent_with_args

from tools.bench.tabletdb_system import TabletdbSystem
from tools.bench.throughput_cases import MEBIBYTE, PARTITION_ROWS, READ_CONCURRENCY
from tools.bench.trial import Figures, Trial, WrongAnswerError

SMALL_FRACTION = 0.1
MAX_VARIANT_WARMUP_SECONDS = 12
SMALL_SHARD_MEMORY_MIB = 32
BLOB_OPTIONS = {"payload_fraction": 1}
# The number of requests at the large size, and the options that differ from the reference profile.
Variants = dict[str, tuple[int, dict[str, object]]]
WRITE_VARIANTS: Variants = {
    "reference": (1_000_000, {}),
    "zipf": (1_000_000, {"no_round_robin": True, "zipf_exponent": 0.99}),
    "hot_key": (500_000, {"vehicles": 1, "rows_per_partition": 86_400, "concurrency": 256}),
    "no_routing": (1_000_000, {"no_routing": True}),
    "late_data": (1_000_000, {"late_fraction": 0.5}),
    "overwrites": (1_000_000, {"overwrite_fraction": 0.8}),
    "full_precision": (1_000_000, {"full_precision": True}),
}
LARGE_WRITE_VARIANTS: Variants = {
    "batches_of_100": (30_000, {"batch_rows": 100, "concurrency": 64}),
    "blobs_of_1_kib": (500_000, {**BLOB_OPTIONS, "payload_bytes": 1024}),
    "blobs_of_1_mib": (1000, {**BLOB_OPTIONS, "payload_bytes": MEBIBYTE, "concurrency": 16}),
}


def measure_sizes(trial: Trial, measure: Callable[[float], Figures], warms_up: bool = True) -> Figures:
    """Calls `measure` with the fraction of the large size, each time on a new keyspace."""

    def measure_size(fraction: float) -> Figures:
        trial.use_new_keyspace()
        return measure(fraction)

    if warms_up:
        trial.repeat_until_compiled(partial(measure_size, SMALL_FRACTION), MAX_VARIANT_WARMUP_SECONDS)
    small, large = measure_size(SMALL_FRACTION), measure_size(1)
    return {
        f"{name}.{suffix}": value
        for name in small
        for suffix, value in (
            ("small", small[name]),
            ("large", large[name]),
            ("growth", large[name] / small[name]),
        )
    }


def fill_positions(trial: Trial, unscaled_row_count: float) -> int:
    trial.fill(trial.scale_count(unscaled_row_count / PARTITION_ROWS, minimum=8), PARTITION_ROWS)
    return trial.row_count


def measure_seconds(run_operation: Callable[[], object]) -> float:
    start_time = time.monotonic()
    run_operation()
    return time.monotonic() - start_time


def start_warm_system(trial: Trial) -> None:
    trial.start_system()
    trial.warm_up(vehicles=1000, read_fraction=0.3, payload_fraction=0.1, concurrency=256)


def measure_variants(trial: Trial, variants: Variants) -> Figures:
    def measure_variant(name: str, fraction: float) -> Figures:
        request_count, options = variants[name]
        request_count = trial.scale_count(request_count * fraction, minimum=8)
        # The schema is created by a load of its own, which is not measured.
        options = {"vehicles": max(8, request_count // 40), **options}
        trial.measure_load(requests=8, **options)
        writes = trial.measure_flushed_load(requests=request_count, **options)
        trial.verify(concurrency=8 if name == "blobs_of_1_mib" else 64)
        return {
            f"{name}.cpu_us": writes.compute_cpu_microseconds(),
            f"{name}.wall_us": 1e6 / writes.compute_rate(),
        }

    start_warm_system(trial)
    figures: Figures = {}
    for name in variants:
        figures |= measure_sizes(trial, partial(measure_variant, name))
    return figures


def measure_write_variants(trial: Trial) -> Figures:
    return measure_variants(trial, WRITE_VARIANTS)


def measure_large_writes(trial: Trial) -> Figures:
    return measure_variants(trial, LARGE_WRITE_VARIANTS)


def measure_scan(trial: Trial, fraction: float) -> Figures:
    row_count = fill_positions(trial, 2_000_000 * fraction)
    with trial.create_driver() as driver:
        session = driver.connect(trial.keyspace)
        start_cpu_seconds = trial.system.read_cpu_seconds()
        keys = [(row.vehicle_id, row.ts) for row in session.execute("SELECT * FROM positions")]
        cpu_seconds = trial.system.read_cpu_seconds() - start_cpu_seconds
    if not len(keys) == len(set(keys)) == row_count:
        raise WrongAnswerError(f"a scan of {row_count} rows returned {len(keys)}, {len(set(keys))} distinct")
    return {"scan.cpu_us_per_row": 1e6 * cpu_seconds / row_count}


def measure_collections(trial: Trial, fraction: float) -> Figures:
    """Adds elements to the maps of 20 rows, 10 in each statement, and reads the rows."""
    keys = range(20)
    element_count = 10 * trial.scale_count(1000 * fraction)
    trial.measure_load(vehicles=8, requests=8)
    with trial.create_driver() as driver:
        session = driver.connect(trial.keyspace)
        session.execute("CREATE TABLE tags (id int PRIMARY KEY, labels map<int, text>)")
        update = session.prepare("UPDATE tags SET labels = labels + ? WHERE id = ?")
        select = session.prepare("SELECT labels FROM tags WHERE id = ?")
        updates = [
            ({index: f"{key}-{index}" for index in range(first, first + 10)}, key)
            for first in range(0, element_count, 10)
            for key in keys
        ]
        cpu_seconds = [trial.system.read_cpu_seconds()]
        execute_concurrent_with_args(session, update, updates)
        cpu_seconds.append(trial.system.read_cpu_seconds())
        results = execute_concurrent_with_args(session, select, [(key,) for key in keys])
        cpu_seconds.append(trial.system.read_cpu_seconds())
        for key, (_, rows) in zip(keys, results, strict=True):
            if dict(rows.one().labels) != {index: f"{key}-{index}" for index in range(element_count)}:
                raise WrongAnswerError(
                    f"the map with id={key} differs from its {element_count} written elements"
                )
    return {
        f"collections.{name}_cpu_us_per_element": 1e6 * (end - start) / len(keys) / element_count
        for name, (start, end) in zip(("write", "read"), itertools.pairwise(cpu_seconds), strict=True)
    }


def measure_queries(trial: Trial) -> Figures:
    """Uses the Python driver, so only the servers' CPU time is meaningful."""
    start_warm_system(trial)
    return measure_sizes(trial, partial(measure_scan, trial)) | measure_sizes(
        trial, partial(measure_collections, trial)
    )


def measure_large_data(trial: Trial) -> Figures:
    """At scale 1, a tabletdb node stores once and then ten times the memory of its shards."""

    def measure(fraction: float) -> Figures:
        row_count = trial.scale_count(10 * 2 * SMALL_SHARD_MEMORY_MIB * 1024 * fraction, minimum=80)
        vehicle_count = row_count // 10
        writes = trial.measure_flushed_load(
            vehicles=vehicle_count, requests=row_count, concurrency=256, **BLOB_OPTIONS
        )
        trial.system.drop_caches()
        reads = trial.measure_load(
            requests=vehicle_count,
            read_fraction=1,
            history_fraction=0,
            concurrency=READ_CONCURRENCY,
            **BLOB_OPTIONS,
        )
        trial.verify()
        return {
            "write_cpu_us": writes.compute_cpu_microseconds(),
            "read_cpu_us": reads.compute_cpu_microseconds(),
        }

    if isinstance(trial.system, TabletdbSystem):
        trial.system.shard_memory = f"{SMALL_SHARD_MEMORY_MIB}MiB"
    start_warm_system(trial)
    return measure_sizes(trial, measure)


def measure_backup(trial: Trial, system: TabletdbSystem) -> Figures:
    location = system.object_store.get_location(trial.keyspace)
    backup_seconds = measure_seconds(lambda: system.run("backup", "create", location))
    trial.drop_keyspace()
    restore_seconds = measure_seconds(lambda: system.run("restore", location))
    return {"backup": backup_seconds, "restore": restore_seconds}


def measure_operations(trial: Trial) -> Figures:
    """Seconds for each million rows. A restart replays a log of a fortieth of the rows."""
    system = trial.system

    def measure(fraction: float) -> Figures:
        row_count = fill_positions(trial, 10_000_000 * fraction)
        seconds = measure_backup(trial, system) if isinstance(system, TabletdbSystem) else {}
        seconds["repair"] = measure_seconds(lambda: system.repair(trial.keyspace))
        trial.measure_load(requests=row_count // 40)
        failed_node = system.list_running_nodes()[-1]
        seconds["restart"] = measure_seconds(lambda: system.restart_node(failed_node))
        system.add_node()
        failed_node = system.list_running_nodes()[-1]
        seconds["rebuild"] = measure_seconds(lambda: system.remove_node(failed_node))
        trial.verify()
        return {
            f"{name}.seconds_per_million_rows": 1e6 * value / row_count for name, value in seconds.items()
        }

    with system.object_store if isinstance(system, TabletdbSystem) else contextlib.nullcontext():
        start_warm_system(trial)
        return measure_sizes(trial, measure, warms_up=False)
