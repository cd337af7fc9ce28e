"""The demo cleans up after itself, and its verdict fails on planted violations."""

import math
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from tools.demo.disk_monitor import DiskHistory, DiskSample, get_sstable_path, measure_directory
from tools.demo.figures import OVERLAP_KINDS, compute_figures
from tools.demo.observations import Observations, Upload
from tools.demo.verdict import format_checks, list_checks
from tools.support.local_cluster import REPOSITORY, wait_until


def find_processes(directory):
    """Returns the command lines that name `directory`, by pid."""
    processes = {}
    for name in filter(str.isdigit, os.listdir("/proc")):
        try:
            command = Path("/proc", name, "cmdline").read_text().replace("\0", " ")
        except OSError:
            continue
        if str(directory) in command:
            processes[int(name)] = command
    return processes


@pytest.fixture
def demo(tmp_path):
    command = [sys.executable, "-m", "tools.demo", "--scale", "small", "--directory", tmp_path]
    with subprocess.Popen(command, cwd=REPOSITORY, start_new_session=True) as process:
        yield process
        process.terminate()


def wait_for_process(directory, command_part):
    """Returns the pid of a process below `directory` whose command line contains `command_part`."""
    pids = []

    def find_pids():
        pids.extend(pid for pid, command in find_processes(directory).items() if command_part in command)
        return pids

    wait_until(find_pids, f"'{command_part}' is running", 300)
    return pids[0]


@pytest.mark.parametrize(
    ("command_part", "send_signal", "signal_number"),
    [
        ("etcd", os.killpg, signal.SIGINT),
        ("tabletdb bench", os.killpg, signal.SIGINT),
        ("tabletdb server", os.kill, signal.SIGTERM),
    ],
)
def test_signal_leaves_no_process_or_data(demo, tmp_path, command_part, send_signal, signal_number):
    wait_for_process(tmp_path, command_part)
    send_signal(demo.pid, signal_number)
    assert demo.wait(60) == 128 + signal_number
    assert find_processes(tmp_path) == {}
    assert list(tmp_path.iterdir()) == []


def test_node_abort_fails_demo_and_leaves_only_logs(demo, tmp_path):
    wait_for_process(tmp_path, "tabletdb bench")
    os.kill(wait_for_process(tmp_path, "tabletdb server"), signal.SIGKILL)
    assert demo.wait(300) == 1
    assert find_processes(tmp_path) == {}
    assert {path.suffix for path in tmp_path.rglob("*") if path.is_file()} == {".log"}


def test_disk_use_counts_open_unlinked_files_and_hard_links_once(tmp_path):
    path = tmp_path / "file"
    path.write_bytes(os.urandom(2**20))
    os.link(path, tmp_path / "link")
    with path.open():
        assert measure_directory(tmp_path, os.getpid())[0] == pytest.approx(2**20, rel=0.1)
        path.unlink()
        (tmp_path / "link").unlink()
        assert measure_directory(tmp_path, os.getpid()) == (pytest.approx(2**20, rel=0.1), ["file"])
    assert measure_directory(tmp_path, os.getpid()) == (0, [])


def make_bench_record(**fields):
    requests = {"count": 100, "failed_count": 0, "p99_ms": 2}
    counts = dict.fromkeys(("stale_read_count", "missing_row_count", "invalid_row_count"), 0)
    return {
        "writes": dict(requests),
        "reads": dict(requests),
        "acknowledged_row_count": 100,
        "first_failure": "",
        "first_wrong_answer": "",
        **counts,
        **fields,
    }


def make_disk_history(unheld_removal_time=12, held_removal_time=15, peak_bytes=900, relief_time=15):
    removal_times = {"unheld": unheld_removal_time, "held": held_removal_time, "live": math.inf}
    history = DiskHistory()
    for time in range(400):
        sizes = [peak_bytes] * 6 + [0] * 2 if time < relief_time else [680] * 8
        files = {("node0", get_sstable_path(0, name)) for name, end in removal_times.items() if time < end}
        history.add_sample(
            DiskSample(time, {f"node{index}": size for index, size in enumerate(sizes)}), files
        )
    return history


