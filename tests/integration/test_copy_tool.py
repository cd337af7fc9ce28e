"""copy_from_cassandra.py with lists that applications write to both clusters. The source is tabletdb too."""

import argparse
import time

import pytest
from cassandra.concurrent import ExecutionResult

from tools import copy_from_cassandra

APPEND = "UPDATE fleet.trucks USING TIMESTAMP %s SET stops = stops + [%s] WHERE id = 1"


class Migration:
    def __init__(self, clusters, connect):
        self.hosts = [cluster.get_nodes()[0].host for cluster in clusters]
        self.source, self.target = map(connect, clusters)
        self.tool_sessions = set()
        replication = {"class": "SimpleStrategy", "replication_factor": 1}
        self.execute_on_both(f"CREATE KEYSPACE fleet WITH replication = {replication}")
        self.execute_on_both("CREATE TABLE fleet.trucks (id int PRIMARY KEY, stops list<int>)")
        self.source.execute("UPDATE fleet.trucks USING TIMESTAMP 1000 SET stops = [1, 2] WHERE id = 1")

    def execute_on_both(self, *arguments):
        self.source.execute(*arguments)
        self.target.execute(*arguments)

    def copy_table(self, whole_collections=False):
        arguments = argparse.Namespace(
            table="fleet.trucks",
            source=self.hosts[0],
            target=self.hosts[1],
            source_authority=None,
            target_authority=None,
            ranges=1,
            row_ttl=0,
            whole_collections=whole_collections,
        )
        copier = copy_from_cassandra.TableCopier(arguments)
        self.tool_sessions |= {copier.source, copier.target}
        copier.copy_range(0)

    def read_copied_list(self):
        return self.target.execute("SELECT stops FROM fleet.trucks").one().stops


@pytest.fixture
def migration(start_cluster, connect):
    migration = Migration([start_cluster(node_count=1, shard_count=1) for _ in range(2)], connect)
    yield migration
    for session in migration.tool_sessions:
        session.cluster.shutdown()
    copy_from_cassandra.open_session.cache_clear()


def test_copy_keeps_an_append_that_has_not_reached_the_source(migration):
    timestamp = time.time_ns() // 1000
    migration.target.execute(APPEND, (timestamp, 3))
    migration.execute_on_both(APPEND, (timestamp + 100, 4))
    for _ in range(2):
        migration.copy_table()
        assert migration.read_copied_list() == [1, 2, 3, 4]


def test_copy_waits_for_an_append_that_has_not_reached_the_target(migration, monkeypatch):
    timestamp = time.time_ns() // 1000
    migration.source.execute(APPEND, (timestamp, 3))
    delayed_appends = [(timestamp, 3)]
    execute_concurrent = copy_from_cassandra.execute_concurrent

    def append_after_the_first_read(session, statements, **options):
        results = execute_concurrent(session, statements, **options)
        if delayed_appends and any(query.query_string.startswith("SELECT") for query, _ in statements):
            migration.target.execute(APPEND, delayed_appends.pop())
        return results

    monkeypatch.setattr(copy_from_cassandra, "execute_concurrent", append_after_the_first_read)
    migration.copy_table()
    timestamps = migration.target.execute("SELECT WRITETIME(stops) FROM fleet.trucks").one()[0]
    assert (migration.read_copied_list(), timestamps) == ([1, 2, 3], [1001, 1001, timestamp])


def test_copy_of_whole_collections_does_not_repeat_an_append(migration):
    migration.execute_on_both(APPEND, (2000, 2))
    for _ in range(2):
        migration.copy_table(whole_collections=True)
        assert migration.read_copied_list() == [1, 2, 2]


def test_copy_does_not_wait_for_elements_that_were_replaced(migration, monkeypatch):
    replacement = "UPDATE fleet.trucks USING TIMESTAMP %s SET stops = [4] WHERE id = 1"
    timestamp = time.time_ns() // 1000
    migration.execute_on_both(APPEND, (timestamp, 3))
    migration.target.execute(replacement, [timestamp + 100])
    read_count = 0
    execute_concurrent = copy_from_cassandra.execute_concurrent

    def replace_after_the_first_read(session, statements, **options):
        nonlocal read_count
        if any(query.query_string.startswith("SELECT") for query, _ in statements):
            if read_count == 0:
                migration.source.execute(replacement, [timestamp + 100])
            read_count += 1
        return execute_concurrent(session, statements, **options)

    monkeypatch.setattr(copy_from_cassandra, "execute_concurrent", replace_after_the_first_read)
    migration.copy_table()
    assert (migration.read_copied_list(), read_count) == ([4], 2)


