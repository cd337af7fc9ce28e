"""Open bugs of the checks that follow a restore of etcd."""

import threading
import time
from contextlib import suppress

import pytest

from tests.integration import test_etcd_restore_checks
from tests.integration.test_etcd_restore_checks import (
    CREATE_KEYSPACE,
    ProxiedNode,
    execute_statements,
    raise_revision,
    start_etcd_copy,
)
from tests.known_bugs.promise import check_promise
from tools.support.local_cluster import Node, pause_processes, wait_until

stack = test_etcd_restore_checks.stack

FREEZE_TIMEOUT_SECONDS = 20


def check_freeze(node: Node) -> None:
    def is_frozen() -> bool:
        return "is frozen" in node.log_file.read_text()

    with suppress(TimeoutError):
        wait_until(is_frozen, "the metadata is frozen", FREEZE_TIMEOUT_SECONDS)
    check_promise(is_frozen(), f"etcd lost a change, and {node.name} did not freeze the metadata")


@pytest.mark.known_bug("pause-in-comparison-skips-changes", is_race=True, timeout_seconds=300)
def test_pause_during_the_mirror_comparison_causes_another_comparison(start_cluster, stack):
    cluster = start_cluster(node_count=1, shard_count=1)
    node = ProxiedNode(cluster, cluster.get_nodes()[0], stack)
    restored_url = start_etcd_copy(cluster, stack, is_snapshot=False)
    execute_statements(node.node, CREATE_KEYSPACE % 1)
    time.sleep(2)  # The checkpoint of the watch passes the keyspace.
    watch_requested, events_received, etcd_restored = (threading.Event() for _ in range(3))

    def delay_heartbeats(data: bytes) -> None:
        if b"/v3/kv/txn" in data or b"/v3/kv/put" in data:
            etcd_restored.wait()
        elif b"/v3/watch" in data:
            watch_requested.set()
        elif b'"events"' in data and watch_requested.is_set():
            events_received.set()

    with pause_processes([node.process.pid]):
        time.sleep(3.5)  # Longer than max_poll_gap.
        node.on_data = delay_heartbeats
        # The key is not watched, so the mirror reaches this revision only with the next heartbeat.
        raise_revision(cluster.get_etcd_members()[0]["url"], 1)
    events_received.wait(10)
    time.sleep(0.05)
    with pause_processes([node.process.pid]):
        node.set_target(restored_url)
        etcd_restored.set()
        time.sleep(3.5)
    check_freeze(node.node)
