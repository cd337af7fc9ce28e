"""Nearly full and full disks on real processes."""

import errno
import json
import os
import shutil
import time

import pytest
from cassandra.concurrent import execute_concurrent_with_args

from tests.integration.admin_http import send_request
from tests.integration.checked_table import VALUE_BYTES, CheckedTable, make_value, run_load
from tests.integration.conftest import rerun_isolated, run_checked_cluster
from tools.demo.settings import MEBIBYTE
from tools.faults.disks import BLOCK_BYTES, Disk, mount_tmpfs
from tools.faults.space import MAX_USED_FRACTION
from tools.support.local_cluster import CommandError, pause_processes, wait_until
from tools.support.minio_server import MinioServer

CAPACITY_BYTES = 64 * MEBIBYTE
TABLET_COUNT = 64
STALL_SECONDS = float(os.environ.get("TABLETDB_STALL_SECONDS", 40))


def get_max_used_fraction(cluster):
    return max(node["used_bytes"] / node["capacity_bytes"] for node in cluster.run("status")["nodes"])


def sum_shard_counters(cluster, section, name):
    return sum(shard[section][name] for node in cluster.run("status")["nodes"] for shard in node["shards"])


def fill_file_system(path):
    with (
        path.open("wb", buffering=0) as filler,
        pytest.raises(OSError, check=lambda error: error.errno == errno.ENOSPC),
    ):
        while True:
            filler.write(bytes(BLOCK_BYTES))


def scale_out(cluster):
    start_time = time.monotonic()
    cluster.add_nodes(2)
    cluster.run("wait", "--timeout", 180)
    print(f"balanced after {time.monotonic() - start_time:.1f} s")
    assert all(0.45 < node["live_bytes"] / CAPACITY_BYTES < 0.7 for node in cluster.run("status")["nodes"])


def test_scale_out_from_95_percent_refuses_no_write(start_cluster, connect):
    cluster = start_cluster(disk_capacity=CAPACITY_BYTES)
    table = CheckedTable(connect(cluster), "rows", TABLET_COUNT)
    table.fill_disks(cluster, 95)
    with run_load(lambda: table.overwrite_rows(2), 0.1) as errors:
        scale_out(cluster)
    assert errors == []
    table.verify_rows()


def test_an_emptied_disk_is_rebuilt_above_the_limit_of_moves(start_cluster, connect):
    cluster = start_cluster(disk_capacity=CAPACITY_BYTES)
    table = CheckedTable(connect(cluster), "rows", TABLET_COUNT)
    table.fill_disks(cluster, 93)
    cluster.kill_nodes("node2")
    shutil.rmtree(cluster.get_nodes()[1].data_directory)
    cluster.restart_nodes("node2")
    cluster.run("wait", "--timeout", 120)
    assert sum(node["used_bytes"] > 0.92 * CAPACITY_BYTES for node in cluster.run("status")["nodes"]) == 3
    table.verify_rows()


def test_scale_out_from_full_file_systems(request, tmp_path, connect):
    if rerun_isolated(request, tmp_path):
        return
    mount_tmpfs(tmp_path / "disks")
    disks = {name: Disk(tmp_path / "disks" / name, CAPACITY_BYTES) for name in ("node1", "node2", "node3")}
    (tmp_path / "cluster").mkdir()
    for name, disk in disks.items():
        (tmp_path / "cluster" / name).symlink_to(disk.data_directory)
    with run_checked_cluster(tmp_path / "cluster", disk_capacity=CAPACITY_BYTES) as cluster:
        table = CheckedTable(connect(cluster), "rows", TABLET_COUNT)
        table.fill_disks(cluster, 94)
        wait_until(lambda: table.append_rows(32), "writes are refused")
        assert all(disk.measure_used_bytes() < MAX_USED_FRACTION * CAPACITY_BYTES for disk in disks.values())

        # Another program takes every remaining block, and keeps it until the end.
        wait_until(
            lambda: not sum_shard_counters(cluster, "storage", "running_compaction_count"), "compactions end"
        )
        for disk in disks.values():
            fill_file_system(disk.data_directory.parent / "filler")
        with pytest.raises(CommandError, match="No space left"):
            cluster.run("flush")
        wait_until(lambda: len(table.append_rows(8)) == 8, "every write is refused")
        assert "the disk is full" in str(table.append_rows(1)[0])
        table.verify_rows()

        with run_load(lambda: table.append_rows(2), 0.1) as errors:
            scale_out(cluster)
        assert [error for error in errors if "the disk is full" not in str(error)] == []
        assert table.append_rows(500) == []
        cluster.run("flush")
        table.verify_rows()


