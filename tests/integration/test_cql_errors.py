"""Each rejected statement gets the right error class, with a message that names the cause."""

import pytest
from cassandra import ConsistencyLevel, InvalidRequest, ReadTimeout, Unauthorized, Unavailable, WriteTimeout
from cassandra.policies import FallthroughRetryPolicy
from cassandra.protocol import ConfigurationException, SyntaxException
from cassandra.query import UNSET_VALUE, BatchStatement, BatchType, SimpleStatement

from tools.support.local_cluster import pause_processes

ROW = "p = 1 AND c = 1 AND d = 1"
REPLICATION = "CREATE KEYSPACE other WITH replication = "
UNSUPPORTED = [
    ("CREATE INDEX ON t (v)", "secondary indexes"),
    ("CREATE MATERIALIZED VIEW m AS SELECT * FROM t", "materialized views"),
    ("CREATE OR REPLACE FUNCTION f ()", "user-defined functions"),
    ("CREATE TABLE u (p int PRIMARY KEY) WITH COMPACT STORAGE", "COMPACT STORAGE"),
    ("CREATE ROLE r", "roles"),
    ("ALTER TABLE t WITH cdc = true", "change data capture"),
    (REPLICATION + "{'class': 'NetworkTopologyStrategy', 'east': 3}", "second datacenter"),
    ("SELECT * FROM t WHERE v != 1", "!="),
    (f"UPDATE t SET v = distance(1) WHERE {ROW}", "user-defined functions"),
]
INVALID = [
    ("INSERT INTO t (p, c, d) VALUES (1, 1, 1) IF NOT EXISTS USING TIMESTAMP 1", "cannot have a TIMESTAMP"),
    (f"UPDATE t SET v = 1 WHERE {ROW} IF p = 2", "cannot have an IF condition"),
    ("DELETE FROM t WHERE p = 1 IF EXISTS", "column c needs a value"),
    ("CREATE TABLE u (p int PRIMARY KEY, n counter, v int)", "counters"),
    (f"UPDATE t SET v = v + 1 WHERE {ROW}", "counters"),
    (f"BEGIN COUNTER BATCH DELETE FROM t WHERE {ROW} APPLY BATCH", "counters"),
    ("TRUNCATE missing", "missing does not exist"),
    ("USE missing", "Keyspace missing does not exist"),
    ("SELECT * FROM missing", "missing does not exist"),
    ("SELECT * FROM system.missing", "system.missing does not exist"),
    ("SELECT missing FROM t", "Undefined column name missing"),
    ("SELECT * FROM t WHERE v = 1", "column v .* ALLOW FILTERING"),
    ("SELECT * FROM t WHERE p > 1", "column p .* ALLOW FILTERING"),
    ("SELECT * FROM t WHERE c = 1", "ALLOW FILTERING"),
    ("SELECT * FROM t WHERE p = 1 AND c > 1 AND d = 1", "column d .* ALLOW FILTERING"),
    ("SELECT * FROM t WHERE p = 1 AND c > 1 AND c >= 2", "conflicting"),
    ("SELECT * FROM t WHERE p = 'x'", "'x' for p of type int"),
    ("SELECT * FROM t WHERE p = null", "null value for column p"),
    ("SELECT * FROM t WHERE p = ?", "1 bind variables, but 0 values"),
    ("SELECT * FROM t WHERE token(c) > 0", "partition key columns"),
    ("SELECT * FROM t ORDER BY c", "ORDER BY requires"),
    ("SELECT * FROM t WHERE p = 1 ORDER BY d", "declared order"),
    ("SELECT * FROM t WHERE p = 1 ORDER BY c ASC, d DESC", "keep or reverse"),
    ("SELECT * FROM t WHERE p IN (1, 2) ORDER BY c", "cannot be paged"),
    ("SELECT * FROM t LIMIT 0", "must be positive"),
    ("SELECT * FROM t USING TIMEOUT 2h", "at most 3600"),
    ("SELECT writetime(p) FROM t", "PRIMARY KEY column p"),
    (f"SELECT * FROM t WHERE p IN ({', '.join(map(str, range(10_001)))})", "limit is 10000"),
    ("INSERT INTO t (c, d) VALUES (1, 1)", "partition key"),
    ("INSERT INTO t (p, c, v) VALUES (1, 1, 1)", "Clustering column d"),
    ("INSERT INTO t (p, c, s) VALUES (1, 1, 1)", "Clustering column d"),
    ("INSERT INTO t (p, c, d) VALUES (1, 1)", "3 columns but 2 values"),
    ("INSERT INTO t (p, p, c, d) VALUES (1, 1, 1, 1)", "more than once"),
    ("INSERT INTO t (p, s) VALUES (1, 1) USING TTL 630720001", "between 0 and 630720000"),
    (f"INSERT INTO t (p, s) VALUES (1, 1) USING TIMESTAMP {-(2**63)}", "out of range"),
    (f"UPDATE t SET c = 1 WHERE {ROW}", "PRIMARY KEY column c"),
    (f"UPDATE t SET v = 1 WHERE {ROW} AND s = 1", "not in the PRIMARY KEY"),
    (f"UPDATE t SET s = 1 WHERE {ROW}", "only static columns"),
    ("UPDATE t SET v = 1 WHERE p = 1 AND c = 1 AND d > 1", "Clustering column d"),
    ("DELETE v FROM t WHERE p = 1", "Clustering column c"),
    ("DELETE FROM t WHERE p = 1 AND d = 1", "Clustering column c"),
    ("DELETE FROM t WHERE token(p) > 0", "token"),
    ("BEGIN BATCH USING TIMESTAMP 1 DELETE FROM t USING TIMESTAMP 2 WHERE p = 1 APPLY BATCH", "both"),
    ("CREATE TABLE missing.u (p int PRIMARY KEY)", "missing does not exist"),
    ('CREATE TABLE "a/b" (p int PRIMARY KEY)', "letters, digits and underscores"),
    ("CREATE TABLE u (p int)", "needs a PRIMARY KEY"),
    ("CREATE TABLE u (p int PRIMARY KEY, q int PRIMARY KEY)", "more than one"),
    ("CREATE TABLE u (p int, PRIMARY KEY (p, q))", "q is not defined"),
    ("CREATE TABLE u (p duration PRIMARY KEY)", "duration"),
    ("CREATE TABLE u (p int PRIMARY KEY, s int STATIC)", "without clustering columns"),
    ("CREATE TABLE u (p int, c int, PRIMARY KEY (p, c)) WITH CLUSTERING ORDER BY (p DESC)", "lists p"),
    ("ALTER TABLE t WITH tablets = {'initial_count': 8}", "cannot change"),
]
CONFIGURATION = [
    (REPLICATION + "{'class': 'SimpleStrategy', 'replication_factor': 6}", "between 1 and 5"),
    (REPLICATION + "{'class': 'SimpleStrategy'}", "missing"),
    (REPLICATION + "{'class': 'OtherStrategy'}", "OtherStrategy"),
    ("ALTER TABLE t WITH compaction = {'class': 'Other'}", "Other"),
    ("ALTER TABLE t WITH compaction = {'class': 'LeveledCompactionStrategy', 'other': 1}", "'other'"),
    ("ALTER TABLE t WITH consistency_floor = 'ALL'", "ONE or QUORUM"),
    ("ALTER TABLE t WITH default_time_to_live = -1", "default_time_to_live"),
    ("ALTER TABLE t WITH tablets = {'other': 1}", "'other'"),
]
SYNTAX = [("SELEC * FROM t", "line 1:0"), ("ALTER TABLE t WITH other = 1", "Unknown table option 'other'")]
UNAUTHORIZED = [
    ("DELETE FROM system.local WHERE key = 'local'", "system"),
    ("DROP KEYSPACE system", "system"),
]


