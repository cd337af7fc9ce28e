"""The environment and the failure reports of all Python tests."""

import os
import re

import pytest

from tests.verdicts import format_verdict

# No process of a test may ask a real instance metadata service for credentials.
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

ERROR_PATTERN = re.compile(r"\b(warning|error|critical|fatal)\b|Sanitizer|^tabletdb: ", re.IGNORECASE)
REPORTED_LINE_COUNT = 3


def list_last_node_errors(directory, start_time):
    """Of the node logs below directory that were written after start_time."""
    for log_file in sorted(directory.rglob("node*.log")):
        if log_file.stat().st_mtime >= start_time:
            lines = filter(ERROR_PATTERN.search, log_file.read_text(errors="replace").splitlines())
            yield from (f"{log_file.stem}: {line[:300]}" for line in list(lines)[-REPORTED_LINE_COUNT:])


@pytest.fixture(scope="session", autouse=True)
def base_directory(tmp_path_factory):
    return tmp_path_factory.getbasetemp()


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    report = yield
    if report.failed and call.excinfo:
        report.longrepr = format_verdict(call.excinfo.value, report.longreprtext)
    if report.failed and (directory := (item.funcargs or {}).get("base_directory")):
        errors = "\n".join(list_last_node_errors(directory, call.start))
        report.sections.insert(0, ("Last errors of the nodes", errors))
    return report
