"""Schema statements that arrive late, and those of the Python driver that only look late."""

import struct
import time

import pytest

from tests.integration.cql_frames import connect_raw_client, encode_query
from tests.integration.test_commands import create_rows

TRUNCATE = "TRUNCATE fleet.trucks"
INSERT = "INSERT INTO fleet.trucks (id) VALUES (1)"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=1, shard_count=2)


@pytest.fixture
def session(cluster, connect):
    session = connect(cluster)
    create_rows(session, replication_factor=1)
    return session


def has_rows(session):
    return session.execute("SELECT id FROM fleet.trucks LIMIT 1").one() is not None


@pytest.mark.parametrize("offset_microseconds", [None, -1000, 1000])
def test_delayed_truncate_keeps_newer_rows(cluster, session, offset_microseconds):
    """The client's clock is fast. The delayed frame has no timestamp, or one near that of the repetition."""
    timestamp = time.time_ns() // 1000 + 600_000_000
    frame = encode_query(TRUNCATE)
    if offset_microseconds is not None:
        frame = encode_query(TRUNCATE, struct.pack(">HBq", 1, 0x20, timestamp + offset_microseconds))
    session.cluster.timestamp_generator = lambda: timestamp
    with connect_raw_client(cluster.get_nodes()[0]) as client:
        session.execute(TRUNCATE)
        session.execute(INSERT)
        client.connection.sendall(frame)
        assert "The statement was not run" in str(client.receive_frame())
    assert has_rows(session)


def test_client_with_a_slow_clock_answers_its_challenges(cluster, session, connect):
    slow_session = connect(cluster)
    slow_session.cluster.timestamp_generator = lambda: time.time_ns() // 1000 - 600_000_000
    assert has_rows(slow_session)
    for _ in range(3):
        session.execute(TRUNCATE)
        session.execute(INSERT)
        slow_session.execute(TRUNCATE)
        assert not has_rows(session)


def test_concurrent_drops_of_disjoint_groups_of_40_columns(session):
    table = session.cluster.metadata.keyspaces["fleet"].tables["trucks"]
    groups = [[f"c{group}_{index}" for index in range(40)] for group in range(6)]
    for names in groups:
        session.execute(f"ALTER TABLE fleet.trucks ADD ({' int, '.join(names)} int)")
    statements = [f"ALTER TABLE fleet.trucks DROP ({', '.join(names)})" for names in groups]
    for future in list(map(session.execute_async, statements)):
        future.result()
    assert session.execute("SELECT * FROM fleet.trucks").column_names == list(table.columns)
