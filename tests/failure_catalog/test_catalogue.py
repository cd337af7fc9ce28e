"""docs/testing/failure-catalog.md has all its rows, and names only tests that the built programs contain."""

import re
import subprocess

from tools.support.local_cluster import BINARY, REPOSITORY

CATALOGUE = (REPOSITORY / "docs/testing/failure-catalog.md").read_text()


def list_tests(program):
    """Returns `Suite.Name` for each test, without the prefix and suffix of a parameterized one."""
    command = [BINARY.parent / program, "--gtest_list_tests"]
    names = set()
    suite = ""
    for line in subprocess.check_output(command, text=True).splitlines():
        if match := re.match(r"(?:\w+/)?(\w+)\.", line):
            suite = match[1]
        elif match := re.match(r"  (\w+)", line):
            names.add(f"{suite}.{match[1]}")
    return names


def test_every_failure_has_one_row():
    assert re.findall(r"^\| R(\d+) \|[^|]+\|[^|]+\|$", CATALOGUE, re.M) == [str(n) for n in range(1, 41)]


def test_every_named_test_exists():
    rows = "\n".join(line for line in CATALOGUE.splitlines() if line.startswith("|"))
    references = [tuple(reference.split()) for reference in re.findall(r"`([^`]+)`", rows)]
    assert references
    tests = {program: list_tests(program) for program in {program for program, _ in references}}
    assert [(program, name) for program, name in references if name not in tests[program]] == []
