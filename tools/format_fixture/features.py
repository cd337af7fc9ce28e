"""The part of the fixture that needs format version 2: roles, altered types, default TTLs, logged batches."""

import contextlib
import threading
from collections.abc import Iterator

from cassandra import WriteTimeout, WriteType
from cassandra.cluster import Session

from tools.format_fixture.rows import KEYSPACE, MAX_TTL_SECONDS, Row
from tools.support.local_cluster import LocalCluster, pause_processes, wait_until

PASSWORD = "the password of the fixture"
SUPERUSER = "operator"
EMPTY_KEYSPACE = "without_tables"
SINGLE_COPY_KEYSPACE = "single_copy"
PARTS_TABLE = f"{SINGLE_COPY_KEYSPACE}.parts"
ROW_COUNT = 20
STATEMENTS = (
    f"CREATE ROLE {SUPERUSER} WITH PASSWORD = '{PASSWORD}' AND LOGIN = true AND SUPERUSER = true",
    "CREATE ROLE reader",
    f"CREATE ROLE tracker WITH PASSWORD = '{PASSWORD}' AND LOGIN = true",
    "GRANT reader TO tracker",
    f"GRANT SELECT ON KEYSPACE {KEYSPACE} TO reader",
    "GRANT MODIFY ON positions TO tracker",
    f"""CREATE KEYSPACE {EMPTY_KEYSPACE}
        WITH replication = {{'class': 'SimpleStrategy', 'replication_factor': 2}}""",
    f"""CREATE KEYSPACE {SINGLE_COPY_KEYSPACE}
        WITH replication = {{'class': 'SimpleStrategy', 'replication_factor': 1}}""",
    f"""CREATE TABLE {PARTS_TABLE} (k int, c int, v int, PRIMARY KEY (k, c))
        WITH tablets = {{'initial_count': 8}}""",
    "CREATE TYPE sensor (model text)",
    """CREATE TABLE altered (k int, c int, probe sensor, spare frozen<sensor>, v int, PRIMARY KEY (k, c))
        WITH tablets = {'initial_count': 1} AND consistency_floor = 'ONE'""",
    # With a grace period above the TTL, the deletion of a cell is also stored as a retained deletion.
    f"""CREATE TABLE readings (k int, c int, v int, PRIMARY KEY (k, c)) WITH tablets = {{'initial_count': 1}}
        AND default_time_to_live = {MAX_TTL_SECONDS} AND gc_grace_seconds = {2 * MAX_TTL_SECONDS}""",
    """CREATE TABLE expired (k int, c int, v int, PRIMARY KEY (k, c))
        WITH tablets = {'initial_count': 1} AND default_time_to_live = 1""",
    "CREATE TABLE truncated (k int, c int, v int, PRIMARY KEY (k, c)) WITH tablets = {'initial_count': 1}",
    "CREATE TABLE dropped (k int PRIMARY KEY) WITH tablets = {'initial_count': 1}",
)


