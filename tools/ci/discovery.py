"""Turns the tests that CTest and pytest list into jobs."""

import json
import re
import sys
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from tools.ci.builds import GENERATOR_PRIORITY, get_build_directory
from tools.ci.costs import estimate_exclusive_demand, estimate_shared_demand
from tools.ci.job import Job

# The C++ tests that can use real threads, files or servers. The others run on one thread in the simulator.
REAL_RUNTIME_PATTERN = re.compile(r"^(runtime|rpc|topology)\.|^backup\.Stores/")
# These tests fill a cluster of six nodes or inject faults, under time limits. They get cores of their own.
EXCLUSIVE_CORE_COUNTS = {
    "tests/integration/test_faults.py::test_promises_hold_under_faults": 8,
    "tests/integration/test_faults_changes.py::test_promises_hold_during_changes_and_a_restore_of_etcd": 4,
    "tests/integration/test_scale_out.py::test_kill_of_every_node_during_scale_out": 8,
    "tests/integration/test_scale_out_demo.py::test_node_abort_fails_demo_and_leaves_only_logs": 8,
    "tests/integration/test_upgrade.py::test_cluster_is_upgraded_rolled_back_and_finalized_under_crashes": 4,
}
SANITIZER_CORE_FACTOR = 1.5
PYTEST_TIMEOUT_SECONDS = 1800


def get_environment(preset: str) -> dict[str, str]:
    return {"TABLETDB_BINARY": str(get_build_directory(preset) / "bin/tabletdb")}


def count_google_tests(log: str) -> Counter[str]:
    summaries = re.findall(r"^\[  (PASSED|SKIPPED|FAILED) +\] (\d+) tests?[.,]", log, re.MULTILINE)
    return Counter({status.lower(): int(count) for status, count in summaries})


def count_python_tests(log: str) -> Counter[str]:
    """An expected failure counts as skipped."""
    statuses = {"passed": "passed", "xpassed": "passed", "skipped": "skipped", "xfailed": "skipped"}
    statuses |= {"failed": "failed", "error": "failed", "errors": "failed"}
    summaries = re.findall(r"^\d+ \w+(?:, \d+ \w+)* in [\d.]+s", log, re.MULTILINE) or [""]
    counts: Counter[str] = Counter()
    for count, word in re.findall(r"(\d+) (\w+)", summaries[-1]):
        if word in statuses:
            counts[statuses[word]] += int(count)
    return counts


def create_google_test_job(preset: str, test: dict[str, Any], disk_jobs: Sequence[Job]) -> Job:
    properties = {entry["name"]: entry["value"] for entry in test["properties"]}
    # CMake replaces the index of a parameter by its value, which can contain addresses.
    test_filter = next(word for word in test["command"] if word.startswith("--gtest_filter="))
    name = f"{preset} {Path(test['command'][0]).name} {test_filter.partition('=')[2]}"
    is_real = bool(REAL_RUNTIME_PATTERN.search(test["name"]))
    default_seconds = 100 if "/FixedSeeds." in name else 5
    return Job(
        name,
        test["command"],
        estimate_shared_demand(name) if is_real else estimate_exclusive_demand(name, 1, default_seconds),
        Path(properties["WORKING_DIRECTORY"]),
        get_environment(preset),
        timeout_seconds=properties["TIMEOUT"],
        after=disk_jobs if is_real else (),
        has_private_network=is_real,
        count_tests=count_google_tests,
    )


def create_ctest_job(preset: str, build: Job, disk_jobs: Sequence[Job], selection: re.Pattern[str]) -> Job:
    list_file = get_build_directory(preset) / "ctest-tests.json"

    def generate_jobs() -> list[Job]:
        jobs = [
            create_google_test_job(preset, test, disk_jobs)
            for test in json.loads(list_file.read_text())["tests"]
            if {"name": "DISABLED", "value": True} not in test["properties"]
        ]
        if not jobs:
            raise ValueError(f"{list_file} lists no test")
        return [job for job in jobs if selection.search(job.name)]

    return Job(
        f"{preset} list the C++ tests",
        ["ctest", "--test-dir", get_build_directory(preset), "--show-only=json-v1"],
        requires=[build],
        priority=GENERATOR_PRIORITY,
        output_file=list_file,
        generate_jobs=generate_jobs,
    )


def create_pytest_job(
    suite: str,
    preset: str,
    paths: Sequence[str],
    requires: Sequence[Job],
    disk_jobs: Sequence[Job],
    selection: re.Pattern[str],
) -> Job:
    """Without `paths`, selects pytest's default tests, which need no network."""
    list_file = get_build_directory(preset) / f"pytest-{suite}.json"
    pytest = [sys.executable, "-m", "pytest", "--quiet", "-rN", "-p", "no:cacheprovider"]

    def create_test_job(group: str, test_ids: list[str]) -> Job:
        name = f"{suite} {group}"
        factor = SANITIZER_CORE_FACTOR if preset.endswith("san") else 1
        core_count = round(factor * EXCLUSIVE_CORE_COUNTS.get(group, 0))
        return Job(
            name,
            # A test that hangs prints its stack before the timeout.
            [*pytest, "-o", f"faulthandler_timeout={PYTEST_TIMEOUT_SECONDS - 120}", *test_ids],
            estimate_exclusive_demand(name, core_count, 300) if core_count else estimate_shared_demand(name),
            environment=get_environment(preset),
            timeout_seconds=PYTEST_TIMEOUT_SECONDS,
            after=disk_jobs,
            has_private_network=not paths,
            count_tests=count_python_tests,
            test_count=len(test_ids),
        )

    def generate_jobs() -> list[Job]:
        groups = json.loads(list_file.read_text())
        if not paths and (missing_names := EXCLUSIVE_CORE_COUNTS.keys() - groups.keys()):
            raise ValueError(f"EXCLUSIVE_CORE_COUNTS names tests that do not exist: {missing_names}")
        jobs = [create_test_job(*group) for group in groups.items()]
        return [job for job in jobs if selection.search(job.name)]

    return Job(
        f"{suite} list the Python tests",
        [*pytest, "--collect-only", "-p", "tools.ci.pytest_groups", f"--groups-file={list_file}", *paths],
        environment=get_environment(preset),
        requires=requires,
        priority=GENERATOR_PRIORITY,
        generate_jobs=generate_jobs,
    )
