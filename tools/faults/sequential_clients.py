"""Clients that send one request at a time to random nodes, so that each knows which answers are valid."""

import contextlib
import random
import time
from abc import ABC, abstractmethod
from typing import Any

from cassandra import ConsistencyLevel, Unauthorized
from cassandra.policies import FallthroughRetryPolicy
from cassandra.query import SimpleStatement

from tools.faults.settings import PROGRESS_TIMEOUT_SECONDS
from tools.faults.truncation import REQUEST_ERRORS

KEYSPACE = "changes"
ROLE = PASSWORD = "reader"
REQUEST_TIMEOUT_SECONDS = 0.5
MAX_REQUEST_TIMEOUT_SECONDS = 60
RETRY_DELAY_SECONDS = 0.1


class ViolationError(Exception):
    """An answer breaks a promise."""


def format_replication(factor: int) -> str:
    return f"replication = {{'class': 'SimpleStrategy', 'replication_factor': {factor}}}"


def list_create_statements() -> list[str]:
    tablets = "WITH tablets = {'initial_count': 2}"
    return [
        f"CREATE KEYSPACE {KEYSPACE} WITH {format_replication(3)}",
        f"CREATE TABLE {KEYSPACE}.replaced (p int, r int, generation int, PRIMARY KEY (p, r)) {tablets}",
        f"CREATE TABLE {KEYSPACE}.altered (p int PRIMARY KEY) {tablets}",
        f"CREATE TABLE {KEYSPACE}.floor_one (p int PRIMARY KEY) {tablets} AND consistency_floor = 'ONE'",
        f"CREATE ROLE {ROLE} WITH PASSWORD = '{PASSWORD}' AND LOGIN = true",
    ]


class SequentialClient(ABC):
    def __init__(self, session: Any, seed: int) -> None:
        self.check_count = 0
        self._session = session
        self._random = random.Random(f"{seed}/{type(self).__name__}")
        self._round = 0

    def run_round(self) -> None:
        """Raises ViolationError. A request that fails ends the round."""
        self._round += 1
        with contextlib.suppress(*REQUEST_ERRORS):
            self._send_requests()

    @abstractmethod
    def _send_requests(self) -> None: ...

    def _check_answer(self, is_valid: bool, message: str) -> None:
        self.check_count += 1
        if not is_valid:
            raise ViolationError(f"{type(self).__name__}, round {self._round}: {message}")

    def _execute(
        self,
        text: str,
        consistency: int = ConsistencyLevel.ONE,
        timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
    ) -> list[tuple[Any, ...]]:
        host = self._random.choice(sorted(self._session.cluster.metadata.all_hosts()))
        statement = SimpleStatement(text, FallthroughRetryPolicy(), consistency, fetch_size=None)
        return list(map(tuple, self._session.execute(statement, host=host, timeout=timeout_seconds)))

    def _execute_until_success(self, text: str) -> list[tuple[Any, ...]]:
        """An attempt that times out can still be in flight, and must not undo a later statement."""
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        timeout_seconds = REQUEST_TIMEOUT_SECONDS
        while True:
            try:
                return self._execute(text, timeout_seconds=timeout_seconds)
            except REQUEST_ERRORS as error:
                if time.monotonic() > deadline:
                    raise ViolationError(f"{text} has failed for {PROGRESS_TIMEOUT_SECONDS} s") from error
            timeout_seconds = min(2 * timeout_seconds, MAX_REQUEST_TIMEOUT_SECONDS)
            time.sleep(RETRY_DELAY_SECONDS)


