"""A node restarts from its saved records while etcd is down or refuses writes."""

import contextlib
import subprocess
from pathlib import Path

import pytest

from tests.integration.test_recovery import Table
from tools.support.local_cluster import build_server_command, wait_until


@pytest.mark.parametrize("is_etcd_full", [False, True], ids=["down", "over_quota"])
def test_node_restarts_and_serves(start_cluster, is_etcd_full):
    cluster = start_cluster(node_count=1, shard_count=1)
    table = Table(cluster, replication_factor=1)
    (node,) = cluster.get_nodes()
    node_command = build_server_command(node.read_settings())
    etcd_command = Path(f"/proc/{cluster.get_etcd_members()[0]['pid']}/cmdline").read_text().split("\0")[:-1]
    cluster.stop()
    log_offset = node.log_file.stat().st_size

    def wait_for_log(text):
        wait_until(lambda: text in node.log_file.read_bytes()[log_offset:], f"the node logs {text}")

    with contextlib.ExitStack() as stack:
        if is_etcd_full:
            etcd = subprocess.Popen([*etcd_command, "--quota-backend-bytes=1"], stderr=subprocess.DEVNULL)
            stack.callback(stack.enter_context(etcd).kill)
        log = stack.enter_context(node.log_file.open("a"))
        stack.callback(stack.enter_context(subprocess.Popen(node_command, stderr=log)).kill)
        wait_for_log(b"serves CQL")
        table.append_and_check_rows()
        wait_for_log(b"database space exceeded" if is_etcd_full else b"starting without etcd")
