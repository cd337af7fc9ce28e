"""Runs the steps of a case on both systems, and reduces the cases that show a mismatch."""

import contextlib
import secrets
import time
from collections import Counter
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Self

from tools.differential.case import make_scan
from tools.differential.client import Connection, Outcome, execute_request
from tools.differential.comparison import Mismatch, compare_outcomes
from tools.differential.known_differences import (
    find_cassandra_rejection,
    find_known_difference,
    find_tabletdb_rejection,
    find_unsendable_request,
    may_span_partitions,
)
from tools.differential.maintenance import MaintenanceRunner
from tools.differential.steps import Maintenance, Request, Sleep, Statement, Step
from tools.support.local_cluster import LocalCluster

REDUCTION_TIMEOUT_SECONDS = 40
PROBABLY_INVALID_FEATURES = frozenset(["injected error", "CREATE TABLE, unchecked"])


@dataclass(frozen=True)
class Servers:
    cassandra_address: tuple[str, int]
    cluster_directory: Path


@dataclass
class Statistics:
    """Counters of requests are keyed by feature; the key "all" counts every request."""

    requests: Counter[str] = field(default_factory=Counter)
    successes: Counter[str] = field(default_factory=Counter)
    successful_reads: Counter[str] = field(default_factory=Counter)
    reads_with_rows: Counter[str] = field(default_factory=Counter)
    error_classes: Counter[str] = field(default_factory=Counter)
    # Requests that were not compared, by reason. The counters above omit them.
    exclusions: Counter[str] = field(default_factory=Counter)
    # Paged reads that were compared with Cassandra's unpaged result, by the kind of its paged outcome.
    unpaged_references: Counter[str] = field(default_factory=Counter)
    maintenance: Counter[str] = field(default_factory=Counter)

    def add_request(self, request: Request, outcome: Outcome) -> None:
        features = ["all", *request.features, *(["several pages"] if outcome.page_count > 1 else [])]
        if outcome.rows and outcome.columns[0][0] == "[applied]":
            features.append(f"[applied]: {outcome.rows[0][0] != bytes(1)}")
        self.requests.update(features)
        if not outcome.is_success():
            self.error_classes[outcome.kind] += 1
            return
        self.successes.update(features)
        if request.kind == "read":
            self.successful_reads.update(features)
            self.reads_with_rows.update(features if outcome.rows else [])

    def merge(self, other: "Statistics") -> None:
        for name, counter in vars(other).items():
            getattr(self, name).update(counter)


@dataclass(frozen=True)
class Failure:
    mismatch: Mismatch
    # The last step shows the mismatch.
    steps: list[Step]


class Session:
    """A new keyspace on both systems, which is dropped on exit."""

    def __init__(self, servers: Servers) -> None:
        self.statistics = Statistics()
        self.table_names: list[str] = []
        self._keyspace = f"k{secrets.token_hex(6)}"
        cluster = LocalCluster(servers.cluster_directory)
        self._maintenance = MaintenanceRunner(cluster, self._keyspace)
        self._cassandra = [Connection(*servers.cassandra_address)]
        self._tabletdb = [Connection(node.host, node.cql_port) for node in cluster.get_nodes()]

    def __enter__(self) -> Self:
        # Cassandra has one node, and a conditional write needs a majority of the replicas.
        for connections, factor in ((self._cassandra, 1), (self._tabletdb, 3)):
            replication = f"{{'class': 'SimpleStrategy', 'replication_factor': {factor}}}"
            connections[0].run_query(f"CREATE KEYSPACE {self._keyspace} WITH replication = {replication}")
            for connection in connections:
                connection.run_query(f"USE {self._keyspace}")
        return self

    def __exit__(self, exception_type: object, *_: object) -> None:
        if exception_type is None:
            self._maintenance.wait_for_pending_command()
            self.statistics.maintenance = self._maintenance.completed_counts
            for connections in (self._cassandra, self._tabletdb):
                connections[0].run_query(f"DROP KEYSPACE {self._keyspace}")
        for connection in self._cassandra + self._tabletdb:
            connection.close()

    def run_step(self, step: Step) -> Mismatch | None:
        match step:
            case Request():
                return self._run_request(step)
            case Maintenance():
                self._maintenance.run_step(step)
            case Sleep():
                time.sleep(step.seconds)
        return None

    def truncate_tables(self) -> None:
        self._maintenance.wait_for_pending_command()
        for name in self.table_names:
            for connections in (self._cassandra, self._tabletdb):
                connections[0].run_query(f"TRUNCATE {name}")

    def _execute_on_tabletdb(self, request: Request) -> Outcome:
        if request.tabletdb_suffix:
            request = replace(
                request, statements=[Statement(request.statements[0].text + request.tabletdb_suffix)]
            )
        return execute_request(self._tabletdb, request, self._keyspace)

    def _run_request(self, request: Request) -> Mismatch | None:
        """Keeps a change from the second system if the first rejects it for a known reason.

        A probably invalid change goes to tabletdb first, because Cassandra accepts some malformed values and
        then fails to read or flush the table.
        """
        if exclusion := find_unsendable_request(request):
            self._exclude_request(exclusion, may_have_diverged=False)
            return None
        actual = None
        if request.kind != "read" and not PROBABLY_INVALID_FEATURES.isdisjoint(request.features):
            actual = self._execute_on_tabletdb(request)
            if exclusion := find_tabletdb_rejection(request, actual):
                self._exclude_request(exclusion, may_have_diverged=False)
                return None
        expected = execute_request(self._cassandra, request, self._keyspace)
        if "CREATE TABLE" in request.features and expected.is_success():
            self.table_names.append(expected.schema_change[-1])
        if (
            request.kind != "read"
            and actual is None
            and (exclusion := find_cassandra_rejection(request, expected))
        ):
            self._exclude_request(exclusion, may_have_diverged=expected.kind == "WriteFailure")
            return None
        return self._compare_outcomes(request, expected, actual or self._execute_on_tabletdb(request))

    def _compare_outcomes(self, request: Request, expected: Outcome, actual: Outcome) -> Mismatch | None:
        spans_partitions = may_span_partitions(request)
        mismatch = compare_outcomes(expected, actual, spans_partitions)
        if mismatch and request.page_size and expected.kind != "Invalid":
            # Cassandra has paging bugs, so its unpaged result is the reference if the two differ.
            unpaged = execute_request(self._cassandra, replace(request, page_size=None), self._keyspace)
            if compare_outcomes(unpaged, expected):
                self.statistics.unpaged_references[expected.kind] += 1
                expected, mismatch = unpaged, compare_outcomes(unpaged, actual, spans_partitions)
        if mismatch and (exclusion := find_known_difference(request, expected, actual)):
            self._exclude_request(exclusion, may_have_diverged=request.kind == "write")
            return None
        self.statistics.add_request(request, expected)
        return mismatch

    def _exclude_request(self, reason: str, may_have_diverged: bool) -> None:
        self.statistics.exclusions[reason] += 1
        if may_have_diverged:
            self.truncate_tables()


