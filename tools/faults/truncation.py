"""Truncates a table during the faults, and checks that this takes effect at one point for all nodes."""

import random
import threading
import time
from typing import Any

from cassandra import DriverException, InvalidRequest, Unavailable
from cassandra.cluster import NoHostAvailable
from cassandra.connection import ConnectionException
from cassandra.policies import FallthroughRetryPolicy
from cassandra.protocol import ErrorMessage
from cassandra.query import SimpleStatement

from tools.faults.environment import Environment

TABLE = "truncation.rows"
TRUNCATION_PROBABILITY = 0.05
REQUEST_TIMEOUT_SECONDS = 1
TRUNCATE_TIMEOUT_SECONDS = 60
REQUEST_ERRORS = (DriverException, NoHostAvailable, ConnectionException, ErrorMessage, OSError)


class TruncationModel:
    """What one sequential client may read. It writes each row once, in ascending order."""

    def __init__(self) -> None:
        self._live_rows: set[int] = set()
        self._erased_rows: set[int] = set()
        self._unknown_truncation_count = 0

    def record_write(self, row: int) -> None:
        self._live_rows.add(row)

    def record_truncation(self, is_acknowledged: bool) -> None:
        if is_acknowledged:
            self._erase_rows(set(self._live_rows))
        else:
            self._unknown_truncation_count += 1

    def check_read(self, rows: set[int]) -> str | None:
        if missing_rows := self._live_rows - rows:
            self._erase_rows({row for row in self._live_rows if row <= max(missing_rows)})
            if self._unknown_truncation_count == 0:
                return f"no truncation explains the loss of the rows {sorted(missing_rows)}"
            self._unknown_truncation_count -= 1
        if returned_rows := self._erased_rows & rows:
            return f"the truncated rows {sorted(returned_rows)} were read"
        return None

    def _erase_rows(self, rows: set[int]) -> None:
        self._erased_rows |= rows
        self._live_rows -= rows


class TruncationChecker:
    def __init__(self, environment: Environment, session: Any, backup_lock: threading.Lock) -> None:
        """A truncation can fail a backup, so none starts while `backup_lock` is held."""
        self._environment = environment
        self._session = session
        self._backup_lock = backup_lock
        self._random = random.Random(f"{environment.settings.seed}/truncation")
        self._model = TruncationModel()
        self._last_row = 0
        factor = environment.settings.replication_factor
        replication = {"class": "SimpleStrategy", "replication_factor": factor}
        session.execute(f"CREATE KEYSPACE truncation WITH replication = {replication}")
        session.execute(
            f"CREATE TABLE {TABLE} (p int, r int, PRIMARY KEY (p, r)) WITH tablets = {{'initial_count': 1}}"
        )

    def run_random_request(self) -> None:
        if self._random.random() < TRUNCATION_PROBABILITY and self._backup_lock.acquire(blocking=False):
            try:
                self._truncate_table()
            finally:
                self._backup_lock.release()
            return
        try:
            if self._random.random() < 0.5:
                self._last_row += 1
                self._execute(f"INSERT INTO {TABLE} (p, r) VALUES (0, {self._last_row})")
                self._model.record_write(self._last_row)
            else:
                rows = {row.r for row in self._execute(f"SELECT r FROM {TABLE} WHERE p = 0")}
                if violation := self._model.check_read(rows):
                    self._environment.report_violation("partial_truncation", violation)
        except InvalidRequest as error:
            self._environment.report_violation("partial_truncation", str(error))
        except REQUEST_ERRORS:
            pass  # The other clients check the availability.

    def _truncate_table(self) -> None:
        start_time = time.time()
        try:
            self._execute(f"TRUNCATE {TABLE}", TRUNCATE_TIMEOUT_SECONDS)
        except REQUEST_ERRORS as error:
            self._environment.record_operation("truncate", start_time, error)
            if not isinstance(error, Unavailable):
                self._model.record_truncation(is_acknowledged=False)
        else:
            self._environment.record_operation("truncate", start_time)
            self._model.record_truncation(is_acknowledged=True)

    def _execute(self, text: str, timeout_seconds: float = REQUEST_TIMEOUT_SECONDS) -> Any:
        host = self._random.choice(sorted(self._session.cluster.metadata.all_hosts()))
        statement = SimpleStatement(text, FallthroughRetryPolicy(), fetch_size=None)
        return self._session.execute(statement, host=host, timeout=timeout_seconds)
