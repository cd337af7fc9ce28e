"""Open bugs of schema statements that arrive late."""

import struct
import time

import pytest

from tests.integration.cql_frames import connect_raw_client, encode_query
from tests.integration.test_commands import create_rows
from tests.known_bugs.promise import check_promise


@pytest.mark.parametrize(
    "has_fast_clock",
    [
        pytest.param(False, marks=pytest.mark.known_bug("N59")),
        pytest.param(True, marks=pytest.mark.known_bug("N59", is_race=True)),
    ],
    ids=["without_a_timestamp", "with_a_fast_clock"],
)
def test_delayed_truncate_keeps_newer_rows(start_cluster, connect, has_fast_clock):
    cluster = start_cluster(node_count=1, shard_count=1)
    session = connect(cluster)
    create_rows(session, replication_factor=1)
    session.execute("CREATE TABLE fleet.reloaded (k int PRIMARY KEY)")
    frame = encode_query("TRUNCATE fleet.reloaded")
    if has_fast_clock:
        session.cluster.timestamp_generator = lambda: time.time_ns() // 1000 + 600_000_000
        options = struct.pack(
            ">HBq", 1, 0x20, session.cluster.timestamp_generator()
        )  # ONE, with a timestamp.
        frame = encode_query("TRUNCATE fleet.reloaded", options)
    with connect_raw_client(cluster.get_nodes()[0]) as client:
        client.connection.sendall(frame[:-1])  # The network delays the last byte.
        session.execute("TRUNCATE fleet.reloaded")
        session.execute("INSERT INTO fleet.reloaded (k) VALUES (1)")
        client.connection.sendall(frame[-1:])
        client.receive_frame()
    row = session.execute("SELECT k FROM fleet.reloaded").one()
    check_promise(row, "the delayed TRUNCATE deleted a row that was written after its repetition")


@pytest.mark.known_bug("N59")
def test_delayed_truncate_without_a_timestamp_keeps_newer_rows(start_cluster, connect):
    cluster = start_cluster(node_count=1, shard_count=1)
    session = connect(cluster)
    create_rows(session, replication_factor=1)
    session.execute("CREATE TABLE fleet.reloaded (k int PRIMARY KEY)")
    with connect_raw_client(cluster.get_nodes()[0]) as client:
        delayed_frame = encode_query("TRUNCATE fleet.reloaded")
        session.execute("TRUNCATE fleet.reloaded")
        session.execute("INSERT INTO fleet.reloaded (k) VALUES (1)")
        client.connection.sendall(delayed_frame)
        client.receive_frame()
    row = session.execute("SELECT k FROM fleet.reloaded").one()
    check_promise(row, "the delayed TRUNCATE deleted a row that was written after its repetition")


@pytest.mark.known_bug("speculative-truncate-runs-twice", is_race=True)
def test_speculative_truncate_with_a_new_timestamp_keeps_newer_rows(start_cluster, connect):
    cluster = start_cluster(node_count=1, shard_count=1)
    session = connect(cluster)
    create_rows(session, replication_factor=1)
    with connect_raw_client(cluster.get_nodes()[0]) as client:
        first_execution = session.execute_async("TRUNCATE fleet.trucks")
        options = struct.pack(">HBq", 1, 0x20, time.time_ns() // 1000)  # ONE, with a timestamp.
        first_execution.result()
        session.execute("INSERT INTO fleet.trucks (id) VALUES (1)")
        client.connection.sendall(encode_query("TRUNCATE fleet.trucks", options))
        client.receive_frame()
    check_promise(session.execute("SELECT id FROM fleet.trucks").one(), "the second execution deleted a row")
