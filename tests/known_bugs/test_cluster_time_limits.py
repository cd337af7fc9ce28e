"""Open bugs of cluster time."""

import os
import signal
import time

import pytest
from cassandra import ConsistencyLevel
from cassandra.policies import FallthroughRetryPolicy
from cassandra.protocol import IsBootstrappingErrorMessage
from cassandra.query import SimpleStatement

from tests.known_bugs.promise import check_promise


@pytest.mark.known_bug("paused-survivor-loses-cluster-time")
def test_last_node_serves_expiring_rows_after_a_pause(start_cluster, connect):
    cluster = start_cluster(shard_count=1)
    session = connect(cluster)
    session.execute(
        "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}"
    )
    session.execute("CREATE TABLE k.t (p int PRIMARY KEY) WITH consistency_floor = 'ONE'")
    survivor, *others = cluster.get_nodes()
    host = session.cluster.metadata.get_host(survivor.host)
    cluster.kill_nodes(*(node.name for node in others))
    insert = SimpleStatement(
        "INSERT INTO k.t (p) VALUES (1) USING TTL 86400", consistency_level=ConsistencyLevel.ONE
    )
    session.execute(insert, host=host)
    os.kill(survivor.pid, signal.SIGSTOP)
    time.sleep(3)
    os.kill(survivor.pid, signal.SIGCONT)
    time.sleep(2)
    insert.retry_policy = FallthroughRetryPolicy()
    try:
        session.execute(insert, host=host)
    except IsBootstrappingErrorMessage as error:
        assert "cluster time" in str(error)
        check_promise(False, str(error))