def test_compact_fails_for_a_partition_that_exceeds_the_free_space(start_cluster, connect):
    capacity_bytes = 16 * MEBIBYTE
    cluster = start_cluster(node_count=1, shard_count=1, disk_capacity=capacity_bytes)
    session = connect(cluster)
    session.execute(
        "CREATE KEYSPACE store WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}"
    )
    session.execute(
        "CREATE TABLE store.wide (key int, position int, value blob, PRIMARY KEY (key, position))"
        f" WITH tablets = {{'initial_count': 1, 'target_size_bytes': {2**30}}}"
    )
    insert = session.prepare("INSERT INTO store.wide (key, position, value) VALUES (0, ?, ?)")
    row_count = int(0.7 * capacity_bytes / VALUE_BYTES)
    execute_concurrent_with_args(
        session, insert, [(position, make_value(position, 0)) for position in range(row_count)], concurrency=8
    )
    cluster.run("flush")

    def cause_small_compaction():
        session.execute(insert, (0, b""))
        cluster.run("flush")
        return []

    def has_compaction_failed():
        _, body = send_request(node, "/v1/compact/status", {})
        assert json.loads(body).get("replica_count") != 0
        return "largest partition" in body

    # The command line would retry the error for a minute before it exits.
    node = cluster.get_nodes()[0]
    assert send_request(node, "/v1/compact/start", {})[0] == 200
    with run_load(cause_small_compaction, 0.1):
        wait_until(has_compaction_failed, "the compaction reports its failure", timeout_seconds=300)
    session.execute(f"DELETE FROM store.wide WHERE key = 0 AND position >= {row_count // 4}")
    cluster.run("flush")
    cluster.run("compact")
    assert get_max_used_fraction(cluster) < 0.25


def test_overwrites_at_90_percent_are_never_refused(start_cluster, connect):
    cluster = start_cluster(disk_capacity=CAPACITY_BYTES)
    table = CheckedTable(connect(cluster), "rows", TABLET_COUNT)
    table.fill_disks(cluster, 90)
    start_time = time.monotonic()
    row_count = CAPACITY_BYTES // 4 // VALUE_BYTES
    assert table.overwrite_rows(row_count) == []
    print(f"{row_count / (time.monotonic() - start_time):.0f} overwrites/s")
    table.verify_rows()


@pytest.mark.parametrize("load", ["inserts", "same_values", "changed_values"])
def test_stalled_store_at_90_percent_fails_no_write(load, start_cluster, connect, tmp_path):
    """TABLETDB_STALL_SECONDS sets the length of the stall.

    If the load changes values, the disks cannot hold the old ones too. That backup must fail, and the next
    one succeed.
    """
    changes_values = load == "changed_values"
    with MinioServer(tmp_path / "minio") as store:
        environment = store.get_client_environment()
        cluster = start_cluster(disk_capacity=CAPACITY_BYTES, environment=environment)
        session = connect(cluster)
        table = CheckedTable(session, "rows", TABLET_COUNT)
        expiring_table = CheckedTable(
            session,
            "expiring",
            4,
            "AND default_time_to_live = 5 AND gc_grace_seconds = 0 AND compaction = {'class':"
            " 'TimeWindowCompactionStrategy', 'compaction_window_unit': 'SECONDS',"
            " 'compaction_window_size': 5}",
        )
        table.fill_disks(cluster, 90)

        def get_backup_state():
            job = cluster.run("backup", "status", backup_id)
            assert job["state"] != "failed" or "were overwritten" in job["message"], job["message"]
            return job["state"]

        start_time, initial_key_count = time.monotonic(), table.key_count

        def write_rows():
            if load != "inserts":
                return table.overwrite_rows(6, changes_values)  # 21% of every disk each minute.
            # The new rows take 3% of every disk by the end of the stall.
            progress = min(1, (time.monotonic() - start_time) / STALL_SECONDS)
            key_count = initial_key_count + int(progress * 0.03 * CAPACITY_BYTES / VALUE_BYTES)
            return table.append_rows(key_count - table.key_count)

        with run_load(lambda: write_rows() + expiring_table.append_rows(2), 0.1) as errors:
            snapshot_versions = dict(table.acknowledged_versions)
            cluster.run("throttle", "--upload", 64 * 1024)
            backup_id = cluster.run("backup", "create", store.get_location("stall"), "--detach")["id"]
            wait_until(lambda: get_backup_state() == "transferring", "the backup has pinned its files")
            initial_compaction_count = sum_shard_counters(cluster, "storage", "compaction_count")
            initial_write_count = table.write_count + expiring_table.write_count
            peak_fraction = 0
            with pause_processes([store.get_pid()]):
                cluster.run("throttle", "--upload", 0)
                if load == "inserts":
                    cluster.run("compact", "--detach")  # Drops every pinned file.
                end_time = time.monotonic() + STALL_SECONDS
                while time.monotonic() < end_time:
                    peak_fraction = max(peak_fraction, get_max_used_fraction(cluster))
                    assert (errors, get_backup_state()) == ([], "transferring")
                    time.sleep(0.5)
                compaction_count = sum_shard_counters(cluster, "storage", "compaction_count")
                write_count = table.write_count + expiring_table.write_count - initial_write_count
            wait_until(lambda: get_backup_state() != "transferring", "the backup has ended", 300)
            assert get_backup_state() == ("failed" if changes_values else "complete")
            print(
                f"{write_count} writes and {compaction_count - initial_compaction_count} compactions;"
                f" peak use {peak_fraction:.1%}, backup ended {time.monotonic() - end_time:.1f} s after it;"
                f" {cluster.run('backup', 'status', backup_id)['message']}"
            )
        assert errors == []
        assert compaction_count > initial_compaction_count
        assert peak_fraction < MAX_USED_FRACTION
        table.verify_rows()
        if changes_values:
            cluster.run("backup", "create", store.get_location("stall"))

        restored = start_cluster(disk_capacity=4 * CAPACITY_BYTES, environment=environment)
        restored.run("restore", store.get_location("stall"))
        restored_versions = table.verify_rows(connect(restored), snapshot_versions)
        assert load == "inserts" or restored_versions == table.acknowledged_versions
