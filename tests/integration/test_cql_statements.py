"""Reads and writes through the stock driver, with exact expected rows."""

import datetime
import math
import random
import struct
import uuid
from decimal import Decimal

import pytest
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.metadata import Murmur3Token
from cassandra.query import UNSET_VALUE, BatchStatement, BatchType, SimpleStatement
from cassandra.util import Date, Duration, Time

from tools.support.local_cluster import wait_until

pytestmark = pytest.mark.usefixtures("keyspace")

EARLY_TIMEUUID = "ffffffff-0000-1000-8000-000000000000"
LATE_TIMEUUID = "00000000-0001-1000-8000-000000000000"
# For each type, literals and their values in ascending order.
SCALARS = {
    "ascii": [("''", ""), ("'it''s'", "it's")],
    "text": [("'Zürich'", "Zürich"), ("'z'", "z"), ("'ü'", "ü")],
    "varchar": [("'a'", "a"), ("$$a'b$$", "a'b")],
    "blob": [("0x", b""), ("0x7f", b"\x7f"), ("0x80ff", b"\x80\xff")],
    "boolean": [("false", False), ("true", True)],
    "tinyint": [("-128", -128), ("127", 127)],
    "smallint": [("-32768", -32768), ("1", 1)],
    "int": [("-2147483648", -(2**31)), ("0", 0), ("2147483647", 2**31 - 1)],
    "bigint": [("-9223372036854775808", -(2**63)), ("9223372036854775807", 2**63 - 1)],
    "varint": [(str(-(10**30)), -(10**30)), ("-129", -129), ("128", 128), (str(10**30), 10**30)],
    "decimal": [("-1e20", Decimal("-1e20")), ("0.001", Decimal("0.001")), ("12.5", Decimal("12.5"))],
    "float": [("-Infinity", -math.inf), ("-1.5", -1.5), ("2", 2.0)],
    "double": [("-1e300", -1e300), ("0.1", 0.1), ("Infinity", math.inf)],
    "timestamp": [
        ("-1000", datetime.datetime(1969, 12, 31, 23, 59, 59)),
        ("'2024-02-29 13:00:00.250+0100'", datetime.datetime(2024, 2, 29, 12, 0, 0, 250000)),
    ],
    "date": [("'1969-12-31'", Date("1969-12-31")), ("'2024-02-29'", Date("2024-02-29"))],
    "time": [("1", Time(1)), ("'23:59:59.999999999'", Time("23:59:59.999999999"))],
    "uuid": [(text, uuid.UUID(text)) for text in (LATE_TIMEUUID, "00000000-0000-4000-8000-000000000000")],
    "timeuuid": [(text, uuid.UUID(text)) for text in (EARLY_TIMEUUID, LATE_TIMEUUID)],
    "inet": [("'::1'", "::1"), ("'10.0.0.1'", "10.0.0.1"), ("'192.168.0.1'", "192.168.0.1")],
}


def fetch_rows(session, statement, parameters=None):
    return [tuple(row) for row in session.execute(statement, parameters)]


def compute_token(key):
    return Murmur3Token.hash_fn(struct.pack(">i", key))


@pytest.fixture
def table(session, keyspace):
    session.execute("CREATE TABLE t (p int, c int, s int STATIC, v int, w text, PRIMARY KEY (p, c))")


def insert_rows(session, keys):
    insert = session.prepare("INSERT INTO t (p, c, v) VALUES (?, ?, ?)")
    execute_concurrent_with_args(session, insert, [(p, c, 10 * p + c) for p, c in keys])


@pytest.mark.parametrize("type_name", SCALARS)
def test_scalar_type_as_literal_bound_value_and_key(session, type_name):
    session.execute(
        f"CREATE TABLE t (p {type_name}, q int, c {type_name}, v {type_name}, PRIMARY KEY ((p, q), c))"
    )
    literals, values = zip(*SCALARS[type_name], strict=True)
    insert = session.prepare("INSERT INTO t (p, q, c, v) VALUES (?, 1, ?, ?)")
    for literal, value in reversed(SCALARS[type_name]):
        session.execute(f"INSERT INTO t (p, q, c, v) VALUES ({literals[-1]}, 0, {literal}, {literal})")
        session.execute(insert, (values[-1], value, value))
    expected = [(values[-1], value, value) for value in values]
    select = f"SELECT p, c, v FROM t WHERE p = {literals[-1]} AND q"
    assert fetch_rows(session, f"{select} IN (0, 1)") == expected * 2
    assert fetch_rows(session, f"{select} = 1 AND c > {literals[0]}") == expected[1:]
    assert fetch_rows(session, f"{select} = 0 AND v < {literals[-1]} ALLOW FILTERING") == expected[:-1]


