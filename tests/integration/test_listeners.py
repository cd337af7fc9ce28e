"""The listeners of a node with many idle connections."""

import contextlib
import os
import resource
import socket

import pytest

from tests.integration.admin_http import send_request
from tests.integration.cql_frames import connect_raw_client, encode_query
from tools.support.local_cluster import BINARY, wait_until


@contextlib.contextmanager
def open_idle_connections(host, port, connection_count):
    with contextlib.ExitStack() as stack:
        for _ in range(connection_count):
            stack.enter_context(socket.create_connection((host, port)))
        yield


def test_health_check_succeeds_beside_idle_connections(start_cluster):
    (node,) = start_cluster(node_count=1, shard_count=1).get_nodes()
    with open_idle_connections(node.host, node.admin_port, 600):
        assert send_request(node, "/healthz")[0] == 200


@pytest.mark.skipif(BINARY.parents[1].name == "asan", reason="the sanitizer aborts if it cannot open a pipe")
def test_node_logs_that_it_cannot_accept_clients(start_cluster):
    (node,) = start_cluster(node_count=1, shard_count=1).get_nodes()
    descriptor_limit = len(os.listdir(f"/proc/{node.pid}/fd")) + 20
    limits = resource.prlimit(node.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (descriptor_limit, limits[1]))
    message = f"cannot accept a connection on {node.host}:{node.cql_port}: Too many open files"
    with open_idle_connections(node.host, node.cql_port, 100):
        wait_until(lambda: message in node.log_file.read_text(), "the node logs the failed accept", 30)
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, limits)
    with connect_raw_client(node) as client:
        client.exchange_frame(encode_query("SELECT key FROM system.local"))
