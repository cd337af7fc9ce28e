"""A SELECT that computes for a long time shares its shard."""

import struct

import pytest

from tests.integration.cql_frames import RESULT, connect_raw_client, encode_query

ROW_COUNT = 500
SLOW_SELECTORS = ", ".join(["count(v + (decimal) 1e19990)"] * 3)


@pytest.fixture
def client(start_cluster):
    cluster = start_cluster(node_count=1, shard_count=1)
    statements = [
        "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
        "CREATE TABLE k.t (p int, c int, v int, PRIMARY KEY (p, c))",
        f"UPDATE k.t SET v = 1 WHERE p = 1 AND c IN {tuple(range(ROW_COUNT))}",
    ]
    with connect_raw_client(cluster.get_nodes()[0]) as raw_client:
        raw_client.connection.settimeout(600)
        for statement in statements:
            raw_client.exchange_frame(encode_query(statement))
        yield raw_client


def test_other_requests_are_answered_during_decimal_arithmetic(client):
    client.connection.sendall(encode_query(f"SELECT {SLOW_SELECTORS} FROM k.t WHERE p = 1", stream=1))
    for _ in range(5):
        client.connection.sendall(encode_query("SELECT v FROM k.t WHERE p = 1 AND c = 1", stream=2))
        assert client.receive_frame()[:2] == (2, RESULT)
    client.connection.sendall(encode_query("DELETE FROM k.t USING TIMEOUT 5m WHERE p = 1", stream=2))
    (_, opcode, body), deletion = sorted(client.receive_frame() for _ in range(2))
    assert opcode == deletion[1] == RESULT
    assert struct.unpack(">q", body[-8:])[0] in (0, ROW_COUNT), "the count saw a part of the deletion"