def test_duration_and_nan(session):
    session.execute("CREATE TABLE t (p int PRIMARY KEY, d duration, f double)")
    session.execute("INSERT INTO t (p, d, f) VALUES (1, 1y2d3h, NaN)")
    session.execute(session.prepare("INSERT INTO t (p, d) VALUES (2, ?)"), [Duration(-1, -2, -3)])
    assert fetch_rows(session, "SELECT d FROM t WHERE p IN (1, 2)") == [
        (Duration(12, 2, 3 * 3600 * 10**9),),
        (Duration(-1, -2, -3),),
    ]
    assert fetch_rows(session, "SELECT p FROM t WHERE d = P1Y2DT3H ALLOW FILTERING") == [(1,)]
    assert math.isnan(session.execute("SELECT f FROM t WHERE p = 1").one().f)


def test_projection_aliases_and_quoted_names(session):
    session.execute('CREATE TABLE "T" (z int, "Y" int, b int, a int, s int STATIC, PRIMARY KEY (z, "Y"))')
    session.execute('INSERT INTO "T" (Z, "Y", a, b, s) VALUES (1, 2, 3, 4, 5) USING TIMESTAMP 9;')
    result = session.execute('SELECT * FROM "T"')
    assert (result.column_names, list(result)) == (["z", "Y", "s", "a", "b"], [(1, 2, 5, 3, 4)])
    result = session.execute('SELECT b AS first, writetime(a), ttl(a), token(z) FROM "T"')
    assert result.column_names == ["first", "writetime(a)", "ttl(a)", "system.token(z)"]
    assert list(result) == [(4, 9, None, compute_token(1))]


@pytest.mark.usefixtures("table")
def test_null_unset_and_row_markers(session):
    insert = session.prepare("INSERT INTO t (p, c, v, w) VALUES (1, :c, :v, :w) USING TTL :ttl")
    session.execute(insert, {"c": 1, "v": 1, "w": "kept", "ttl": UNSET_VALUE})
    session.execute(insert, {"c": 1, "v": None, "w": UNSET_VALUE, "ttl": None})
    session.execute("UPDATE t SET v = 2 WHERE p = 1 AND c = 2")
    assert fetch_rows(session, "SELECT c, v, w FROM t") == [(1, None, "kept"), (2, 2, None)]
    session.execute("DELETE v, w FROM t WHERE p = 1 AND c IN (1, 2)")
    assert fetch_rows(session, "SELECT c, v, w FROM t") == [(1, None, None)]


@pytest.mark.usefixtures("table")
def test_row_range_and_partition_deletions(session):
    insert_rows(session, [(p, c) for p in (1, 2) for c in range(8)])
    session.execute("DELETE FROM t WHERE p = 1 AND c = 0")
    session.execute("DELETE FROM t WHERE p = 1 AND c > 1 AND c <= 3")
    session.execute("DELETE FROM t WHERE p = 1 AND c >= 6")
    session.execute("DELETE FROM t WHERE p = 1 AND c > 5 AND c < 4")
    session.execute("DELETE FROM t WHERE p IN (2, 3)")
    assert fetch_rows(session, "SELECT p, c FROM t") == [(1, 1), (1, 4), (1, 5)]


@pytest.mark.usefixtures("table")
def test_timestamps_decide_between_writes(session):
    update = session.prepare("UPDATE t USING TIMESTAMP ? SET v = ? WHERE p = 1 AND c = 1")
    select = "SELECT v, writetime(v) FROM t"
    for parameters in [(20, 1), (10, 2), (20, 3)]:
        session.execute(update, parameters)
    session.execute("DELETE FROM t USING TIMESTAMP 19 WHERE p = 1")
    assert fetch_rows(session, select) == [(3, 20)]
    session.execute("DELETE v FROM t USING TIMESTAMP 20 WHERE p = 1 AND c = 1")
    assert fetch_rows(session, select) == []
    earlier_timestamp = session.cluster.timestamp_generator()
    session.execute(update, (UNSET_VALUE, 4))
    assert earlier_timestamp < fetch_rows(session, select)[0][1] < session.cluster.timestamp_generator()


def test_ttl_and_its_table_default(session):
    session.execute("CREATE TABLE t (p int PRIMARY KEY, v int) WITH default_time_to_live = 1000")
    for key, clause in enumerate(["", "USING TTL 0", "USING TTL 5000", "USING TTL 1"]):
        session.execute(f"INSERT INTO t (p, v) VALUES ({key}, 1) {clause}")
    wait_until(lambda: not fetch_rows(session, "SELECT * FROM t WHERE p = 3"), "the row has expired", 10)
    assert dict(fetch_rows(session, "SELECT p, ttl(v) FROM t")) == {
        0: pytest.approx(970, abs=30),
        1: None,
        2: pytest.approx(4970, abs=30),
    }


