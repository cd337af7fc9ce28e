"""Checks a recorded history: python -m tools.faults.checker OUTPUT_DIRECTORY."""

import argparse
import math
import sys
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

from tools.faults.availability import ServiceGapChecker, check_failures
from tools.faults.consistency import ConsistencyChecker
from tools.faults.history import Fault, Operation, Read, Request, Violation, Write, load_records

HISTORY_DIRECTORY_NAME = "history"
PRINTED_VIOLATIONS_PER_KIND = 5
# A history that lacks one of these proves nothing.
REQUIRED_COUNTS = ("Write ok", "Read ok", "rows returned", "operation complete_run ok")


@dataclass
class Verdict:
    counts: Counter[str] = field(default_factory=Counter)
    violations: list[Violation] = field(default_factory=list)


def check_history(directory: Path, required_counts: Sequence[str] = REQUIRED_COUNTS) -> Verdict:
    verdict = Verdict(violations=list(load_records(directory, Violation)))
    faults = list(load_records(directory, Fault))
    verdict.counts.update(f"fault {fault.name}" for fault in faults)
    for operation in load_records(directory, Operation):
        verdict.counts[f"operation {operation.name} {'failed' if operation.error else 'ok'}"] += 1
        if operation.name == "scale_out":
            verdict.counts.update(
                f"fault {fault.name} during a scale-out"
                for fault in faults
                if operation.start_time <= fault.start_time <= operation.end_time
            )
    gap_checker = ServiceGapChecker()

    def check_request(request: Request) -> None:
        verdict.counts[f"{type(request).__name__} {request.error or 'ok'}"] += 1
        verdict.violations += check_failures(request, faults)
        verdict.violations += gap_checker.check_request(request)

    writes = list(load_records(directory, Write))
    for write in writes:
        check_request(write)
    consistency_checker = ConsistencyChecker(writes)
    for read in load_records(directory, Read):
        check_request(read)
        if read.error is None:
            verdict.counts["rows restored" if read.restored_interval else "rows returned"] += len(read.rows)
            verdict.violations += consistency_checker.check_read(read)
    verdict.violations += [
        Violation(start_time=0, kind="incomplete_run", message=f"the history has no record of '{name}'")
        for name in required_counts
        if verdict.counts[name] == 0
    ]
    return verdict


def format_verdict(verdict: Verdict) -> str:
    """Returns PASS or FAIL, the first violations of each kind, and after an empty line the counts."""
    lines = []
    kind_counts: Counter[str] = Counter()
    # A violation without a time follows from an earlier one.
    for violation in sorted(verdict.violations, key=lambda violation: violation.start_time or math.inf):
        kind_counts[violation.kind] += 1
        if kind_counts[violation.kind] <= PRINTED_VIOLATIONS_PER_KIND:
            lines.append(f"{violation.start_time:.3f} {violation.kind}: {violation.message}")
    count_lines = [f"{count:>12,} {name}" for name, count in sorted(verdict.counts.items())]
    return "\n".join([f"FAIL: {dict(kind_counts)}" if kind_counts else "PASS", *lines, "", *count_lines])


def report_verdict(output_directory: Path, required_counts: Sequence[str] = REQUIRED_COUNTS) -> int:
    """Prints the verdict, saves it as verdict.txt, and returns the exit code."""
    verdict = check_history(output_directory / HISTORY_DIRECTORY_NAME, required_counts)
    text = format_verdict(verdict)
    (output_directory / "verdict.txt").write_text(text + "\n")
    print(text)
    return 1 if verdict.violations else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    sys.exit(report_verdict(parser.parse_args().output_directory))
