"""A client that records when each write was acknowledged, and checks a cluster against that record."""

import itertools
import threading
import time
from collections import Counter
from typing import Any

from cassandra import ConsistencyLevel, DriverException
from cassandra.cluster import NoHostAvailable
from cassandra.query import BatchStatement, SimpleStatement

BATCH_ROW_COUNT = 3
WRITE_INTERVAL_SECONDS = 0.01


class Ledger:
    """Each even entry is one row, and each odd one a logged batch of rows in different partitions."""

    def __init__(self, session: Any) -> None:
        session.execute(
            "CREATE KEYSPACE ledger WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}"
        )
        session.execute("CREATE TABLE ledger.writes (entry int, part int, PRIMARY KEY ((entry, part)))")
        self.acknowledgement_times: dict[int, float] = {}
        self._session = session
        self._insert = session.prepare("INSERT INTO ledger.writes (entry, part) VALUES (?, ?)")
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._write_entries, daemon=True)
        self._thread.start()

    def stop(self) -> None:
        self._is_stopped.set()
        self._thread.join()

    def check_cluster(self, session: Any, watermark: float) -> dict[str, int]:
        query = SimpleStatement("SELECT entry FROM ledger.writes", consistency_level=ConsistencyLevel.QUORUM)
        row_counts = Counter(row.entry for row in session.execute(query))
        required = [entry for entry, end_time in self.acknowledgement_times.items() if end_time <= watermark]
        return {
            "required_entry_count": len(required),
            "missing_entry_count": sum(entry not in row_counts for entry in required),
            "partial_batch_count": sum(count != get_row_count(entry) for entry, count in row_counts.items()),
            "later_lost_entry_count": sum(
                entry not in row_counts and end_time > watermark
                for entry, end_time in self.acknowledgement_times.items()
            ),
        }

    def _write_entries(self) -> None:
        for entry in itertools.count():
            if self._is_stopped.wait(WRITE_INTERVAL_SECONDS):
                return
            batch = BatchStatement(consistency_level=ConsistencyLevel.QUORUM)
            for part in range(get_row_count(entry)):
                batch.add(self._insert, (entry, part))
            try:
                self._session.execute(batch)
            except (DriverException, NoHostAvailable):
                continue
            self.acknowledgement_times[entry] = time.time()


def get_row_count(entry: int) -> int:
    return BATCH_ROW_COUNT if entry % 2 else 1
