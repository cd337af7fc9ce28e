"""Merges the result files of all machines into the observations of one run."""

import math
from collections import defaultdict
from pathlib import Path

from tools.demo.bench_process import Record
from tools.demo.disk_monitor import DiskHistory, DiskSample
from tools.demo.machines.node import SAMPLE_INTERVAL_SECONDS
from tools.demo.machines.plan import Plan
from tools.demo.machines.records import load_records
from tools.demo.observations import Observations, find_handover_times, list_uploads
from tools.support.local_cluster import CommandError, find_crash_reports

NodeSamples = dict[str, list[Record]]  # By host, with the initial nodes first.


def load_observations(plan: Plan, directory: Path) -> tuple[Observations, NodeSamples]:
    hosts = plan.initial_hosts + plan.added_hosts
    node_records = {host: load_records(directory, f"node-{host}.jsonl") for host in hosts}
    samples = {host: [record for record in node_records[host] if "time" in record] for host in hosts}
    log_files = {host: next(directory.rglob(f"node-{host}.log")) for host in hosts}
    (driver,) = load_records(directory, "driver.jsonl")
    load = defaultdict(list)
    for record in load_records(directory, "load-*.jsonl"):
        load[record["type"]].append(record)
    if any(checkpoint["time"] > driver["background_work_time"] for checkpoint in load["checkpoint"]):
        raise CommandError(
            "a client saved its checkpoint after the backup had started; start the load sooner"
        )
    capacity_bytes = samples[hosts[0]][0]["capacity_bytes"]
    scale_out_time = min(samples[host][0]["time"] for host in plan.added_hosts)
    disk = merge_disk_samples(samples)
    filled = next(sample for sample in disk.samples if sample.time >= driver["background_work_time"])
    object_times = {
        key: time for store in load_records(directory, "objects.jsonl") for key, time in store.items()
    }
    observed = Observations(
        capacity_bytes=capacity_bytes,
        upload_rate=plan.upload_rate,
        initial_node_count=len(plan.initial_hosts),
        final_node_count=len(hosts),
        fill_percent=100 * sum(filled.used_bytes.values()) / len(filled.used_bytes) / capacity_bytes,
        background_work_time=driver["background_work_time"],
        scale_out_time=scale_out_time,
        settled_time=driver["settled_time"],
        disk=disk,
        faulted_nodes=plan.faulted_hosts,
        live_bytes=[
            (status["time"], status["live_bytes"]) for status in load_records(directory, "status.jsonl")
        ],
        split_count=driver["split_count"],
        moves=[move for move in driver["moves"] if move["start_time"] >= scale_out_time],
        uploads=list_uploads(log_files, object_times),
        handover_times=find_handover_times(log_files),
        windows=merge_windows(
            [window for window in load["window"] if window["end_time"] > driver["start_time"]]
        ),
        load=merge_bench_records(load["summary"]),
    )
    for host in hosts:
        observed.aborts += [record["abort"] for record in node_records[host] if "abort" in record]
        observed.aborts += find_crash_reports(host, log_files[host])
    return observed, samples


def require_verifications(directory: Path, client_count: int) -> None:
    """Fails unless every client has read back its rows and its part of the archive."""
    for name, state_count in (("restored", 2), ("verification", 2), ("expired", 1)):
        for index in range(client_count):
            if len(load_records(directory, f"{name}-{index}.jsonl")) != state_count:
                raise CommandError(f"{name}-{index}.jsonl must have {state_count} summaries")


def merge_bench_records(records: list[Record]) -> Record:
    """Adds up the counts, and takes the maximum of the rest, which is an upper bound for a percentile."""
    merged: Record = {}
    for key, first_value in records[0].items():
        values = [record[key] for record in records]
        if isinstance(first_value, dict):
            merged[key] = merge_bench_records(values)
        else:
            merged[key] = sum(values) if key.endswith("count") else max(values)
    return merged


def merge_windows(windows: list[Record]) -> list[Record]:
    windows_by_second = defaultdict(list)
    for window in windows:
        windows_by_second[int(window["end_time"])].append(window)
    return [merge_bench_records(group) for _, group in sorted(windows_by_second.items())]


def summarize_peak(directory: Path) -> Record:
    """The rates are those of the seconds in which every client was running."""
    clients = [load_records(path.parent, path.name) for path in directory.rglob("peak-*.jsonl")]
    records = load_records(directory, "peak-*.jsonl")
    end_times = [[record["end_time"] for record in client if "end_time" in record] for client in clients]
    first_time, last_time = max(map(min, end_times)) + 1, min(map(max, end_times)) - 2
    rates = [
        window["writes"]["count"] - window["writes"]["failed_count"]
        for window in merge_windows([record for record in records if record["type"] == "window"])
        if first_time <= window["end_time"] <= last_time
    ]
    if not rates:
        raise CommandError(f"the {len(clients)} clients did not run at the same time")
    summary = merge_bench_records([record for record in records if record["type"] == "summary"])
    return {"writes_per_second": sum(rates) // len(rates), "rates": rates, "writes": summary["writes"]}


def merge_disk_samples(samples: NodeSamples) -> DiskHistory:
    """Rounds the times of sizes up to multiples of the sample interval. A size holds until the next one."""
    history = DiskHistory()
    sizes_by_time: dict[float, dict[str, int]] = defaultdict(dict)
    for host, node_samples in samples.items():
        files: set[str] = set()
        for sample in node_samples:
            time = math.ceil(sample["time"] / SAMPLE_INTERVAL_SECONDS) * SAMPLE_INTERVAL_SECONDS
            sizes_by_time[time][host] = sample["used_bytes"]
            changed_files = (
                files ^ set(sample["files"]) if "files" in sample else set(sample["changed_files"])
            )
            files ^= changed_files
            for path in changed_files:
                history.file_changes[host, path].append(sample["time"])
    sizes: dict[str, int] = {}
    for time, new_sizes in sorted(sizes_by_time.items()):
        sizes |= new_sizes
        history.samples.append(DiskSample(time, {host: sizes[host] for host in samples if host in sizes}))
    return history
