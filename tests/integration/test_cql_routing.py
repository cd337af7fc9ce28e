"""Raw frames: what drivers learn of nodes, shards and tablets."""

import contextlib
import io
import itertools
import socket
import struct
import uuid

import pytest
from cassandra.murmur3 import murmur3

from tests.integration.cql_frames import (
    EVENT,
    EXECUTE,
    HEADER,
    OPTIONS,
    PREPARE,
    READY,
    REGISTER,
    RESULT,
    SUPPORTED,
    RawClient,
    encode_bytes,
    encode_frame,
    encode_startup,
    encode_string,
)

SHARD_COUNT = 3
CUSTOM_PAYLOAD_FLAG = 0x04
VOID_RESULT = struct.pack(">i", 1)


@pytest.fixture
def open_client():
    with contextlib.ExitStack() as stack:

        def open_connection(host, port):
            connection = stack.enter_context(socket.create_connection((host, port), timeout=30))
            return RawClient(connection, stack.enter_context(connection.makefile("rb")))

        yield open_connection


def fetch_options(client):
    body = io.BytesIO(client.exchange_frame(encode_frame(OPTIONS), SUPPORTED))

    def read_short():
        return int.from_bytes(body.read(2))

    def read_string():
        return body.read(read_short()).decode()

    return {read_string(): ",".join(read_string() for _ in range(read_short())) for _ in range(read_short())}


def encode_tablet_payload(index, replicas):
    """For tablet `index` of 4."""
    lower_bound = max(-(2**63) + index * 2**62 - 1, -(2**63))
    last_token = -(2**63) + (index + 1) * 2**62 - 1
    elements = [
        encode_bytes(encode_bytes(host_id.bytes) + encode_bytes(struct.pack(">i", shard)))
        for host_id, shard in replicas
    ]
    fields = [
        struct.pack(">q", lower_bound),
        struct.pack(">q", last_token),
        struct.pack(">i", len(elements)) + b"".join(elements),
    ]
    value = b"".join(map(encode_bytes, fields))
    return b"\x00\x01" + encode_string(b"tablets-routing-v1") + encode_bytes(value)


def test_ports_select_shards(start_cluster, open_client):
    [node] = start_cluster(node_count=1, shard_count=SHARD_COUNT).get_nodes()
    answers = [fetch_options(open_client(node.host, node.cql_port)) for _ in range(SHARD_COUNT)]
    assert sorted(int(options["SCYLLA_SHARD"]) for options in answers) == list(range(SHARD_COUNT))
    assert answers[0]["SCYLLA_NR_SHARDS"] == str(SHARD_COUNT)
    for _ in range(30):
        client = open_client(node.host, int(answers[0]["SCYLLA_SHARD_AWARE_PORT"]))
        assert int(fetch_options(client)["SCYLLA_SHARD"]) == client.connection.getsockname()[1] % SHARD_COUNT


def test_topology_events(start_cluster, open_client):
    cluster = start_cluster(node_count=3)
    node = cluster.get_nodes()[0]
    client = open_client(node.host, node.cql_port)
    client.exchange_frame(encode_startup(CQL_VERSION="3.0.0"), READY)
    client.exchange_frame(encode_frame(REGISTER, b"\x00\x01" + encode_string(b"TOPOLOGY_CHANGE")), READY)
    cluster.add_nodes(1)
    new_node = cluster.get_nodes()[-1]

    def wait_for_event(change):
        """Skips the announcements of the first nodes."""
        address = b"\x04" + socket.inet_aton(new_node.host) + struct.pack(">i", new_node.cql_port)
        while not (frame := client.receive_frame())[2].endswith(address):
            pass
        assert frame == (-1, EVENT, encode_string(b"TOPOLOGY_CHANGE") + encode_string(change) + address)

    wait_for_event(b"NEW_NODE")
    cluster.run("node", "decommission", new_node.name)
    wait_for_event(b"REMOVED_NODE")


def test_misrouted_requests_are_counted_and_get_the_tablet(start_cluster, connect, open_client):
    cluster = start_cluster(node_count=3, shard_count=SHARD_COUNT)
    cluster.run("balancer", "pause")
    session = connect(cluster)
    session.execute(
        "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}"
    )
    session.execute("CREATE TABLE k.t (p int PRIMARY KEY) WITH tablets = {'initial_count': 4}")
    host_ids = {node["name"]: uuid.UUID(node["id"]) for node in cluster.run("status")["nodes"]}
    tablets = [
        [(host_ids[replica["node"]], replica["shard"]) for replica in tablet["replicas"]]
        for tablet in cluster.run("tablet", "list", "k.t")["tablets"]
    ]
    node = cluster.get_nodes()[0]
    owned_count = misrouted_count = 0
    for extensions, _ in itertools.product([{"TABLETS_ROUTING_V1": ""}, {}], range(SHARD_COUNT)):
        client = open_client(node.host, node.cql_port)
        location = (host_ids[node.name], int(fetch_options(client)["SCYLLA_SHARD"]))
        client.exchange_frame(encode_startup(CQL_VERSION="3.0.0", **extensions), READY)
        insert = encode_bytes(b"INSERT INTO k.t (p) VALUES (?)")
        statement_id = client.exchange_frame(encode_frame(PREPARE, insert))[4:22]
        for key in map(struct.Struct(">i").pack, range(40)):
            index = (murmur3(key) + 2**63) // 2**62
            is_owned = location in tablets[index]
            owned_count += is_owned
            misrouted_count += not is_owned
            client.connection.sendall(
                encode_frame(EXECUTE, statement_id + b"\x00\x01\x01\x00\x01" + encode_bytes(key))
            )
            _, flags, _, opcode, size = HEADER.unpack(client.reader.read(HEADER.size))
            payload = encode_tablet_payload(index, tablets[index]) if extensions and not is_owned else b""
            assert (opcode, client.reader.read(size)) == (RESULT, payload + VOID_RESULT)
            assert flags == (CUSTOM_PAYLOAD_FLAG if payload else 0)
    clients = cluster.run("status")["nodes"][0]["clients"]
    assert clients["owned_request_count"] == owned_count > 0
    assert clients["misrouted_request_count"] == misrouted_count > 0


def test_ring_leads_a_token_aware_driver_to_the_replicas_of_the_largest_table(start_cluster, connect):
    cluster = start_cluster(node_count=4, shard_count=1)
    cluster.run("balancer", "pause")
    session = connect(cluster)
    session.execute(
        "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}"
    )
    session.execute("CREATE TABLE k.small (p int PRIMARY KEY) WITH tablets = {'initial_count': 2}")
    assert len(connect(cluster).cluster.metadata.token_map.ring) == 4 * 256
    session.execute("CREATE TABLE k.large (p int PRIMARY KEY) WITH tablets = {'initial_count': 32}")
    tablets = cluster.run("tablet", "list", "k.large")["tablets"]
    node_names = {node.host: node.name for node in cluster.get_nodes()}
    metadata = connect(cluster).cluster.metadata
    for key in map(struct.Struct(">i").pack, range(200)):
        expected = {replica["node"] for replica in tablets[(murmur3(key) + 2**63) // 2**59]["replicas"]}
        assert {node_names[host.address] for host in metadata.get_replicas("k", key)} == expected
