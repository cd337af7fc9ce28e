"""User-defined types, column changes, table options and DESCRIBE, with the stock driver."""

import contextlib
import itertools
import random
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from cassandra import InvalidRequest, Unavailable
from cassandra.cluster import NoHostAvailable
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.protocol import ConfigurationException, SyntaxException
from cassandra.query import SimpleStatement

from tests.integration import cql_frames as frames
from tests.integration.test_recovery import replace_directory
from tools.support.local_cluster import CommandError, pause_processes, wait_until

AWKWARD_SCHEMA = [
    'CREATE TYPE "Z ""z""" ("select" int, "a.b" list<text>, "É" tuple<int, set<int>>)',
    'CREATE TYPE a ("from" frozen<"Z ""z""">)',
    "CREATE TYPE plain (x int)",
    'CREATE TABLE "Table" ("a""b" int, "B" frozen<a>, "order" text, "1" date, "x;y" int STATIC, l list<int>, '
    'm map<text, frozen<a>>, u plain, e vector<float, 2>, PRIMARY KEY (("a""b", "B"), "order", "1")) '
    'WITH CLUSTERING ORDER BY ("order" DESC) AND comment = $$it\'s /* -- \\ é;\n$$ '
    "AND compaction = {'class': 'LeveledCompactionStrategy', 'sstable_size_in_mb': 10, 'log_all': false} "
    "AND compression = {'class': 'ZstdCompressor', 'compression_level': -3} AND read_repair = 'none' "
    "AND speculative_retry = 'min(10ms, 99.9PERCENTILE)' AND bloom_filter_fp_chance = 0.0001 "
    "AND consistency_floor = 'ONE' AND tablets = {'initial_count': 2} AND default_time_to_live = 7",
    'CREATE TABLE "select" (p int PRIMARY KEY, u frozen<a>, v ascii, w set<int>) '
    "WITH compression = {'enabled': false} AND caching = {'rows_per_partition': 10}",
    'ALTER TABLE "select" DROP (u, v) USING TIMESTAMP 5000',
    'ALTER TABLE "select" ADD v text',
]
INVALID = [
    ("CREATE TYPE point (x int)", "already exists"),
    ("CREATE TYPE other (x int, x int)", "more than once"),
    ("CREATE TYPE other (x point)", "non-frozen"),
    ("CREATE TYPE other (x counter)", "counters"),
    ("CREATE TYPE missing.other (x int)", "missing does not exist"),
    ("ALTER TYPE missing ADD x int", "does not exist"),
    ("ALTER TYPE point ADD x int", "more than once"),
    ("ALTER TYPE point ADD y frozen<route>", "circular"),
    ("ALTER TYPE point ADD y duration", "PRIMARY KEY"),
    ("ALTER TYPE point RENAME y TO z", "y does not exist"),
    ("ALTER TYPE point ALTER x TYPE text", "cannot be altered"),
    ("ALTER TYPE name ADD y int", "partition key of table t"),
    ("DROP TYPE point", "type route uses"),
    ("DROP TYPE name", "column p of table t"),
    ("CREATE TABLE u (p point PRIMARY KEY)", "non-frozen"),
    ("CREATE TABLE u (p frozen<list<duration>> PRIMARY KEY)", "duration"),
    ("CREATE TABLE u (p int PRIMARY KEY, v route)", "must be frozen"),
    ("CREATE TABLE u (p int PRIMARY KEY, v missing)", "Unknown type"),
    ("CREATE TABLE u (p int PRIMARY KEY, v text MASKED WITH DEFAULT)", "masking"),
    ("ALTER TABLE t ALTER v MASKED WITH mask_null()", "masking"),
    ("ALTER TABLE t ALTER v DROP MASKED", "masking"),
    ("ALTER TABLE t ALTER v TYPE text", "cannot be altered"),
    ("ALTER TABLE t ADD (n int, v int)", "v already exists"),
    ("ALTER TABLE t ADD n counter", "counters"),
    ("ALTER TABLE t ADD old text", "incompatible"),
    ("ALTER TABLE t ADD old int STATIC", "was not static"),
    ("ALTER TABLE t DROP n", "n does not exist"),
    ("ALTER TABLE t DROP c", "PRIMARY KEY"),
    ("ALTER TABLE t DROP u", "non-frozen"),
    ("ALTER TABLE t DROP COMPACT STORAGE", "COMPACT STORAGE"),
    ("ALTER TABLE t RENAME v TO w", "PRIMARY KEY"),
    ("ALTER TABLE t RENAME c TO v", "exists"),
    ("CREATE CUSTOM INDEX ON t (v) USING 'StorageAttachedIndex'", "secondary indexes"),
    ("CREATE AGGREGATE a (int) SFUNC f STYPE int", "aggregates"),
    ("CREATE TRIGGER g ON t USING 'Class'", "triggers"),
    ("DESCRIBE INDEX i", "secondary indexes"),
    ("DESCRIBE MATERIALIZED VIEW m", "materialized views"),
    ("DESCRIBE FUNCTION f", "user-defined functions"),
    ("DESCRIBE missing", "does not exist"),
    ("DESCRIBE TYPE missing", "does not exist"),
    ("DESCRIBE KEYSPACE missing", "does not exist"),
]
INVALID_OPTIONS = [
    (ConfigurationException, "caching = {'other': 'ALL'}"),
    (ConfigurationException, "caching = {'keys': 1}"),
    (ConfigurationException, "compression = {'class': 'Other'}"),
    (ConfigurationException, "compression = {'class': 'LZ4Compressor', 'compression_level': 1}"),
    (ConfigurationException, "compression = {'class': 'LZ4Compressor', 'chunk_length_in_kb': 3}"),
    (ConfigurationException, "compaction = {'class': 'SizeTieredCompactionStrategy', 'fanout_size': 3}"),
    (ConfigurationException, "compaction = {'class': 'SizeTieredCompactionStrategy', 'min_threshold': 33}"),
    (ConfigurationException, "speculative_retry = '100p'"),
    (ConfigurationException, "min_index_interval = 4096"),
    (ConfigurationException, "id = 123e4567-e89b-12d3-a456-426614174000"),
    (SyntaxException, "gc_grace_seconds = 'x'"),
    (SyntaxException, "read_repair_chance = 0.1"),
]


