"""What clients see, and how long it takes, when a node is added, killed or paused."""

import os
import signal
import statistics
import time
from collections.abc import Callable

from tools.bench.resources import NODE_COUNT
from tools.bench.throughput_cases import (
    ROWS_PER_VEHICLE,
    find_peak_rate,
    get_fixed_rate,
    get_vehicle_count,
    list_p99s,
)
from tools.bench.trial import Figures, Trial, make_host_options
from tools.demo.copy_bandwidth import measure_copy_bandwidth
from tools.support.local_cluster import wait_until

RELIEF_NODE_BYTES = 5 * 10**9
RELIEF_PAYLOAD_BYTES = 16 * 1024
STEADY_SECONDS = 8
FAULT_SECONDS = 8


def measure_event(trial: Trial, run_event: Callable[[], object], **load_options: object) -> Figures:
    """Runs the event under a load, and compares its worst second with the median second before it."""
    with trial.start_load(vehicles=get_vehicle_count(trial), **load_options) as load:
        load.wait_for_records("window", 1 + trial.scale_seconds(STEADY_SECONDS))
        wait_until(lambda: list_p99s(load.list_records("window")[1:]), "a steady window has a write")
        steady_window_count = len(load.list_records("window"))
        start_time = time.monotonic()
        run_event()
        seconds = time.monotonic() - start_time
        load.wait_for_records("window")
        trial.stop_load(load)
    windows = load.list_records("window")
    steady_p99s = list_p99s(windows[1:steady_window_count])
    steady_p99_ms = statistics.median(steady_p99s)
    worst_p99_ms = max(list_p99s(windows[steady_window_count:]))
    return {
        "seconds": seconds,
        "steady_p99_ms": steady_p99_ms,
        "steady_worst_p99_ms": max(steady_p99s),
        "worst_p99_ms": worst_p99_ms,
        "p99_ratio": worst_p99_ms / steady_p99_ms,
        # At a fixed rate, no interval without an answer is longer than the longest latency.
        "longest_gap_ms": max(window["writes"]["max_ms"] for window in windows[steady_window_count:]),
    }


def measure_scale_out(trial: Trial) -> Figures:
    trial.start_system()
    trial.fill(get_vehicle_count(trial), ROWS_PER_VEHICLE)
    rate = get_fixed_rate(trial)
    trial.warm_up(rate=rate)
    return {"row_count": trial.row_count, **measure_event(trial, trial.system.add_node, rate=rate)}


def measure_scale_out_latency(trial: Trial) -> Figures:
    system = trial.require_tabletdb()
    trial.start_system()
    system.decommission_added_nodes()
    rate = find_peak_rate(trial) / 2
    trial.fill(get_vehicle_count(trial), ROWS_PER_VEHICLE)
    return {"offered_per_second": rate, **measure_event(trial, system.add_node, rate=rate)}


def fill_payloads(trial: Trial) -> None:
    row_count = trial.scale_count(RELIEF_NODE_BYTES / RELIEF_PAYLOAD_BYTES)
    trial.measure_flushed_load(
        vehicles=max(8, row_count // 20),
        requests=row_count,
        payload_fraction=1,
        payload_bytes=RELIEF_PAYLOAD_BYTES,
        concurrency=128,
    )


def measure_relief(trial: Trial) -> Figures:
    """The floor is the time to copy the new node's share of the data at the measured bandwidth."""
    system = trial.require_tabletdb()
    moved_bytes = trial.scale_count(RELIEF_NODE_BYTES * NODE_COUNT / (NODE_COUNT + 1))
    copy_bandwidth = measure_copy_bandwidth(system.directory, moved_bytes)
    trial.start_system()
    fill_payloads(trial)
    floor_seconds = system.measure_table_bytes(trial.keyspace) / (NODE_COUNT + 1) / copy_bandwidth
    figures = measure_event(trial, system.add_node, rate=get_fixed_rate(trial))
    return {**figures, "floor_seconds": floor_seconds, "floor_ratio": figures["seconds"] / floor_seconds}


def measure_rebuild(trial: Trial) -> Figures:
    """Removes the fourth node of a cluster with the data of measure_relief()."""
    system = trial.require_tabletdb()
    trial.start_system()
    fill_payloads(trial)
    system.add_node()
    *survivors, failed_node = system.get_nodes()
    return measure_event(
        trial,
        lambda: system.remove_node(failed_node),
        rate=get_fixed_rate(trial),
        **make_host_options(survivors),
    )


def measure_fault(trial: Trial, signal_number: signal.Signals) -> Figures:
    """The clients use the two other nodes as coordinators."""
    system = trial.require_tabletdb()
    trial.start_system()
    rate = find_peak_rate(trial) / 2
    trial.warm_up(vehicles=get_vehicle_count(trial), concurrency=system.peak_concurrency)
    *survivors, failed_node = system.get_nodes()

    def inject_fault() -> None:
        os.kill(failed_node.pid, signal_number)
        time.sleep(trial.scale_seconds(FAULT_SECONDS))

    figures = measure_event(trial, inject_fault, rate=rate, **make_host_options(survivors))
    system.cluster.kill_nodes(failed_node.name)  # The verification connects to every running node.
    del figures["seconds"]
    return {"offered_per_second": rate, **figures}


def measure_kill(trial: Trial) -> Figures:
    return measure_fault(trial, signal.SIGKILL)


def measure_pause(trial: Trial) -> Figures:
    return measure_fault(trial, signal.SIGSTOP)
