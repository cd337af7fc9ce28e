"""Checks that tests detect the removal of the rules that they guard.

Each tests/mutants/*.patch removes one rule. Its first line is `Test: PROGRAM FILTER`. The test must pass
in an unchanged copy of the tree, and fail in that copy with the patch applied.
"""

import argparse
import os
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

from tools.local_cluster import REPOSITORY

COPY = REPOSITORY / "build/mutants"
COPIED_PATHS = ("CMakeLists.txt", "CMakePresets.json", "src", "tests")
TEST_TIMEOUT_SECONDS = 600


@dataclass(frozen=True)
class Mutant:
    patch: Path
    program: str
    test_filter: str


def load_mutant(patch: Path) -> Mutant:
    label, program, test_filter = patch.read_text().splitlines()[0].split()
    if label != "Test:":
        raise ValueError(f"{patch} does not start with `Test: PROGRAM FILTER`")
    return Mutant(patch, program, test_filter)


def run_in_copy(*command: object) -> None:
    # The ceiling keeps `git apply` from resolving paths against the enclosing repository.
    environment = {**os.environ, "CCACHE_BASEDIR": str(COPY), "GIT_CEILING_DIRECTORIES": str(COPY.parent)}
    process = subprocess.run(
        list(map(str, command)), cwd=COPY, env=environment, capture_output=True, text=True
    )
    if process.returncode != 0:
        sys.exit(f"{process.args} failed:\n{process.stdout}{process.stderr}")


def copy_tree() -> None:
    COPY.mkdir(parents=True, exist_ok=True)
    run_in_copy("rm", "-rf", ".toolchain", *COPIED_PATHS)
    run_in_copy("cp", "-R", *(REPOSITORY / path for path in COPIED_PATHS), ".")
    (COPY / ".toolchain").symlink_to(REPOSITORY / ".toolchain")
    run_in_copy("cmake", "--preset", "release")


def is_test_passing(mutant: Mutant, job_count: int) -> bool:
    run_in_copy(
        "cmake", "--build", "--preset", "release", "--parallel", job_count, "--target", mutant.program
    )
    command = [str(COPY / "build/release/bin" / mutant.program), f"--gtest_filter={mutant.test_filter}"]
    process = subprocess.run(command, capture_output=True, timeout=TEST_TIMEOUT_SECONDS)
    if b"[ RUN      ]" not in process.stdout:
        sys.exit(f"{mutant.patch.name}: no test matches {mutant.test_filter}")
    return process.returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("patches", nargs="*", type=Path, help="default: all")
    arguments = parser.parse_args()
    patches = arguments.patches or sorted((REPOSITORY / "tests/mutants").glob("*.patch"))
    mutants = [load_mutant(patch.resolve()) for patch in patches]
    copy_tree()
    for mutant in {(mutant.program, mutant.test_filter): mutant for mutant in mutants}.values():
        if not is_test_passing(mutant, arguments.jobs):
            sys.exit(f"{mutant.test_filter} fails without a patch")
    survivor_count = 0
    for mutant in mutants:
        run_in_copy("git", "apply", mutant.patch)
        has_survived = is_test_passing(mutant, arguments.jobs)
        run_in_copy("git", "apply", "--reverse", mutant.patch)
        survivor_count += has_survived
        verdict = "NOT DETECTED" if has_survived else "detected"
        print(f"{mutant.patch.stem}: {verdict} by {mutant.test_filter}", flush=True)
    print(f"mutants: {len(mutants) - survivor_count} passed, {survivor_count} failed")
    sys.exit(1 if survivor_count or not mutants else 0)


if __name__ == "__main__":
    main()
