"""The scheduler runs every job on its own cores, reports every failure, and leaves no process."""

import csv
import os
import signal
import subprocess
import sys
import textwrap
from dataclasses import dataclass
from pathlib import Path

import pytest

from tools.ci.core_pool import CorePool
from tools.ci.costs import read_costs, update_costs
from tools.ci.job import SLOTS_PER_CORE, Demand, Usage
from tools.support.local_cluster import REPOSITORY, is_process_running, wait_until

# The scheduler kills all children of its process, so it cannot run in that of pytest.
PROGRAM = """
import os, sys
from pathlib import Path
from tools.ci.core_pool import CorePool
from tools.ci.discovery import count_python_tests
from tools.ci.job import Demand, Job
from tools.ci.report import Report
from tools.ci.scheduler import Scheduler

def create_job(name, script, **options):
    return Job(name, ["sh", "-c", script], directory=Path.cwd(), **options)

{definitions}
report = Report(open("record.tsv", "w"))
pool = CorePool(sorted(os.sched_getaffinity(0))[:2], memory_mebibytes=1000)
Scheduler(pool, report, Path.cwd(), Path.cwd() / "cache").run(jobs)
sys.exit(0 if report.print_summary() else 1)
"""
START_DAEMON = "setsid sh -c 'sleep 600 & echo $! >>pids'"
needs_two_cores = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="runs two jobs at once")


@dataclass
class Run:
    exit_code: int
    lines: list[str]
    rows: dict[str, dict[str, str]]

    def get_statuses(self):
        return {name: row["status"] for name, row in self.rows.items()}


@pytest.fixture
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("scheduler")


def start_scheduler(directory, definitions):
    command = [sys.executable, "-c", PROGRAM.format(definitions=textwrap.dedent(definitions))]
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY), "TMPDIR": str(directory)}
    return subprocess.Popen(command, cwd=directory, env=environment, stdout=subprocess.PIPE, text=True)


def run_scheduler(directory, definitions):
    process = start_scheduler(directory, definitions)
    output, _ = process.communicate(timeout=300)
    with (directory / "record.tsv").open() as file:
        rows = {row["name"]: row for row in csv.DictReader(file, delimiter="\t")}
    return Run(process.returncode, output.splitlines(), rows)


def list_running_daemons(directory):
    pids = [int(word) for word in (directory / "pids").read_text().split()]
    assert pids
    return list(filter(is_process_running, pids))


@pytest.mark.parametrize(
    ("job", "error"),
    [
        ("create_job('bad', 'exit 3')", "exit code 3"),
        ("create_job('bad', 'sleep 600', timeout_seconds=0.2)", "timed out after 0.2 s"),
        ("create_job('bad', 'kill -KILL $$')", "killed by signal 9"),
        ("create_job('bad', 'kill -KILL $PPID; sleep 600')", "its supervisor ended with exit code -9"),
        ("Job('bad', ['no-such-program'])", "No such file or directory"),
        ("create_job('bad', 'true', generate_jobs=lambda: 1 / 0)", "could not generate its jobs"),
        (
            "create_job('bad', 'echo 1 passed in 0.1s', count_tests=count_python_tests, test_count=2)",
            "of 2 tests it reported {'passed': 1}",
        ),
    ],
)
def test_failed_job_fails_the_run_but_stops_no_other(directory, job, error):
    run = run_scheduler(directory, f"jobs = [{job}]; jobs += [create_job('good', 'true', after=jobs[:])]")
    assert run.exit_code == 1
    assert run.get_statuses() == {"bad": "failed", "good": "passed"}
    # Once when it happens, and once at the end.
    assert [error in line for line in run.lines if line.startswith("FAILED bad: ")] == [True, True]
    assert run.lines[-1].endswith(" passed, 1 failed")


def test_summary_starts_a_failure_with_its_verdict_and_runs_it_once(directory):
    script = "echo run >>runs; seq 100; echo Verdict: lost; echo Failed line: a.py:1; seq 100; exit 1"
    run = run_scheduler(directory, f"jobs = [create_job('bad', {script!r})]")
    assert run.lines[-8:-5] == ["FAILED bad: exit code 1", "    Verdict: lost", "    Failed line: a.py:1"]
    assert run.lines[-1] == "0 passed, 1 failed"
    assert (directory / "runs").read_text() == "run\n"


def test_job_waits_for_the_jobs_that_its_predecessor_generates(directory):
    definitions = """
        leaves = [create_job(f"leaf {index}", f"touch leaf{index}") for index in range(20)]
        middle = create_job("middle", "true", generate_jobs=lambda: leaves)
        build = create_job("build", "true", generate_jobs=lambda: [middle])
        jobs = [create_job("test", "test $(ls leaf* | wc -l) = 20", requires=[build], priority=1), build]
    """
    run = run_scheduler(directory, definitions)
    assert (run.exit_code, run.lines[-1]) == (0, "23 passed, 0 failed")


