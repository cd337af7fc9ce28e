"""Reads with small results stay below --shard-memory, whatever storage has to hold for them."""

import random
import time

import pytest
from cassandra.concurrent import execute_concurrent_with_args

from tests.integration import test_memory_bounds
from tests.integration.test_memory_bounds import MEBIBYTE, check_peak_memory, create_table

pytestmark = test_memory_bounds.pytestmark


@pytest.fixture
def single_node(start_cluster):
    return start_cluster(node_count=1, shard_count=1, disk_capacity="32GiB")


def test_static_value_is_not_kept_for_each_selected_row(single_node, connect):
    session = connect(single_node)
    create_table(session, 1, "s blob STATIC, v int")
    session.execute(session.prepare("UPDATE k.t SET v = 1 WHERE p = 0 AND c IN ?"), [range(100)])
    session.execute(session.prepare("UPDATE k.t SET s = ? WHERE p = 0"), [bytes(200 * 1024)])
    start_time = time.monotonic()
    select = session.prepare("SELECT c FROM k.t WHERE p = 0 AND c IN ? USING TIMEOUT 2m")
    assert [row.c for row in session.execute(select, [range(5000)])] == list(range(100))
    check_peak_memory(single_node, "static value", start_time)


def test_concurrent_scans_of_large_rows_in_many_time_windows(single_node, connect):
    session = connect(single_node)
    create_table(session, 1, "v blob")
    session.execute("ALTER TABLE k.t WITH compaction = {'class': 'TimeWindowCompactionStrategy'}")
    insert = session.prepare("INSERT INTO k.t (p, c, v) VALUES (?, 0, ?) USING TIMESTAMP ? AND TIMEOUT 2m")
    for day in range(90):
        timestamp = (int(time.time()) - day * 86_400) * 10**6
        session.execute(insert, [day, random.Random(day).randbytes(MEBIBYTE), timestamp])
        single_node.run("flush")
    start_time = time.monotonic()
    select = session.prepare("SELECT p FROM k.t LIMIT 1 USING TIMEOUT 2m")
    results = execute_concurrent_with_args(session, select, [()] * 48, 16)
    assert [len(list(rows)) for _, rows in results] == [1] * 48
    check_peak_memory(single_node, "time windows", start_time)
