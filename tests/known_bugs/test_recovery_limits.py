"""Open bugs of the recovery of disks and of etcd."""

import shutil
import subprocess
from pathlib import Path

import pytest
from cassandra import OperationTimedOut, RequestExecutionException
from cassandra.cluster import NoHostAvailable

from tests.integration.admin_http import send_request
from tests.integration.test_commands import ROW_COUNT, create_rows
from tests.integration.test_node_commands import list_replica_nodes
from tests.integration.test_recovery import replace_directory
from tests.known_bugs.promise import check_promise
from tools.local_cluster import (
    CommandError,
    build_server_command,
    kill_processes,
    pause_processes,
    wait_until,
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


@pytest.mark.known_bug("K18")
def test_rollback_whose_only_witness_is_down(start_cluster, connect, tmp_path):
    cluster = start_cluster(shard_count=1)
    create_rows(connect(cluster))
    cluster.kill_nodes("node3")
    kill_etcd(cluster)
    node = cluster.get_nodes()[1]
    image = create_image(node.pid, node.data_directory, tmp_path / "image")
    append_rows(connect(cluster))
    cluster.kill_nodes()
    replace_directory(node.data_directory, image)
    cluster.restart_nodes("node2", "node3")
    check_row_count(connect(cluster))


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
    replace_directory(node.data_directory, image)
    cluster.restart_nodes()
    check_row_count(connect(cluster))


@pytest.mark.known_bug("K22", is_race=True)
def test_rollback_to_before_the_creation_of_a_table(start_cluster, connect, tmp_path):
    cluster = start_cluster(node_count=1, shard_count=1)
    session = connect(cluster)
    session.execute(
        "CREATE KEYSPACE fleet WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}"
    )
    (node,) = cluster.get_nodes()
    image = create_image(node.pid, node.data_directory, tmp_path / "image")
    session.execute("CREATE TABLE fleet.trucks (id int PRIMARY KEY)")
    kill_etcd(cluster)
    append_rows(session)
    cluster.kill_nodes()
    replace_directory(node.data_directory, image)
    if "was rolled back" not in get_start_error(cluster):
        check_row_count(connect(cluster), ROW_COUNT)


@pytest.mark.known_bug("K21")
def test_records_that_diverge_after_a_restore_of_etcd(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, shard_count=1)
    cluster.kill_nodes("node2")
    etcd_image = create_etcd_image(cluster, tmp_path)
    cluster.run("throttle", "--stream", 1000)
    cluster.kill_nodes()
    cluster.restart_nodes("node1")  # Saves the records.
    restore_etcd(cluster, etcd_image)
    cluster.restart_nodes("node2")
    cluster.run("throttle", "--stream", 2000)
    cluster.restart_nodes()
    cluster.run("metadata", "rebuild")
    responses = {send_request(node, "/v1/throttle", {}) for node in cluster.get_nodes()}
    assert {status for status, _ in responses} == {200}
    check_promise(all("2000" in body for _, body in responses), f"the last change is lost: {responses}")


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


@pytest.mark.known_bug("N62")
def test_node_is_rolled_back_by_one_boot_together_with_etcd(start_cluster, connect, tmp_path):
    cluster = start_cluster(shard_count=1)
    create_rows(connect(cluster))
    cluster.kill_nodes("node1")
    directory = cluster.get_nodes()[0].data_directory
    image = shutil.copytree(directory, tmp_path / "image")
    etcd_image = create_etcd_image(cluster, tmp_path)
    cluster.restart_nodes()
    cluster.kill_nodes("node3")
    cluster.restart_nodes()  # Saves the records.
    cluster.kill_nodes("node3")
    append_rows(connect(cluster))
    restore_etcd(cluster, etcd_image)
    replace_directory(directory, image)
    cluster.restart_nodes("node1")
    cluster.restart_nodes("node3")
    check_row_count(connect(cluster))


@pytest.mark.known_bug("N9")
def test_rollback_after_an_accepted_loss_and_a_wipe_of_etcd(start_cluster, connect, tmp_path):
    cluster = start_cluster(node_count=2, shard_count=1)
    cluster.run("balancer", "pause")
    create_rows(connect(cluster), replication_factor=1)

    def move_tablets(source, destination):
        for index, nodes in enumerate(list_replica_nodes(cluster)):
            if nodes == [source]:
                cluster.run(
                    "tablet", "move", "fleet.trucks", f"1-{index}", "--from", source, "--to", destination
                )
        wait_until(lambda: list_replica_nodes(cluster) == [[destination]] * 2, "the moves have committed")

    move_tablets("node2", "node1")
    node = cluster.get_nodes()[0]
    command = [*build_server_command(node.read_settings()), "--accept-rollback"]
    image = create_image(node.pid, node.data_directory, tmp_path / "image")
    move_tablets("node1", "node2")
    cluster.kill_nodes("node2")
    cluster.add_nodes(1)
    cluster.run("node", "replace", "node2", "--with", "node3", "--accept-data-loss")
    cluster.kill_nodes()
    cluster.restart_nodes("node1", "node3")  # Saves the records.
    restore_etcd(cluster, None)
    cluster.restart_nodes("node1", "node3")
    cluster.run("metadata", "rebuild")
    cluster.kill_nodes()
    replace_directory(node.data_directory, image)
    check_start(command, "serves CQL")
    cluster.restart_nodes("node1", "node3")
    wait_until(lambda: not (node.data_directory / "rolled-back").exists(), "the recovery has ended")
    check_row_count(connect(cluster), ROW_COUNT)


@pytest.mark.known_bug("K83")
def test_node_starts_while_etcd_is_down(start_cluster):
    cluster = start_cluster(node_count=1, shard_count=1)
    command = build_server_command(cluster.get_nodes()[0].read_settings())
    cluster.stop()
    check_start(command)


@pytest.mark.known_bug("L19")
def test_node_starts_while_etcd_is_over_its_quota(start_cluster):
    cluster = start_cluster(node_count=1, shard_count=1)
    command = build_server_command(cluster.get_nodes()[0].read_settings())
    etcd_command = Path(f"/proc/{cluster.get_etcd_members()[0]['pid']}/cmdline").read_text().split("\0")[:-1]
    cluster.stop()
    with subprocess.Popen([*etcd_command, "--quota-backend-bytes=1"], stderr=subprocess.DEVNULL) as etcd:
        try:
            check_start(command, "database space exceeded")
        finally:
            etcd.kill()


def check_start(command, expected_cause="waiting for etcd"):
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as server:
        try:
            line = next(line for line in server.stderr if "serves CQL" in line or expected_cause in line)
        finally:
            server.kill()
    check_promise("serves CQL" in line, line)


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


@pytest.mark.known_bug("K85")
def test_empty_node_starts_first_after_a_wipe_of_etcd(start_cluster):
    cluster = start_cluster(node_count=2, shard_count=1)
    restore_etcd(cluster, None)
    replace_directory(cluster.get_nodes()[0].data_directory)
    get_start_error(cluster, "node1")
    error = get_start_error(cluster, "node2")
    check_promise("but etcd holds cluster" not in error, error)
    assert not error
