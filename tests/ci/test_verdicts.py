"""The report of a failed test starts with its verdict and its failed line."""

import os
import shutil
import subprocess
import sys

import pytest

from tests.verdicts import REPOSITORY, check_harness_passes
from tools.ci.discovery import count_python_tests
from tools.ci.report import extract_excerpt

FAILING_TESTS = """
from tests.integration.conftest import rerun_isolated
from tools.support.local_cluster import wait_until

def test_direct():
    wait_until(lambda: print("noise"), "the row is readable", timeout_seconds=0)

def test_isolated(request, tmp_path):
    if not rerun_isolated(request, tmp_path):
        test_direct()
"""


@pytest.mark.parametrize("test_name", ["test_direct", "test_isolated"])
def test_report_starts_with_the_verdict(tmp_path, test_name):
    directory = tmp_path / "tests"
    directory.mkdir()
    for name in ("conftest.py", "verdicts.py"):
        shutil.copy(REPOSITORY / "tests" / name, directory)
    (directory / "test_failing.py").write_text(FAILING_TESTS)
    command = [sys.executable, "-m", "pytest", "-q", f"tests/test_failing.py::{test_name}"]
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY), "TMPDIR": str(tmp_path)}
    output = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True).stdout
    verdict, failed_line = extract_excerpt(output, 2)
    assert verdict == "Verdict: TimeoutError: timed out after 0 s waiting until the row is readable"
    assert failed_line.startswith("Failed line: tests/test_failing.py:6: wait_until(")
    assert count_python_tests(output) == {"failed": 1}


def test_failure_of_a_harness_starts_with_its_verdict():
    statement = "print('progress\\nFAIL: lost_write\\nrow 7'); raise SystemExit(1)"
    with pytest.raises(AssertionError, match=r"^FAIL: lost_write\nrow 7"):
        check_harness_passes("timeit", ["--number=1", statement], timeout_seconds=300)
