"""Deletions of backups on a store that delays requests or is full."""

import contextlib
import http.client
import threading

import pytest

from tests.integration.conftest import rerun_isolated
from tests.integration.test_backup import (  # noqa: F401
    FaultyProxyHandler,
    list_backups,
    minio,
    proxy,
)
from tests.integration.test_commands import create_rows
from tests.integration.test_full_disks import fill_file_system
from tools.faults.disks import Disk, has_loop_devices, mount_tmpfs
from tools.support.local_cluster import CommandError
from tools.support.minio_server import HOST


@pytest.fixture
def s3_cluster(minio, start_cluster, connect):  # noqa: F811
    cluster = start_cluster(node_count=1, shard_count=1, environment=minio.get_client_environment())
    create_rows(connect(cluster), replication_factor=1)
    return cluster


def test_delayed_first_write_of_a_manifest_does_not_revive_a_deleted_backup(s3_cluster, proxy):  # noqa: F811
    delayed_requests = []

    class DelayingHandler(FaultyProxyHandler):
        def do_PUT(self):
            if delayed_requests or "/manifests/" not in self.path:
                self.handle_request()
                return
            body = self.rfile.read(int(self.headers["Content-Length"]))
            delayed_requests.append((self.command, self.path, body, dict(self.headers)))
            self.close_connection = True

    proxy.RequestHandlerClass = DelayingHandler
    backup = s3_cluster.run("backup", "create", proxy.location)
    s3_cluster.run("backup", "delete", proxy.location, backup["id"])
    with contextlib.closing(http.client.HTTPConnection(HOST, proxy.minio_port)) as connection:
        connection.request(*delayed_requests[0])
        assert connection.getresponse().status == 200
    assert list_backups(s3_cluster, proxy.location) == []


def test_backup_completes_if_the_connections_of_a_deletion_are_stale(s3_cluster, connect, proxy):  # noqa: F811
    connections, stale_connections, failed_paths = set(), set(), []
    file_count = 8
    deletion_barrier = threading.Barrier(file_count, timeout=30)

    class StaleConnectionHandler(FaultyProxyHandler):
        def parse_request(self):
            is_valid = super().parse_request()
            connections.add(self)
            if self in stale_connections:
                failed_paths.append(self.path)
                self.close_connection = True
                return False
            return is_valid

        def do_DELETE(self):
            if self.path.endswith(".sst"):
                deletion_barrier.wait()
            self.handle_request()

    session = connect(s3_cluster)
    session.execute("DROP TABLE fleet.trucks")
    for index in range(file_count):
        session.execute(
            f"CREATE TABLE fleet.t{index} (id int PRIMARY KEY) WITH tablets = {{'initial_count': 1}}"
        )
        session.execute(f"INSERT INTO fleet.t{index} (id) VALUES (0)")
    proxy.RequestHandlerClass = StaleConnectionHandler
    backup = s3_cluster.run("backup", "create", proxy.location)
    s3_cluster.run("backup", "delete", proxy.location, backup["id"])
    assert len(connections) >= file_count
    stale_connections.update(connections)
    assert s3_cluster.run("backup", "create", proxy.location)["state"] == "complete"
    assert failed_paths


def test_deletion_that_the_store_applies_after_an_error_removes_no_file_of_a_later_backup(s3_cluster, proxy):  # noqa: F811
    delayed_requests = []

    class FailingHandler(FaultyProxyHandler):
        def do_DELETE(self):
            is_first = self.path.endswith(".sst") and all(self.path != sent[1] for sent in delayed_requests)
            if not is_first:
                self.handle_request()
                return
            delayed_requests.append((self.command, self.path, b"", dict(self.headers)))
            error = b"<Error><Code>InternalError</Code></Error>"
            self.send_answer(500, [("Content-Length", len(error))], error)

    proxy.RequestHandlerClass = FailingHandler
    old_backup = s3_cluster.run("backup", "create", proxy.location)
    s3_cluster.run("backup", "delete", proxy.location, old_backup["id"])
    s3_cluster.run("backup", "create", proxy.location)
    assert delayed_requests
    for request in delayed_requests:
        with contextlib.closing(http.client.HTTPConnection(HOST, proxy.minio_port)) as connection:
            connection.request(*request)
            assert connection.getresponse().status == 204
    assert s3_cluster.run("backup", "verify", proxy.location)["state"] == "complete"


def mount_ext4_location(tmp_path):
    if not has_loop_devices():
        pytest.skip("needs ext4, where a directory takes a block")
    mount_tmpfs(tmp_path / "disks")
    return Disk(tmp_path / "disks" / "store", 8 * 2**20).data_directory


def test_deletion_on_a_full_volume_completes_or_is_refused(request, tmp_path, start_cluster, connect):
    if rerun_isolated(request, tmp_path):
        return
    location = mount_ext4_location(tmp_path)
    cluster = start_cluster(node_count=1, shard_count=1)
    create_rows(connect(cluster), replication_factor=1)
    cluster.run("backup", "delete", location, cluster.run("backup", "create", location)["id"])
    backup_id = cluster.run("backup", "create", location)["id"]
    for index in range(600):  # The files that a cancelled backup leaves.
        (location / "files" / f"{index:032x}.sst").touch()
    (location.parent / "reserve").mkdir()
    older_versions = sorted(location.glob("catalog/*.version"))[:-1]
    assert older_versions
    fill_file_system(location.parent / "filler")

    for path in older_versions:
        path.rename(location.parent / "reserve" / path.name)
    with pytest.raises(CommandError, match="No space left"):
        cluster.run("backup", "delete", location, backup_id, "--detach")
    assert list_backups(cluster, location) == [(backup_id, "complete")]

    for path in older_versions:
        (location.parent / "reserve" / path.name).rename(path)
    cluster.run("backup", "delete", location, backup_id, timeout_seconds=60)
    assert list(location.glob("files/*")) == []