def execute_all(session, *statements):
    for statement in statements:
        session.execute(statement)


def read_rows(session, text):
    return sorted(map(tuple, session.execute(text)))


def create_keyspace(session, replication_factor=3):
    replication = {"class": "SimpleStrategy", "replication_factor": replication_factor}
    session.execute(f"CREATE KEYSPACE fleet WITH replication = {replication}")
    session.set_keyspace("fleet")


def read_schema_tables(session, keyspace):
    return [
        {name: value for name, value in row._asdict().items() if name != "id"}
        for table in ("keyspaces", "types", "tables", "columns", "dropped_columns")
        for row in session.execute(f"SELECT * FROM system_schema.{table} WHERE keyspace_name = '{keyspace}'")
    ]


def test_description_recreates_the_schema(session, keyspace):
    execute_all(session, *AWKWARD_SCHEMA, f"ALTER KEYSPACE {keyspace} WITH durable_writes = false")
    expected_rows = read_schema_tables(session, keyspace)
    rows = list(session.execute(SimpleStatement("DESCRIBE KEYSPACE WITH INTERNALS", fetch_size=2)))
    assert [row.name for row in rows] == [keyspace, '"Z ""z"""', "a", "plain", '"select"', '"Table"']
    session.execute(f"DROP KEYSPACE {keyspace}")
    for row in rows:
        first, *alterations = row.create_statement.split("\nALTER ")
        execute_all(session, first, *(f"ALTER {text}" for text in alterations))
    assert read_schema_tables(session, keyspace) == expected_rows


def test_describe_forms(session, keyspace):
    execute_all(session, "CREATE TYPE point (x int)", "CREATE TABLE type (p int PRIMARY KEY)")
    contents = [("keyspace", keyspace), ("type", "point"), ("table", "type")]
    for form, expected_elements in {
        "SCHEMA": contents,
        "FULL SCHEMA": contents,
        "KEYSPACE": contents,
        keyspace: contents,
        "KEYSPACES": contents[:1],
        f"ONLY KEYSPACE {keyspace}": contents[:1],
        "TYPES": contents[1:2],
        f"TYPE {keyspace}.point": contents[1:2],
        "TABLES": contents[2:],
        "TABLE type": contents[2:],
        "type WITH INTERNALS": contents[2:],
        f"{keyspace}.type": contents[2:],
        "FUNCTIONS": [],
        "AGGREGATES": [],
    }.items():
        rows = list(session.execute(session.prepare(f"DESC {form};")))
        assert [(row.type, row.name) for row in rows if row.keyspace_name == keyspace] == expected_elements
        assert any(row.keyspace_name == "system" for row in rows) == (form in ("FULL SCHEMA", "KEYSPACES"))
    assert session.execute("DESCRIBE CLUSTER").one().partitioner == "Murmur3Partitioner"


