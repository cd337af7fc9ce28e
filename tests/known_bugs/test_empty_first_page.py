"""An open bug of scans that find no row for seconds."""

import time

import pytest
from cassandra import OperationTimedOut

from tests.integration.test_commands import create_rows
from tests.known_bugs.promise import check_promise
from tools.support.local_cluster import pause_processes


def start_slow_scan(start_cluster, connect, row_limit, timeout_seconds):
    cluster = start_cluster(node_count=1, shard_count=1)
    session = connect(cluster)
    create_rows(session, replication_factor=1)
    session.execute("CREATE TABLE fleet.t (a int, b int, PRIMARY KEY ((a, b)))")
    session.execute("INSERT INTO fleet.t (a, b) VALUES (99, 99)")
    keys = tuple(range(100))
    future = session.execute_async(
        f"SELECT a FROM fleet.t WHERE a IN {keys} AND b IN {keys} LIMIT {row_limit}", timeout=timeout_seconds
    )
    for _ in range(9):  # Slows the scan as much as millions of filtered rows would.
        time.sleep(0.002)
        with pause_processes([cluster.get_nodes()[0].pid]):
            time.sleep(1)
    return future


@pytest.mark.known_bug("limit-one-scan-times-out", is_race=True)
def test_scan_for_one_row_may_outlast_the_request_timeout(start_cluster, connect):
    future = start_slow_scan(start_cluster, connect, row_limit=1, timeout_seconds=8)
    try:
        assert len(list(future.result())) == 1
    except OperationTimedOut as error:
        check_promise(False, str(error))
