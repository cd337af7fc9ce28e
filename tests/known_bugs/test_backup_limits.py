"""Open bugs of backups."""

import contextlib
import os
import shutil

import pytest

from tests.integration.test_backup import list_backups, wait_until_state
from tests.integration.test_backup_deletion import mount_ext4_location
from tests.integration.test_commands import create_rows
from tests.integration.test_full_disks import fill_file_system
from tests.integration.test_recovery import replace_directory
from tests.known_bugs.promise import check_promise
from tools.faults.isolation import run_privileged
from tools.support.local_cluster import CommandError, wait_until


def check_completion(cluster, location, job):
    def is_complete():
        return (job["id"], "complete") in list_backups(cluster, location)

    with contextlib.suppress(TimeoutError):
        wait_until(is_complete, "the backup is complete", 15)
    check_promise(is_complete(), "the backup is not complete after 15 s")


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


@pytest.mark.known_bug("K17")
def test_a_backup_is_kept_for_a_cluster_that_cannot_write_to_the_location(tmp_path, start_cluster, connect):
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


@pytest.mark.known_bug("old-full-location-refuses-deletion")
def test_the_first_deletion_on_a_full_volume_of_an_earlier_release_starts(tmp_path, start_cluster, connect):
    location = mount_ext4_location(tmp_path)
    cluster = start_cluster(node_count=1, shard_count=1)
    create_rows(connect(cluster), replication_factor=1)
    backup = cluster.run("backup", "create", location)
    shutil.rmtree(location / "catalog")
    fill_file_system(location.parent / "filler")
    try:
        cluster.run("backup", "delete", location, backup["id"], "--detach")
    except CommandError as error:
        check_promise("No space left" not in str(error), str(error))
        raise