def get_kind(step: Step) -> str:
    return step.kind if isinstance(step, Request) else type(step).__name__


def run_case(servers: Servers, steps: list[Step]) -> tuple[Statistics, list[Failure]]:
    """Continues after a mismatch, so that one run finds many. Truncates the tables if they have diverged."""
    failures: list[Failure] = []
    history: list[Step] = []
    with Session(servers) as session:
        for step in steps:
            mismatch = session.run_step(step)
            if mismatch is None:
                history.append(step)
                continue
            assert isinstance(step, Request)
            failure = Failure(mismatch, [*history, step])
            if "CREATE TABLE" in step.features:
                return session.statistics, [*failures, failure]
            history.append(step)
            for scan in map(make_scan, session.table_names):
                if divergence := session.run_step(scan):
                    if step.kind == "read":
                        failure = Failure(divergence, [*failure.steps[:-1], scan])
                    session.truncate_tables()
                    history = [item for item in history if get_kind(item) == "schema"]
            failures.append(failure)
    return session.statistics, failures


def is_creation(step: Step) -> bool:
    return isinstance(step, Request) and step.features in (["CREATE TABLE"], ["CREATE TYPE"])


def reduce_failure(servers: Servers, failure: Failure) -> Failure:
    """Removes steps for as long as the last one shows a mismatch with the same signature."""
    deadline = time.monotonic() + REDUCTION_TIMEOUT_SECONDS

    def try_steps(steps: list[Step]) -> bool:
        nonlocal failure
        mismatch = None
        with contextlib.suppress(TimeoutError), Session(servers) as session:
            for step in steps:
                mismatch = session.run_step(step)
        if mismatch is None or mismatch.signature != failure.mismatch.signature:
            return False
        failure = Failure(mismatch, steps)
        return True

    for kinds in (("schema",), ("schema", "write", "Sleep"), ("schema", "write", "Sleep", "Maintenance")):
        if try_steps([*(step for step in failure.steps[:-1] if get_kind(step) in kinds), failure.steps[-1]]):
            break
    # A schema statement costs as much as a hundred writes.
    try_steps(
        [step for step in failure.steps[:-1] if get_kind(step) != "schema" or is_creation(step)]
        + failure.steps[-1:]
    )
    chunk_size = len(failure.steps) // 2
    while chunk_size > 0:
        end = len(failure.steps) - 1
        while end > 0 and time.monotonic() < deadline:
            start = max(0, end - chunk_size)
            creations = [
                step for step in failure.steps[start:end] if chunk_size > 1 and get_kind(step) == "schema"
            ]
            if len(creations) < end - start:
                try_steps([*failure.steps[:start], *creations, *failure.steps[end:]])
            end = start
        chunk_size = min(chunk_size // 2, len(failure.steps))
    return failure