@pytest.fixture
def table(session, keyspace):
    session.execute("CREATE TABLE t (p int, c int, d int, s int STATIC, v int, PRIMARY KEY (p, c, d))")


@pytest.mark.usefixtures("table")
@pytest.mark.parametrize(
    ("error_class", "cases"),
    [
        (InvalidRequest, [(text, f"(?=.*supported).*{feature}") for text, feature in UNSUPPORTED]),
        (InvalidRequest, INVALID),
        (ConfigurationException, CONFIGURATION),
        (SyntaxException, SYNTAX),
        (Unauthorized, UNAUTHORIZED),
    ],
)
def test_rejected_statements(session, error_class, cases):
    for text, message in cases:
        with pytest.raises(error_class, match=message):
            session.execute(text)
            pytest.fail(f"accepted: {text}")
    assert list(session.execute("SELECT * FROM t")) == []


@pytest.mark.usefixtures("keyspace")
def test_rejected_values_and_options(session):
    session.execute("CREATE TABLE t (p blob, c blob, v blob, PRIMARY KEY (p, c))")
    insert = session.prepare("INSERT INTO t (p, c, v) VALUES (?, ?, ?)")
    select = "SELECT * FROM t WHERE p = 0x01"
    oversized_batch = BatchStatement(BatchType.UNLOGGED)
    oversized_batch.add_all([insert] * 10_001, [(b"p", b"c", b"")] * 10_001)
    for statement, message in [
        (insert.bind((b"", b"", b"")), "empty"),
        (insert.bind((b"p", UNSET_VALUE, b"")), "unset value for column c"),
        (insert.bind((b"p", bytes(65536), b"")), "limit is 65535"),
        (insert.bind((b"p", b"c", bytes(2**23 + 1))), "limit is 8388608"),
        (insert.bind((b"p", b"c", bytes(2**24))), "limit is 16777216"),
        (oversized_batch, "limit is 10000"),
        (BatchStatement().add(select), "only INSERT, UPDATE and DELETE"),
        (BatchStatement(BatchType.COUNTER).add(insert, (b"p", b"c", b"")), "counters"),
        (SimpleStatement("SELECT * FROM t", consistency_level=ConsistencyLevel.SERIAL), "only one partition"),
        (SimpleStatement(select, consistency_level=ConsistencyLevel.ANY), "only to writes"),
    ]:
        with pytest.raises(InvalidRequest, match=message):
            session.execute(statement)
    with pytest.raises(InvalidRequest, match="Invalid paging state"):
        session.execute(select, paging_state=b"damaged")
    with pytest.raises(InvalidRequest, match="tracing"):
        session.execute(select, trace=True)
    assert list(session.execute("SELECT * FROM t", custom_payload={"key": b"value"})) == []


