"""Open bugs of backups."""

import contextlib
import os
import subprocess

import pytest

from tests.integration.conftest import run_checked_cluster
from tests.integration.test_backup import list_backups, wait_until_state
from tests.integration.test_backup_hung_mount import hang_mount_during_backup
from tests.integration.test_commands import create_rows
from tests.integration.test_full_disks import fill_file_system
from tests.integration.test_recovery import replace_directory
from tests.known_bugs.promise import check_promise
from tools.faults.disks import Disk, mount_tmpfs
from tools.faults.isolation import run_privileged
from tools.local_cluster import CommandError, wait_until


def check_completion(cluster, location, job):
    def is_complete():
        return (job["id"], "complete") in list_backups(cluster, location)

    with contextlib.suppress(TimeoutError):
        wait_until(is_complete, "the backup is complete", 15)
    check_promise(is_complete(), "the backup is not complete after 15 s")


@pytest.mark.known_bug("N51")
def test_a_backup_completes_on_a_file_system_without_a_free_block(tmp_path, connect):
    capacity_bytes = 64 * 2**20
    mount_tmpfs(tmp_path / "disks")
    disk = Disk(tmp_path / "disks" / "node1", capacity_bytes)
    (tmp_path / "cluster").mkdir()
    (tmp_path / "cluster" / "node1").symlink_to(disk.data_directory)
    with run_checked_cluster(tmp_path / "cluster", node_count=1, disk_capacity=capacity_bytes) as cluster:
        create_rows(connect(cluster), replication_factor=1)
        fill_file_system(disk.data_directory.parent / "filler")
        location = tmp_path / "backups"
        check_completion(cluster, location, cluster.run("backup", "create", location, "--detach"))


@pytest.mark.known_bug("K101")
def test_a_backup_continues_after_a_loss_of_etcd(tmp_path, start_cluster, connect):
    cluster = start_cluster(node_count=1, shard_count=1)
    create_rows(connect(cluster), replication_factor=1)
    cluster.run("backup", "pause")
    job = cluster.run("backup", "create", tmp_path / "backups", "--detach")
    wait_until_state(cluster, job, "transferring")
    cluster.stop()
    replace_directory(cluster.get_etcd_members()[0]["data_directory"])
    cluster.restart_nodes()
    wait_until(lambda: cluster.run("status")["metadata_freeze_reason"], "the metadata is frozen")
    cluster.run("metadata", "rebuild")
    cluster.run("backup", "resume")
    check_completion(cluster, tmp_path / "backups", job)


@pytest.mark.known_bug("K134")
def test_a_backup_does_not_wait_for_the_marker_of_a_failed_deletion(tmp_path, start_cluster, connect):
    cluster = start_cluster(node_count=1, shard_count=1)
    create_rows(connect(cluster), replication_factor=1)
    location = tmp_path / "backups"
    backup = cluster.run("backup", "create", location)
    run_privileged("mount", "--bind", "-o", "ro", location / "files", location / "files")
    deletion = cluster.run("backup", "delete", location, backup["id"], "--detach")
    wait_until(lambda: "Read-only" in cluster.run("backup", "status", deletion["id"])["message"], "it fails")
    cluster.run("backup", "cancel", deletion["id"])
    run_privileged("umount", "--lazy", location / "files")
    check_completion(cluster, location, cluster.run("backup", "create", location, "--detach"))


@pytest.mark.known_bug("K17")
def test_a_backup_is_kept_for_a_cluster_that_cannot_write_a_lease(tmp_path, start_cluster, connect):
    source, target = (start_cluster(node_count=1, shard_count=1) for _ in range(2))
    create_rows(connect(source), replication_factor=1)
    location, read_only_location = tmp_path / "backups", tmp_path / "read-only"
    backup = source.run("backup", "create", location)
    # The restore waits while it cannot read this object.
    stored_file = next(location.glob("files/*"))
    stored_file.unlink()
    os.mkfifo(stored_file)
    read_only_location.mkdir()
    run_privileged("mount", "--bind", "-o", "ro", location, read_only_location)
    wait_until_state(target, target.run("restore", read_only_location, "--detach"), "transferring")
    with contextlib.suppress(CommandError):
        source.run("backup", "delete", location, backup["id"])
    check_promise(list_backups(source, location), "a backup was deleted during its restore")


@pytest.mark.known_bug("backup-reads-ignore-throttle")
def test_the_throttle_limits_the_reads_of_reused_objects(tmp_path, start_cluster, connect):
    cluster = start_cluster(node_count=1, shard_count=1)
    create_rows(connect(cluster), replication_factor=1)
    total_bytes = cluster.run("backup", "create", tmp_path / "backups")["total_bytes"]
    assert total_bytes > 100
    cluster.run("throttle", "--upload", 1)
    job = None
    with contextlib.suppress(subprocess.TimeoutExpired):
        job = cluster.run("backup", "create", tmp_path / "backups", timeout_seconds=60)
    check_promise(job is None, f"a backup read {total_bytes} bytes within 60 s at a limit of 1 byte/s")


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")
@pytest.mark.known_bug("backup-hung-mount-has-no-message")
def test_a_job_names_its_hung_mount(tmp_path, start_cluster, connect):
    cluster = start_cluster(node_count=1, shard_count=1)
    create_rows(connect(cluster), replication_factor=1)
    with hang_mount_during_backup(cluster, tmp_path / "backups") as job:

        def get_message():
            return cluster.run("backup", "status", job["id"])["message"]

        with contextlib.suppress(TimeoutError):
            wait_until(get_message, "the job has a message", 20)
        check_promise(get_message(), "the job names no cause after 20 s")


@pytest.mark.known_bug("unreadable-object-stalls-jobs")
def test_a_verification_fails_on_an_object_that_stays_unreadable(tmp_path, start_cluster, connect):
    cluster = start_cluster(node_count=1, shard_count=1)
    create_rows(connect(cluster), replication_factor=1)
    cluster.run("backup", "create", tmp_path / "backups")
    stored_file = next(tmp_path.glob("backups/files/*"))
    stored_file.unlink()
    stored_file.mkdir()  # It is still listed, but every read fails.
    job = cluster.run("backup", "verify", tmp_path / "backups", "--detach")

    def has_failed():
        return cluster.run("backup", "status", job["id"])["state"] == "failed"

    with contextlib.suppress(TimeoutError):
        wait_until(has_failed, "the verification fails", 45)
    check_promise(has_failed(), "the verification has not failed after 45 s")
