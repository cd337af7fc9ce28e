"""Runs the libFuzzer targets of tests/fuzz side by side. `make fuzz` first builds them with ASan and UBSan.

Corpora, logs and failing inputs stay in build/fuzz/runs. A target that gets such an input as its argument
replays it.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from tools.support.local_cluster import REPOSITORY

BUILD_DIRECTORY = REPOSITORY / "build/fuzz"
TARGETS = sorted(path.stem for path in (REPOSITORY / "tests/fuzz").glob("*_fuzzer.cc"))
INPUT_TIMEOUT_SECONDS = 25


def run_fuzzer(target: str, duration_seconds: int, seed: int) -> bool:
    directory = BUILD_DIRECTORY / "runs" / target
    corpus = directory / "corpus"
    corpus.mkdir(parents=True, exist_ok=True)
    for regression in (REPOSITORY / "tests/fuzz/regressions").glob(f"{target}/*"):
        shutil.copy(regression, corpus)
    flags = [f"-max_total_time={duration_seconds}", f"-seed={seed}", f"-timeout={INPUT_TIMEOUT_SECONDS}"]
    with (directory / "log").open("w") as log_file:
        process = subprocess.run(
            [str(BUILD_DIRECTORY / "bin" / target), *flags, f"-artifact_prefix={directory}/", str(corpus)],
            stdout=log_file,
            stderr=log_file,
        )
    log = (directory / "log").read_text(errors="replace")
    summary = re.search(r"^#(\d+)\s+DONE\s+cov: (\d+)", log, re.MULTILINE)
    if process.returncode != 0 or summary is None:
        report = [line for line in log.splitlines() if not re.match(r"#\d|\s+NEW_FUNC", line)]
        print(f"{target} FAILED with exit code {process.returncode}:", *report[:60], *report[-2:], sep="\n")
        return False
    print(f"{target} passed {int(summary[1]):,} inputs, which reach {int(summary[2]):,} edges")
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration", type=int, default=30, help="Seconds for each target [%(default)s]")
    parser.add_argument("--seed", type=int, default=1, help="0 selects a random one [%(default)s]")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--targets", nargs="+", choices=TARGETS, default=TARGETS)
    arguments = parser.parse_args()
    if min(arguments.duration, arguments.jobs) < 1:
        parser.error(
            f"--duration is {arguments.duration} and --jobs is {arguments.jobs}; both must be positive"
        )
    with ThreadPoolExecutor(arguments.jobs) as pool:
        results = list(
            pool.map(lambda target: run_fuzzer(target, arguments.duration, arguments.seed), arguments.targets)
        )
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