@pytest.mark.usefixtures("table")
def test_static_columns(session):
    session.execute("INSERT INTO t (p, s) VALUES (1, 7)")
    assert fetch_rows(session, "SELECT p, c, s, v FROM t") == [(1, None, 7, None)]
    assert fetch_rows(session, "SELECT p FROM t WHERE s = 7 ALLOW FILTERING") == [(1,)]
    assert fetch_rows(session, "SELECT * FROM t WHERE p = 1 AND c > 0") == []
    insert_rows(session, [(1, 1), (1, 2)])
    session.execute("UPDATE t SET s = 8 WHERE p = 1")
    assert fetch_rows(session, SimpleStatement("SELECT c, s FROM t", fetch_size=1)) == [(1, 8), (2, 8)]
    session.execute("DELETE s FROM t WHERE p = 1")
    assert fetch_rows(session, "SELECT c, s FROM t") == [(1, None), (2, None)]


@pytest.mark.usefixtures("table")
def test_token_ranges_and_count(session):
    insert_rows(session, [(p, c) for p in range(40) for c in range(2)])
    keys = sorted(range(40), key=compute_token)
    select = "SELECT p FROM t WHERE c = 0 AND"
    for condition, expected in [
        (f"token(p) > {compute_token(keys[5])} AND token(p) <= token({keys[20]})", keys[6:21]),
        (f"token(p) >= token({keys[5]}) AND token(p) < token({keys[20]})", keys[5:20]),
        (f"token(p) = token({keys[7]})", [keys[7]]),
        (f"token(p) > token({keys[30]}) AND token(p) <= {-(2**63)}", keys[31:]),
        (f"token(p) > token({keys[30]}) AND token(p) < token({keys[3]})", []),
        (f"token(p) > {2**63 - 1}", []),
        (f"token(p) > token({keys[1]}) AND p IN ({keys[1]}, {keys[2]})", [keys[2]]),
        ("p >= 38", sorted([38, 39], key=compute_token)),
    ]:
        statement = SimpleStatement(f"{select} {condition} ALLOW FILTERING", fetch_size=4)
        assert [row.p for row in session.execute(statement)] == expected, condition
    assert fetch_rows(session, SimpleStatement("SELECT count(*) FROM t LIMIT 3", fetch_size=7)) == [(80,)]
    assert fetch_rows(session, "SELECT v, count(1) AS total FROM t WHERE p = 3") == [(30, 2)]
    assert fetch_rows(session, "SELECT v, count(*) FROM t WHERE p IN ()") == [(None, 0)]


@pytest.mark.usefixtures("table")
def test_order_by_across_partitions(session):
    insert_rows(session, [(1, 1), (1, 4), (1, 5), (1, 6), (1, 0), (2, 2), (2, 7), (3, 9)])
    select = session.prepare("SELECT p, c FROM t WHERE p IN ? ORDER BY c DESC LIMIT ?")
    select.fetch_size = None
    assert fetch_rows(session, select, ([1, 2], 3)) == [(2, 7), (1, 6), (1, 5)]
    assert [row.c for row in session.execute(select, ([2, 1, 2], UNSET_VALUE))] == [7, 6, 5, 4, 2, 1, 0]


@pytest.mark.usefixtures("table")
def test_batches(session):
    session.execute("CREATE TABLE u (p int PRIMARY KEY)")
    insert = session.prepare("INSERT INTO t (p, c, v) VALUES (?, ?, ?)")
    unlogged = BatchStatement(BatchType.UNLOGGED)
    for index in range(600):
        unlogged.add(insert, (index % 300, index, index))
    session.execute(unlogged.add("INSERT INTO u (p) VALUES (%s)", [5]))
    assert sorted(fetch_rows(session, "SELECT c, p, v FROM t")) == [(c, c % 300, c) for c in range(600)]
    assert len(set(fetch_rows(session, "SELECT writetime(v) FROM t"))) == 1
    assert fetch_rows(session, "SELECT p FROM u") == [(5,)]

    # The statements share a timestamp, so the deletion wins over the later insertion.
    logged = BatchStatement().add("DELETE FROM t WHERE p = 1 AND c <= 1").add(insert, (1, 1, 8))
    session.execute(logged.add(insert, (1, 2, 9)))
    assert fetch_rows(session, "SELECT c, v FROM t WHERE p = 1") == [(2, 9), (301, 301)]

    text_batch = session.prepare(
        "BEGIN UNLOGGED BATCH USING TIMESTAMP ? INSERT INTO t (p, c, v) VALUES (-1, 0, ?); "
        "UPDATE t SET v = ? WHERE p = -2 AND c = 0; APPLY BATCH"
    )
    session.execute(text_batch, (42, 1, 2))
    assert fetch_rows(session, "SELECT v, writetime(v) FROM t WHERE p IN (-1, -2)") == [(2, 42), (1, 42)]


