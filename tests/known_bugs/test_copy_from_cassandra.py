"""Open bugs of copy_from_cassandra.py."""

import pytest

from tests.integration.test_copy_tool import APPEND, migration  # noqa: F401
from tests.known_bugs.promise import check_promise


@pytest.mark.known_bug("import-keeps-emptied-rows")
def test_copied_row_without_a_marker_ends_with_its_last_value(migration):  # noqa: F811
    migration.copy_table()
    migration.execute_on_both("DELETE stops FROM fleet.trucks WHERE id = 1")
    assert list(migration.source.execute("SELECT * FROM fleet.trucks")) == []
    rows = list(migration.target.execute("SELECT * FROM fleet.trucks"))
    check_promise(rows == [], f"the target has {rows}")


@pytest.mark.known_bug("import-races-whole-lists")
def test_copy_of_whole_collections_during_an_append(migration):  # noqa: F811
    migration.source.execute(APPEND, (2000, 3))
    migration.copy_table(whole_collections=True)
    migration.target.execute(APPEND, (2000, 3))
    stops = migration.read_copied_list()
    check_promise(stops == [1, 2, 3], f"the target has {stops}")
