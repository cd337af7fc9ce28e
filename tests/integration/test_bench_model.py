"""The arithmetic of tools.bench.model. No cluster is started."""

import errno
import shutil
from pathlib import Path

import pytest

from tools.bench.model.events import compute_reliefs
from tools.bench.model.fill_cache import save_cache
from tools.bench.model.latency import Period, compute_latency_figures
from tools.bench.model.link_monitor import find_full_seconds
from tools.bench.model.operations import check_average
from tools.bench.model.soak import compute_growth
from tools.bench.model.timeline import Sample, compute_link_use, find_relief_seconds, format_link_use
from tools.bench.targets import Target, format_targets
from tools.bench.trial import WrongAnswerError


def test_event_is_compared_with_a_steady_period_of_its_length() -> None:
    p99s = [50, 50, 1, 2, 4, 99, 3, 6, 10, 99]
    windows = [
        {"end_time": end_time, "writes": {"p99_ms": p99}, "reads": {"p99_ms": 1}}
        for end_time, p99 in enumerate(p99s, 1)
    ]
    figures = compute_latency_figures(windows, Period(0, 5), Period(6.5, 8.5))
    assert figures["steady_seconds"] == 3
    assert figures["write_median_ratio"] == 6 / 2
    assert figures["write_worst_vs_worst"] == 10 / 4
    assert figures["read_worst_vs_worst"] == 1


def test_only_racks_with_new_nodes_have_a_floor() -> None:
    reliefs = compute_reliefs([0.9, 0.8, 0.5, 0.9, 1.0, 0.5], [0, 1, 2, 0, 1, 2], added_racks=[1])
    assert list(reliefs) == [1]
    assert reliefs[1].node_indexes == [1, 4]
    assert reliefs[1].level == pytest.approx(0.63)
    assert reliefs[1].moved_level == pytest.approx(0.54)


def test_misses_are_marked_for_maximums_and_minimums() -> None:
    targets = [Target("failed", 0), Target("lost", 0), Target("ms", 2), Target("rate", 90, is_minimum=True)]
    text = format_targets({"failed": 3, "lost": 0, "ms": 1, "rate": 45}, targets)
    assert text == "failed=3! lost=0 ms=1(0.50x) rate=45(2.00x)!"


def test_growth_ignores_the_first_third() -> None:
    assert compute_growth([0, 1, 4, 4, 6, 6]) == 1.5


def test_wrong_average_is_rejected() -> None:
    check_average(60.000001, speed_sum=6000, row_count=100)
    with pytest.raises(WrongAnswerError):
        check_average(60.0001, speed_sum=6000, row_count=100)


def test_a_node_has_relief_once_it_stays_below_the_level() -> None:
    samples = [Sample(seconds, [level, 0.9], []) for seconds, level in enumerate([0.9, 0.6, 0.8, 0.7, 0.6])]
    assert find_relief_seconds(samples, 0, 0.7) == 3
    assert find_relief_seconds(samples, 1, 0.7) == 4


def test_a_link_is_full_from_its_first_busy_window() -> None:
    times = [0, 0.25, 0.5, 0.75, 1, 1.25]
    assert find_full_seconds(times, [0, 25, 25, 50, 75, 80], link_rate=100) == 0.5
    assert find_full_seconds(times, [0, 20, 40, 60, 80, 105], link_rate=100) == 0.75
    assert find_full_seconds(times, [0, 20, 40, 60, 80, 100], link_rate=100) is None


def test_link_use_has_one_digit_for_each_second() -> None:
    busy_times = [0, 0, 0.25, 0.75, 1.25, 1.25, 1.25, 1.5]
    samples = [Sample(index / 2, [], [seconds]) for index, seconds in enumerate(busy_times)]
    assert format_link_use(compute_link_use(samples, 0)) == "2#0"


def test_a_fill_cache_that_does_not_fit_is_deleted(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def write_partially(source: Path, destination: Path, **options: object) -> None:
        Path(destination).write_text("part")
        raise OSError(errno.ENOSPC, "No space left on device")

    (tmp_path / "cluster/node0").mkdir(parents=True)
    (tmp_path / "cluster/node0/data").write_text("rows")
    monkeypatch.setattr(shutil, "copyfile", write_partially)
    save_cache(tmp_path / "cluster", tmp_path / "load.state", tmp_path / "cache")
    assert not (tmp_path / "cache").exists()