@pytest.mark.usefixtures("table")
def test_large_values_give_full_pages(session):
    insert = session.prepare("INSERT INTO t (p, c, w) VALUES (1, ?, ?)")
    expected = [(c, chr(ord("a") + c) * 600_000) for c in range(6)]
    execute_concurrent_with_args(session, insert, expected)
    result = session.execute(SimpleStatement("SELECT c, w FROM t WHERE p = 1", fetch_size=4))
    assert len(result.current_rows) == 4
    assert list(result) == expected


def generate_clustering_condition(generator):
    """Returns CQL conditions on the columns (a, b), and the same as a predicate."""
    conditions, predicates = [], []
    for index, column in enumerate("ab"):
        kind = generator.choice(["none", "equal", "in", "slice"])
        if kind in ("equal", "in"):
            values = [generator.randrange(6) for _ in range(1 if kind == "equal" else generator.randrange(4))]
            operand = f"= {values[0]}" if kind == "equal" else f"IN ({', '.join(map(str, values))})"
            conditions.append(f"{column} {operand}")
            predicates.append((index, set(values).__contains__))
            continue
        if kind == "slice":
            lower, upper = generator.randrange(-1, 4), generator.randrange(2, 7)
            lower_bound = generator.choice([(f"> {lower}", lower.__lt__), (f">= {lower}", lower.__le__)])
            upper_bound = generator.choice([(f"< {upper}", upper.__gt__), (f"<= {upper}", upper.__ge__)])
            for text, predicate in generator.sample([lower_bound, upper_bound], generator.randint(1, 2)):
                conditions.append(f"{column} {text}")
                predicates.append((index, predicate))
        break
    text = "".join(f" AND {condition}" for condition in conditions)
    return text, lambda key: all(predicate(key[index]) for index, predicate in predicates)


@pytest.mark.parametrize("directions", [("ASC", "ASC"), ("DESC", "ASC"), ("ASC", "DESC"), ("DESC", "DESC")])
def test_random_statements_match_a_model(cluster, session, directions):
    session.execute(
        "CREATE TABLE t (p int, a int, b int, v int, PRIMARY KEY (p, a, b)) "
        f"WITH CLUSTERING ORDER BY (a {directions[0]}, b {directions[1]})"
    )
    generator = random.Random("".join(directions))
    insert = session.prepare("INSERT INTO t (p, a, b, v) VALUES (?, ?, ?, ?)")
    signs = [1 if direction == "ASC" else -1 for direction in directions]
    hosts = session.cluster.metadata.all_hosts()
    assert len(hosts) == len(cluster.get_nodes())
    model = {p: {} for p in range(5)}
    compared_row_count = 0
    for _ in range(250):
        p = generator.randrange(5)
        keys = {(generator.randrange(6), generator.randrange(6)) for _ in range(6)}
        rows = {key: generator.randrange(3) for key in sorted(keys)}
        execute_concurrent_with_args(session, insert, [(p, *key, value) for key, value in rows.items()])
        model[p].update(rows)
        condition, is_selected = generate_clustering_condition(generator)
        if generator.random() < 0.3:
            session.execute(f"DELETE FROM t WHERE p = {p}{condition}")
            model[p] = {key: value for key, value in model[p].items() if not is_selected(key)}

        condition, is_selected = generate_clustering_condition(generator)
        other = generator.randrange(5)
        reversed_order = f" ORDER BY a {'DESC' if signs[0] == 1 else 'ASC'}"
        partition_condition, partitions, order = generator.choice(
            [
                (f"p = {p}", [p], ""),
                (f"p = {p}", [p], reversed_order),
                (f"p IN ({p}, {other})", sorted({p, other}), ""),
                (f"token(p) >= {-(2**63)}", sorted(model, key=compute_token), ""),
            ]
        )
        min_value, limit = generator.choice([0, 0, 1, 2]), generator.choice([1, 3, 10, 1000])
        condition += f" AND v >= {min_value}" if min_value else ""
        expected = [
            (partition, *key, model[partition][key])
            for partition in partitions
            for key in sorted(
                model[partition], key=lambda key: (signs[0] * key[0], signs[1] * key[1]), reverse=bool(order)
            )
            if is_selected(key) and model[partition][key] >= min_value
        ][:limit]
        statement = SimpleStatement(
            f"SELECT * FROM t WHERE {partition_condition}{condition}{order} LIMIT {limit} ALLOW FILTERING",
            fetch_size=generator.choice([1, 2, 7, 5000]),
        )
        actual, paging_state = [], None
        while True:  # Each page comes from a random node.
            page = session.execute(statement, paging_state=paging_state, host=generator.choice(hosts))
            assert len(page.current_rows) <= statement.fetch_size
            actual += page.current_rows
            if not (paging_state := page.paging_state):
                break
        assert actual == expected, statement.query_string
        compared_row_count += len(expected)
    assert compared_row_count > 500
