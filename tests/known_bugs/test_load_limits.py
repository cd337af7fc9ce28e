"""Open bugs of the saved records, and of writes without etcd."""

import struct

import pytest
from cassandra import Unavailable
from cassandra.cluster import NoHostAvailable

from tests.known_bugs.promise import check_promise
from tools.support.local_cluster import kill_processes

CREATE_KEYSPACE = "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}"


@pytest.mark.known_bug("U7")
def test_truncations_leave_no_saved_records(start_cluster, connect):
    cluster = start_cluster(node_count=1, shard_count=1)
    session = connect(cluster)
    session.execute(CREATE_KEYSPACE)
    session.execute("CREATE TABLE k.t (p int PRIMARY KEY) WITH tablets = {'initial_count': 1}")
    for _ in range(60):
        session.execute("TRUNCATE k.t")
    cluster.stop()
    cluster.restart_nodes()  # Writes a checkpoint, whose size starts its file.
    paths = cluster.get_nodes()[0].data_directory.glob("records-*")
    checkpoint_bytes = max(struct.unpack_from("<Q", path.read_bytes())[0] for path in paths)
    check_promise(checkpoint_bytes < 3000, f"the records of one table take {checkpoint_bytes} bytes")


@pytest.mark.known_bug("ttl-table-write-needs-etcd")
def test_write_with_a_longer_ttl_succeeds_without_etcd(start_cluster, connect):
    cluster = start_cluster(node_count=1, shard_count=1)
    session = connect(cluster)
    session.execute(CREATE_KEYSPACE)
    session.execute("CREATE TABLE k.t (p int PRIMARY KEY) WITH default_time_to_live = 86400")
    kill_processes([member["pid"] for member in cluster.get_etcd_members()])
    session.execute("INSERT INTO k.t (p) VALUES (1)")
    try:
        session.execute("INSERT INTO k.t (p) VALUES (2) USING TTL 0", timeout=60)
    except (Unavailable, NoHostAvailable) as error:
        assert "etcd cannot record" in str(error)
        check_promise(False, str(error))
