"""Prints each failure when it happens and again at the end, and records the usage of every job."""

import csv
import re
import shlex
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import TextIO

from tools.ci.job import SLOTS_PER_CORE, Job, Result

PROGRESS_INTERVAL_SECONDS = 60
EXCERPT_LINE_COUNT = 40
SUMMARY_LINE_COUNT = 6
MAX_LINE_LENGTH = 300
# Later failures are only named, so that a common cause does not flood the output.
MAX_DETAILED_FAILURE_COUNT = 15
# The first lines of a failure: of pytest (tests/conftest.py), GoogleTest, a sanitizer, a compiler or a tool.
VERDICT_PATTERN = re.compile(
    r"^Verdict: |^Timeout \(|: Failure$|(ERROR|WARNING): \w+Sanitizer|\berror: |^(FAIL|MISMATCH|COVERAGE GAP)"
    r"|\bFAILED\b|terminate called|Assertion .* failed"
)
RECORD_COLUMNS = (
    "name",
    "status",
    "start_seconds",
    "cores",
    "reserved_cores",
    "wall_seconds",
    "cpu_seconds",
    "memory_mebibytes",
    "written_mebibytes",
)


def extract_excerpt(log: str, line_count: int) -> list[str]:
    """Returns the lines from the first verdict on, or else the last lines."""
    lines = [line[:MAX_LINE_LENGTH] for line in log.splitlines() if line.strip()]
    indexes = [index for index, line in enumerate(lines) if line.startswith("Verdict: ")]
    indexes = indexes or [index for index, line in enumerate(lines) if VERDICT_PATTERN.search(line)]
    return lines[indexes[0] :][:line_count] if indexes else lines[-line_count:]


def format_failure(result: Result, line_count: int) -> str:
    lines = [f"FAILED {result.job.name}: {result.error}"]
    if result.log_file and line_count:
        log = result.log_file.read_text(errors="replace")
        lines += [f"    {line}" for line in extract_excerpt(log, line_count)]
        # A job can have several failed tests.
        verdicts = list(dict.fromkeys(re.findall(r"^Verdict: .*\nFailed line: .*", log, re.MULTILINE)))
        for verdict in verdicts[1:SUMMARY_LINE_COUNT]:
            lines += [f"    {line[:MAX_LINE_LENGTH]}" for line in verdict.splitlines()]
    return "\n".join(lines)


def count_reserved_cores(result: Result) -> float:
    demand = result.job.demand
    return min(len(result.cores), demand.core_count * demand.slot_count / SLOTS_PER_CORE)


class Report:
    def __init__(self, record_file: TextIO) -> None:
        self._record_file = record_file
        self._record = csv.writer(record_file, delimiter="\t", lineterminator="\n")
        self._record.writerow(RECORD_COLUMNS)
        self._start_time = time.monotonic()
        self._progress_time = self._start_time
        self._results: list[Result] = []
        self._failures: list[Result] = []

    def add_result(self, result: Result) -> None:
        self._results.append(result)
        usage = result.usage
        self._record.writerow(
            [
                result.job.name,
                "failed" if result.error else "passed" if result.cores else "cached",
                f"{result.start_seconds:.1f}",
                ",".join(map(str, result.cores)),
                count_reserved_cores(result),
                f"{usage.wall_seconds:.1f}",
                f"{usage.cpu_seconds:.1f}",
                usage.memory_mebibytes,
                usage.written_mebibytes,
            ]
        )
        self._record_file.flush()
        if result.error:
            self._failures.append(result)
            is_detailed = len(self._failures) <= MAX_DETAILED_FAILURE_COUNT
            print(format_failure(result, EXCERPT_LINE_COUNT * is_detailed), flush=True)
            if result.log_file:
                print(f"    Command: {shlex.join(map(str, result.job.command))[:MAX_LINE_LENGTH]}")
                print(f"    Log: {result.log_file}", flush=True)

    def print_progress(self, running_jobs: Sequence[Job], queued_count: int) -> None:
        if (now := time.monotonic()) >= self._progress_time + PROGRESS_INTERVAL_SECONDS:
            self._progress_time = now
            print(
                f"[{(now - self._start_time) / 60:.0f} min] jobs: {len(self._results)} ended,"
                f" {len(self._failures)} with errors, {queued_count} queued, {len(running_jobs)} running;"
                f" oldest: {running_jobs[0].name}",
                flush=True,
            )

    def print_summary(self) -> bool:
        """Returns whether the run has passed."""
        suites = defaultdict(list)
        test_counts: Counter[str] = Counter()
        for result in self._results:
            suites[result.job.name.split()[0]].append(result)
            test_counts += result.test_counts
            test_counts["failed"] += bool(result.error) and not result.test_counts["failed"]
        print(
            f"\n{'Suite':14}{'Jobs':>6}{'Cached':>8}{'CPU min':>9}{'Reserved min':>14}{'Last end, min':>15}"
        )
        for suite, results in suites.items():
            cached_count = sum(not result.cores and not result.error for result in results)
            cpu_seconds = sum(result.usage.cpu_seconds for result in results)
            reserved_seconds = sum(count_reserved_cores(r) * r.usage.wall_seconds for r in results)
            end_seconds = max(result.start_seconds + result.usage.wall_seconds for result in results)
            print(
                f"{suite:14}{len(results):6}{cached_count:8}"
                f"{cpu_seconds / 60:9.1f}{reserved_seconds / 60:14.1f}{end_seconds / 60:15.1f}"
            )
        print(
            f"{(time.monotonic() - self._start_time) / 60:.1f} min; skipped tests: {test_counts['skipped']}\n"
        )
        for index, failure in enumerate(self._failures):
            print(format_failure(failure, SUMMARY_LINE_COUNT * (index < MAX_DETAILED_FAILURE_COUNT)))
        print(f"{test_counts['passed']} passed, {test_counts['failed']} failed", flush=True)
        return not self._failures and test_counts["passed"] > 0
