"""An empty node cannot tell a wiped etcd from a new one, so only an explicit step creates a cluster."""

import subprocess

import pytest

from tests.integration.test_recovery import replace_directory
from tools.support.local_cluster import (
    BINARY,
    CommandError,
    build_server_command,
    run_json_command,
    wait_until,
)


def test_empty_node_that_starts_first_after_a_wipe_of_etcd_joins_the_old_cluster(start_cluster):
    cluster = start_cluster(node_count=2, shard_count=1)
    empty_node, old_node = cluster.get_nodes()
    create_command = [*build_server_command(empty_node.read_settings()), "--create-cluster"]
    cluster_id = run_json_command(create_command, timeout_seconds=60)["id"]
    cluster.stop()
    replace_directory(cluster.get_etcd_members()[0]["data_directory"])
    replace_directory(empty_node.data_directory)

    start_command = [BINARY, "cluster", "start", empty_node.name, "--directory", cluster.directory]
    with subprocess.Popen(start_command) as starter:
        try:
            wait_until(lambda: "etcd holds no cluster" in empty_node.log_file.read_text(), "the node waits")
        finally:
            starter.terminate()  # The node keeps running.
    cluster.restart_nodes(old_node.name)
    with pytest.raises(CommandError, match="an existing cluster"):
        run_json_command(create_command, timeout_seconds=60)

    assert cluster.run("metadata", "rebuild", "--skip-unreachable")["was_frozen"]
    cluster.run("wait", "--nodes", 2, "--timeout", 120)
    assert run_json_command(create_command, timeout_seconds=60)["id"] == cluster_id
