"""Judges a run by the checks of the demo, and adds the figures that matter at size."""

import bisect
import itertools
from dataclasses import replace
from pathlib import Path

from tools.demo.bench_process import Record, count_failed_requests
from tools.demo.figures import compute_figures
from tools.demo.machines.merge import (
    NodeSamples,
    load_observations,
    merge_bench_records,
    require_verifications,
)
from tools.demo.machines.plan import MIN_FILL_PERCENT, Plan
from tools.demo.machines.plots import count_moves_in_flight, save_plots
from tools.demo.machines.records import load_records
from tools.demo.machines.relief import measure_relief
from tools.demo.observations import Observations
from tools.demo.settings import MEBIBYTE
from tools.demo.verdict import MAX_RELEASE_SECONDS, Check, list_checks, report_checks


def report_run(plan: Plan, directory: Path) -> bool:
    """Writes figures.json and the plots into `directory`. Returns whether every hard limit holds."""
    require_verifications(directory, plan.client_count)
    observed, samples = load_observations(plan, directory)
    observed.verification = merge_bench_records(load_records(directory, "verification-*.jsonl"))
    observed.restore_verification = merge_bench_records(load_records(directory, "restored-*.jsonl"))
    observed.copy_bandwidth = plan.link_bytes_per_second * len(plan.added_hosts)
    relief = measure_relief(plan, observed)
    figures = compute_figures(observed, observed.scale_out_time + relief.seconds)
    figures = replace(figures, floor_seconds=relief.floor_seconds, copy_seconds=relief.copy_seconds)
    save_plots(observed, directory)
    expired = merge_bench_records(load_records(directory, "expired-*.jsonl"))
    expired_count = f"of {expired['acknowledged_row_count']:,}"
    uploaded_bytes = sum(upload.size_bytes for upload in observed.uploads)
    checks = [
        *list_checks(figures, MIN_FILL_PERCENT),
        Check(
            "P6 upload until space is free, with a fault",
            figures.releases.max_faulted_removal_seconds,
            "s",
            maximum=plan.fault_seconds + MAX_RELEASE_SECONDS,
        ),
        Check("Expired rows returned", expired["returned_row_count"], "", expired_count, maximum=0),
        Check("Failed reads of expired rows", count_failed_requests(expired), maximum=0),
        Check("Floor of the slowest rack", relief.floor_seconds, "s"),
        Check("Replicas at the start", load_records(directory, "status.jsonl")[0]["replica_count"]),
        Check("Files uploaded", len(observed.uploads), "", f"{uploaded_bytes // MEBIBYTE} MiB"),
        Check(
            "  more than once", len(observed.uploads) - len({upload.file_id for upload in observed.uploads})
        ),
        Check("Most moves in flight", max(count for _, count in count_moves_in_flight(observed))),
        Check("Moved bytes over the minimum", figures.moved_bytes / figures.floor_bytes, "x", target=1.05),
        Check("Acknowledged rows", _compute_row_rate(directory), "/s"),
        *_list_resource_checks(observed, samples),
    ]
    return report_checks(figures, checks, directory / "figures.json")


def _compute_row_rate(directory: Path) -> int:
    """From the checkpoint of each client until the end of its load."""
    row_rate = 0.0
    for path in directory.rglob("load-*.jsonl"):
        records = load_records(path.parent, path.name)
        checkpoint, summary, *_ = (record for record in records if "acknowledged_row_count" in record)
        seconds = max(record.get("end_time", 0) for record in records) - checkpoint["time"]
        row_rate += (summary["acknowledged_row_count"] - checkpoint["acknowledged_row_count"]) / seconds
    return round(row_rate)


def _list_resource_checks(observed: Observations, samples: NodeSamples) -> list[Check]:
    windows = [window for window in observed.windows if window["end_time"] <= observed.background_work_time]
    start_time, end_time = windows[0]["end_time"], windows[-1]["end_time"]
    write_count = sum(window["writes"]["count"] for window in windows[1:])
    cpu_seconds = sum(
        _find_sample(node_samples, end_time)["cpu_seconds"]
        - _find_sample(node_samples, start_time)["cpu_seconds"]
        for node_samples in samples.values()
    )
    resident_bytes = max(sample["resident_bytes"] for sample in itertools.chain(*samples.values()))
    return [
        Check("Write requests before", round(write_count / (end_time - start_time)), "/s"),
        Check("  server CPU for each, reads included", 1e6 * cpu_seconds / write_count, "µs"),
        Check("Peak memory of a node", resident_bytes // MEBIBYTE, "MiB"),
    ]


def _find_sample(samples: list[Record], time: float) -> Record:
    return samples[max(bisect.bisect_right(samples, time, key=lambda sample: sample["time"]) - 1, 0)]