@pytest.mark.usefixtures("keyspace")
def test_rejected_and_conditional_statements_change_nothing(session):
    execute_all(
        session,
        "CREATE TYPE point (x int)",
        "CREATE TYPE name (x text)",
        "CREATE TYPE route (stops list<frozen<point>>)",
        "CREATE TABLE t (p frozen<name>, c frozen<point>, u point, v int, old int, PRIMARY KEY (p, c))",
        "ALTER TABLE t DROP old",
    )
    version = read_rows(session, "SELECT schema_version FROM system.local")
    for text, message in INVALID:
        with pytest.raises(InvalidRequest, match=message):
            session.execute(text)
    for error_class, option in INVALID_OPTIONS:
        with pytest.raises(error_class):
            session.execute(f"ALTER TABLE t WITH {option}")
    execute_all(
        session,
        "CREATE TYPE IF NOT EXISTS point (y int)",
        "ALTER TYPE IF EXISTS missing ADD y int",
        "ALTER TYPE point ADD IF NOT EXISTS x text",
        "ALTER TYPE point RENAME IF EXISTS y TO z",
        "DROP TYPE IF EXISTS missing",
        "ALTER TABLE IF EXISTS missing ADD v int",
        "ALTER TABLE t ADD IF NOT EXISTS v text",
        "ALTER TABLE t DROP IF EXISTS missing",
        "ALTER TABLE t RENAME IF EXISTS missing TO other",
    )
    assert read_rows(session, "SELECT schema_version FROM system.local") == version


def test_altered_type_keeps_its_data(session, keyspace):
    execute_all(
        session,
        "CREATE TYPE point (x int)",
        "CREATE TABLE t (p int, c frozen<point>, u point, s set<frozen<point>>, PRIMARY KEY (p, c))",
        "INSERT INTO t (p, c, u, s) VALUES (1, {x: 1}, {x: 2}, {{x: 3}})",
    )
    select = session.prepare("SELECT u FROM t WHERE p = 1")
    execute_all(
        session,
        "ALTER TYPE point ADD y text",
        "ALTER TYPE point RENAME x TO z",
        "ALTER TABLE t RENAME c TO d",
        "UPDATE t SET u.y = 'new', s = s + {{z: 3}} WHERE p = 1 AND d = {z: 1}",
    )
    assert read_rows(session, "SELECT JSON d, u, s FROM t") == [
        ('{"d": {"z": 1, "y": null}, "u": {"z": 2, "y": "new"}, "s": [{"z": 3, "y": null}]}',)
    ]
    assert session.execute(select).one().u._asdict() == {"z": 2, "y": "new"}
    assert session.cluster.metadata.keyspaces[keyspace].user_types["point"].field_names == ["z", "y"]
    execute_all(session, "DROP TABLE t", "DROP TYPE point")
    assert session.cluster.metadata.keyspaces[keyspace].user_types == {}


def measure_file_bytes(cluster):
    return sum(
        path.stat().st_size for node in cluster.get_nodes() for path in node.data_directory.rglob("*.sst")
    )


def test_dropped_data_never_returns_and_is_reclaimed(start_cluster, connect):
    cluster = start_cluster()
    session = connect(cluster)
    create_keyspace(session)
    session.execute("CREATE TABLE t (p int, c int, s int STATIC, v blob, w int, PRIMARY KEY (p, c))")
    update = session.prepare(f"UPDATE t USING TIMESTAMP {2**62} SET s = 1, v = ? WHERE p = ? AND c = 0")
    generator = random.Random(1)
    execute_concurrent_with_args(session, update, [(generator.randbytes(10_000), key) for key in range(500)])
    session.execute("UPDATE t SET w = 5 WHERE p = 0 AND c = 0")
    cluster.run("flush")
    assert measure_file_bytes(cluster) > 15_000_000

    session.execute("ALTER TABLE t DROP (s, v)")
    assert read_rows(session, "SELECT * FROM t") == [(0, 0, 5)]
    session.execute("ALTER TABLE t ADD (s int STATIC, v blob)")
    assert read_rows(session, "SELECT * FROM t") == [(0, 0, None, None, 5)]
    session.execute("UPDATE t SET v = 0x01 WHERE p = 1 AND c = 0")
    cluster.run("compact")
    cluster.run("repair")
    cluster.run("flush")
    wait_until(lambda: measure_file_bytes(cluster) < 1_000_000, "the dropped cells are deleted", 30)
    assert read_rows(session, "SELECT p, v FROM t") == [(0, None), (1, b"\x01")]

    cluster.kill_nodes("node3")
    session.cluster.max_schema_agreement_wait = 0
    execute_all(session, "ALTER TABLE t DROP v", "ALTER TABLE t ADD other int")
    with pytest.raises((NoHostAvailable, Unavailable), match=r"do not answer \(node3\)"):
        session.execute("ALTER TABLE t ADD v blob", timeout=30)
    cluster.restart_nodes("node3")
    wait_until(lambda: all(node["is_up"] for node in cluster.run("status")["nodes"]), "node3 is up")
    session.execute("ALTER TABLE t ADD v blob")
    assert read_rows(session, "SELECT p, v FROM t") == [(0, None)]


