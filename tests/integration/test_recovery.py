"""Empty and rolled-back disks, the loss of etcd and other shard counts, on real processes."""

import shutil
import subprocess
from pathlib import Path

import pytest
from cassandra import RequestExecutionException
from cassandra.cluster import NoHostAvailable

from tests.integration.conftest import open_session
from tools.support.local_cluster import BINARY, CommandError, kill_processes, pause_processes, wait_until

BATCH_ROW_COUNT = 100


class Table:
    """Remembers how many rows were acknowledged. Each step has its own session, since nodes restart."""

    def __init__(self, cluster, name="fleet", replication_factor=3):
        self.cluster = cluster
        self.name = f"{name}.rows"
        self.row_count = 0
        with open_session(cluster) as session:
            session.execute(
                f"CREATE KEYSPACE {name} WITH replication = "
                f"{{'class': 'SimpleStrategy', 'replication_factor': {replication_factor}}}"
            )
            session.execute(f"CREATE TABLE {self.name} (key int PRIMARY KEY, value int)")
        self.append_and_check_rows()

    def append_and_check_rows(self):
        with open_session(self.cluster) as session:
            for key in range(self.row_count, self.row_count + BATCH_ROW_COUNT):
                session.execute(f"INSERT INTO {self.name} (key, value) VALUES ({key}, {-key})")
            self.row_count += BATCH_ROW_COUNT
            rows = session.execute(f"SELECT key, value FROM {self.name}")
            assert sorted(map(tuple, rows)) == [(key, -key) for key in range(self.row_count)]


def list_running_node_ids(cluster):
    return {node["id"] for node in cluster.run("status")["nodes"] if node["is_up"]}


def replace_directory(directory, image=None):
    shutil.rmtree(directory)
    if image:
        shutil.copytree(image, directory)


@pytest.mark.parametrize("has_image", [False, True], ids=["empty", "rolled_back"])
def test_lost_disk_is_rebuilt_under_a_new_id(start_cluster, tmp_path, has_image):
    cluster = start_cluster()
    table = Table(cluster)
    node = cluster.get_nodes()[2]
    cluster.run("wait", "--timeout", 120)
    old_ids = list_running_node_ids(cluster)
    with pause_processes([node.pid]):
        shutil.copytree(node.data_directory, tmp_path / "image")
    table.append_and_check_rows()
    cluster.kill_nodes(node.name)
    node.delete_machine_memory()
    replace_directory(node.data_directory, tmp_path / "image" if has_image else None)
    cluster.restart_nodes(node.name)
    cluster.run("wait", "--timeout", 120)
    assert len(old_ids) == 3 and len(list_running_node_ids(cluster) - old_ids) == 1
    cluster.kill_nodes("node1")
    table.append_and_check_rows()

    cluster.kill_nodes(node.name)
    replace_directory(node.data_directory, tmp_path / "image")
    with pytest.raises(CommandError, match="was removed from the cluster"):
        cluster.restart_nodes(node.name)