def test_job_that_cannot_run_is_a_failure(directory):
    definitions = """
        build = create_job("build", "true", generate_jobs=lambda: [create_job("compile", "false")])
        jobs = [build, create_job("test", "true", requires=[build])]
    """
    run = run_scheduler(directory, definitions)
    assert run.get_statuses() == {"build": "passed", "compile": "failed", "test": "failed"}
    run = run_scheduler(directory, "jobs = [Job('a', ['true']), Job('b', ['true'], after=[Job('c', [])])]")
    assert (run.exit_code, run.lines[-1]) == (1, "1 passed, 1 failed")
    assert run_scheduler(directory, "jobs = []").exit_code == 1


@pytest.mark.parametrize("ending", ["true", "false", "kill -KILL $PPID; sleep 600"])
def test_detached_process_ends_with_its_job(directory, ending):
    definitions = f"""
        jobs = [create_job("first", {f"{START_DAEMON}; {ending}"!r})]
        jobs += [create_job("second", "test -s pids && ! test -e /proc/$(cat pids)", after=jobs[:])]
    """
    assert run_scheduler(directory, definitions).get_statuses()["second"] == "passed"


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_end_of_the_scheduler_ends_its_jobs(directory, signal_number):
    script = f"{START_DAEMON}; touch started; sleep 600"
    process = start_scheduler(directory, f"jobs = [create_job('long', {script!r})]")
    wait_until((directory / "started").exists, "the job has started its daemon")
    process.send_signal(signal_number)
    process.communicate(timeout=300)
    assert process.returncode != 0
    wait_until(lambda: not list_running_daemons(directory), "the daemon has ended")


def test_record_includes_the_cpu_time_of_a_detached_process(directory):
    (directory / "spin.py").write_text(
        "import time\nwhile time.process_time() < 0.5: pass\nopen('done', 'w')\ntime.sleep(600)"
    )
    script = f"(setsid {sys.executable} spin.py &); until test -e done; do sleep 0.2; done"
    run = run_scheduler(directory, f"jobs = [create_job('spin', {script!r})]")
    assert float(run.rows["spin"]["cpu_seconds"]) >= 0.5


def test_cache_holds_only_passes_with_the_same_key(directory):
    definitions = """
        jobs = [
            create_job(script, script, compute_cache_key=lambda script=script: script + "{}")
            for script in ("true", "false")
        ]
    """
    statuses = [run_scheduler(directory, definitions.format(key)).get_statuses() for key in (1, 1, 2)]
    assert [status["true"] for status in statuses] == ["passed", "cached", "passed"]
    assert [status["false"] for status in statuses] == ["failed"] * 3


@needs_two_cores
def test_concurrent_jobs_are_pinned_to_different_cores(directory):
    definitions = """
        script = "grep Cpus_allowed_list /proc/self/status >{}; until test -s {}; do sleep 0.05; done"
        jobs = [create_job(own, script.format(own, other)) for own, other in ("ab", "ba")]
    """
    assert run_scheduler(directory, definitions).exit_code == 0
    cores = sorted(int((directory / name).read_text().split()[1]) for name in "ab")
    assert cores == sorted(os.sched_getaffinity(0))[:2]


@needs_two_cores
def test_narrow_jobs_do_not_starve_a_wide_one(directory):
    definitions = """
        jobs = [create_job(name, f"echo {name} >>order") for name in ("narrow1", "narrow2")]
        jobs += [create_job("first", "echo first >>order", priority=2, demand=Demand(expected_seconds=1))]
        jobs += [create_job("wide", "echo wide >>order", priority=1, demand=Demand(core_count=8))]
    """
    assert run_scheduler(directory, definitions).exit_code == 0
    assert (directory / "order").read_text().split()[:2] == ["first", "wide"]


def test_jobs_that_exceed_the_memory_run_in_sequence(directory):
    definitions = """
        script = "mkdir lock && sleep 0.2 && rmdir lock"
        jobs = [create_job(name, script, demand=Demand(memory_mebibytes=2000)) for name in "ab"]
    """
    assert run_scheduler(directory, definitions).exit_code == 0


def test_waiting_tests_share_cores_but_not_with_a_compiler():
    pool = CorePool(range(5), memory_mebibytes=1000)
    compiler = pool.try_allocate(Demand(), 0, ())
    tests = [pool.try_allocate(Demand(4, SLOTS_PER_CORE // 2), 0, ()) for _ in range(3)]
    assert [compiler.cores, tests[0].cores, tests[1].cores, tests[2]] == [[0], *[[1, 2, 3, 4]] * 2, None]
    pool.release(tests[0])
    assert pool.try_allocate(Demand(), 0, ()) is None
    pool.release(tests[1])
    assert pool.try_allocate(Demand(), 0, ()).cores == [1]


def test_costs_ignore_failed_and_short_jobs(directory: Path):
    costs_file, record_file = directory / "costs.tsv", directory / "record.tsv"
    header = "name\tstatus\twall_seconds\tcpu_seconds\tmemory_mebibytes\n"
    record_file.write_text(header + "".join(f"{name}\tpassed\t60\t50\t100\n" for name in "abc"))
    update_costs(costs_file, [record_file])
    record_file.write_text(header + "a\tpassed\t1\t1\t1\nb\tfailed\t9\t9\t9\nc\tpassed\t9\t8\t7\n")
    update_costs(costs_file, [record_file])
    assert read_costs(costs_file) == {"a": Usage(60, 50, 100), "b": Usage(60, 50, 100), "c": Usage(9, 8, 7)}