def test_timeouts_and_unavailable(start_cluster, connect):
    cluster = start_cluster(node_count=2)
    session = connect(cluster)
    session.execute(
        "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}"
    )
    session.execute("CREATE TABLE k.t (p int PRIMARY KEY)")
    coordinator, replica = cluster.get_nodes()
    host = session.cluster.metadata.get_host(coordinator.host, coordinator.cql_port)

    def execute_once(text, consistency_level=None):
        statement = SimpleStatement(text, FallthroughRetryPolicy(), consistency_level)
        session.execute(statement, host=host)

    with pytest.raises(Unavailable) as unavailable:
        execute_once("SELECT * FROM k.t WHERE p = 1", ConsistencyLevel.THREE)
    assert (unavailable.value.required_replicas, unavailable.value.alive_replicas) == (3, 2)
    with pause_processes([replica.pid]):
        with pytest.raises(WriteTimeout) as write_timeout:
            execute_once("INSERT INTO k.t (p) VALUES (1) USING TIMEOUT 50ms")
        with pytest.raises(ReadTimeout) as read_timeout:
            execute_once("SELECT * FROM k.t WHERE p = 1 USING TIMEOUT 50ms")
    for error in (write_timeout.value, read_timeout.value):
        assert (error.consistency, error.required_responses) == (ConsistencyLevel.QUORUM, 2)
