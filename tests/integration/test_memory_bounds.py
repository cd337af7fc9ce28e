"""The peak RSS of each node stays below --shard-memory, with a huge partition and under overload."""

import collections
import os
import random
import re
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.query import SimpleStatement

from tests.integration.cql_frames import ERROR, READY, RESULT, RawClient, encode_query, encode_startup
from tools.support.local_cluster import BINARY, wait_until

MEBIBYTE = 2**20
SHARD_MEMORY_BYTES = 512 * MEBIBYTE  # The default of --shard-memory.
PARTITION_BYTES = int(os.environ.get("TABLETDB_PARTITION_BYTES", 2**31))
VALUE_BYTES = 16 * 1024
OVERLOADED = 0x1001

pytestmark = pytest.mark.skipif(
    BINARY.parents[1].name.endswith("san"), reason="sanitizers multiply memory use"
)


def check_peak_memory(cluster, phase, start_time):
    statuses = [Path(f"/proc/{node.pid}/status").read_text() for node in cluster.get_nodes()]
    peak_bytes = [int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) * 1024 for status in statuses]
    elapsed_seconds = time.monotonic() - start_time
    print(f"{phase}: at {elapsed_seconds:.1f} s, peak MiB {[size // MEBIBYTE for size in peak_bytes]}")
    assert max(peak_bytes) < SHARD_MEMORY_BYTES, phase


def create_table(session, replication_factor, columns):
    session.execute(
        "CREATE KEYSPACE k WITH replication ="
        f" {{'class': 'SimpleStrategy', 'replication_factor': {replication_factor}}}"
    )
    session.execute(
        f"CREATE TABLE k.t (p int, c int, {columns}, PRIMARY KEY (p, c))"
        " WITH tablets = {'initial_count': 1}"
    )
    session.default_timeout = 300


def write_rows(session, text, rows):
    outcomes = execute_concurrent_with_args(session, session.prepare(text), rows, 32, results_generator=True)
    collections.deque(outcomes, maxlen=0)


def generate_value(index):
    return random.Random(index).randbytes(VALUE_BYTES)


def check_pages(session, order, indexes):
    rows = session.execute(f"SELECT c, v FROM k.t WHERE p = 1 ORDER BY c {order}")
    for row, index in zip(rows, indexes, strict=True):
        assert (row.c, row.v) == (index, generate_value(index))


def contains_token(tablet, token):
    depth, index = map(int, tablet["range"].split("-"))
    return (token + 2**63) >> (64 - depth) == index


def move_partition(cluster, token):
    tablets = cluster.run("tablet", "list", "k")["tablets"]
    (tablet,) = (tablet for tablet in tablets if contains_token(tablet, token))
    source = tablet["replicas"][0]["node"]
    destination = {"node1": "node2", "node2": "node1"}[source]
    cluster.run("tablet", "move", "k.t", tablet["range"], "--from", source, "--to", destination)
    wait_until(lambda: cluster.run("tablet", "moves")["moves"][0]["end_time"], "the move has ended", 300)
    (move,) = cluster.run("tablet", "moves")["moves"]
    assert move["stage"] == "done"
    assert move["total_bytes"] >= PARTITION_BYTES