def test_copy_of_whole_collections_does_not_undo_a_replacement(migration):
    replacement = "UPDATE fleet.trucks USING TIMESTAMP 2000 SET stops = [1] WHERE id = 1"
    migration.target.execute(replacement)
    with pytest.raises(ValueError, match="00000001"):
        migration.copy_table(whole_collections=True)
    migration.source.execute(replacement)
    migration.copy_table(whole_collections=True)
    assert migration.read_copied_list() == [1]


def test_copy_of_whole_collections_refuses_a_list_that_differs(migration):
    migration.target.execute(APPEND, (2000, 3))
    with pytest.raises(ValueError, match="stop the writes to lists"):
        migration.copy_table(whole_collections=True)


@pytest.fixture
def delayed_calls(monkeypatch):
    """Makes the first write of a list time out, and collects the arguments that execute it."""
    delayed_calls = []
    execute_concurrent = copy_from_cassandra.execute_concurrent

    def delay_the_first_list_write(session, statements, **options):
        if delayed_calls or not any("+ stops" in write.query_string for write, _ in statements):
            return execute_concurrent(session, statements, **options)
        delayed_calls.append((session, statements))
        return [ExecutionResult(False, TimeoutError()) for _ in statements]

    monkeypatch.setattr(copy_from_cassandra, "execute_concurrent", delay_the_first_list_write)
    return delayed_calls


def test_failed_write_that_takes_effect_later_does_not_double_a_list(migration, delayed_calls):
    migration.copy_table()
    copy_from_cassandra.execute_concurrent(*delayed_calls[0])
    assert migration.read_copied_list() == [1, 2]


@pytest.mark.parametrize("whole_collections", [False, True])
def test_repeated_write_keeps_appends_with_adjacent_timestamps(migration, delayed_calls, whole_collections):
    timestamp = copy_from_cassandra.UNKNOWN_TIMESTAMP if whole_collections else 1000
    migration.execute_on_both("TRUNCATE fleet.trucks")
    migration.source.execute(APPEND, (timestamp, 0))
    for offset in (1, 2, 3):
        migration.execute_on_both(APPEND, (timestamp + offset, offset))
    migration.copy_table(whole_collections)
    copy_from_cassandra.execute_concurrent(*delayed_calls[0])
    assert migration.read_copied_list() == [0, 1, 2, 3]


def test_append_just_after_another_cell_is_not_taken_for_a_copy(migration):
    migration.execute_on_both("ALTER TABLE fleet.trucks ADD status text")
    migration.execute_on_both("UPDATE fleet.trucks USING TIMESTAMP 2000 SET status = 'moving' WHERE id = 1")
    migration.execute_on_both(APPEND, (2001, 1))
    for _ in range(2):
        migration.copy_table(whole_collections=True)
        assert migration.read_copied_list() == [1, 2, 1]


def test_append_to_only_the_target_is_not_taken_for_a_copy(migration):
    migration.target.execute(APPEND, (1001, 3))
    for _ in range(2):
        migration.copy_table()
        assert migration.read_copied_list() == [1, 2, 3]


def test_second_copy_of_whole_collections_accepts_appends_in_flight(migration):
    migration.copy_table(whole_collections=True)
    sessions = [migration.source, migration.target]
    for value, (first, second) in ((3, sessions), (4, sessions[::-1])):
        first.execute(APPEND, (1000 * value, value))
        migration.copy_table(whole_collections=True)
        second.execute(APPEND, (1000 * value, value))
    assert migration.read_copied_list() == [1, 2, 3, 4]


def test_earlier_copy_is_not_taken_for_appends_of_its_values_in_another_order(migration):
    migration.copy_table(whole_collections=True)
    migration.source.execute(APPEND, (2000, 1))
    migration.copy_table(whole_collections=True)
    migration.target.execute(APPEND, (2000, 1))
    assert migration.read_copied_list() == [1, 2, 1]
