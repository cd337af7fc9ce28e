"""Open bugs in which a request that the store applies late leaves a complete backup without a file."""

import http.client
import shutil
from contextlib import closing

import pytest

from tests.integration.test_backup import FaultyProxyHandler, list_backups, minio, proxy  # noqa: F401
from tests.integration.test_commands import create_rows
from tests.known_bugs.promise import check_promise
from tools.support.local_cluster import wait_until
from tools.support.minio_server import HOST


@pytest.fixture
def cluster(start_cluster, connect, minio):  # noqa: F811
    cluster = start_cluster(node_count=1, shard_count=1, environment=minio.get_client_environment())
    create_rows(connect(cluster), replication_factor=1)
    return cluster


def intercept_request(server, method, path_part, respond):
    """Instead of forwarding the first such request, adds it to the returned list and calls `respond`."""
    requests = []

    class InterceptingHandler(FaultyProxyHandler):
        def handle_request(self):
            if requests or self.command != method or path_part not in self.path:
                return super().handle_request()
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            requests.append((self.command, self.path, body, dict(self.headers)))
            return respond(self)

        do_PUT = do_DELETE = handle_request

    server.RequestHandlerClass = InterceptingHandler
    return requests


def forward_request(server, request):
    with closing(http.client.HTTPConnection(HOST, server.minio_port, timeout=30)) as connection:
        connection.request(*request)
        assert connection.getresponse().status in (200, 204)


def list_files(store):
    return {key for key in store.list_objects() if "/files/" in key}


@pytest.mark.known_bug("K16", is_race=True)
def test_store_applies_a_deletion_that_it_has_reported_as_failed(cluster, minio, proxy):  # noqa: F811
    error = b"<Error><Code>InternalError</Code></Error>"
    headers = [("Content-Length", len(error))]
    requests = intercept_request(
        proxy, "DELETE", "/files/", lambda handler: handler.send_answer(500, headers, error)
    )
    cluster.run("backup", "delete", proxy.location, cluster.run("backup", "create", proxy.location)["id"])
    cluster.run("backup", "create", proxy.location)
    expected_files = list_files(minio)
    forward_request(proxy, requests[0])
    check_promise(list_files(minio) == expected_files, "a complete backup lacks a file")


@pytest.mark.known_bug("K16")
def test_leader_crashes_after_it_has_sent_the_manifest_of_a_deleted_backup(cluster, minio, proxy):  # noqa: F811
    requests = intercept_request(proxy, "PUT", "/manifests/", lambda _: None)
    backup = cluster.run("backup", "create", proxy.location, "--detach")
    wait_until(lambda: requests, "the leader has sent the manifest")
    cluster.kill_nodes()
    # Another cluster deletes the same objects, but only once the backup's lease has expired.
    assert list_files(minio)
    for key in minio.list_objects():
        if "/files/" in key or "/pending/" in key:
            shutil.rmtree(minio.bucket_directory / key)
    forward_request(proxy, requests[0])
    cluster.restart_nodes()
    wait_until(
        lambda: cluster.run("backup", "status", backup["id"])["state"] in ("complete", "failed"),
        "the job has ended",
    )
    check_promise(
        (backup["id"], "complete") not in list_backups(cluster, proxy.location),
        "a complete backup has no file",
    )