class PartitionReplacer(SequentialClient):
    """Replaces all rows of a partition by a batch, so that a stale replica has only deleted rows."""

    def __init__(self, session: Any, seed: int) -> None:
        super().__init__(session, seed)
        # Of the partitions whose last batch was acknowledged.
        self._expected_rows: dict[int, list[tuple[int, int]]] = {}

    def _send_requests(self) -> None:
        table, generation, key = f"{KEYSPACE}.replaced", self._round, self._random.randrange(32)
        self._expected_rows.pop(key, None)
        expected = [(row, generation) for row in sorted(self._random.sample(range(20), 3))]
        inserts = "".join(
            f"INSERT INTO {table} (p, r, generation) VALUES ({key}, {row}, {generation})"
            f" USING TIMESTAMP {2 * generation + 1}; "
            for row, _ in expected
        )
        self._execute(
            f"BEGIN {self._random.choice(['', 'UNLOGGED'])} BATCH"
            f" DELETE FROM {table} USING TIMESTAMP {2 * generation} WHERE p = {key}; {inserts} APPLY BATCH"
        )
        self._expected_rows[key] = expected
        key, expected = self._random.choice(list(self._expected_rows.items()))
        for clause, expected_rows in [
            ("LIMIT 1", expected[:1]),
            ("ORDER BY r DESC LIMIT 1", expected[-1:]),
            ("", expected),
        ]:
            text = f"SELECT r, generation FROM {table} WHERE p = {key} {clause}"
            rows = self._execute_until_success(text)
            self._check_answer(rows == expected_rows, f"{text} returned {rows}, not {expected_rows}")


class ColumnChanger(SequentialClient):
    """Adds a column, writes it and drops it."""

    def _send_requests(self) -> None:
        table, key = f"{KEYSPACE}.altered", self._round
        self._execute_until_success(f"ALTER TABLE {table} DROP IF EXISTS v")
        self._execute_until_success(f"ALTER TABLE {table} ADD IF NOT EXISTS v int")
        # Not repeated, because an earlier attempt could arrive after the column is added again.
        self._execute(f"INSERT INTO {table} (p, v) VALUES ({key}, {key})")
        select = f"SELECT v FROM {table} WHERE p = {key}"
        rows = self._execute_until_success(select)
        self._check_answer(rows == [(key,)], f"{select} returned {rows} after the insert")
        self._execute_until_success(f"ALTER TABLE {table} DROP IF EXISTS v")
        self._execute_until_success(f"ALTER TABLE {table} ADD IF NOT EXISTS v int")
        rows = self._execute_until_success(select)
        self._check_answer(rows == [(None,)], f"{select} returned {rows} after the column was dropped")


class PermissionChanger(SequentialClient):
    """Grants and revokes a permission of `role_session`."""

    def __init__(self, session: Any, role_session: Any, seed: int) -> None:
        super().__init__(session, seed)
        self._role_session = role_session

    def _send_requests(self) -> None:
        table = f"{KEYSPACE}.replaced"
        self._execute_until_success(f"GRANT SELECT ON {table} TO {ROLE}")
        self._execute_until_success(f"REVOKE SELECT ON {table} FROM {ROLE}")
        for host in self._role_session.cluster.metadata.all_hosts():
            is_refused = False
            try:
                self._role_session.execute(f"SELECT r FROM {table} WHERE p = 0", host=host)
            except Unauthorized:
                is_refused = True
            self._check_answer(is_refused, f"{host} honors a revoked permission")


class FloorOneWriter(SequentialClient):
    """A row that one replica has acknowledged is returned by every read at ALL."""

    def __init__(self, session: Any, seed: int) -> None:
        super().__init__(session, seed)
        self._acknowledged_rows: set[tuple[int]] = set()

    def _send_requests(self) -> None:
        table = f"{KEYSPACE}.floor_one"
        self._execute(f"INSERT INTO {table} (p) VALUES ({self._round})")
        self._acknowledged_rows.add((self._round,))
        # A read at ALL repairs the replicas, so it is rare.
        if self._round % 50 == 0:
            rows = self._execute(f"SELECT p FROM {table}", ConsistencyLevel.ALL, MAX_REQUEST_TIMEOUT_SECONDS)
            missing_rows = self._acknowledged_rows - set(rows)
            self._check_answer(not missing_rows, f"the rows {sorted(missing_rows)} are missing")
