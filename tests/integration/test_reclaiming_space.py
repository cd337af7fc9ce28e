"""The ways out of a full disk, on real processes."""

import os

import pytest
from cassandra.concurrent import execute_concurrent_with_args

from tests.integration.checked_table import VALUE_BYTES, CheckedTable
from tools.demo.settings import MEBIBYTE
from tools.support.local_cluster import wait_until

CAPACITY_BYTES = 32 * MEBIBYTE
DAY_MICROSECONDS = 86400 * 10**6


def list_up_nodes(cluster):
    return [node for node in cluster.run("space")["nodes"] if node["is_up"]]


def get_max_bytes(cluster, field):
    return max(node[field] for node in list_up_nodes(cluster))


@pytest.fixture
def small_cluster(start_cluster):
    return start_cluster(shard_count=1, disk_capacity=CAPACITY_BYTES)


@pytest.fixture
def full_table(small_cluster, connect):
    table = CheckedTable(connect(small_cluster), "rows", 16)
    table.fill_disks(small_cluster, 93)
    wait_until(lambda: len(table.append_rows(32)) == 32, "writes are refused")
    return table


def test_a_full_cluster_accepts_deletions_and_then_writes(small_cluster, full_table):
    delete = full_table.session.prepare(f"DELETE FROM {full_table.name} WHERE key = ?")
    keys = range(0, full_table.key_count, 8)
    execute_concurrent_with_args(full_table.session, delete, [(key,) for key in keys])
    for key in keys:
        full_table.acknowledged_versions.pop(key, None)
    wait_until(lambda: get_max_bytes(small_cluster, "used_bytes") < 0.95 * CAPACITY_BYTES, "space is free")
    assert full_table.append_rows(500) == []
    full_table.verify_rows()


def test_compact_frees_a_dropped_column_on_full_disks_and_names_a_down_node(small_cluster, full_table):
    full_table.session.execute(f"ALTER TABLE {full_table.name} DROP value")
    small_cluster.kill_nodes("node3")
    assert small_cluster.run("flush")["skipped_nodes"] == ["node3"]
    assert small_cluster.run("compact")["skipped_nodes"] == ["node3"]
    assert get_max_bytes(small_cluster, "used_bytes") < 0.1 * CAPACITY_BYTES


@pytest.mark.parametrize(
    "statement", ["DELETE FROM {} WHERE series IN (0, 1, 2, 3, 4, 5, 6, 7, 8)", "ALTER TABLE {} DROP value"]
)
def test_compact_frees_data_in_90_time_windows(small_cluster, connect, statement):
    session = CheckedTable(connect(small_cluster), "rows", 1).session
    session.execute(
        "CREATE TABLE store.samples (series int, day int, value blob, PRIMARY KEY (series, day))"
        " WITH compaction = {'class': 'TimeWindowCompactionStrategy'}"
        f" AND tablets = {{'initial_count': 1, 'target_size_bytes': {2**30}}}"
    )
    insert = session.prepare(
        "INSERT INTO store.samples (series, day, value) VALUES (?, ?, ?) USING TIMESTAMP ?"
    )
    rows = [
        (series, day, os.urandom(8000), day * DAY_MICROSECONDS) for day in range(90) for series in range(10)
    ]
    execute_concurrent_with_args(session, insert, rows, concurrency=4)
    session.execute(statement.format("store.samples"))
    small_cluster.run("flush")
    small_cluster.run("compact")
    assert get_max_bytes(small_cluster, "live_bytes") < 0.2 * 8000 * len(rows)


@pytest.mark.parametrize("has_one_ttl", [True, False])
def test_expired_data_leaves_the_disk_while_a_node_is_down(small_cluster, connect, has_one_ttl):
    table = CheckedTable(connect(small_cluster), "rows", 4, "AND default_time_to_live = 5")
    if not has_one_ttl:
        table.session.execute(f"INSERT INTO {table.name} (key) VALUES (-1) USING TTL 0")
    small_cluster.kill_nodes("node3")
    assert table.append_rows(1000) == []
    small_cluster.run("flush")
    max_live_bytes = 0 if has_one_ttl else 1000 * VALUE_BYTES / 20
    wait_until(lambda: get_max_bytes(small_cluster, "live_bytes") <= max_live_bytes, "the values are gone")
    for node in list_up_nodes(small_cluster):
        blockers = {entry["blocker"] for entry in node["reclaim_blockers"]}
        assert ("repair" in blockers) != has_one_ttl
        assert node["unexpired_bytes"] + node["reclaimable_bytes"] == node["live_bytes"]