def test_node_that_was_paused_during_a_drop_does_not_use_the_column(start_cluster, connect):
    cluster = start_cluster()
    session = connect(cluster)
    create_keyspace(session)
    execute_all(
        session,
        "CREATE TABLE t (p int PRIMARY KEY, kept text, v text)",
        "INSERT INTO t (p, kept, v) VALUES (1, 'kept value', 'dropped value')",
    )
    first_node, _, paused_node = cluster.get_nodes()
    statements = ["SELECT * FROM fleet.t", "SELECT v FROM fleet.t", "UPDATE fleet.t SET v = 'lost'"] * 4
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(frames.connect_raw_client(paused_node)) for _ in statements]
        with frames.connect_raw_client(first_node) as first_client, pause_processes([paused_node.pid]):
            first_client.exchange_frame(frames.encode_query("ALTER TABLE fleet.t DROP v"))
            # The node finds these requests together with the event from etcd.
            for client, statement in zip(clients, statements, strict=True):
                client.connection.sendall(frames.encode_query(f"{statement} WHERE p = 1"))
        for client, statement in zip(clients, statements, strict=True):
            _, opcode, body = client.receive_frame()
            assert b"dropped value" not in body
            if "*" in statement:
                assert body.endswith(b"kept value")
            else:
                assert opcode == frames.ERROR, statement
                assert struct.unpack_from(">i", body)[0] == frames.INVALID or b"has been dropped" in body


def test_changes_during_writes_moves_splits_repair_and_backup(start_cluster, connect, tmp_path):
    cluster = start_cluster()
    session = connect(cluster)
    create_keyspace(session)
    execute_all(
        session,
        "CREATE TYPE point (x int)",
        "CREATE TABLE t (p int PRIMARY KEY, u point, v int) WITH tablets = {'target_size_bytes': 20000}",
    )
    is_finished = threading.Event()

    def write_rows():
        for key in itertools.count():
            session.execute(f"INSERT INTO t (p, u) VALUES ({key}, {{x: {key}}})")
            if is_finished.wait(0.001):
                return key + 1
        return None

    def alter_schema():
        for step in itertools.count():
            execute_all(
                session,
                f"INSERT INTO t (p, u, v) VALUES (0, {{x: 0}}, {step})",
                "ALTER TABLE t DROP v",
                f"ALTER TYPE point ADD f{step} int",
                "ALTER TABLE t ADD v int",
            )
            assert read_rows(session, "SELECT v FROM t WHERE p = 0") == [(None,)]
            if is_finished.wait(0.1):
                return

    with ThreadPoolExecutor() as executor:
        writer, alterer = executor.submit(write_rows), executor.submit(alter_schema)
        try:
            cluster.add_nodes(1)
            cluster.run("tablet", "split", "fleet.t", cluster.run("tablet", "list")["tablets"][0]["range"])
            cluster.run("compact")
            cluster.run("repair")
            cluster.run("backup", "create", tmp_path)
            cluster.run("wait", "--timeout", 120)
        finally:
            is_finished.set()
        alterer.result()
        expected_rows = [(key, key) for key in range(writer.result())]
    assert read_rows(session, "SELECT p, u.x FROM t") == expected_rows
    cluster.run("restore", tmp_path, "--target-keyspace", "copy")
    session.execute("ALTER TABLE copy.t ADD n text")
    restored_rows = read_rows(session, "SELECT p, u.x, n FROM copy.t")
    assert restored_rows and set(restored_rows) <= {(*row, None) for row in expected_rows}


