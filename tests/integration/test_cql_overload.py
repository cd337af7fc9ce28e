"""The limits on frames, connections and requests in flight, against a real server with one shard.

The clients of each memory test offer at least three times MAX_MEMORY_GROWTH_BYTES.
"""

import contextlib
import re
import resource
import select
import socket
import struct
from pathlib import Path

import pytest

from tests.integration.cql_frames import (
    ERROR,
    HEADER,
    INVALID,
    QUERY,
    READY,
    RESULT,
    RawClient,
    encode_bytes,
    encode_frame,
    encode_query,
    encode_startup,
)
from tools.support.local_cluster import wait_until

MEBIBYTE = 2**20
MAX_FRAME_BYTES = 16 * MEBIBYTE
MAX_CONNECTION_COUNT = 2048
MAX_MEMORY_GROWTH_BYTES = 768 * MEBIBYTE  # Includes the 256 MiB quarantine of AddressSanitizer.
OVERLOADED = 0x1001
COMPRESSION_FLAG = 0x01
LOCAL_QUERY = encode_query("SELECT key FROM system.local")


class Server:
    def __init__(self, cluster, stack):
        self.cluster = cluster
        [self.node] = cluster.get_nodes()
        self.stack = stack
        self.client = self.open_client()
        for statement in (
            "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
            "CREATE TABLE k.t (p int PRIMARY KEY, v blob)",
        ):
            self.client.exchange_frame(encode_query(statement))

    def open_socket(self):
        connection = socket.create_connection((self.node.host, self.node.cql_port), timeout=60)
        return RawClient(
            self.stack.enter_context(connection), self.stack.enter_context(connection.makefile("rb"))
        )

    def open_client(self, **options):
        client = self.open_socket()
        client.exchange_frame(encode_startup(CQL_VERSION="3.0.0", **options), READY)
        return client

    def count_connections(self):
        return self.cluster.run("status")["nodes"][0]["clients"]["connection_count"]

    def get_peak_memory_bytes(self):
        return 1024 * int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{self.node.pid}/status").read_text())[1])


@pytest.fixture
def server(start_cluster):
    """Afterwards checks the peak memory, and that the first connection is still served."""
    with contextlib.ExitStack() as stack:
        started_server = Server(start_cluster(node_count=1, shard_count=1), stack)
        initial_bytes = started_server.get_peak_memory_bytes()
        yield started_server
        started_server.client.exchange_frame(LOCAL_QUERY)
        growth_bytes = started_server.get_peak_memory_bytes() - initial_bytes
        print(f"the peak memory grew by {growth_bytes // MEBIBYTE} MiB")
        assert growth_bytes < MAX_MEMORY_GROWTH_BYTES


def send_until_blocked(clients, data):
    """Returns the bytes of `data` that each socket took before all were finished or blocked for 1 s."""
    offsets = {client.connection.fileno(): 0 for client in clients}
    connections = {client.connection.fileno(): client.connection for client in clients}
    poller = select.poll()
    for descriptor in offsets:
        poller.register(descriptor, select.POLLOUT)
    while events := poller.poll(1000):
        for descriptor, _ in events:
            offsets[descriptor] += connections[descriptor].send(memoryview(data)[offsets[descriptor] :])
            if offsets[descriptor] == len(data):
                poller.unregister(descriptor)
    return list(offsets.values())