def make_observations():
    """One move commits at time 11 and drops two files, of which a backup uploads one at time 14.5."""
    move = {
        "source": "node0",
        "source_shard": 0,
        "stage": "done",
        "sent_bytes": 10,
        "commit_time": 11,
        "end_time": 11.5,
        "compaction_wait_seconds": 0.5,
        "dropped_files": ["unheld", "held"],
        **{f"overlapped_{kind}": True for kind in OVERLAP_KINDS},
    }
    return Observations(
        capacity_bytes=1000,
        upload_rate=10,
        copy_bandwidth=1000,
        fill_percent=89,
        background_work_time=8,
        scale_out_time=10,
        disk=make_disk_history(),
        live_bytes=[(0, 5280)],
        split_count=1,
        moves=[move],
        uploads=[Upload("node0", "held", "cleaned_up", 5, 14.5), Upload("node0", "live", "live", 5, 20)],
        windows=[make_bench_record(end_time=time, duration_seconds=1) for time in range(1, 20)],
        load=make_bench_record(),
        verification=make_bench_record(),
        restore_verification=make_bench_record(),
    )


def list_violations(observed):
    return [check.name.strip() for check in list_checks(compute_figures(observed)) if check.is_violated()]


def test_correct_run_passes_although_it_misses_targets():
    figures = compute_figures(make_observations())
    assert figures.relief_seconds == 5
    assert figures.floor_seconds == 1.32
    assert figures.releases.max_unheld_removal_seconds == 1
    assert figures.releases.max_held_removal_seconds == 0.5
    assert list_violations(make_observations()) == []
    assert "0.25 s: missed" in format_checks(list_checks(figures))


def test_file_that_its_source_adopts_after_the_removal_was_not_held():
    observed = make_observations()
    observed.uploads.append(Upload("node0", "unheld", "adopted", 5, 30))
    assert compute_figures(observed).releases == compute_figures(make_observations()).releases


def test_node_with_a_fault_has_its_own_release_time_and_the_same_upload_order():
    observed = make_observations()
    observed.faulted_nodes = ["node0"]
    observed.uploads += [Upload("node0", state, state, 5, 12) for state in ("cleaned_up", "compacted")]
    releases = compute_figures(observed).releases
    assert (releases.max_held_removal_seconds, releases.max_faulted_removal_seconds) == (0, 0.5)
    assert releases.max_overtaking_upload_count == 1


def replace_disk(**options):
    return lambda observed: setattr(observed, "disk", make_disk_history(**options))


def keep_handed_over_file(observed):
    observed.handover_times["node0", 0, "unheld"] = 11.6
    observed.disk = make_disk_history(unheld_removal_time=312)


def upload_live_files_first(observed):
    for index in range(5):
        observed.uploads.append(Upload("node0", f"live{index}", "cleaned_up", 5, 12 + index / 10))
        observed.disk.file_changes["node0", get_sstable_path(0, f"live{index}")] = [0]


@pytest.mark.parametrize(
    ("expected_violation", "plant_violation"),
    [
        ("P1", lambda observed: observed.verification.update(missing_row_count=1)),
        ("P2", lambda observed: observed.load.update(stale_read_count=1)),
        ("P3", lambda observed: observed.aborts.append("node0 has exited")),
        ("P4", lambda observed: observed.moves[0].update(compaction_wait_seconds=61)),
        ("P5", replace_disk(unheld_removal_time=312)),
        ("P5", replace_disk(unheld_removal_time=math.inf)),
        ("if a backup's pin is handed over", keep_handed_over_file),
        ("P6 upload until", replace_disk(held_removal_time=20)),
        ("P6 uploads ahead", upload_live_files_first),
        ("Restored rows", lambda observed: observed.restore_verification.update(missing_row_count=1)),
        ("Invalid rows", lambda observed: observed.load.update(invalid_row_count=1)),
        ("Invalid rows", lambda observed: observed.restore_verification.update(invalid_row_count=1)),
        ("Failed requests", lambda observed: observed.load["writes"].update(failed_count=1)),
        ("Failed requests", lambda observed: observed.verification["reads"].update(failed_count=1)),
        ("Peak disk use", replace_disk(peak_bytes=981)),
        ("Time to relief", replace_disk(relief_time=math.inf)),
        ("Disk use after the fill", lambda observed: setattr(observed, "fill_percent", 87)),
        ("Tablets split", lambda observed: setattr(observed, "split_count", 0)),
        ("Checks without a sample", lambda observed: observed.uploads.clear()),
        *(
            (
                f"that overlapped a {kind.replace('_', ' ')}",
                lambda observed, kind=kind: observed.moves[0].update({f"overlapped_{kind}": False}),
            )
            for kind in OVERLAP_KINDS
        ),
    ],
)
def test_planted_violation_fails(expected_violation, plant_violation):
    observed = make_observations()
    plant_violation(observed)
    assert list_violations(observed)[0].startswith(expected_violation)