def test_types_survive_restore_and_the_loss_of_etcd(start_cluster, connect, tmp_path):
    cluster = start_cluster(node_count=1)
    session = connect(cluster)
    create_keyspace(session, 1)
    execute_all(
        session,
        "CREATE TYPE point (x int)",
        "CREATE TYPE route (start frozen<point>)",
        "CREATE TABLE t (p int PRIMARY KEY, r route, v int)",
        "INSERT INTO t (p, r, v) VALUES (1, {start: {x: 2}}, 3)",
        "ALTER TABLE t DROP v",
    )
    cluster.run("backup", "create", tmp_path)
    execute_all(session, "DROP TABLE t", "DROP TYPE route", "ALTER TYPE point RENAME x TO y")
    with pytest.raises(CommandError, match="other fields in the keyspace"):
        cluster.run("restore", tmp_path)
    execute_all(session, "ALTER TYPE point RENAME y TO x", "ALTER TYPE point ADD y int")
    cluster.run("restore", tmp_path)
    description = read_rows(session, "DESCRIBE SCHEMA WITH INTERNALS")

    cluster.stop()
    replace_directory(cluster.get_etcd_members()[0]["data_directory"])
    cluster.restart_nodes()
    wait_until(lambda: cluster.run("status")["metadata_freeze_reason"], "the metadata is frozen")
    cluster.run("metadata", "rebuild")
    session = connect(cluster)
    assert read_rows(session, "DESCRIBE SCHEMA WITH INTERNALS") == description
    execute_all(session, "ALTER TYPE fleet.point ADD z int", "ALTER TABLE fleet.t ADD v int")
    assert read_rows(session, "SELECT JSON r, v FROM fleet.t") == [
        ('{"r": {"start": {"x": 2, "y": null, "z": null}}, "v": null}',)
    ]


def test_options_without_effect_say_so(session, keyspace):
    created = session.execute(
        "CREATE TABLE t (k int PRIMARY KEY) WITH crc_check_chance = 0.5 AND gc_grace_seconds = 5"
        " AND compaction = {'class': 'LeveledCompactionStrategy', 'log_all': true}"
    )
    (warning,) = created.response_future.warnings
    assert warning.endswith("no effect in tabletdb: compaction.class, compaction.log_all, crc_check_chance")
    assert not session.execute("ALTER TABLE t WITH default_time_to_live = 5").response_future.warnings
    altered = session.execute(f"ALTER KEYSPACE {keyspace} WITH durable_writes = false")
    assert "durable_writes" in altered.response_future.warnings[0]
    description = session.execute("DESCRIBE TABLE t").one().create_statement
    assert "crc_check_chance = 0.5 /* no effect */" in description
    assert "gc_grace_seconds = 5\n" in description


@pytest.mark.parametrize(
    ("option", "shown_text", "unsupported_text"),
    [
        ("allow_auto_snapshot = true", "allow_auto_snapshot = false", "allow_auto_snapshot = true"),
        ("incremental_backups = 'yes'", "incremental_backups = false", "incremental_backups = true"),
        (
            "compaction = {'class': 'SizeTieredCompactionStrategy', 'enabled': 'FALSE'}",
            "compaction = {",
            "compaction = {'enabled': 'false', ",
        ),
    ],
    ids=["snapshot", "backups", "compaction"],
)
def test_an_unsupported_value_is_refused_and_never_shown(
    session, keyspace, option, shown_text, unsupported_text
):
    session.execute("CREATE TABLE t (k int PRIMARY KEY)")
    for statement in ("CREATE TABLE u (k int PRIMARY KEY)", "ALTER TABLE t"):
        with pytest.raises(ConfigurationException, match=r"must be (true|false): "):
            session.execute(f"{statement} WITH {option}")
    description = session.execute("DESCRIBE TABLE t").one().create_statement
    session.execute("DROP TABLE t")
    assert shown_text in description
    imported = session.execute(description.replace(shown_text, unsupported_text))
    assert option.split()[0] in imported.response_future.warnings[0]
    assert session.execute("DESCRIBE TABLE t").one().create_statement == description


def test_a_repeated_option_key_is_refused(session, keyspace):
    replication = "{'class': 'SimpleStrategy', 'replication_factor': 3, 'replication_factor': 1}"
    with pytest.raises(SyntaxException, match=r"replication_factor.* is set twice"):
        session.execute(f"ALTER KEYSPACE {keyspace} WITH replication = {replication}")
