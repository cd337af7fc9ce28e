"""A move whose commit no node can save."""

import contextlib
import subprocess

import pytest

from tests.integration.conftest import rerun_isolated, run_checked_cluster
from tests.integration.test_commands import ROW_COUNT, create_rows
from tests.integration.test_full_disks import fill_file_system
from tests.integration.test_recovery import replace_directory, save_etcd_snapshot
from tools.faults.disks import Disk, mount_tmpfs
from tools.support.local_cluster import CommandError, wait_until


@contextlib.contextmanager
def run_full_node(tmp_path, connect, shard_count, has_peer=False, create_data=create_rows):
    """Yields the cluster, and a function that frees space and restores etcd to this moment."""
    capacity_bytes = 64 * 2**20
    mount_tmpfs(tmp_path / "disks")
    disk = Disk(tmp_path / "disks" / "node1", capacity_bytes)
    directory = tmp_path / "cluster"
    directory.mkdir()
    (directory / "node1").symlink_to(disk.data_directory)
    with run_checked_cluster(
        directory, node_count=1, shard_count=shard_count, disk_capacity=capacity_bytes
    ) as cluster:
        cluster.run("balancer", "pause")
        session = connect(cluster)
        create_data(session, replication_factor=1)
        if has_peer:
            cluster.add_nodes(1)
        cluster.run("flush")
        filler = disk.data_directory.parent / "filler"
        fill_file_system(filler)
        # The records of this table do not fit in the record files.
        session.execute("CREATE TABLE fleet.other (k int PRIMARY KEY) WITH tablets = {'initial_count': 256}")
        restore_command = save_etcd_snapshot(cluster, tmp_path / "snapshot")

        def restore_etcd():
            cluster.stop()
            filler.unlink()
            replace_directory(cluster.get_etcd_members()[0]["data_directory"])
            subprocess.run(restore_command, check=True)
            cluster.restart_nodes()
            cluster.run("metadata", "rebuild")

        yield cluster, restore_etcd


def move_between_shards(cluster):
    tablet = cluster.run("tablet", "list", "fleet.trucks")["tablets"][0]
    options = ["--from", "node1", "--to", "node1", "--shard", 1 - tablet["replicas"][0]["shard"]]
    cluster.run("tablet", "move", "fleet.trucks", tablet["range"], *options)

    def is_move_committed():
        return [move["stage"] for move in cluster.run("tablet", "moves")["moves"]] in (
            ["cleanup"],
            ["done"],
        )

    wait_until(is_move_committed, "the move is committed")
    return tablet


def list_tablets(cluster):
    return cluster.run("tablet", "list", "fleet.trucks")["tablets"]


def merge_first_tablets(cluster):
    tablets = list_tablets(cluster)
    cluster.run("tablet", "merge", "fleet.trucks", tablets[0]["range"])
    wait_until(lambda: len(list_tablets(cluster)) < len(tablets), "the merge is committed")


def wait_for_cleanup(cluster):
    with contextlib.suppress(CommandError):  # A node may keep the old replicas instead.
        cluster.run("wait", "--timeout", 5)


def count_rows(session):
    return session.execute("SELECT count(*) FROM fleet.trucks").one()[0]


@pytest.mark.parametrize("is_etcd_restored", [True, False], ids=["etcd_restore", "scale_out"])
def test_move_between_the_shards_of_a_full_file_system(request, tmp_path, connect, is_etcd_restored):
    if rerun_isolated(request, tmp_path):
        return
    with run_full_node(tmp_path, connect, shard_count=2) as (cluster, restore_etcd):
        tablet = move_between_shards(cluster)
        if is_etcd_restored:
            restore_etcd()
        else:
            data_directory = (tmp_path / "cluster" / "node1").resolve()
            names = {path.name for path in data_directory.rglob("*.sst")}
            cluster.add_nodes(1)
            cluster.run("tablet", "move", "fleet.trucks", tablet["range"], "--from", "node1", "--to", "node2")
            wait_until(
                lambda: names - {path.name for path in data_directory.rglob("*.sst")},
                "the full node has deleted every link of a file",
            )
        assert count_rows(connect(cluster)) == ROW_COUNT


def test_an_unsaved_merge_keeps_its_rows_after_a_restore_of_etcd(request, tmp_path, connect):
    if rerun_isolated(request, tmp_path):
        return
    with run_full_node(tmp_path, connect, shard_count=1) as (cluster, restore_etcd):
        merge_first_tablets(cluster)
        wait_for_cleanup(cluster)
        restore_etcd()
        wait_for_cleanup(cluster)
        assert count_rows(connect(cluster)) == ROW_COUNT


def test_a_restart_keeps_the_source_of_an_unsaved_move(request, tmp_path, connect):
    if rerun_isolated(request, tmp_path):
        return
    with run_full_node(tmp_path, connect, shard_count=2) as (cluster, restore_etcd):
        move_between_shards(cluster)
        cluster.stop()
        cluster.restart_nodes()
        wait_for_cleanup(cluster)
        restore_etcd()
        wait_for_cleanup(cluster)
        assert count_rows(connect(cluster)) == ROW_COUNT
