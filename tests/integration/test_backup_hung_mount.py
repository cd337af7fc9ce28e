"""A backup directory whose file server does not answer."""

import contextlib
import ctypes
import os
import subprocess

import pytest

from tests.integration.conftest import rerun_isolated
from tests.integration.test_backup import create_table, read_rows, wait_until_state, write_rows
from tools.support.local_cluster import wait_until


@contextlib.contextmanager
def hang_mount_during_backup(cluster, location):
    cluster.run("backup", "pause")
    job = cluster.run("backup", "create", location, "--detach")
    wait_until_state(cluster, job, "transferring")

    # Nothing reads the device, so every call below the mount point blocks.
    with open("/dev/fuse", "r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0".encode()
        assert ctypes.CDLL(None).mount(b"hung", bytes(location), b"fuse", 0, options) == 0
        cluster.run("backup", "resume")
        yield job


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")
def test_a_hung_mount_stalls_only_its_backups(request, tmp_path, start_cluster, connect):
    if rerun_isolated(request, tmp_path):
        return
    location = tmp_path / "backups"
    cluster = start_cluster(node_count=1, shard_count=1)
    session = connect(cluster)
    create_table(session, replication_factor=1)
    expected_rows = write_rows(session, range(10))
    with hang_mount_during_backup(cluster, location) as job:
        with pytest.raises(subprocess.TimeoutExpired):
            cluster.run("backup", "list", location, timeout_seconds=2)
        cluster.run("flush", timeout_seconds=60)
        expected_rows |= write_rows(session, range(10, 20))
        cluster.run("backup", "create", tmp_path / "other", timeout_seconds=60)
        assert cluster.run("backup", "cancel", job["id"], timeout_seconds=60)["state"] == "cancelled"
        assert read_rows(session, "fleet") == expected_rows


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")
def test_a_job_names_its_hung_mount(request, tmp_path, start_cluster, connect):
    if rerun_isolated(request, tmp_path):
        return
    cluster = start_cluster(node_count=1, shard_count=1)
    session = connect(cluster)
    create_table(session, replication_factor=1)
    write_rows(session, range(10))
    with hang_mount_during_backup(cluster, tmp_path / "backups") as job:
        wait_until(
            lambda: "the mount of" in cluster.run("backup", "status", job["id"])["message"],
            "the job names the mount",
        )
