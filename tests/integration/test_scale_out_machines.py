"""The result files of separate machines merge without hiding a violation."""

import math
from collections import Counter

import pytest

from tools.demo.disk_monitor import DiskSample
from tools.demo.machines.activity import Machine
from tools.demo.machines.client import lock_client_state
from tools.demo.machines.merge import merge_disk_samples, merge_windows, require_verifications
from tools.demo.machines.plan import Plan
from tools.demo.machines.records import append_records
from tools.demo.machines.relief import measure_relief
from tools.demo.machines.timeline import find_quantile
from tools.demo.observations import Observations, list_uploads
from tools.support.local_cluster import CommandError


def test_windows_of_one_second_add_counts_and_keep_the_worst_latency():
    windows = [
        {"end_time": 10.2, "writes": {"failed_count": 1, "p99_ms": 9}, "first_failure": "timeout"},
        {"end_time": 11.2, "writes": {"failed_count": 0, "p99_ms": 1}, "first_failure": ""},
        {"end_time": 10.7, "writes": {"failed_count": 2, "p99_ms": 3}, "first_failure": ""},
    ]
    assert merge_windows(windows) == [
        {"end_time": 10.7, "writes": {"failed_count": 3, "p99_ms": 9}, "first_failure": "timeout"},
        windows[1],
    ]


def test_disk_samples_track_files_across_a_restart():
    history = merge_disk_samples(
        {
            "initial": [
                {"time": 0.9, "used_bytes": 90, "files": ["kept", "moved", "deleted_at_boot"]},
                {"time": 1.9, "used_bytes": 80, "changed_files": ["moved"]},
                {"time": 4.9, "used_bytes": 70, "files": ["kept"]},
            ],
            "added": [{"time": 2.9, "used_bytes": 10, "files": []}],
        }
    )
    removal_times = [
        history.find_removal_time("initial", path, 0) for path in ("moved", "deleted_at_boot", "kept")
    ]
    assert removal_times == [1.9, 4.9, math.inf]
    assert history.samples[2].used_bytes == {"initial": 80, "added": 10}


def test_client_without_a_read_back_is_an_error(tmp_path):
    append_records(tmp_path / "restored-0.jsonl", {}, {})
    with pytest.raises(FileNotFoundError, match="restored-1"):
        require_verifications(tmp_path, client_count=2)
    append_records(tmp_path / "restored-1.jsonl", {})  # Without the archive's summary.
    with pytest.raises(CommandError, match="restored-1"):
        require_verifications(tmp_path, client_count=2)


def test_relief_and_its_floor_are_those_of_the_slowest_rack():
    plan = Plan(["a", "b"], ["a1", "b1", "a2"], "", link_bytes_per_second=10, rack_count=2)
    observed = Observations(capacity_bytes=1000, upload_rate=1, live_bytes=[(0, 1800)])
    observed.disk.samples = [
        DiskSample(time, {"a": first, "b": second})
        for time, first, second in [(0, 900, 900), (40, 340, 480), (50, 330, 490), (60, 330, 480)]
    ]
    relief = measure_relief(plan, observed)
    assert (relief.seconds, relief.floor_seconds) == (60, (900 - 450 - 30) / 10)
    assert (relief.node_seconds["a"], relief.node_seconds["b"]) == (50, 40)


def test_final_level_keeps_the_logs_and_leaves_out_held_files():
    plan = Plan(["a"], ["a1"], "", link_bytes_per_second=10, rack_count=1)
    observed = Observations(capacity_bytes=1000, upload_rate=1, scale_out_time=10, live_bytes=[(0, 800)])
    observed.disk.samples = [
        DiskSample(time, {"a": used_bytes})
        for time, used_bytes in [(0, 880), (10, 930), (50, 511), (60, 510)]
    ]
    relief = measure_relief(plan, observed)
    assert (relief.seconds, relief.floor_seconds) == (50, (400 - 30) / 10)


def test_concurrent_steps_of_one_client_are_refused(tmp_path):
    with (
        lock_client_state(tmp_path, 1),
        lock_client_state(tmp_path, 2),
        pytest.raises(CommandError, match="--client-index 1"),
        lock_client_state(tmp_path, 1),
    ):
        pass
    with lock_client_state(tmp_path, 1):
        pass


def test_earlier_upload_of_an_overwritten_object_keeps_its_own_end_time(tmp_path):
    log_files = {name: tmp_path / f"{name}.log" for name in ("source", "destination")}
    for path, second in zip(log_files.values(), (10, 21), strict=True):
        path.write_text(
            f'time=1970-01-01T00:00:{second}.000Z source=shard-0 message="uploaded file f state=live bytes=1"'
        )
    assert [upload.end_time for upload in list_uploads(log_files, {"files/f.sst": 20})] == [10, 20]


def test_quantiles_are_times_at_which_that_many_machines_had_finished():
    assert [find_quantile(range(60, 0, -1), fraction) for fraction in (0.5, 0.9, 1)] == [30, 54, 60]


def test_each_second_counts_for_the_first_resource_that_limited_it():
    increments = [
        {},  # The node does not answer yet.
        {"rx_bytes": 100},  # It has no move yet.
        {"rx_bytes": 90, "busy_seconds": 1},
        {"busy_seconds": 0.5, "stolen_seconds": 0.4},
        {"shard": 0.9},
        {"cpu_throttle_seconds_total": 1.5, "disk_wait_seconds_total:streaming": 3},
        {"cpu_throttle_seconds_total": 0.5, "disk_wait_seconds_total:streaming": 3},
        {"tx_bytes": 50, "disk_busy_seconds": 1},
    ]
    totals = Counter()
    records = []
    for time, increment in enumerate([{}, *increments]):
        totals.update(increment)
        records.append({**totals, "time": time, "shard_seconds": {"shard-0": 0, "shard-1": totals["shard"]}})
    machine = Machine(records, records[1:], [{"start_time": 2, "end_time": 8}], link_bytes_per_second=100)
    expected_states = ["booting", "no move", "link", "cpu", "cpu", "cpu throttle", "disk", "peers"]
    assert [next(iter(machine.count_states(time, time + 1))) for time in range(8)] == expected_states
