"""Checks that tests detect the removal of the rules that they guard.

Each tests/mutants/*.patch removes one rule. Its first line is `Test: PROGRAM FILTER`. The test must pass in
the release build. It must fail once the objects that the patch affects are replaced by patched ones.
"""

import functools
import os
import re
import shlex
import shutil
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

from tools.ci.builds import GENERATOR_PRIORITY, get_build_directory, list_commands
from tools.ci.costs import estimate_exclusive_demand
from tools.ci.job import REPOSITORY, Job

BUILD_DIRECTORY = get_build_directory("release")
TEST_TIMEOUT_SECONDS = 600
# A mutant has several steps, so it must not start last.
MUTANT_PRIORITY = 1


@functools.cache
def list_dependent_objects() -> dict[Path, set[str]]:
    """Maps each file in src to the objects that were compiled from it."""
    objects = defaultdict(set)
    output = ""
    for line in subprocess.check_output(["ninja", "-t", "deps"], cwd=BUILD_DIRECTORY, text=True).splitlines():
        if not line.startswith(" "):
            output = line.partition(":")[0]
        elif "/src/" in line:
            objects[Path(os.path.normpath(BUILD_DIRECTORY / line.strip()))].add(output)
    return objects


def build_compile_command(command: str, overlay: Path, paths: list[str], output: Path) -> list[str]:
    """Changes the command of an object, so that it reads `paths` from `overlay` and writes `output`."""

    def redirect_paths(text: str) -> str:
        for path in paths:
            text = text.replace(str(REPOSITORY / path), str(overlay / path))
        return text

    words = shlex.split(redirect_paths(command))
    source_index = words.index("-c") + 1
    if words[source_index].endswith(".cxx"):  # A unity batch.
        output.with_suffix(".cxx").write_text(redirect_paths(Path(words[source_index]).read_text()))
        words[source_index] = str(output.with_suffix(".cxx"))
    words[words.index("-o") + 1] = str(output)
    words[words.index("-MF") + 1] = f"{output}.d"
    return [*words, "-iquote", str(overlay / "src")]


def build_link_command(command: str, objects: dict[str, Path], program: Path) -> list[str]:
    """The linker takes no member from a library if the patched objects have defined all its symbols."""
    words = shlex.split(command.removeprefix(": && ").partition(" && ")[0])
    words = [word for word in words if word not in objects and "--dependency-file" not in word]
    output_index = words.index("-o")
    words[output_index : output_index + 2] = [*map(str, objects.values()), "-o", str(program)]
    return [*words, "-Wl,--strip-debug"]


def generate_mutant_jobs(patch: Path) -> list[Job]:
    header = re.match(r"Test: (\S+) (\S+)\n", patch.read_text())
    if header is None:
        raise ValueError(f"{patch} does not start with `Test: PROGRAM FILTER`")
    program, test_filter = header.groups()
    overlay = REPOSITORY / "build/mutants" / patch.stem
    paths = re.findall(r"^\+\+\+ b/(\S+)", patch.read_text(), re.MULTILINE)
    shutil.rmtree(overlay, ignore_errors=True)
    for path in paths:
        (overlay / path).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(REPOSITORY / path, overlay / path)
    # The ceiling keeps `git apply` from resolving paths against the enclosing repository.
    environment = os.environ | {"GIT_CEILING_DIRECTORIES": str(overlay.parent)}
    subprocess.run(["git", "apply", patch], cwd=overlay, env=environment, check=True)

    commands = list_commands("release", program)
    objects: dict[str, Path] = {}
    for path in paths:
        if not (outputs := list_dependent_objects()[REPOSITORY / path] & commands.keys()):
            raise ValueError(f"{patch.name} changes {path}, from which {program} has no object")
        objects |= {output: overlay / output.replace("/", "-") for output in outputs}
    objects = dict(sorted(objects.items()))
    compile_jobs = [
        Job(
            f"mutants {patch.stem} compile {output}",
            build_compile_command(commands[output], overlay, paths, patched_output),
            estimate_exclusive_demand(f"release compile {output}", default_seconds=60),
            BUILD_DIRECTORY,
            priority=MUTANT_PRIORITY,
        )
        for output, patched_output in objects.items()
    ]
    link_command = build_link_command(commands[f"bin/{program}"], objects, overlay / program)
    name = f"mutants {patch.stem} test"
    test_job = Job(
        name,
        [sys.executable, "-m", "tools.ci.mutants", overlay / program, test_filter, *link_command],
        estimate_exclusive_demand(name),
        requires=compile_jobs,
        priority=MUTANT_PRIORITY,
    )
    return [*compile_jobs, test_job]


def create_mutant_jobs(build: Job, selection: re.Pattern[str]) -> list[Job]:
    return [
        Job(
            f"mutants {patch.stem}",
            ["git", "apply", "--check", patch],
            requires=[build],
            priority=GENERATOR_PRIORITY,
            generate_jobs=functools.partial(generate_mutant_jobs, patch),
        )
        for patch in sorted((REPOSITORY / "tests/mutants").glob("*.patch"))
        if selection.search(f"mutants {patch.stem}")
    ]


def is_test_passing(program: Path, test_filter: str) -> bool:
    command = [str(program), f"--gtest_filter={test_filter}"]
    process = subprocess.run(command, capture_output=True, timeout=TEST_TIMEOUT_SECONDS)
    if b"[ RUN      ]" not in process.stdout:
        sys.exit(f"FAIL: {program} ran no test that matches {test_filter}")
    return process.returncode == 0


def check_mutant(program: Path, test_filter: str, link_command: list[str]) -> None:
    if not is_test_passing(BUILD_DIRECTORY / "bin" / program.name, test_filter):
        sys.exit(f"FAIL: {test_filter} fails without the patch")
    subprocess.run(link_command, cwd=BUILD_DIRECTORY, check=True)
    if is_test_passing(program, test_filter):
        sys.exit(f"FAIL: {test_filter} does not detect the patch; it passes in {program}")
    program.unlink()


if __name__ == "__main__":
    check_mutant(Path(sys.argv[1]), sys.argv[2], sys.argv[3:])
