"""Small requests that expand in the server keep its peak RSS below --shard-memory."""

import struct
import time

import pytest

from tests.integration import test_memory_bounds
from tests.integration.cql_frames import (
    BATCH,
    INVALID,
    PREPARE,
    connect_raw_client,
    encode_bytes,
    encode_frame,
    encode_query,
)
from tests.integration.test_memory_bounds import check_peak_memory, create_table, run_queries

WIDE_COLUMNS = ", ".join(f"sensor_reading_{index} int" for index in range(2000))

pytestmark = test_memory_bounds.pytestmark


def select_many_maxima(session, client, _node):
    session.execute(session.prepare("INSERT INTO k.t (p, c, v) VALUES (1, 1, ?)"), [b"x" * 2_000_000])
    assert len(session.execute("SELECT max(v) FROM k.t").one()[0]) == 2_000_000
    client.expect_error(encode_query(f"SELECT {', '.join(['max(v)'] * 150)} FROM k.t"), INVALID, "limit")


def describe_many_times(session, _client, node):
    for index in range(8):
        session.execute(f"CREATE TABLE k.wide{index} (p int PRIMARY KEY, {WIDE_COLUMNS})")
    assert run_queries(node, "DESCRIBE k", b"\0\1\0", 1500) > 0


def prepare_many_json_inserts(_session, client, _node):
    for ttl in range(1000):
        text = f"INSERT INTO k.wide JSON ? USING TTL {ttl}"
        client.exchange_frame(encode_frame(PREPARE, encode_bytes(text.encode())))


def batch_many_json_inserts(_session, client, _node):
    statement = b"\0" + encode_bytes(b"""INSERT INTO k.wide JSON '{"p": 1}' DEFAULT UNSET""") + b"\0\0"
    client.exchange_frame(encode_frame(BATCH, struct.pack(">BH", 1, 1000) + statement * 1000 + b"\0\1\0"))


def bind_short_values_of_a_wide_type(session, client, _node):
    session.execute(f"CREATE TYPE k.readings (tags frozen<set<int>>, {WIDE_COLUMNS})")
    session.execute("ALTER TABLE k.t ADD readings frozen<list<readings>>")
    value = struct.pack(">i", 60_000) + encode_bytes(struct.pack(">i", -1)) * 60_000
    parameters = struct.pack(">HBH", 1, 1, 1) + encode_bytes(value)
    client.exchange_frame(encode_query("UPDATE k.t SET readings = ? WHERE p = 1 AND c = 1", parameters))
    # Only a partition key gains the omitted fields.
    session.execute("CREATE TABLE k.keyed (readings frozen<list<readings>> PRIMARY KEY)")
    client.expect_error(
        encode_query("INSERT INTO k.keyed (readings) VALUES (?)", parameters), INVALID, "limit"
    )


@pytest.mark.parametrize(
    "send_requests",
    [
        select_many_maxima,
        describe_many_times,
        prepare_many_json_inserts,
        batch_many_json_inserts,
        bind_short_values_of_a_wide_type,
    ],
)
def test_peak_memory(start_cluster, connect, send_requests):
    cluster = start_cluster(node_count=1, shard_count=1)
    (node,) = cluster.get_nodes()
    session = connect(cluster)
    session.cluster.schema_metadata_enabled = False
    create_table(session, 1, "v blob")
    session.execute(f"CREATE TABLE k.wide (p int PRIMARY KEY, {WIDE_COLUMNS})")
    start_time = time.monotonic()
    with connect_raw_client(node) as client:
        send_requests(session, client, node)
    check_peak_memory(cluster, send_requests.__name__, start_time)
