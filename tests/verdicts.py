"""Puts the cause of a failure first in its report, also if another process ran the test."""

import subprocess
import sys
import tempfile
import traceback
from pathlib import Path
from xml.etree import ElementTree

TESTS_DIRECTORY = Path(__file__).parent
REPOSITORY = TESTS_DIRECTORY.parent


class NestedTestError(Exception):
    """Its message is the report of the nested run."""


def format_verdict(error: BaseException, details: str) -> str:
    """Returns the lines `Verdict:` and `Failed line:`, the rest of the error's message, and the details."""
    if isinstance(error, NestedTestError) and str(error).startswith("Verdict: "):
        return str(error)
    frames = traceback.extract_tb(error.__traceback__)
    frames = [frame for frame in frames if Path(frame.filename).is_relative_to(TESTS_DIRECTORY)] or frames
    # The innermost line of a test file says more than the line of a helper that it calls.
    frame = ([frame for frame in frames if Path(frame.filename).name.startswith("test_")] or frames)[-1]
    location = f"{frame.filename.removeprefix(f'{REPOSITORY}/')}:{frame.lineno}"
    first_line, *other_lines = f"{type(error).__name__}: {error}".splitlines()
    return "\n".join(
        [f"Verdict: {first_line}", f"Failed line: {location}: {frame.line}", *other_lines[:10], details]
    )


def read_failures(junit_file: Path) -> str:
    """Returns nothing if pytest ended before it wrote the file."""
    if not junit_file.exists():
        return ""
    elements = ElementTree.parse(junit_file).iter()
    return "\n".join(element.text or "" for element in elements if element.tag in ("failure", "error"))


def check_harness_passes(module: str, arguments: list[str], timeout_seconds: float) -> None:
    """Runs `python -m module`. The message of a failure is the output from the line `FAIL: ` on."""
    with tempfile.TemporaryFile("a+", errors="replace") as log:
        try:
            command = [sys.executable, "-m", module, *arguments]
            process = subprocess.run(command, cwd=REPOSITORY, stdout=log, stderr=log, timeout=timeout_seconds)
        finally:
            log.seek(0)
            print(output := log.read())
    if process.returncode != 0:
        _, marker, verdict = output.partition("FAIL: ")
        raise AssertionError(marker + verdict or f"exit code {process.returncode} after:\n{output[-1000:]}")
