"""A table of incompressible rows that the stock driver writes and reads back."""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from cassandra.concurrent import execute_concurrent_with_args
from cassandra.query import SimpleStatement

VALUE_BYTES = 4000
CONCURRENCY = 32


def make_value(key, version):
    return random.Random(f"{key}/{version}").randbytes(VALUE_BYTES)


class CheckedTable:
    """Only one thread at a time may write."""

    def __init__(self, session, name, tablet_count, options=""):
        self.session = session
        self.name = f"store.{name}"
        self.acknowledged_versions = {}
        self.key_count = 0
        self.write_count = 0
        session.execute(
            "CREATE KEYSPACE IF NOT EXISTS store"
            " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}"
        )
        session.execute(
            f"CREATE TABLE {self.name} (key bigint PRIMARY KEY, version bigint, value blob)"
            f" WITH tablets = {{'initial_count': {tablet_count}, 'target_size_bytes': {2**30}}} {options}"
        )
        self._insert = session.prepare(f"INSERT INTO {self.name} (key, version, value) VALUES (?, ?, ?)")

    def write_rows(self, keys, versions=None):
        """Returns the errors of the writes that failed. By default each write is a new version."""
        versions = versions or range(self.write_count, self.write_count + len(keys))
        rows = [(key, version, make_value(key, version)) for key, version in zip(keys, versions, strict=True)]
        self.write_count += len(rows)
        results = execute_concurrent_with_args(
            self.session, self._insert, rows, concurrency=CONCURRENCY, raise_on_first_error=False
        )
        for (key, version, _), (is_acknowledged, _) in zip(rows, results, strict=True):
            if is_acknowledged:
                self.acknowledged_versions[key] = version
        return [error for is_acknowledged, error in results if not is_acknowledged]

    def append_rows(self, row_count):
        self.key_count += row_count
        return self.write_rows(range(self.key_count - row_count, self.key_count))

    def overwrite_rows(self, row_count, changes_values=True):
        keys = random.Random(self.write_count).sample(range(self.key_count), row_count)
        return self.write_rows(
            keys, None if changes_values else [self.acknowledged_versions[key] for key in keys]
        )

    def fill_disks(self, cluster, min_percent):
        """Appends rows until the flushed data of a node reaches `min_percent` of its disk."""
        while True:
            nodes = cluster.run("space")["nodes"]
            missing_bytes = min(
                node["capacity_bytes"] * min_percent / 100 - node["live_bytes"] - node["log_bytes"]
                for node in nodes
            )
            if missing_bytes <= 0:
                return
            assert self.append_rows(max(8, round(0.7 * missing_bytes / VALUE_BYTES))) == []
            cluster.run("flush")

    def verify_rows(self, session=None, min_versions=None):
        """Checks that each row is intact, and at least as new as in `min_versions` or as acknowledged.

        Returns the versions.
        """
        min_versions = min_versions or dict(self.acknowledged_versions)
        versions = {}
        scan = SimpleStatement(f"SELECT key, version, value FROM {self.name}", fetch_size=200)
        for key, version, value in (session or self.session).execute(scan):
            assert key not in versions and value == make_value(key, version)
            versions[key] = version
        assert min_versions
        assert [key for key, version in min_versions.items() if versions.get(key, -1) < version] == []
        return versions


@contextlib.contextmanager
def run_load(write_batch, interval_seconds):
    """Calls `write_batch` at the interval in a thread. Yields the list of the errors that it has returned."""
    errors = []
    stop = Event()

    def write_batches():
        next_time = time.monotonic()
        while not stop.wait(next_time - time.monotonic()):
            errors.extend(write_batch())
            next_time += interval_seconds

    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(write_batches)
        try:
            yield errors
        finally:
            stop.set()
        writer.result()
