"""Open bugs of the checks that follow a restore of etcd."""

import threading
import time
from contextlib import suppress
from urllib.parse import urlsplit

import pytest
from cassandra import ConsistencyLevel, DriverException
from cassandra.cluster import NoHostAvailable
from cassandra.query import SimpleStatement

from tests.integration import test_etcd_restore_checks
from tests.integration.test_etcd_restore_checks import (
    CREATE_KEYSPACE,
    ProxiedNode,
    execute_statements,
    raise_revision,
    start_etcd_copy,
)
from tests.integration.test_recovery import replace_directory
from tests.known_bugs.promise import check_promise
from tests.known_bugs.test_recovery_limits import create_etcd_image, kill_etcd
from tools.faults.network import apply_rules
from tools.local_cluster import CommandError, Node, open_driver_session, pause_processes, wait_until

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


@pytest.mark.known_bug("new-node-permits-purge", is_race=True, timeout_seconds=300)
def test_new_node_permits_no_purge_by_a_restored_bound(start_cluster, tmp_path):
    cluster = start_cluster(node_count=4, shard_count=1)
    nodes = cluster.get_nodes()
    (etcd,) = cluster.get_etcd_members()
    execute_statements(
        nodes[0],
        CREATE_KEYSPACE % 3,
        "CREATE TABLE IF NOT EXISTS ks.t (k int PRIMARY KEY, v int)"
        " WITH default_time_to_live = 10 AND tablets = {'initial_count': 4}",
    )
    cluster.run("wait")
    image = create_etcd_image(cluster, tmp_path)
    inserts = [f"INSERT INTO ks.t (k, v) VALUES ({key}, %d)" for key in range(40)]
    stale_hosts = f"{nodes[1].host}, {nodes[2].host}"
    with apply_rules(f"ip saddr {{ {stale_hosts} }} tcp dport {urlsplit(etcd['url']).port} counter drop; "):
        time.sleep(4)  # Until their watches have timed out.
        execute_statements(nodes[0], *(f"{insert % 1} USING TTL 0" for insert in inserts))
        time.sleep(1)
        cluster.kill_nodes("node1", "node4")
        kill_etcd(cluster)
        replace_directory(etcd["data_directory"], image)
    cluster.restart_nodes("node2")  # Starts only etcd.
    time.sleep(6)
    overwritten_keys = set()
    with open_driver_session(nodes[1:3]) as session:
        for key, insert in enumerate(inserts):
            with suppress(DriverException, NoHostAvailable):  # Some tablets have no quorum.
                session.execute(SimpleStatement(insert % 2, consistency_level=ConsistencyLevel.QUORUM))
                overwritten_keys.add(key)
    for name in ("node2", "node3"):
        cluster.kill_nodes(name)
        cluster.restart_nodes(name)
    cluster.add_nodes(1)
    with suppress(CommandError):  # Flushes the running nodes, and fails for the others.
        cluster.run("flush")
    time.sleep(30)  # The overwrites expire, and a compaction purges their markers.
    cluster.restart_nodes()
    rows = execute_statements(nodes[0], "SELECT k, v FROM ks.t")
    returned_keys = overwritten_keys & {row.k for row in rows if row.v == 1}
    check_promise(
        not returned_keys, f"{len(returned_keys)} of {len(overwritten_keys)} overwritten values returned"
    )
