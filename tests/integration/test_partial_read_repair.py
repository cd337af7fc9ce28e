"""A read of one row repairs the other rows of its batch too."""

import contextlib

from cassandra import Unavailable, WriteTimeout

from tests.integration.conftest import rerun_isolated
from tests.integration.test_memory_bounds import create_table
from tools.faults.network import drop_packets
from tools.support.local_cluster import wait_until


def list_torn_reads(start_cluster, connect, timestamp_gap, other_row_bytes):
    cluster = start_cluster(shard_count=1)
    create_table(connect(cluster), 3, "v int, b blob")
    cluster.run("balancer", "pause")  # The fourth node only coordinates.
    cluster.add_nodes(1)
    session = connect(cluster)
    wait_until(lambda: len(session.get_pool_state()) == 4, "the driver has connected to every node")
    addresses = [node.host for node in cluster.get_nodes()]
    hosts = [session.cluster.metadata.get_host(address) for address in addresses]
    update = (
        "BEGIN UNLOGGED BATCH UPDATE k.t USING TIMESTAMP %s SET v = %s WHERE p = 0 AND c = 0;"
        " UPDATE k.t USING TIMESTAMP %s SET v = %s WHERE p = 0 AND c = 1; APPLY BATCH"
    )
    session.execute("INSERT INTO k.t (p, c, b) VALUES (0, -1, %s)", [bytes(other_row_bytes)], host=hosts[3])
    session.execute(update, [timestamp_gap, 0, 0, 0], host=hosts[3])
    torn_reads = []
    for version in range(1, 9):
        with drop_packets(addresses[3:], addresses[1:3], is_one_way=False):
            write = session.execute_async(
                update, [version + timestamp_gap, version, version, version], host=hosts[3]
            )
            for _ in range(20):
                session.execute("SELECT v FROM k.t WHERE p = 0 AND c = 0", host=hosts[0])
            results = [
                set(session.execute("SELECT v FROM k.t WHERE p = 0 AND c >= 0", host=host))
                for host in hosts[1:3]
            ]
        torn_reads += [values for values in results if len(values) != 1]
        with contextlib.suppress(Unavailable, WriteTimeout):
            write.result()
    return torn_reads


def test_read_of_one_row_does_not_spread_half_of_an_update(request, tmp_path, start_cluster, connect):
    if not rerun_isolated(request, tmp_path):
        assert list_torn_reads(start_cluster, connect, timestamp_gap=0, other_row_bytes=0) == []
