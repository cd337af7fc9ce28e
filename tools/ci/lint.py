"""The jobs of the formatters and linters. clang-tidy skips a file that has passed with the same inputs."""

import functools
import hashlib
import json
import os
import re
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from tools.ci.builds import GENERATOR_PRIORITY, get_build_directory
from tools.ci.costs import estimate_exclusive_demand
from tools.ci.job import REPOSITORY, Demand, Job

TOOLCHAIN = REPOSITORY / ".toolchain"
BUILD_DIRECTORY = get_build_directory("lint")
# Lets Clang use the commands and the standard library of GCC.
COMPILER_ARGUMENTS = (
    f"--gcc-toolchain={TOOLCHAIN}",
    f"--sysroot={TOOLCHAIN}/x86_64-conda-linux-gnu/sysroot",
    "-Wno-error",
    "-Wno-unknown-warning-option",
    "-fno-caret-diagnostics",
)
CLANG_TIDY = (
    "clang-tidy",
    f"-p={BUILD_DIRECTORY}",
    "--quiet",
    *(f"--extra-arg={argument}" for argument in COMPILER_ARGUMENTS),
)


def list_files(pattern: str) -> list[Path]:
    return sorted(
        path for root in ("src", "tests", "benchmarks") for path in (REPOSITORY / root).rglob(pattern)
    )


def compute_digest(content: bytes) -> str:
    """Is the same in every checkout."""
    return hashlib.sha256(content.replace(os.fsencode(REPOSITORY), b"")).hexdigest()


@functools.cache
def hash_file(path: str, _modification_time: int) -> str:
    return compute_digest(os.fsencode(path) + b"\0" + Path(path).read_bytes())


def compute_cache_key(settings: str, input_paths: Iterable[str]) -> str:
    digests = sorted(hash_file(path, os.stat(path).st_mtime_ns) for path in input_paths)
    return compute_digest("\n".join([settings, *digests]).encode())


def generate_clang_tidy_jobs(dependency_file: Path, selection: re.Pattern[str]) -> list[Job]:
    commands = defaultdict(list)
    for entry in json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text()):
        commands[entry["file"]].append(entry["command"])
    input_paths: dict[str, set[str]] = defaultdict(set)
    for unit in json.loads(dependency_file.read_text())["translation-units"]:
        for command in unit["commands"]:
            input_paths[command["input-file"]].update(map(sys.intern, command["file-deps"]))
    version = subprocess.check_output(["clang-tidy", "--version"], text=True)
    packages = sorted(path.name for path in TOOLCHAIN.glob("conda-meta/*clang*.json"))
    configurations = [str(path) for path in (REPOSITORY / ".clang-tidy", *list_files(".clang-tidy"))]
    jobs = []
    for source in list_files("*.cc"):
        name = f"lint clang-tidy {source.relative_to(REPOSITORY)}"
        job = Job(name, [*CLANG_TIDY, source], estimate_exclusive_demand(name, default_seconds=12))
        # For a file that no target compiles, clang-tidy infers a command, and its inputs are unknown.
        if paths := input_paths.get(str(source)):
            settings = repr((version, packages, CLANG_TIDY, commands[str(source)]))
            job.compute_cache_key = functools.partial(compute_cache_key, settings, [*paths, *configurations])
        jobs.append(job)
    return [job for job in jobs if selection.search(job.name)]


def create_scan_job(selection: re.Pattern[str]) -> Job:
    """Lists the files that clang-tidy reads for each source file."""
    entries = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    for entry in entries:
        # clang-tidy defines this macro.
        entry["command"] = " ".join([entry["command"], *COMPILER_ARGUMENTS, "-D__clang_analyzer__"])
    database_file = BUILD_DIRECTORY / "scan_commands.json"
    database_file.write_text(json.dumps(entries))
    dependency_file = BUILD_DIRECTORY / "dependencies.json"
    return Job(
        "lint list the included files",
        ["clang-scan-deps", f"--compilation-database={database_file}", "--format=experimental-full"],
        Demand(core_count=4, expected_seconds=20),
        priority=GENERATOR_PRIORITY,
        output_file=dependency_file,
        generate_jobs=lambda: generate_clang_tidy_jobs(dependency_file, selection),
    )


def create_lint_jobs(selection: re.Pattern[str]) -> list[Job]:
    files = [str(path.relative_to(REPOSITORY)) for path in (*list_files("*.cc"), *list_files("*.h"))]
    commands = {
        "clang-format": ["clang-format", "--dry-run", "--Werror", *files],
        "co_await": [sys.executable, "-m", "tools.ci.check_co_await", *files],
        "layers": [sys.executable, "-m", "tools.ci.check_layers"],
        "ruff format": ["ruff", "format", "--check", "."],
        "ruff check": ["ruff", "check", "--output-format=concise", "."],
        "mypy": ["mypy", "tools"],
    }
    configure_job = Job(
        "lint configure",
        ["cmake", "--preset", "lint"],
        priority=GENERATOR_PRIORITY,
        generate_jobs=lambda: [create_scan_job(selection)],
    )
    jobs = [Job(f"lint {name}", command, priority=GENERATOR_PRIORITY) for name, command in commands.items()]
    return [configure_job, *jobs]