def test_partition_larger_than_memory(start_cluster, connect):
    cluster = start_cluster(node_count=2, shard_count=1, disk_capacity="64GiB")
    cluster.run("balancer", "pause")
    session = connect(cluster)
    create_table(session, 1, "v blob")
    indexes = range(PARTITION_BYTES // VALUE_BYTES)
    start_time = time.monotonic()

    # In random order, so that every SSTable overlaps every other.
    shuffled = random.Random(1).sample(indexes, len(indexes))
    rows = ((index, generate_value(index)) for index in shuffled)
    write_rows(session, "INSERT INTO k.t (p, c, v) VALUES (1, ?, ?)", rows)
    cluster.run("flush")
    check_peak_memory(cluster, "written", start_time)
    cluster.run("compact", "k.t")
    check_peak_memory(cluster, "compacted", start_time)
    move_partition(cluster, session.execute("SELECT DISTINCT token(p) FROM k.t").one()[0])
    check_peak_memory(cluster, "moved", start_time)
    check_pages(session, "ASC", indexes)
    check_peak_memory(cluster, "paged forward", start_time)
    check_pages(session, "DESC", reversed(indexes))
    check_peak_memory(cluster, "paged backward", start_time)

    assert tuple(session.execute("SELECT count(v), max(c) FROM k.t").one()) == (len(indexes), indexes[-1])
    last_value = generate_value(indexes[-1])
    rows = session.execute("SELECT c FROM k.t WHERE v = %s ALLOW FILTERING", [last_value])
    assert [row.c for row in rows] == [indexes[-1]]
    assert [row.p for row in session.execute("SELECT DISTINCT p FROM k.t")] == [1]
    session.execute("DELETE FROM k.t WHERE p = 1 AND c < %s", [indexes[-1]])
    assert [row.c for row in session.execute(SimpleStatement("SELECT c FROM k.t", fetch_size=None))] == [
        indexes[-1]
    ]
    check_peak_memory(cluster, "aggregated, filtered and deleted", start_time)


def run_queries(node, text, parameters, query_count):
    """Sends all queries before reading. Returns the number of results; the rest are Overloaded."""
    with (
        socket.create_connection((node.host, node.cql_port), timeout=60) as connection,
        connection.makefile("rb") as reader,
    ):
        client = RawClient(connection, reader)
        client.exchange_frame(encode_startup(CQL_VERSION="3.0.0"), READY)
        connection.sendall(
            b"".join(encode_query(text, parameters, stream=stream) for stream in range(query_count))
        )
        result_count = 0
        for _ in range(query_count):
            _, opcode, body = client.receive_frame()
            assert opcode == RESULT or (opcode, body[:4]) == (ERROR, struct.pack(">i", OVERLOADED)), body
            result_count += opcode == RESULT
        return result_count


def test_overload_of_large_results(start_cluster, connect):
    cluster = start_cluster(node_count=3, shard_count=1, disk_capacity="8GiB")
    session = connect(cluster)
    narrow_columns = [f"n{index}" for index in range(20)]
    create_table(session, 3, "v blob, " + ", ".join(f"{name} tinyint" for name in narrow_columns))
    insert = "INSERT INTO k.t (p, c, v) VALUES (?, ?, ?)"
    write_rows(session, insert, ((1, index, generate_value(index)) for index in range(1024)))
    write_rows(session, insert, [(2, 0, random.Random(1).randbytes(4 * MEBIBYTE))])
    narrow_insert = f"INSERT INTO k.t (p, c, {', '.join(narrow_columns)}) VALUES (3, ?{', 1' * 20})"
    write_rows(session, narrow_insert, ((index,) for index in range(5000)))
    cluster.run("flush")
    start_time = time.monotonic()
    unpaged = struct.pack(">HB", 4, 0)
    paged = struct.pack(">HBi", 4, 4, 5000)
    workloads = [
        ("pages", 1, paged),
        ("16 MiB results", 1, unpaged),
        ("4 MiB rows", 2, paged),
        ("small cells", 3, paged),
    ]
    for name, key, parameters in workloads:
        with ThreadPoolExecutor(16) as clients:
            text = f"SELECT * FROM k.t WHERE p = {key}"
            runs = [
                clients.submit(run_queries, cluster.get_nodes()[0], text, parameters, 32) for _ in range(16)
            ]
            result_count = sum(run.result() for run in runs)
        assert result_count > 0, name
        check_peak_memory(cluster, f"{result_count} of 512 {name}", start_time)
    assert session.execute("SELECT count(*) FROM k.t").one().count == 1024 + 1 + 5000