def encode_lz4_length(length):
    return b"\xff" * ((length - 15) // 255) + bytes([(length - 15) % 255])


def encode_padded_lz4_query(body_bytes):
    """A compressed QUERY whose body decompresses to `body_bytes`: the text ends with a run of spaces."""
    text, suffix = b"SELECT key FROM system.local ", b"         \x00\x01\x00"
    prefix = struct.pack(">i", body_bytes - 7) + text
    match = b"\x01\x00" + encode_lz4_length(body_bytes - len(prefix) - len(suffix) - 4)
    block = b"\xff" + encode_lz4_length(len(prefix)) + prefix + match + bytes([len(suffix) << 4]) + suffix
    return encode_frame(QUERY, struct.pack(">i", body_bytes) + block, flags=COMPRESSION_FLAG)


def test_oversized_frame_is_rejected_before_its_body_and_discarded(server):
    client = server.open_client()
    for _ in range(3):
        client.expect_error(
            HEADER.pack(4, 0, 1, QUERY, 1024 * MEBIBYTE) + bytes(4), INVALID, "limit is 16777216"
        )
        chunk = bytes(MEBIBYTE)
        for _ in range(1023):
            client.connection.sendall(chunk)
        client.connection.sendall(chunk[4:])
    client.exchange_frame(LOCAL_QUERY)


def test_decompressed_size_counts_against_the_limits(server):
    clients = [server.open_client(COMPRESSION="lz4") for _ in range(40)]
    clients[0].expect_error(encode_padded_lz4_query(MAX_FRAME_BYTES + 1), INVALID, "after decompression")
    clients[0].exchange_frame(encode_padded_lz4_query(MAX_FRAME_BYTES))
    send_until_blocked(clients, encode_padded_lz4_query(12 * MEBIBYTE) * 5)
    assert {client.receive_frame()[1] for client in clients for _ in range(5)} == {RESULT}


def test_incomplete_large_frames_get_backpressure(server):
    clients = [server.open_client() for _ in range(150)]
    frame = encode_frame(QUERY, bytes(MAX_FRAME_BYTES))[:-1]
    assert 1 <= send_until_blocked(clients, frame).count(len(frame)) <= 4


def test_clients_that_do_not_read_large_results_get_backpressure(server):
    value = b"\x00\x01\x01\x00\x01" + encode_bytes(bytes(MEBIBYTE))
    server.client.exchange_frame(encode_query("INSERT INTO k.t (p, v) VALUES (1, ?)", value))
    clients = [server.open_client() for _ in range(20)]
    send_until_blocked(clients, encode_query("SELECT v FROM k.t WHERE p = 1") * 500)
    wait_until(lambda: server.count_connections() <= len(clients), "a stalled client is disconnected")

    def is_select_answered():
        server.client.connection.sendall(encode_query("SELECT v FROM k.t WHERE p = 1"))
        _, opcode, body = server.client.receive_frame()
        assert opcode == RESULT or (opcode, body[:4]) == (ERROR, struct.pack(">i", OVERLOADED))
        return opcode == RESULT

    wait_until(is_select_answered, "a client that reads gets its result", timeout_seconds=30)


def test_small_select_gets_memory_while_unread_scans_hold_the_budget(server):
    for key, value_bytes in enumerate([1] + [MEBIBYTE] * 8):
        value = b"\x00\x01\x01\x00\x01" + encode_bytes(bytes(value_bytes))
        server.client.exchange_frame(encode_query(f"INSERT INTO k.t (p, v) VALUES ({key}, ?)", value))
    clients = [server.open_client() for _ in range(20)]
    for client in clients:
        client.connection.sendall(encode_query("SELECT v FROM k.t USING TIMEOUT 10m") * 500)

    def select_and_check_disconnection():
        server.client.exchange_frame(encode_query("SELECT v FROM k.t WHERE p = 0"))
        return server.count_connections() <= len(clients)

    wait_until(select_and_check_disconnection, "a stalled client is disconnected")


def test_connection_past_the_limit_gets_an_error(server):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    clients = [server.open_client() for _ in range(MAX_CONNECTION_COUNT - 1)]
    server.open_socket().expect_error(
        encode_startup(CQL_VERSION="3.0.0"), OVERLOADED, "2048 client connections"
    )
    clients[0].connection.shutdown(socket.SHUT_RDWR)
    wait_until(
        lambda: server.count_connections() < MAX_CONNECTION_COUNT,
        "the server has closed the connection",
    )
    server.open_client().exchange_frame(LOCAL_QUERY)
