"""Runs suites of checks, with the builds that they need. Use `make test SUITES=...`, which sets the paths."""

import argparse
import os
import re
import sys
import tempfile
import time
from pathlib import Path

from tools.ci.core_pool import CorePool
from tools.ci.costs import CACHE_DIRECTORY, RECORD_DIRECTORY
from tools.ci.job import REPOSITORY
from tools.ci.report import Report
from tools.ci.scheduler import Scheduler
from tools.ci.suites import SUITES, create_jobs

KEPT_RECORD_COUNT = 20
# The rest is for the page cache, and for disks that tests keep in memory.
MEMORY_FRACTION = 0.8


def read_available_mebibytes() -> int:
    return int(re.findall(r"MemAvailable: +(\d+) kB", Path("/proc/meminfo").read_text())[0]) // 1024


def main() -> int:
    cores = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(prog="python -m tools.ci", description=__doc__)
    parser.add_argument("suites", nargs="+", choices=SUITES)
    parser.add_argument("--jobs", type=int, default=len(cores), help="the number of cores [%(default)s]")
    parser.add_argument("--only", default="", metavar="REGEX", help="runs only the tests whose names match")
    arguments = parser.parse_args()
    if arguments.jobs < 1:
        parser.error(f"--jobs is {arguments.jobs}, but must be positive")
    try:
        selection = re.compile(arguments.only)
    except re.error as error:
        parser.error(f"--only is {arguments.only!r}, which is no regular expression: {error}")
    # The variables of this call of make must not reach the calls that jobs make.
    for name in ("MAKEFLAGS", "MAKELEVEL", "MFLAGS"):
        os.environ.pop(name, None)

    for directory in (REPOSITORY / "build/logs", RECORD_DIRECTORY):
        directory.mkdir(parents=True, exist_ok=True)
    prefix = time.strftime("%Y%m%d-%H%M%S-", time.gmtime())
    log_directory = Path(tempfile.mkdtemp(prefix=prefix, dir=REPOSITORY / "build/logs"))
    for old_record in sorted(RECORD_DIRECTORY.glob("*.tsv"))[:-KEPT_RECORD_COUNT]:
        old_record.unlink(missing_ok=True)
    record_path = RECORD_DIRECTORY / f"{log_directory.name}.tsv"
    cores = cores[: arguments.jobs]
    print(f"Running {', '.join(arguments.suites)} on {len(cores)} cores")
    print(f"Logs: {log_directory}\nRecord: {record_path}", flush=True)
    pool = CorePool(cores, int(MEMORY_FRACTION * read_available_mebibytes()))
    with record_path.open("w", newline="") as record_file:
        report = Report(record_file)
        scheduler = Scheduler(pool, report, log_directory, CACHE_DIRECTORY / "passed")
        scheduler.run(create_jobs(arguments.suites, selection))
        return 0 if report.print_summary() else 1


if __name__ == "__main__":
    sys.exit(main())