def test_only_replica_is_kept_after_a_rollback(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    table = Table(cluster, replication_factor=1)
    cluster.kill_nodes()
    shutil.copytree(cluster.get_nodes()[0].data_directory, tmp_path / "image")
    cluster.restart_nodes()
    node = cluster.get_nodes()[0]
    with open(f"/proc/{node.pid}/cmdline") as command_line:
        arguments = command_line.read().split("\0")[1:-1]
    cluster.kill_nodes()
    node.delete_machine_memory()
    for image, message in [(None, "lacks the data"), (tmp_path / "image", "was rolled back")]:
        replace_directory(node.data_directory, image)
        with pytest.raises(CommandError, match=f"{message}.*has no other replica"):
            cluster.restart_nodes()

    with subprocess.Popen(
        [BINARY, *arguments, "--accept-rollback"], stderr=subprocess.PIPE, text=True
    ) as server:
        try:
            assert any("serves CQL" in line for line in server.stderr)
        finally:
            server.terminate()
    cluster.restart_nodes()
    table.append_and_check_rows()


def test_service_goes_on_without_etcd(start_cluster):
    cluster = start_cluster(etcd_member_count=3)
    first, *others = cluster.get_etcd_members()
    kill_processes([first["pid"]])
    table = Table(cluster)
    for member in others:
        kill_processes([member["pid"]])
    table.append_and_check_rows()
    cluster.restart_nodes()
    Table(cluster, "later")
    assert cluster.run("status")["metadata_freeze_reason"] == ""


@pytest.mark.parametrize("is_running", [True, False], ids=["running", "down"])
@pytest.mark.parametrize("has_image", [False, True], ids=["wiped", "restored"])
def test_etcd_is_rebuilt_from_the_nodes(start_cluster, tmp_path, has_image, is_running):
    cluster = start_cluster(node_count=2)
    table = Table(cluster, replication_factor=1)
    (etcd,) = cluster.get_etcd_members()
    with pause_processes([etcd["pid"]]):
        shutil.copytree(etcd["data_directory"], tmp_path / "image")
    cluster.add_nodes(1)
    cluster.run("wait", "--timeout", 120)
    later_table = Table(cluster, "later")
    if not is_running:
        cluster.stop()
    else:
        kill_processes([etcd["pid"]])
    replace_directory(etcd["data_directory"], tmp_path / "image" if has_image else None)
    cluster.restart_nodes()
    wait_until(lambda: cluster.run("status")["metadata_freeze_reason"], "the metadata is frozen")
    table.append_and_check_rows()
    later_table.append_and_check_rows()

    assert cluster.run("metadata", "rebuild")["was_frozen"]
    assert cluster.run("status")["metadata_freeze_reason"] == ""
    cluster.add_nodes(1)
    cluster.run("wait", "--timeout", 120)
    Table(cluster, "latest")
    table.append_and_check_rows()
    later_table.append_and_check_rows()


def build_etcdctl_command(cluster) -> list[str]:
    (etcd,) = cluster.get_etcd_members()
    return [str(Path(f"/proc/{etcd['pid']}/exe").resolve().with_name("etcdctl")), "--endpoints", etcd["url"]]


def save_etcd_snapshot(cluster, snapshot: Path) -> list[str]:
    """Returns the command that restores the snapshot."""
    (etcd,) = cluster.get_etcd_members()
    etcdctl = build_etcdctl_command(cluster)
    subprocess.run([*etcdctl, "snapshot", "save", snapshot], check=True)
    arguments = Path(f"/proc/{etcd['pid']}/cmdline").read_text().split("\0")
    options = [argument for argument in arguments if argument.startswith(("--name=", "--initial-"))]
    return [*etcdctl, "snapshot", "restore", str(snapshot), "--data-dir", etcd["data_directory"], *options]


def test_removed_node_takes_no_write_after_a_snapshot_restore(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, shard_count=1)
    cluster.run("balancer", "pause")
    table = Table(cluster, replication_factor=1)
    cluster.add_nodes(1)
    cluster.kill_nodes("node1")
    restore_command = save_etcd_snapshot(cluster, tmp_path / "snapshot")
    cluster.run("node", "remove", "node1", "--accept-data-loss")
    cluster.stop()
    replace_directory(cluster.get_etcd_members()[0]["data_directory"])
    subprocess.run(restore_command, check=True)

    cluster.restart_nodes("node1")
    with open_session(cluster) as session, pytest.raises((NoHostAvailable, RequestExecutionException)):
        session.execute(f"INSERT INTO {table.name} (key) VALUES (-1) USING TIMEOUT 500ms")
    assert "restored from a snapshot" in cluster.run("status")["metadata_freeze_reason"]

    cluster.restart_nodes("node2")
    wait_until(lambda: not cluster.get_nodes()[0].is_running(), "the removed node has stopped")
    assert cluster.run("metadata", "rebuild")["was_frozen"]
    cluster.add_nodes(1)
    cluster.stop()
    cluster.restart_nodes("node2")
    assert cluster.run("status")["metadata_freeze_reason"] == ""


def test_snapshot_restore_that_running_nodes_have_verified_freezes_no_start(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, shard_count=1)
    for rate in range(50):  # Raises the revision far above the Raft index of a restored etcd.
        cluster.run("throttle", "--upload", rate)
    read_command = [*build_etcdctl_command(cluster), "get", "tabletdb/recovery/raft_offset"]
    old_offset = subprocess.check_output(read_command)
    restore_command = save_etcd_snapshot(cluster, tmp_path / "snapshot")
    (etcd,) = cluster.get_etcd_members()
    kill_processes([etcd["pid"]])
    replace_directory(etcd["data_directory"])
    subprocess.run(restore_command, check=True)
    cluster.restart_nodes()
    wait_until(lambda: subprocess.check_output(read_command) != old_offset, "the nodes accept the restore")
    cluster.kill_nodes()
    cluster.restart_nodes("node1")
    assert cluster.run("status")["metadata_freeze_reason"] == ""


def test_restart_with_other_shard_counts(start_cluster):
    cluster = start_cluster(node_count=1, shard_count=2)
    table = Table(cluster, replication_factor=1)
    for event_loop_count, shard_count in [(1, 2), (3, 3), (2, 3)]:
        cluster.kill_nodes()
        cluster.run("cluster", "start", "--shards", event_loop_count)
        table.append_and_check_rows()
        cluster.run("wait", "--timeout", 120)
        assert len(cluster.run("status")["nodes"][0]["shards"]) == shard_count
