"""A table with consistency_floor ONE is rebuilt only after the operator has accepted the loss."""

import shutil

import pytest

from tests.integration.test_commands import assert_rows, create_rows
from tests.integration.test_node_commands import list_replica_nodes
from tools.support.local_cluster import CommandError


def replace_disk_with_acceptance(cluster, expected_refusal):
    cluster.kill_nodes("node3")
    shutil.rmtree(cluster.get_nodes()[2].data_directory)
    with pytest.raises(CommandError, match=expected_refusal):
        cluster.restart_nodes("node3")
    with pytest.raises(CommandError, match="can now start with an empty directory"):
        cluster.run("node", "remove", "node3", "--accept-data-loss")
    cluster.restart_nodes("node3")
    cluster.run("wait", "--timeout", 60)


def test_empty_disk_waits_for_acceptance(start_cluster, connect):
    cluster = start_cluster()
    session = connect(cluster)
    create_rows(session)
    session.execute("ALTER TABLE fleet.trucks WITH consistency_floor = 'ONE'")
    assert cluster.run("tablet", "accept-data-loss") == {"tablet_count": 0}
    replace_disk_with_acceptance(cluster, "consistency_floor ONE")
    assert list_replica_nodes(cluster) == [["node1", "node2", "node3"]] * 2
    assert_rows(connect(cluster))


def test_missing_files_wait_for_acceptance(start_cluster, connect):
    cluster = start_cluster()
    session = connect(cluster)
    create_rows(session)
    session.execute("ALTER TABLE fleet.trucks WITH consistency_floor = 'ONE'")
    cluster.run("wait", "--timeout", 60)
    cluster.run("flush")
    cluster.kill_nodes("node3")
    for path in list(cluster.get_nodes()[2].data_directory.rglob("*.sst")):
        path.unlink()
    cluster.restart_nodes("node3")
    with pytest.raises(CommandError, match="consistency_floor ONE"):
        cluster.run("wait", "--timeout", 3)
    assert cluster.run("tablet", "accept-data-loss") == {"tablet_count": 2}
    cluster.run("wait", "--timeout", 60)
    assert list_replica_nodes(cluster) == [["node1", "node2", "node3"]] * 2
    assert_rows(connect(cluster))


def test_only_replica_is_replaced_although_no_node_can_leave(start_cluster, connect):
    cluster = start_cluster()
    session = connect(cluster)
    create_rows(session)
    session.execute(
        "CREATE KEYSPACE scratch WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}"
    )
    session.execute("CREATE TABLE scratch.rows (id int PRIMARY KEY) WITH tablets = {'initial_count': 8}")
    replace_disk_with_acceptance(cluster, "has no other replica")
    session = connect(cluster)
    assert list(session.execute("SELECT * FROM scratch.rows")) == []
    assert_rows(session)


def test_acceptance_without_a_target_covers_the_batch_log(start_cluster, connect):
    cluster = start_cluster(node_count=1)
    session = connect(cluster)
    create_rows(session, replication_factor=1)
    inserts = " ".join(f"INSERT INTO fleet.trucks (id) VALUES ({key});" for key in range(20))
    session.execute(f"BEGIN BATCH {inserts} APPLY BATCH")
    cluster.run("compaction", "pause")
    cluster.run("flush", "system_batches")
    cluster.kill_nodes()
    paths = list(cluster.get_nodes()[0].data_directory.rglob("*.sst"))
    assert paths
    for path in paths:
        path.unlink()
    cluster.restart_nodes()
    assert cluster.run("tablet", "accept-data-loss")["tablet_count"] > 0
    cluster.run("wait", "--timeout", 60)
