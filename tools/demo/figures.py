"""Computes the demo's figures from its observations. Pure functions."""

import bisect
import math
import statistics
from collections import defaultdict
from dataclasses import dataclass

from tools.demo.bench_process import Record, count_failed_requests
from tools.demo.disk_monitor import get_sstable_path
from tools.demo.observations import Observations, Upload

RELIEF_TOLERANCE_POINTS = 3
OVERLAP_KINDS = ("split_compaction", "major_compaction", "flush", "backup_pin")


@dataclass(frozen=True)
class ReadBack:
    acknowledged_row_count: int
    missing_row_count: int
    invalid_row_count: int
    failed_read_count: int


@dataclass(frozen=True)
class Latency:
    """Of the p99 of each one-second window, in milliseconds."""

    before_median_ms: float
    during_median_ms: float
    during_max_ms: float


@dataclass(frozen=True)
class FileReleases:
    """Of the files that cleanup dropped. A file is held if its node uploaded it after the move's commit."""

    unheld_file_count: int
    max_unheld_removal_seconds: float  # From the commit of the move.
    handed_over_file_count: int  # Their backup pins went to another shard after the commit.
    max_handed_over_removal_seconds: float  # From the commit too.
    held_file_count: int
    max_held_removal_seconds: float  # From the end of the upload.
    max_faulted_removal_seconds: float  # The same on nodes with a fault, which the former leaves out.
    # The most other uploads of its shard that ended while a cleaned-up file was waiting for its own.
    max_overtaking_upload_count: int


@dataclass(frozen=True)
class Figures:
    fill_percent: float
    peak_disk_percent: float
    request_count: int
    failed_request_count: int
    checked_read_count: int
    stale_read_count: int
    invalid_row_count: int
    cluster_read_back: ReadBack
    backup_read_back: ReadBack
    abort_count: int
    move_count: int
    aborted_move_count: int
    moved_bytes: int
    split_count: int
    overlap_counts: dict[str, int]
    max_compaction_wait_seconds: float
    releases: FileReleases
    disk_sample_interval_seconds: float  # The mean during the scale-out; the resolution of P5 and P6.
    relief_seconds: float
    copy_seconds: float  # Until the new nodes alone are within the tolerance.
    floor_bytes: int
    copy_bytes_per_second: float
    floor_seconds: float
    held_upload_seconds: float  # What the upload limit alone costs the node with the most held bytes.
    write_latency: Latency
    read_latency: Latency
    errors: list[str]


def compute_figures(observed: Observations, relief_time: float | None = None) -> Figures:
    load = observed.load
    moves = [move for move in observed.moves if move["stage"] == "done"]
    relief_time = relief_time or find_relief_time(observed) or math.inf
    live_bytes = get_live_bytes(observed, observed.scale_out_time)
    floor_bytes = live_bytes - live_bytes * observed.initial_node_count // observed.final_node_count
    peak_bytes = max(max(sample.used_bytes.values()) for sample in observed.disk.samples)
    summaries = (load, observed.verification, observed.restore_verification)
    errors = [summary[key] for summary in summaries for key in ("first_wrong_answer", "first_failure")]
    return Figures(
        fill_percent=observed.fill_percent,
        peak_disk_percent=100 * peak_bytes / observed.capacity_bytes,
        request_count=load["writes"]["count"] + load["reads"]["count"],
        failed_request_count=count_failed_requests(load),
        checked_read_count=load["reads"]["count"] - load["reads"]["failed_count"],
        stale_read_count=load["stale_read_count"],
        invalid_row_count=load["invalid_row_count"],
        cluster_read_back=_summarize_read_back(observed.verification),
        backup_read_back=_summarize_read_back(observed.restore_verification),
        abort_count=len(observed.aborts),
        move_count=len(moves),
        aborted_move_count=sum(move["stage"] == "aborted" for move in observed.moves),
        moved_bytes=sum(move["sent_bytes"] for move in moves),
        split_count=observed.split_count,
        overlap_counts={kind: sum(move[f"overlapped_{kind}"] for move in moves) for kind in OVERLAP_KINDS},
        max_compaction_wait_seconds=max(
            (move["compaction_wait_seconds"] for move in observed.moves), default=0
        ),
        releases=measure_releases(observed),
        relief_seconds=relief_time - observed.scale_out_time,
        copy_seconds=(find_relief_time(observed, observed.initial_node_count) or math.inf)
        - observed.scale_out_time,
        disk_sample_interval_seconds=_compute_sample_interval(observed, relief_time),
        floor_bytes=floor_bytes,
        copy_bytes_per_second=observed.copy_bandwidth,
        floor_seconds=floor_bytes / observed.copy_bandwidth,
        held_upload_seconds=_compute_held_upload_seconds(observed, relief_time),
        write_latency=_summarize_latency(observed, "writes", relief_time),
        read_latency=_summarize_latency(observed, "reads", relief_time),
        errors=[error for error in errors + observed.aborts if error],
    )


