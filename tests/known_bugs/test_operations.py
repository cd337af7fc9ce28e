"""Open bugs of the operator's commands, the listeners and restarts."""

import contextlib
import os
import resource
import signal
import socket
import subprocess

import pytest

from tests.drivers.applications import OUTPUT_DIRECTORY
from tests.integration.admin_http import send_request
from tests.integration.test_commands import create_rows
from tests.known_bugs.promise import check_promise
from tools.local_cluster import wait_until

NODE_MODULES = OUTPUT_DIRECTORY / "node/node_modules"
NODE_APPLICATION = """
const options = {contactPoints: [process.argv[1]], localDataCenter: 'datacenter1'};
const client = new (require('cassandra-driver').Client)(options);
async function runWorker(id) {
  for (;;) {
    const result = client.execute('INSERT INTO fleet.trucks (id) VALUES (?)', [id], {prepare: true});
    console.log(await result.then(() => 'ok', error => error.message));
  }
}
for (let id = 0; id < 8; id++) runWorker(id);
"""


@contextlib.contextmanager
def open_idle_connections(host, port, connection_count):
    with contextlib.ExitStack() as stack:
        for _ in range(connection_count):
            stack.enter_context(socket.create_connection((host, port)))
        yield


@pytest.mark.known_bug("K51")
def test_detached_compaction_survives_a_restart(start_cluster, connect):
    cluster = start_cluster(node_count=1, shard_count=1)
    create_rows(connect(cluster), replication_factor=1)
    cluster.run("flush")
    cluster.run("compaction", "pause")
    cluster.run("compact", "--detach")
    assert cluster.run("status")["nodes"][0]["pending_major_compaction_count"] > 0
    cluster.kill_nodes()
    cluster.restart_nodes()
    pending_count = cluster.run("status")["nodes"][0]["pending_major_compaction_count"]
    check_promise(pending_count > 0, "the node has forgotten the compaction")


@pytest.mark.known_bug("L18", is_race=True)
def test_health_check_succeeds_beside_idle_connections(start_cluster):
    (node,) = start_cluster(node_count=1, shard_count=1).get_nodes()
    assert send_request(node, "/healthz")[0] == 200
    with open_idle_connections(node.host, node.admin_port, 260):
        try:
            assert send_request(node, "/healthz")[0] == 200
        except OSError as error:
            check_promise(False, f"/healthz fails: {error}")


@pytest.mark.known_bug("K107")
def test_node_logs_that_it_cannot_accept_clients(start_cluster):
    (node,) = start_cluster(node_count=1, shard_count=1).get_nodes()
    descriptor_limit = len(os.listdir(f"/proc/{node.pid}/fd")) + 20
    limits = resource.prlimit(node.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (descriptor_limit, limits[1]))
    with open_idle_connections(node.host, node.cql_port, 100):
        wait_until(
            lambda: len(os.listdir(f"/proc/{node.pid}/fd")) >= descriptor_limit, "no descriptor is left"
        )
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: "accept" in node.log_file.read_text(), "the node logs it", timeout_seconds=3)
    resource.prlimit(node.pid, resource.RLIMIT_NOFILE, limits)
    check_promise("accept" in node.log_file.read_text(), "the log does not mention the failed accept")


@pytest.mark.skipif(not NODE_MODULES.exists(), reason="needs `make driver-applications`")
@pytest.mark.known_bug("restart-fails-node-requests", is_race=True)
def test_graceful_stop_fails_no_request_of_the_node_js_driver(start_cluster, connect, tmp_path):
    cluster = start_cluster(shard_count=1)
    create_rows(connect(cluster))
    first, *_, last = cluster.get_nodes()
    output_file = tmp_path / "outcomes.txt"
    command = ["node", "--eval", NODE_APPLICATION, first.host]
    with output_file.open("w") as output:
        application = subprocess.Popen(command, stdout=output, env=os.environ | {"NODE_PATH": NODE_MODULES})
    wait_until(lambda: output_file.read_text().count("ok\n") > 1000, "the application runs")
    os.kill(last.pid, signal.SIGTERM)
    wait_until(lambda: not last.is_running(), "the node has stopped")
    application.kill()
    application.wait()
    errors = set(output_file.read_text().splitlines()) - {"ok"}
    check_promise(not errors, f"requests failed with {errors}")
