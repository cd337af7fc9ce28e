"""Open bugs of the recovery of disks and of etcd."""

import shutil
import subprocess
from contextlib import suppress

import pytest
from cassandra import OperationTimedOut, RequestExecutionException
from cassandra.cluster import NoHostAvailable

from tests.integration.test_commands import ROW_COUNT, create_rows
from tests.integration.test_node_commands import list_replica_nodes
from tests.integration.test_recovery import replace_directory, save_etcd_snapshot
from tests.known_bugs.promise import check_promise
from tools.support.local_cluster import (
    CommandError,
    kill_processes,
    pause_processes,
)


def create_image(pid, directory, image):
    with pause_processes([pid]):
        return shutil.copytree(directory, image)


def create_etcd_image(cluster, tmp_path):
    (etcd,) = cluster.get_etcd_members()
    return create_image(etcd["pid"], etcd["data_directory"], tmp_path / "etcd-image")


def kill_etcd(cluster):
    kill_processes([cluster.get_etcd_members()[0]["pid"]])


def restore_etcd(cluster, image):
    cluster.kill_nodes()
    kill_etcd(cluster)
    replace_directory(cluster.get_etcd_members()[0]["data_directory"], image)


def append_rows(session):
    for key in range(ROW_COUNT, 2 * ROW_COUNT):
        session.execute("INSERT INTO fleet.trucks (id) VALUES (%s)", [key])


def check_row_count(session, expected_count=2 * ROW_COUNT):
    row_count = session.execute("SELECT count(*) FROM fleet.trucks").one()[0]
    check_promise(row_count == expected_count, f"{row_count} of {expected_count} rows are readable")


def get_start_error(cluster, *names):
    try:
        cluster.restart_nodes(*names)
    except CommandError as error:
        return str(error)
    return ""


@pytest.mark.known_bug("K19")
def test_rollback_of_etcd_and_all_disks(start_cluster, connect, tmp_path):
    cluster = start_cluster(node_count=1, shard_count=1)
    create_rows(connect(cluster), replication_factor=1)
    cluster.stop()
    (node,) = cluster.get_nodes()
    image = shutil.copytree(node.data_directory, tmp_path / "image")
    etcd_image = shutil.copytree(cluster.get_etcd_members()[0]["data_directory"], tmp_path / "etcd-image")
    cluster.restart_nodes()
    append_rows(connect(cluster))
    restore_etcd(cluster, etcd_image)
    node.delete_machine_memory()
    replace_directory(node.data_directory, image)
    cluster.restart_nodes()
    check_row_count(connect(cluster))


@pytest.mark.known_bug("N7")
def test_removed_node_starts_alone_after_a_restore_of_etcd(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, shard_count=1)
    cluster.stop()
    etcd_image = shutil.copytree(cluster.get_etcd_members()[0]["data_directory"], tmp_path / "etcd-image")
    cluster.restart_nodes("node1")
    cluster.run("node", "remove", "node2")
    restore_etcd(cluster, etcd_image)
    error = get_start_error(cluster, "node2")
    check_promise(error, "the removed node serves")
    assert "was removed" in error


@pytest.mark.known_bug("N7", is_race=True)
def test_removed_node_that_never_stopped_resumes_after_a_restore_of_etcd(start_cluster, connect, tmp_path):
    cluster = start_cluster(node_count=2, shard_count=1)
    cluster.run("balancer", "pause")
    create_rows(connect(cluster), replication_factor=1)
    restore_command = save_etcd_snapshot(cluster, tmp_path / "snapshot")
    with pause_processes([cluster.get_nodes()[1].pid]):
        # No connection may deliver the removal later.
        cluster.kill_nodes("node1")
        kill_etcd(cluster)
        cluster.restart_nodes("node1")
        cluster.run("node", "remove", "node2", "--accept-data-loss")
        cluster.kill_nodes("node1")
        kill_etcd(cluster)
        replace_directory(cluster.get_etcd_members()[0]["data_directory"])
        subprocess.run(restore_command, check=True)
    cluster.restart_nodes("node2")
    session = connect(cluster)
    for key in range(10):
        with suppress(NoHostAvailable, OperationTimedOut, RequestExecutionException):
            session.execute("INSERT INTO fleet.trucks (id) VALUES (%s)", [key])
            check_promise(False, "the removed node has acknowledged a write")


@pytest.mark.known_bug("K21")
def test_one_half_writes_to_a_table_whose_drop_etcd_has_lost(start_cluster, connect, tmp_path):
    cluster = start_cluster(node_count=2, shard_count=1)
    create_rows(connect(cluster), replication_factor=2)
    cluster.kill_nodes("node2")
    etcd_image = create_etcd_image(cluster, tmp_path)
    connect(cluster).execute("DROP TABLE fleet.trucks")
    cluster.stop()
    replace_directory(cluster.get_etcd_members()[0]["data_directory"], etcd_image)
    cluster.restart_nodes("node2")
    session = connect(cluster)
    session.execute("ALTER TABLE fleet.trucks WITH consistency_floor = 'ONE'")
    append_rows(session)
    cluster.restart_nodes()
    assert "table fleet.trucks" in cluster.run("metadata", "rebuild")["diverged_records"]
    table = session.execute("SELECT * FROM system_schema.tables WHERE keyspace_name = 'fleet'").one()
    check_promise(table, "the earlier DROP TABLE has deleted the later rows")
    check_row_count(session)


@pytest.mark.known_bug("K84", is_race=True)
def test_source_of_a_move_serves_while_frozen(start_cluster, connect):
    cluster = start_cluster(node_count=2, shard_count=1)
    cluster.run("balancer", "pause")
    create_rows(connect(cluster), replication_factor=1)
    cluster.run("flush")
    cluster.run("throttle", "--stream", 1)
    (source,) = list_replica_nodes(cluster)[0]
    (destination,) = {"node1", "node2"} - {source}
    cluster.run("tablet", "move", "fleet.trucks", "1-0", "--from", source, "--to", destination)
    cluster.kill_nodes(source)
    cluster.restart_nodes()  # Saves the records.
    restore_etcd(cluster, None)
    cluster.restart_nodes()
    session = connect(cluster)
    try:
        check_row_count(session, ROW_COUNT)
    except (NoHostAvailable, OperationTimedOut, RequestExecutionException) as error:
        check_promise(False, f"the table cannot be read: {error}")
