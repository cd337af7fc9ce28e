"""Runs each test of an open bug in its own namespaces, as an expected failure with a time and a memory limit.

A test has the marker `known_bug(ID, is_race=False, timeout_seconds=180, memory_gibibytes=4)`, and calls
check_promise() once its set-up has succeeded. Any other exception fails it.
"""

import os
import threading
import time
from pathlib import Path

import pytest

from tests.integration.conftest import connect, rerun_isolated, start_cluster  # noqa: F401
from tests.known_bugs.promise import BrokenPromiseError
from tools.faults.isolation import is_isolated
from tools.faults.network import enable_loopback
from tools.support.local_cluster import BINARY


def read_resident_bytes(statm_file):
    try:
        return int(statm_file.read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    except (FileNotFoundError, ProcessLookupError):
        return 0


def enforce_limits(violation_file, timeout_seconds=180, memory_gibibytes=4, **_):
    """The exit of this process ends all others of its PID namespace."""
    deadline = time.monotonic() + timeout_seconds
    resident_bytes = 0
    while time.monotonic() < deadline and resident_bytes < memory_gibibytes * 2**30:
        time.sleep(0.1)
        resident_bytes = sum(map(read_resident_bytes, Path("/proc").glob("[0-9]*/statm")))
    violation_file.write_text(
        f"the test exceeded {timeout_seconds} s or {memory_gibibytes} GiB; it used {resident_bytes} bytes"
    )
    os._exit(1)


def pytest_itemcollected(item):
    marker = item.get_closest_marker("known_bug")
    assert marker is not None, f"{item.nodeid} lacks the marker known_bug"
    if BINARY.parents[1].name.endswith("san"):
        item.add_marker(pytest.mark.skip(reason="open bugs are shown with the release build"))
    elif not is_isolated():
        is_strict = not marker.kwargs.get("is_race", False)
        item.add_marker(pytest.mark.xfail(reason=marker.args[0], raises=BrokenPromiseError, strict=is_strict))


@pytest.fixture(autouse=True)
def result_directory(tmp_path, monkeypatch):
    """Shared by the test and its isolated run."""
    if not is_isolated():
        monkeypatch.setenv("TABLETDB_RESULT_DIRECTORY", str(tmp_path))
    return Path(os.environ["TABLETDB_RESULT_DIRECTORY"])


@pytest.fixture(autouse=True)
def isolate_test(request, result_directory):
    test_function = request.node.obj
    promise_file = result_directory / "broken-promise.txt"
    violation_file = result_directory / "exceeded-limit.txt"
    if is_isolated():
        enable_loopback()  # The test's other fixtures can start clusters.
        limits = request.node.get_closest_marker("known_bug").kwargs
        threading.Thread(target=enforce_limits, args=[violation_file], kwargs=limits, daemon=True).start()

    def run_test(**arguments):
        try:
            has_run = rerun_isolated(request, result_directory)
        finally:
            assert not violation_file.exists(), violation_file.read_text()
        if has_run and promise_file.exists():
            raise BrokenPromiseError(promise_file.read_text())
        if not has_run:
            try:
                test_function(**arguments)
            except BrokenPromiseError as error:
                promise_file.write_text(str(error))

    request.node.obj = run_test
