"""A node that stops or leaves lets the stock driver move away: no request fails or is executed twice."""

import contextlib
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tools.support.local_cluster import wait_until

WRITER_COUNT = 32
APPENDS_PER_ROW = 20


def restart_nodes_in_turn(cluster):
    for node in cluster.get_nodes():
        os.kill(node.pid, signal.SIGTERM)
        wait_until(lambda node=node: not node.is_running(), f"{node.name} has stopped")
        cluster.restart_nodes(node.name)
        cluster.run("wait", "--timeout", 120)


def decommission_nodes(cluster):
    """All but three."""
    for node in cluster.get_nodes()[:-3]:
        cluster.run("node", "decommission", node.name)
        wait_until(lambda node=node: not node.is_running(), f"{node.name} has stopped")


@contextlib.contextmanager
def append_to_lists(session):
    """Yields a future of each writer's number of appends."""
    statement = session.prepare("UPDATE drain.lists SET items = items + ? WHERE writer = ? AND row = ?")
    is_stopping = threading.Event()

    def run_writer(writer):
        count = 0
        while not is_stopping.is_set():
            session.execute(statement, ([count], writer, count // APPENDS_PER_ROW))
            count += 1
        return count

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        try:
            yield [executor.submit(run_writer, writer) for writer in range(WRITER_COUNT)]
        finally:
            is_stopping.set()


@pytest.mark.parametrize(("operation", "node_count"), [(restart_nodes_in_turn, 3), (decommission_nodes, 6)])
def test_each_append_is_executed_once(start_cluster, connect, operation, node_count):
    cluster = start_cluster(node_count=node_count, shard_count=1)
    session = connect(cluster)
    session.execute(
        "CREATE KEYSPACE drain WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}"
    )
    session.execute(
        "CREATE TABLE drain.lists (writer int, row int, items list<int>, PRIMARY KEY ((writer, row)))"
    )
    with append_to_lists(session) as counts:
        operation(cluster)
    items = [[] for _ in counts]
    for row in sorted(session.execute("SELECT writer, row, items FROM drain.lists")):
        items[row.writer] += row.items
    assert sum(map(len, items)) == sum(count.result() for count in counts)
    assert items == [list(range(count.result())) for count in counts]
