"""The suites, and the order between their jobs.

Compilers, linters, models and simulated tests only need cores, and run at any time. Jobs on real processes
also depend on the latency of the disk. They follow the links and downloads, which write gigabytes, and the
demo, which has the disk to itself.
"""

import functools
import re
import shutil
import sys
from collections.abc import Collection
from pathlib import Path

from tools.ci.builds import GENERATOR_PRIORITY, create_build_job
from tools.ci.check_model import list_mutants
from tools.ci.costs import estimate_exclusive_demand
from tools.ci.discovery import create_ctest_job, create_pytest_job, get_environment
from tools.ci.job import REPOSITORY, Job
from tools.ci.lint import compute_cache_key, create_lint_jobs
from tools.ci.mutants import create_mutant_jobs

PRESETS = ("release", "asan", "tsan")
RELEASE_SUITES = ("demo", "differential", "drivers", "monitoring", "mutants")
SUITES = (*PRESETS, *RELEASE_SUITES, "fuzz", "lint", "models")
# From 16 cores on, the demo runs at its full scale: 16 shards, beside its clients, etcd and MinIO.
DEMO_CORE_COUNT = 24


def create_tool_job(name: str, arguments: list[str | Path], core_count: int, requires: list[Job]) -> Job:
    demand = estimate_exclusive_demand(name, core_count, default_seconds=120)
    command: list[str | Path] = [sys.executable, "-m", *arguments]
    return Job(name, command, demand, environment=get_environment("release"), requires=requires)


def create_model_jobs() -> list[Job]:
    jobs = []
    for model in sorted((REPOSITORY / "models").glob("*.pml")):
        inputs = [
            str(model),
            str(REPOSITORY / "tools/ci/check_model.py"),
            *filter(None, [shutil.which("spin")]),
        ]
        for mutant in [0, *list_mutants(model)]:
            name = f"models {model.name} mutant {mutant}" if mutant else f"models {model.name}"
            job = create_tool_job(name, ["tools.ci.check_model", model, f"--mutant={mutant}"], 1, [])
            job.compute_cache_key = functools.partial(compute_cache_key, name, inputs)
            jobs.append(job)
    return jobs


def create_fuzz_jobs(build: Job) -> list[Job]:
    targets = sorted(path.stem for path in (REPOSITORY / "tests/fuzz").glob("*_fuzzer.cc"))
    return [
        create_tool_job(f"fuzz {target}", ["tools.ci.run_fuzzers", f"--targets={target}"], 1, [build])
        for target in targets
    ]


def create_download_jobs(suites: Collection[str]) -> list[Job]:
    """These run in sequence, since both use Maven's local repository."""
    jobs: list[Job] = []

    def add_job(name: str, script: str, core_count: int) -> None:
        command = ["sh", "-c", f"{script} && sync --file-system build"]
        demand = estimate_exclusive_demand(name, core_count, default_seconds=120)
        jobs.append(Job(name, command, demand, after=list(jobs), priority=GENERATOR_PRIORITY))

    if "drivers" in suites or "differential" in suites:
        statement = "from tools.support.cassandra_server import resolve_libraries; resolve_libraries()"
        add_job("downloads Cassandra", f"python -c '{statement}'", 1)
    if "drivers" in suites:
        add_job("downloads driver applications", 'make --directory tests/drivers --jobs "$(nproc)"', 8)
    return jobs


def create_jobs(suites: Collection[str], selection: re.Pattern[str]) -> list[Job]:
    """`selection` filters the tests, mutants, models, fuzz targets and files of clang-tidy by their names."""
    builds = {preset: create_build_job(preset, "all") for preset in PRESETS if preset in suites}
    if "release" not in builds and any(suite in suites for suite in RELEASE_SUITES):
        builds["release"] = create_build_job("release", "all" if "mutants" in suites else "tabletdb")
    if "fuzz" in suites:
        builds["fuzz"] = create_build_job("fuzz", "fuzzers")
    downloads = create_download_jobs(suites)
    disk_jobs = [*builds.values(), *downloads]
    if "demo" in suites:
        demo = create_tool_job("demo", ["tools.demo"], DEMO_CORE_COUNT, [builds["release"]])
        demo.after, demo.priority = disk_jobs, GENERATOR_PRIORITY
        disk_jobs = [*disk_jobs, demo]

    jobs = list(disk_jobs)
    for preset in (preset for preset in PRESETS if preset in suites):
        jobs.append(create_ctest_job(preset, builds[preset], disk_jobs, selection))
        jobs.append(create_pytest_job(preset, preset, [], [builds[preset]], disk_jobs, selection))
    for suite in (suite for suite in ("drivers", "monitoring") if suite in suites):
        requires = [builds["release"], *(downloads if suite == "drivers" else [])]
        jobs.append(create_pytest_job(suite, "release", [f"tests/{suite}"], requires, disk_jobs, selection))
    if "differential" in suites:
        job = create_tool_job("differential", ["tools.differential"], 4, [builds["release"], downloads[0]])
        job.after = disk_jobs
        jobs.append(job)
    if "mutants" in suites:
        jobs += create_mutant_jobs(builds["release"], selection)
    if "lint" in suites:
        jobs += create_lint_jobs(selection)
    if "models" in suites:
        jobs += [job for job in create_model_jobs() if selection.search(job.name)]
    if "fuzz" in suites:
        jobs += [job for job in create_fuzz_jobs(builds["fuzz"]) if selection.search(job.name)]
    return jobs
