"""The jobs that build a preset.

In a new build directory, each object is a job that only fills ccache. The build therefore uses as many cores
as are free at any moment. Ninja then takes the objects from ccache and links them.
"""

import json
import os
import subprocess
from pathlib import Path

from tools.ci.costs import estimate_exclusive_demand
from tools.ci.job import REPOSITORY, Job

# Every test waits for its preset's build. Jobs that only generate others start even before those.
BUILD_PRIORITIES = {"release": 4, "asan": 3, "tsan": 3, "fuzz": 2}
GENERATOR_PRIORITY = 5
LINK_CORE_COUNT = 2
BUILD_TIMEOUT_SECONDS = 6 * 3600


def get_build_directory(preset: str) -> Path:
    return REPOSITORY / "build" / preset


def list_commands(preset: str, target: str) -> dict[str, str]:
    """Maps each output that the target depends on, and the target's own, to its shell command."""
    command = ["ninja", "-t", "compdb-targets", target]
    entries = json.loads(subprocess.check_output(command, cwd=get_build_directory(preset)))
    return {entry["output"]: entry["command"] for entry in entries}


def create_compile_job(preset: str, output: str, command: str) -> Job:
    directory = get_build_directory(preset)
    (directory / output).parent.mkdir(parents=True, exist_ok=True)
    name = f"{preset} compile {output}"
    return Job(
        name,
        ["sh", "-c", f'{command} && rm "$0"', output],
        estimate_exclusive_demand(name, default_seconds=60),
        directory,
        priority=BUILD_PRIORITIES[preset],
    )


def create_build_job(preset: str, target: str) -> Job:
    def generate_jobs() -> list[Job]:
        commands = {path: line for path, line in list_commands(preset, target).items() if path.endswith(".o")}
        # Only Ninja knows which objects of an earlier build are outdated.
        is_incremental = any((get_build_directory(preset) / output).exists() for output in commands)
        jobs = [] if is_incremental else [create_compile_job(preset, *entry) for entry in commands.items()]
        name = f"{preset} link"
        # Without the sync, the writeback of the programs would delay the fsync calls of later tests.
        script = 'ninja -j "$(nproc)" "$0" && sync --file-system .'
        link_job = Job(
            name,
            ["sh", "-c", script, target],
            estimate_exclusive_demand(name, (os.cpu_count() or 1) if is_incremental else LINK_CORE_COUNT),
            get_build_directory(preset),
            timeout_seconds=BUILD_TIMEOUT_SECONDS,
            requires=jobs,
            priority=GENERATOR_PRIORITY,
        )
        return [*jobs, link_job]

    command = ["cmake", "--preset", preset]
    return Job(f"{preset} build", command, priority=GENERATOR_PRIORITY, generate_jobs=generate_jobs)
