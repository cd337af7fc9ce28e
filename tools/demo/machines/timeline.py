"""Formats where the time of a scale-out went, as Markdown tables."""

import bisect
import itertools
import math
import statistics
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import astuple, fields
from pathlib import Path

from tools.demo.machines.activity import STATES, Machine, Utilization
from tools.demo.machines.merge import load_observations
from tools.demo.machines.plan import Plan
from tools.demo.machines.records import load_records
from tools.demo.machines.relief import Relief, measure_relief
from tools.demo.observations import Observations

TAIL_START_FRACTION = 0.9
MOVED_FRACTION = 0.95


def format_timeline(plan: Plan, directory: Path) -> str:
    observed, samples = load_observations(plan, directory)
    relief = measure_relief(plan, observed)
    machines = {
        host: Machine(
            host_samples,
            load_records(directory, f"metrics-{host}.jsonl"),
            [move for move in observed.moves if host in (move["source"], move["destination"])],
            plan.link_bytes_per_second,
        )
        for host, host_samples in samples.items()
    }
    ratio = relief.seconds / relief.floor_seconds
    return "\n\n".join(
        [
            f"Relief: {relief.seconds:.1f} s, {ratio:.2f} times the floor of {relief.floor_seconds:.1f} s.",
            _format_phases(plan, observed, relief, machines),
            _format_requests(directory, observed, relief),
            _format_activity(plan, observed, relief, machines),
            _format_tail(plan, observed, relief, machines),
        ]
    )


def find_quantile(values: Iterable[float], fraction: float) -> float:
    """The least value that this fraction of the values does not exceed."""
    ordered = sorted(values)
    return ordered[math.ceil(fraction * len(ordered)) - 1]


def _format_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    return "\n".join(f"| {' | '.join(row)} |" for row in (header, ["---"] * len(header), *rows))


def _find_moved_time(machine: Machine) -> float:
    """When MOVED_FRACTION of its bytes had moved. Small moves that balance requests can follow much later."""
    moves = sorted(
        (move for move in machine.moves if move["stage"] == "done"), key=lambda move: move["end_time"]
    )
    moved_bytes = list(itertools.accumulate(move["total_bytes"] for move in moves))
    return float(moves[bisect.bisect_left(moved_bytes, MOVED_FRACTION * moved_bytes[-1])]["end_time"])


def _find_tail_start_time(plan: Plan, observed: Observations, relief: Relief) -> float:
    seconds = (relief.node_seconds[host] for host in plan.initial_hosts)
    return min(observed.scale_out_time + find_quantile(seconds, TAIL_START_FRACTION), observed.settled_time)


def _format_phases(plan: Plan, observed: Observations, relief: Relief, machines: dict[str, Machine]) -> str:
    start_time = observed.scale_out_time
    added = [machines[host] for host in plan.added_hosts]
    uploads = sorted(observed.uploads, key=lambda upload: upload.end_time)
    phases = {
        "New node: process started": [machine.samples[0]["time"] for machine in added],
        "New node: answers": [machine.metrics[0]["time"] for machine in added],
        "New node: first move": [min(move["start_time"] for move in machine.moves) for machine in added],
        "New node: filled": [start_time + relief.node_seconds[host] for host in plan.added_hosts],
        "Initial node: relief": [start_time + relief.node_seconds[host] for host in plan.initial_hosts],
        "Initial node: moved": [_find_moved_time(machines[host]) for host in plan.initial_hosts],
        "Any node: last upload": list({upload.node: upload.end_time for upload in uploads}.values()),
    }
    rows = []
    for name, times in phases.items():
        half, most, last = (find_quantile(times, part) - start_time for part in (0.5, TAIL_START_FRACTION, 1))
        rows.append([name, *(f"{seconds:.1f}" for seconds in (half, most, last, last - most))])
    return _format_table(["Phase, in seconds", "Half", "90%", "Last", "Tail"], rows)


def _format_requests(directory: Path, observed: Observations, relief: Relief) -> str:
    clients = [
        [record for record in load_records(path.parent, path.name) if record["type"] == "window"]
        for path in directory.rglob("load-*.jsonl")
    ]
    periods = {
        "Before": (max(windows[0]["end_time"] for windows in clients), observed.scale_out_time),
        "During": (observed.scale_out_time, observed.scale_out_time + relief.seconds),
    }
    rows = []
    for (name, (start_time, end_time)), kind in itertools.product(periods.items(), ("writes", "reads")):
        windows = [
            window[kind]
            for window in itertools.chain(*clients)
            if start_time < window["end_time"] <= end_time
        ]
        figures = [
            len(clients) * statistics.fmean(window["count"] for window in windows),
            *(statistics.median(window[key] for window in windows) for key in ("p50_ms", "p99_ms")),
            max(window["p99_ms"] for window in windows),
            sum(window["failed_count"] for window in windows),
        ]
        rows.append([f"{name}: {kind}", *(f"{figure:,.0f}" for figure in figures)])
    header = ["Requests, in a client's median second", "Per second", "p50, ms", "p99, ms"]
    return _format_table([*header, "Worst p99, ms", "Failed"], rows)


def _format_activity(plan: Plan, observed: Observations, relief: Relief, machines: dict[str, Machine]) -> str:
    period = observed.scale_out_time, _find_tail_start_time(plan, observed, relief)
    states, utilizations = [], []
    for name, hosts in (("Initial nodes", plan.initial_hosts), ("New nodes", plan.added_hosts)):
        counts = sum((machines[host].count_states(*period) for host in hosts), Counter[str]())
        states.append([name, *(f"{counts[state] / counts.total():.0%}" for state in STATES)])
        values = [astuple(machines[host].measure_utilization(*period)) for host in hosts]
        utilizations.append(
            [name, *(f"{statistics.fmean(column):.2f}" for column in zip(*values, strict=True))]
        )
    return "\n\n".join(
        [
            _format_table(["Limit until 90% had relief", *STATES], states),
            _format_table(
                ["Mean use until then", *(field.name for field in fields(Utilization))], utilizations
            ),
        ]
    )


def _format_tail(plan: Plan, observed: Observations, relief: Relief, machines: dict[str, Machine]) -> str:
    """The initial nodes that had relief last, and the median one for comparison."""
    start_time = observed.scale_out_time
    tail_start_time = _find_tail_start_time(plan, observed, relief)
    hosts = sorted(plan.initial_hosts, key=lambda host: relief.node_seconds[host])
    rows = []
    for host in (hosts[len(hosts) // 2], *hosts[math.ceil(TAIL_START_FRACTION * len(hosts)) - 1 :]):
        machine = machines[host]
        end_time = start_time + min(relief.node_seconds[host], observed.settled_time - start_time)
        used = machine.measure_utilization(start_time, end_time)
        held_bytes = machine.find_metrics(tail_start_time)["disk_held_bytes:backup"]
        limits = machine.count_states(start_time, end_time).most_common(3)
        rows.append(
            [
                host,
                f"{relief.node_seconds[host]:.1f}",
                f"{_find_moved_time(machine) - start_time:.1f}",
                f"{sum(move['sent_bytes'] for move in machine.moves) / 1e6:,.0f}",
                f"{held_bytes / observed.capacity_bytes:.1%}",
                *(f"{fraction:.0%}" for fraction in (used.cpu, used.stolen_cpu, used.busiest_shard)),
                ", ".join(f"{state} {count} s" for state, count in limits),
            ]
        )
    header = ["Node", "Relief, s", "Moved, s", "Moved MB", "Held by the backup", "CPU", "Stolen"]
    return _format_table([*header, "Busiest shard", "Limits"], rows)