def find_relief_time(observed: Observations, first_node_index: int = 0) -> float | None:
    """The first sample in which every node from that index on is near live bytes / total capacity."""
    tolerance_bytes = RELIEF_TOLERANCE_POINTS / 100 * observed.capacity_bytes
    for sample in observed.disk.samples:
        if sample.time > observed.scale_out_time and len(sample.used_bytes) == observed.final_node_count:
            mean_live_bytes = get_live_bytes(observed, sample.time) / observed.final_node_count
            sizes = list(sample.used_bytes.values())[first_node_index:]
            if all(abs(size - mean_live_bytes) <= tolerance_bytes for size in sizes):
                return sample.time
    return None


def _compute_sample_interval(observed: Observations, relief_time: float) -> float:
    times = [
        sample.time
        for sample in observed.disk.samples
        if observed.scale_out_time < sample.time <= relief_time
    ]
    return (times[-1] - observed.scale_out_time) / len(times)


def get_live_bytes(observed: Observations, time: float) -> int:
    index = bisect.bisect_right(observed.live_bytes, time, key=lambda entry: entry[0])
    return observed.live_bytes[max(index - 1, 0)][1]


def _summarize_read_back(summary: Record) -> ReadBack:
    return ReadBack(
        summary["acknowledged_row_count"],
        summary["missing_row_count"],
        summary["invalid_row_count"],
        count_failed_requests(summary),
    )


def _summarize_latency(observed: Observations, kind: str, relief_time: float) -> Latency:
    before, during = [], []
    for window in observed.windows:
        if window["end_time"] <= observed.background_work_time:
            before.append(window[kind]["p99_ms"])
        elif (
            window["end_time"] > observed.scale_out_time
            and window["end_time"] - window["duration_seconds"] < relief_time
        ):
            during.append(window[kind]["p99_ms"])
    return Latency(statistics.median(before), statistics.median(during), max(during))


def _compute_held_upload_seconds(observed: Observations, relief_time: float) -> float:
    moved_files = {file_id for move in observed.moves for file_id in move["dropped_files"]}
    bytes_by_node: dict[str, int] = defaultdict(int)
    for upload in observed.uploads:
        if upload.file_id in moved_files and observed.scale_out_time < upload.end_time <= relief_time:
            bytes_by_node[upload.node] += upload.size_bytes
    return max(bytes_by_node.values(), default=0) / observed.upload_rate


def measure_releases(observed: Observations) -> FileReleases:
    uploads = {(upload.node, upload.shard, upload.file_id): upload for upload in observed.uploads}
    unheld_delays, handed_over_delays = [], []
    held_delays: dict[bool, list[float]] = defaultdict(list)  # By whether the node had a fault.
    held_files: list[tuple[Record, Upload]] = []
    for move in observed.moves:
        for file_id in move["dropped_files"]:
            path = get_sstable_path(move["source_shard"], file_id)
            removal_time = observed.disk.find_removal_time(move["source"], path, move["commit_time"])
            key = (move["source"], move["source_shard"], file_id)
            upload = uploads.get(key)
            if upload is not None and upload.state == "adopted" and upload.end_time > removal_time:
                upload = None  # It is that of another copy, which the source received after the removal.
            if upload is not None and upload.end_time > move["commit_time"]:
                held_delays[upload.node in observed.faulted_nodes].append(removal_time - upload.end_time)
                held_files.append((move, upload))
            elif observed.handover_times.get(key, 0) > move["commit_time"]:
                handed_over_delays.append(removal_time - move["commit_time"])
            else:
                unheld_delays.append(removal_time - move["commit_time"])
    return FileReleases(
        unheld_file_count=len(unheld_delays),
        max_unheld_removal_seconds=max(unheld_delays, default=0),
        handed_over_file_count=len(handed_over_delays),
        max_handed_over_removal_seconds=max(handed_over_delays, default=0),
        held_file_count=len(held_files),
        max_held_removal_seconds=max(held_delays[False], default=0),
        max_faulted_removal_seconds=max(held_delays[True], default=0),
        max_overtaking_upload_count=_count_overtaking_uploads(observed, held_files),
    )


def _count_overtaking_uploads(observed: Observations, held_files: list[tuple[Record, Upload]]) -> int:
    """Judges by the moves and the store's times, and not by the states that the nodes logged."""
    held_uploads = {upload for _, upload in held_files}
    other_end_times: dict[tuple[str, int], list[float]] = defaultdict(list)
    for upload in set(observed.uploads) - held_uploads:
        # A restart loses the reports of earlier moves, so only the log shows which files they dropped.
        if upload.node not in observed.faulted_nodes or upload.state != "cleaned_up":
            other_end_times[upload.node, upload.shard].append(upload.end_time)
    return max(
        (
            sum(
                move["end_time"] < end_time < upload.end_time
                for end_time in other_end_times[upload.node, upload.shard]
            )
            for move, upload in held_files
        ),
        default=0,
    )
