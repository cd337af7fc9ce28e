"""Clients that write faster than the cluster can are slowed down, and the nodes' memory stays bounded."""

import collections
import contextlib
import itertools
import os
import re
import resource
import socket
import struct
import threading
import time
from pathlib import Path

import pytest
from cassandra import ConsistencyLevel
from cassandra.query import SimpleStatement

from tests.integration.cql_frames import (
    BATCH,
    ERROR,
    EXECUTE,
    HEADER,
    encode_bytes,
    encode_frame,
    encode_query,
    encode_startup,
    encode_string,
)
from tools.support.local_cluster import pause_processes

MEBIBYTE = 1 << 20
CONNECTIONS_PER_KIND = 6  # To each of two nodes.
IDLE_CONNECTION_COUNT = 1900
OVERLOADED, WRITE_TIMEOUT, READ_TIMEOUT, UNAVAILABLE = 0x1001, 0x1100, 0x1200, 0x1000
QUORUM = struct.pack(">H", 4)
MAX_RESIDENT_BYTES = 512 * MEBIBYTE  # The default of --shard-memory.


def encode_values(*values):
    return struct.pack(">H", len(values)) + b"".join(map(encode_bytes, values))


def encode_key(number):
    return struct.pack(">i", number % 64)  # Few rows, so that the disks do not fill.


def create_frames(session):
    """For each kind of request, frames without their stream id set."""
    insert_id = encode_string(session.prepare("INSERT INTO k.t (p, v) VALUES (?, ?)").query_id)
    update_id = encode_string(session.prepare("UPDATE k.t SET v = ? WHERE p IN ?").query_id)

    def encode_batch(batch_type):
        members = [
            b"\x01" + insert_id + encode_values(encode_key(key), os.urandom(32768)) for key in range(32)
        ]
        return encode_frame(BATCH, struct.pack(">BH", batch_type, 32) + b"".join(members) + QUORUM + b"\x00")

    def encode_execute(statement_id, *values):
        return encode_frame(EXECUTE, statement_id + QUORUM + b"\x01" + encode_values(*values))

    keys = struct.pack(">i", 400) + b"".join(encode_bytes(struct.pack(">i", key)) for key in range(400))
    return {
        "large write": [encode_execute(insert_id, encode_key(key), os.urandom(MEBIBYTE)) for key in range(8)],
        "small write": [encode_execute(insert_id, encode_key(key), os.urandom(30000)) for key in range(64)],
        "logged batch": [encode_batch(0)],
        "unlogged batch": [encode_batch(1)],
        "expanding write": [encode_execute(update_id, os.urandom(30000), keys)],
    }


class FloodingClient:
    """Sends without waiting for responses, so only TCP slows it down."""

    def __init__(self, node, frames):
        self.outcomes = collections.Counter()
        self.connection = socket.create_connection((node.host, node.cql_port))
        self.reader = self.connection.makefile("rb")
        self.connection.sendall(encode_startup(CQL_VERSION="3.0.0"))
        self.read_response()
        self.threads = [
            threading.Thread(target=self.send, args=(frames,)),
            threading.Thread(target=self.receive),
        ]
        for thread in self.threads:
            thread.start()

    def read_response(self):
        *_, opcode, length = HEADER.unpack(self.reader.read(HEADER.size))
        body = self.reader.read(length)
        return struct.unpack_from(">i", body)[0] if opcode == ERROR else "success"

    def send(self, frames):
        with contextlib.suppress(OSError):
            for stream, frame in zip(itertools.cycle(range(32768)), itertools.cycle(frames)):
                self.connection.sendall(frame[:2] + struct.pack(">h", stream) + frame[4:])

    def receive(self):
        with contextlib.suppress(OSError, struct.error):
            while True:
                self.outcomes[self.read_response()] += 1

    def disconnect(self):
        self.connection.shutdown(socket.SHUT_RDWR)

    def close(self):
        for thread in self.threads:
            thread.join()
        self.reader.close()
        self.connection.close()


def get_peak_resident_bytes(node):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]) * 1024


