"""`python -m tools.bench` at a tiny scale. It checks the structure of the results, not their speed."""

import json
import subprocess
import sys

import pytest

from tools.bench.report import TARGETS, Report
from tools.support.local_cluster import REPOSITORY

FEW_TABLETS = "tablets = {'initial_count': 8}"


@pytest.mark.parametrize(
    ("system", "cases"),
    [
        ("tabletdb", "writes scale-out scale-out-latency"),
        ("tabletdb", "size reads"),
        ("tabletdb", "relief"),
        ("tabletdb", "rebuild"),
        ("tabletdb", "kill"),
        ("tls", "writes scale-out"),
    ],
)
def test_cases_report_their_figures(system, cases, tmp_path):
    result_file = tmp_path / "result.json"
    command = [sys.executable, "-m", "tools.bench", "--only", *cases.split(), f"--systems={system}"]
    command += ["--scale=0.001"]
    command += ["--repeats=1", f"--directory={tmp_path}", f"--json={result_file}", "--no-pinning"]
    command += [f"--load-option={table}-options={FEW_TABLETS}" for table in ("positions", "payloads")]
    command += ["--load-option=concurrency=8", "--load-option=timeout=120"]
    process = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True, timeout=600)
    assert process.returncode == 0, process.stderr
    figures = json.loads(result_file.read_text())["figures"]
    for name in (name for name in TARGETS if name.partition(".")[0] in cases.split()):
        assert figures[name]["values"][system]["median"] > 0
        assert name in process.stdout
    assert list(tmp_path.iterdir()) == [result_file]


def test_ratio_range_pairs_extreme_runs():
    report = Report()
    for tabletdb_rate, cassandra_rate in ((90, 10), (100, 20), (120, 30)):
        report.add_figures("writes", "tabletdb", {"rate": tabletdb_rate})
        report.add_figures("writes", "cassandra", {"rate": cassandra_rate})
    assert report.summarize()["figures"]["writes.rate"]["ratios"] == {
        "cassandra": {"median": 5, "min": 3, "max": 12}
    }
    assert report.format_table().splitlines()[1].endswith("5 (3-12)")


def test_included_summary_supplies_only_the_systems_that_do_not_run():
    earlier, report = Report(), Report()
    earlier.add_figures("writes", "tabletdb", {"rate": 50})
    earlier.add_figures("writes", "cassandra", {"rate": 10})
    report.include_summary(earlier.summarize(), excluded_systems=["tabletdb"])
    report.add_figures("writes", "tabletdb", {"rate": 80})
    assert report.summarize()["figures"]["writes.rate"]["runs"] == {"cassandra": [10], "tabletdb": [80]}
