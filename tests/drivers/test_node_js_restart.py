"""The Node.js driver repeats a request that is not idempotent only after Unavailable."""

import os
import signal
import subprocess

from tests.drivers.applications import OUTPUT_DIRECTORY
from tests.integration.conftest import connect, start_cluster  # noqa: F401
from tests.integration.test_commands import create_rows
from tools.support.local_cluster import wait_until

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


def test_graceful_stop_fails_no_request_of_the_node_js_driver(start_cluster, connect, tmp_path):  # noqa: F811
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
    assert not errors