def fill_block_cache(cluster, session):
    """Returns frames that read 160 rows of 1 MiB, alone and in unpaged results of 16 MiB."""
    session.execute("CREATE TABLE k.cached (p int, c int, v blob, PRIMARY KEY (p, c))")
    insert = session.prepare("INSERT INTO k.cached (p, c, v) VALUES (?, ?, ?) USING TIMEOUT 60s")
    keys = list(itertools.product(range(10), range(16)))
    for key in keys:
        session.execute(insert, (*key, os.urandom(MEBIBYTE)), timeout=60)
    cluster.run("flush")
    scan = SimpleStatement("SELECT count(v) FROM k.cached", consistency_level=ConsistencyLevel.ALL)
    assert session.execute(scan, timeout=120).one()[0] == len(keys)
    return {
        "large row": [encode_query(f"SELECT v FROM k.cached WHERE p = {p} AND c = {c}") for p, c in keys],
        "large result": [encode_query(f"SELECT v FROM k.cached WHERE p = {p}") for p in range(10)],
    }


def open_idle_connections(node, stack):
    """Each connection has carried a request of 60 KB."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    frames = encode_startup(CQL_VERSION="3.0.0") + encode_query("SELECT key FROM system.local" + " " * 60000)
    for _ in range(IDLE_CONNECTION_COUNT):
        stack.enter_context(socket.create_connection((node.host, node.cql_port))).sendall(frames)


def test_memory_is_bounded_under_a_flood_of_requests(start_cluster, connect):
    # With a smaller disk, the commit log would limit the memtables.
    cluster = start_cluster(shard_count=1, disk_capacity="16GiB")
    nodes = cluster.get_nodes()
    if re.search(r"lib[at]san", Path(f"/proc/{nodes[0].pid}/maps").read_text()):
        pytest.skip("a sanitizer's shadow memory and quarantine count as resident memory")
    session = connect(cluster)
    session.execute(
        "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}"
    )
    session.execute("CREATE TABLE k.t (p int PRIMARY KEY, v blob)")
    frames = create_frames(session)
    expanding_frames = frames.pop("expanding write")
    read_frames = fill_block_cache(cluster, session)
    clients = []

    def count_outcomes():
        return sum((client.outcomes.copy() for client in clients), collections.Counter())

    def run_phase(name):
        # A slow machine makes the phase longer, not empty.
        target_count = count_outcomes()["success"] + 20
        start_time = time.monotonic()
        while time.monotonic() < start_time + 6 or count_outcomes()["success"] < target_count:
            peaks = [get_peak_resident_bytes(node) // MEBIBYTE for node in nodes]
            assert max(peaks) * MEBIBYTE < MAX_RESIDENT_BYTES, f"{name}: the nodes used {peaks} MiB"
            assert time.monotonic() < start_time + 60, f"{name}: too few writes succeeded"
            time.sleep(0.05)
        print(f"{name}: peaks of {peaks} MiB, {dict(count_outcomes())}")

    # All clients disconnect before any is joined, which can take a minute while the others flood.
    with contextlib.ExitStack() as joins, contextlib.ExitStack() as stack:

        def add_client(node, client_frames):
            clients.append(joins.enter_context(contextlib.closing(FloodingClient(node, client_frames))))
            stack.callback(clients[-1].disconnect)

        for node, kind, _ in itertools.product(nodes[:2], frames, range(CONNECTIONS_PER_KIND)):
            add_client(node, frames[kind])
        run_phase("all nodes running")
        with pause_processes([nodes[2].pid]):
            run_phase("one node paused")
        run_phase("the node resumed")
        for node, _ in itertools.product(nodes[:2], range(CONNECTIONS_PER_KIND)):
            add_client(node, expanding_frames)
        run_phase("IN lists multiply the values")
        open_idle_connections(nodes[0], stack)
        for node, kind, _ in itertools.product(nodes, read_frames, range(CONNECTIONS_PER_KIND)):
            add_client(node, read_frames[kind])
        run_phase("large reads and many connections")
        with pause_processes([nodes[2].pid]):
            run_phase("a coordinator of reads paused")
    assert set(count_outcomes()) <= {"success", OVERLOADED, WRITE_TIMEOUT, READ_TIMEOUT, UNAVAILABLE}
