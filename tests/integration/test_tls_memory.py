"""The buffers of many TLS clients stay a small part of --shard-memory."""

import contextlib
import resource
import socket

import pytest

from tests.integration.cql_frames import RawClient, encode_bytes, encode_frame, encode_query, encode_startup
from tests.integration.test_write_overload import MEBIBYTE, get_peak_resident_bytes
from tools.support.local_cluster import BINARY

AUTHENTICATE, AUTH_RESPONSE, AUTH_SUCCESS = 3, 15, 16
CONNECTION_COUNT = 1000
VALUE = bytes(range(256)) * 400


@pytest.mark.skipif(BINARY.parents[1].name.endswith("san"), reason="sanitizers multiply memory use")
def test_memory_of_many_tls_connections(start_cluster, connect):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = start_cluster(node_count=1, shard_count=1, is_secure=True)
    (node,) = cluster.get_nodes()
    session = connect(cluster)
    session.execute(
        "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}"
    )
    session.execute("CREATE TABLE k.t (p int PRIMARY KEY, v blob)")
    session.execute("INSERT INTO k.t (p, v) VALUES (1, %s)", [VALUE])
    options = cluster.get_driver_options()
    credentials = encode_bytes(f"\0admin\0{options['auth_provider'].password}".encode())
    initial_bytes = get_peak_resident_bytes(node)
    with contextlib.ExitStack() as stack:
        for _ in range(CONNECTION_COUNT):
            connection = socket.create_connection((node.host, node.cql_port), timeout=60)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection = options["ssl_context"].wrap_socket(connection, server_hostname=node.host)
            client = RawClient(
                stack.enter_context(connection), stack.enter_context(connection.makefile("rb"))
            )
            client.exchange_frame(encode_startup(CQL_VERSION="3.0.0"), AUTHENTICATE)
            client.exchange_frame(encode_frame(AUTH_RESPONSE, credentials), AUTH_SUCCESS)
            query = encode_query("SELECT v FROM k.t WHERE p = 1" + " " * len(VALUE))
            assert client.exchange_frame(query).endswith(VALUE)
        growth_mebibytes = (get_peak_resident_bytes(node) - initial_bytes) // MEBIBYTE
    print(f"the peak memory grew by {growth_mebibytes} MiB")
    assert growth_mebibytes < 90
