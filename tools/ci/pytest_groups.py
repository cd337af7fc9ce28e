"""A pytest plugin that divides the collected tests into groups, each of which runs in one process."""

import json
from collections import defaultdict
from pathlib import Path

import pytest

# Every test has these fixtures of wider scope, which cost nothing to create.
TRIVIAL_FIXTURES = {"base_directory", "tmp_path_factory"}
# A test needs one of these to start a cluster of its own.
PRIVATE_FIXTURES = {"start_cluster", "tmp_path"}


def get_group_name(item: pytest.Function) -> str:
    """A test with its own cluster runs alone. The others of a file share a process, and so its fixtures."""
    definitions = item._fixtureinfo.name2fixturedefs
    shared_fixtures = {name for name, overrides in definitions.items() if overrides[-1].scope != "function"}
    is_alone = shared_fixtures <= TRIVIAL_FIXTURES and not PRIVATE_FIXTURES.isdisjoint(definitions)
    return item.nodeid if is_alone and not item.get_closest_marker("skip") else item.nodeid.partition("::")[0]


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--groups-file", type=Path, help="receives the test ids of each group, as JSON")


def pytest_collection_finish(session: pytest.Session) -> None:
    groups = defaultdict(list)
    for item in session.items:
        assert isinstance(item, pytest.Function), f"{item.nodeid} is not a test function"
        groups[get_group_name(item)].append(item.nodeid)
    session.config.getoption("--groups-file").write_text(json.dumps(groups))
