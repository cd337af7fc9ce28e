"""Causes of slowness for the diagnostics and the dashboard to find."""

import contextlib
import random
import time

from cassandra.concurrent import execute_concurrent_with_args

from tools.demo.processes import PeriodicThread
from tools.support.local_cluster import pause_processes

VALUE_BYTES = 4000


@contextlib.contextmanager
def repeat_in_background(action, interval_seconds):
    thread = PeriodicThread(action, interval_seconds)
    try:
        yield
    finally:
        thread.stop()


def slow_down_node(node):
    """Pauses the node again and again, each time too briefly for the failure detector."""

    def pause_node():
        with pause_processes([node.pid]):
            time.sleep(0.15)
        time.sleep(0.03)

    return repeat_in_background(pause_node, 0)


def execute_slowly(cluster, session, schema_statement):
    with pause_processes([member["pid"] for member in cluster.get_etcd_members()]):
        future = session.execute_async(schema_statement, timeout=60)
        time.sleep(2)
    future.result()


class EventTable:
    def __init__(self, session):
        self._session = session
        self._random = random.Random(1)
        session.execute(
            "CREATE KEYSPACE IF NOT EXISTS store"
            " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}"
        )
        session.execute(
            "CREATE TABLE store.events (device text, day int, sequence int, value blob,"
            " PRIMARY KEY ((device, day), sequence))"
            f" WITH tablets = {{'initial_count': 4, 'target_size_bytes': {2**30}}}"
        )
        self._insert = session.prepare(
            "INSERT INTO store.events (device, day, sequence, value) VALUES (?, 7, ?, ?)"
        )

    def write_rows(self, devices, sequences, value_bytes=VALUE_BYTES):
        rows = [
            (device, sequence, self._random.randbytes(value_bytes))
            for device in devices
            for sequence in sequences
        ]
        execute_concurrent_with_args(self._session, self._insert, rows)

    def write_skewed_load(self, hot_device):
        """A third of the writes go to one partition, and each of the others to a new one."""

        def write_batch():
            self.write_rows([hot_device] * 20 + [str(self._random.random()) for _ in range(40)], [0], 10)

        return repeat_in_background(write_batch, 0.02)