class FeatureWriter:
    """REQUIRES: the session belongs to a superuser, and the tables of a RowWriter exist."""

    def __init__(self, cluster: LocalCluster, session: Session) -> None:
        self._cluster = cluster
        self._session = session
        self.rows: dict[str, list[Row]] = {
            table: [] for table in ("altered", "readings", "expired", "truncated", PARTS_TABLE)
        }
        for statement in STATEMENTS:
            session.execute(statement)

    def write_rows(self) -> None:
        self._write_around_alterations()
        self._write_expiring_rows()
        self._insert_row("truncated", 0, 0, is_expected=False)
        self._session.execute("TRUNCATE truncated")
        self._insert_row("truncated", 1, 0)
        self._session.execute("DROP TABLE dropped")

    @contextlib.contextmanager
    def repeat_logged_batch(self) -> Iterator[None]:
        """A backup that is taken meanwhile stores entries of the batch log in its manifest."""
        batch = self._create_batch(list(range(ROW_COUNT)), clustering=0)
        self._session.execute(batch)
        stop = threading.Event()

        def repeat_batch() -> None:
            while not stop.wait(0.05):
                self._session.execute(batch)

        thread = threading.Thread(target=repeat_batch)
        thread.start()
        try:
            yield
        finally:
            stop.set()
            thread.join()

    def move_tablet(self) -> None:
        tablet = self._cluster.run("tablet", "list", PARTS_TABLE)["tablets"][0]
        source = tablet["replicas"][0]["node"]
        destination = next(node.name for node in self._cluster.get_nodes() if node.name != source)
        self._cluster.run(
            "tablet", "move", PARTS_TABLE, tablet["range"], "--from", source, "--to", destination
        )
        wait_until(lambda: self._cluster.run("status")["moving_tablet_count"] == 0, "the move has ended")
        self._cluster.run("balancer", "pause")

    def kill_nodes_during_logged_batch(self) -> None:
        """One row of the batch is then only in the batch log, because its single replica was paused."""
        tokens = dict(tuple(row) for row in self._session.execute(f"SELECT k, token(k) FROM {PARTS_TABLE}"))
        tablets = self._cluster.run("tablet", "list", PARTS_TABLE)["tablets"]
        owners = {
            key: tablets[(token + 2**63) * len(tablets) >> 64]["replicas"][0]["node"]
            for key, token in tokens.items()
        }
        # The coordinator reads from the tablet of the first key before it logs the batch.
        first_key = min(tokens, key=lambda key: tokens[key])
        second_key = next(key for key in tokens if owners[key] != owners[first_key])
        nodes = {node.name: node for node in self._cluster.get_nodes()}
        coordinator = self._session.cluster.metadata.get_host(nodes[owners[first_key]].host)
        batch = self._create_batch([first_key, second_key], clustering=1, options="USING TIMEOUT 300ms")
        with contextlib.suppress(ProcessLookupError), pause_processes([nodes[owners[second_key]].pid]):
            try:
                self._session.execute(batch, host=coordinator)
            except WriteTimeout as error:
                if error.write_type != WriteType.BATCH:
                    raise
            else:
                raise RuntimeError("the logged batch succeeded although a replica is paused")
            self._cluster.kill_nodes()

    def _create_batch(self, keys: list[int], clustering: int, options: str = "") -> str:
        self.rows[PARTS_TABLE] += [{"k": key, "c": clustering, "v": key} for key in keys]
        inserts = (
            f"INSERT INTO {PARTS_TABLE} (k, c, v) VALUES ({key}, {clustering}, {key});" for key in keys
        )
        return f"BEGIN BATCH {options} {' '.join(inserts)} APPLY BATCH"

    def _insert_row(self, table: str, key: int, clustering: int, is_expected: bool = True) -> None:
        self._session.execute(f"INSERT INTO {table} (k, c, v) VALUES ({key}, {clustering}, {clustering})")
        if is_expected:
            self.rows[table].append({"k": key, "c": clustering, "v": clustering})

    def _write_around_alterations(self) -> None:
        insert = "INSERT INTO altered (k, c, probe, spare, v) VALUES (0, {0}, {1}, {1}, {0})"
        self._session.execute(insert.format(0, "{model: 'old'}"))
        for statement in (
            "ALTER TYPE sensor ADD accuracy int",
            "ALTER TYPE sensor RENAME model TO product",
            "ALTER TABLE altered DROP v",
            "ALTER TABLE altered ADD v int",
            "ALTER TABLE altered WITH consistency_floor = 'QUORUM'",
        ):
            self._session.execute(statement)
        self._session.execute(insert.format(1, "{product: 'new', accuracy: 3}"))
        old, new = {"product": "old", "accuracy": None}, {"product": "new", "accuracy": 3}
        self.rows["altered"] = [
            {"k": 0, "c": 0, "probe": old, "spare": old, "v": None},
            {"k": 0, "c": 1, "probe": new, "spare": new, "v": 1},
        ]

    def _write_expiring_rows(self) -> None:
        for clustering in range(ROW_COUNT):
            self._insert_row("readings", 0, clustering)
            self._insert_row("expired", 0, clustering, is_expected=False)
        self._cluster.run("flush")
        self._session.execute("DELETE v FROM readings WHERE k = 0 AND c = 0")
        self._session.execute("UPDATE readings USING TTL 1 SET v = -1 WHERE k = 0 AND c = 1")
        for row in self.rows["readings"][:2]:
            row["v"] = None
