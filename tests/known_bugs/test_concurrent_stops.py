"""An open bug of the Node.js driver's requests while two nodes stop."""

import os
import signal
import struct
import time
from contextlib import ExitStack, suppress

import pytest

from tests.integration.cql_frames import ERROR, READY, connect_raw_client, encode_query, encode_startup
from tests.known_bugs.promise import check_promise

UNAVAILABLE = 0x1000
QUERY = "SELECT key FROM system.local"


def receive_unavailable_streams(client):
    streams = set()
    with suppress(ConnectionError, struct.error):  # The node has closed the connection.
        while True:
            stream, opcode, body = client.receive_frame()
            if opcode == ERROR and int.from_bytes(body[:4]) == UNAVAILABLE:
                streams.add(stream)
    return streams


@pytest.mark.known_bug("rack-stop-fails-idempotent-node-requests", is_race=True)
def test_node_js_request_passes_two_stopping_nodes(start_cluster):
    """Models the driver's default retry policy, which fails a request at its second Unavailable."""
    cluster = start_cluster(shard_count=1)
    stopping_nodes = cluster.get_nodes()[1:]
    startup_frame = encode_startup(CQL_VERSION="4.0.0", DRIVER_NAME="Apache Cassandra Node.js Driver")
    with ExitStack() as stack:
        stack.callback(cluster.kill_nodes)
        clients = [stack.enter_context(connect_raw_client(node, is_started=False)) for node in stopping_nodes]
        for client in clients:
            client.exchange_frame(startup_frame, READY)
            client.exchange_frame(encode_query(QUERY))
        for node in stopping_nodes:
            os.kill(node.pid, signal.SIGTERM)
        with suppress(ConnectionError):
            for stream in range(100):
                for client in clients:
                    client.connection.sendall(encode_query(QUERY, stream=stream))
                time.sleep(0.002)
        failed_streams = set.intersection(*map(receive_unavailable_streams, clients))
    check_promise(not failed_streams, f"{len(failed_streams)} requests got Unavailable from both nodes")
