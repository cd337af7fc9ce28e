"""Restrictions, grouping and aggregates through the stock driver. Cassandra 5 gives the same results."""

import itertools
import json
import math
from datetime import datetime
from decimal import Decimal

import pytest
from cassandra import FunctionFailure, InvalidRequest
from cassandra.protocol import SyntaxException
from cassandra.query import SimpleStatement

KEYS = list(itertools.product([1, 2], [0, 1, 2], [0, 1]))
INVALID = [
    "SELECT * FROM t WHERE p = 1 AND (d, c) > (1, 1)",
    "SELECT * FROM t WHERE (p, c) = (1, 1)",
    "SELECT * FROM t WHERE p = 1 AND (c, d) = (1)",
    "SELECT * FROM t WHERE p = 1 AND (c, d) = (1, null)",
    "SELECT * FROM t WHERE p = 1 AND (c, d) > (1, 1) AND d < 1 ALLOW FILTERING",
    "SELECT * FROM t WHERE p = 1 AND (c, d) > (1, 1) AND c > 0",
    "SELECT * FROM t WHERE p = 1 AND (d) > (1) ALLOW FILTERING",
    "SELECT * FROM t WHERE v CONTAINS 1 ALLOW FILTERING",
    "SELECT * FROM t WHERE v[1] = 1 ALLOW FILTERING",
    "SELECT * FROM t WHERE v != 1 ALLOW FILTERING",
    "SELECT * FROM t WHERE v LIKE 1 ALLOW FILTERING",
    "SELECT * FROM t WHERE v IS NOT NULL ALLOW FILTERING",
    "SELECT s FROM t WHERE p = 1 AND c = 1",
    "SELECT DISTINCT s FROM t",
    "SELECT DISTINCT p, c FROM t",
    "SELECT DISTINCT p FROM t WHERE v = 1 ALLOW FILTERING",
    "SELECT DISTINCT p FROM t PER PARTITION LIMIT 1",
    "SELECT DISTINCT p FROM t GROUP BY p, c",
    "SELECT * FROM t PER PARTITION LIMIT 0",
    "SELECT count(*) FROM t PER PARTITION LIMIT 1",
    "SELECT * FROM t GROUP BY c",
    "SELECT * FROM t GROUP BY p, d",
    "SELECT * FROM t GROUP BY p, v",
    "SELECT * FROM t GROUP BY p, max(c)",
    "SELECT max(count(v)) FROM t",
    "SELECT max(c, d) FROM t",
    "SELECT count(*) FROM t WHERE p IN (1, 2) ORDER BY c",
    "UPDATE t SET v = 1 WHERE p = 1 AND (c, d) > (1, 1)",
]
SYNTAX = [
    "SELECT * FROM t WHERE p = 1 AND c BETWEEN 1 AND 2",
    "SELECT * FROM t WHERE p NOT IN (1)",
    "SELECT * FROM t WHERE p = 1 OR p = 2",
    "SELECT * FROM t WHERE token(p) IN (1)",
    "SELECT * FROM t WHERE p = 1 AND (c, d) > 1",
    "SELECT * FROM t WHERE p = 1 AND (c, d) IN (1, 2)",
    "SELECT * FROM t WHERE 1 = p",
    "SELECT * FROM t LIMIT 'x'",
]


def select_rows(session, text):
    """Also checks that the page size does not change the result."""
    results = [
        [tuple(row) for row in session.execute(SimpleStatement(text, fetch_size=size))]
        for size in (None, 1, 2, 5)
    ]
    assert all(result == results[0] for result in results), text
    return results[0]


@pytest.fixture
def table(session, keyspace):
    """Partitions 1 and 2 have the rows of KEYS; partition 3 has only a static cell."""
    session.execute(
        "CREATE TABLE t (p int, c int, d int, s int STATIC, v int, PRIMARY KEY (p, c, d))"
        " WITH CLUSTERING ORDER BY (c DESC, d ASC)"
    )
    for p, c, d in KEYS:
        session.execute("INSERT INTO t (p, c, d, s, v) VALUES (%s, %s, %s, %s, %s)", (p, c, d, p, 10 * c + d))
    session.execute("INSERT INTO t (p, s) VALUES (3, 3)")


@pytest.mark.usefixtures("table")
def test_rejected_statements(session):
    for error_class, texts in ((InvalidRequest, INVALID), (SyntaxException, SYNTAX)):
        for text in texts:
            with pytest.raises(error_class):
                session.execute(text)
                pytest.fail(f"accepted: {text}")


@pytest.mark.usefixtures("table")
def test_multi_column_relations(session):
    cases = [
        ("(c, d) > ?", [(1, 0)], ["(c,d)"], [20, 21, 11]),
        ("(c, d) >= (?, ?) AND (c < ?)", [0, 1, 2], ["c", "d", "c"], [10, 11, 1]),
        ("(c, d) = ?", [(1, 1)], ["(c,d)"], [11]),
        ("(c, d) IN ?", [[(0, 1), (2, 0), (0, 1)]], ["in(c,d)"], [20, 1]),
        ("(c, d) IN (?, ?) ORDER BY c ASC", [(2, 0), (0, 1)], ["(c,d)", "(c,d)"], [1, 20]),
        ("c IN (0, 2) AND (d) > (?)", [0], ["d"], [21, 1]),
        ("(c, d) IN ()", [], [], []),
    ]
    for relation, values, names, expected in cases:
        statement = session.prepare(f"SELECT v FROM t WHERE p = 1 AND {relation}")
        assert [column.name for column in statement.column_metadata] == names
        assert [row.v for row in session.execute(statement, values)] == expected, relation
    session.execute("DELETE FROM t WHERE p = 1 AND (c, d) > (0, 0) AND (c, d) <= (2, 0)")
    assert select_rows(session, "SELECT v FROM t WHERE p = 1") == [(21,), (0,)]


@pytest.mark.usefixtures("table")
def test_distinct_partition_limits_and_groups(session):
    cases = [
        ("SELECT DISTINCT p, s FROM t", [(1, 1), (2, 2), (3, 3)]),
        ("SELECT DISTINCT p FROM t WHERE s > 1 ALLOW FILTERING", [(2,), (3,)]),
        ("SELECT DISTINCT count(p) FROM t", [(3,)]),
        ("SELECT v FROM t PER PARTITION LIMIT 3", [(20,), (21,), (10,), (20,), (21,), (10,), (None,)]),
        (
            "SELECT p, count(*), count(v), max(v) FROM t GROUP BY p",
            [(1, 6, 6, 21), (2, 6, 6, 21), (3, 1, 0, None)],
        ),
        ("SELECT sum(v) FROM t GROUP BY p, c PER PARTITION LIMIT 2 LIMIT 3", [(41,), (21,), (41,)]),
        ("SELECT c, d FROM t WHERE p = 2 GROUP BY c ORDER BY c ASC", [(0, 1), (1, 1), (2, 1)]),
        ("SELECT count(*), min(c), sum(v), avg(v), p FROM t WHERE p = 9", [(0, None, 0, 0, None)]),
        ("SELECT count(*) FROM t WHERE p = 9 GROUP BY p", []),
    ]
    for text, expected in cases:
        assert select_rows(session, text) == expected, text


@pytest.mark.usefixtures("table")
def test_json(session):
    result = session.execute('SELECT JSON p, v AS "Value", s FROM t WHERE p = 3')
    assert result.column_names == ["[json]"]
    assert result.one()[0] == '{"p": 3, "\\"Value\\"": null, "s": 3}'
    rows = select_rows(session, "SELECT JSON count(*), max(v) FROM t WHERE p = 1 GROUP BY c LIMIT 1")
    assert [json.loads(text) for (text,) in rows] == [{"count": 2, "system.max(v)": 21}]


@pytest.mark.usefixtures("keyspace")
def test_overflow_and_rounding_of_sums(session):
    cases = [
        ("tinyint", [127, 127, 1], -1, 85),
        ("int", [-7, 0], -7, -3),
        ("bigint", [2**63 - 1, 2**63 - 3], -4, 2**63 - 2),
        ("varint", [-(10**30), -1], -(10**30) - 1, -(10**30) // 2),
        ("decimal", [Decimal(1), Decimal(2), Decimal("2.55")], Decimal("5.55"), Decimal("1.85")),
        ("decimal", [Decimal(1), Decimal(2)], Decimal(3), Decimal("1.5")),
        ("decimal", [Decimal(1), Decimal(1), Decimal(0)], Decimal(2), Decimal("0." + "6" * 31 + "7")),
        ("double", [0.1] * 10, 1.0, 0.1),
        ("double", [1.5e308, 1.5e308], math.inf, 1.5e308),
        ("float", [math.inf, 1.0], math.inf, math.inf),
    ]
    columns = ", ".join(f"v{index} {case[0]}" for index, case in enumerate(cases))
    session.execute(f"CREATE TABLE n (p int, c int, {columns}, PRIMARY KEY (p, c))")
    for index, (_, values, total, average) in enumerate(cases):
        insert = session.prepare(f"INSERT INTO n (p, c, v{index}) VALUES (0, ?, ?)")
        for row in enumerate(values):
            session.execute(insert, row)
        assert select_rows(session, f"SELECT sum(v{index}), avg(v{index}) FROM n") == [(total, average)]


@pytest.mark.usefixtures("keyspace")
def test_groups_by_time_and_functions_of_aggregates(session):
    session.execute("CREATE TABLE r (p int, time timestamp, v int, PRIMARY KEY (p, time))")
    for minute in range(0, 25, 4):
        session.execute("INSERT INTO r (p, time, v) VALUES (1, %s, %s)", (minute * 60_000, minute))
    rows = select_rows(
        session,
        "SELECT floor(time, 10m), max(v) - min(v), avg(CAST(v AS double)) FROM r"
        " GROUP BY p, floor(time, 10m)",
    )
    assert rows == [
        (datetime(1970, 1, 1, 0, 10 * index), *row) for index, row in enumerate([(8, 4), (4, 14), (4, 22)])
    ]
    with pytest.raises(InvalidRequest):
        session.execute("SELECT * FROM r GROUP BY p, blob_as_int(timestamp_as_blob(time))")


@pytest.mark.usefixtures("keyspace")
def test_in_keeps_the_first_of_equal_partition_keys(session):
    session.execute("CREATE TABLE e (p decimal PRIMARY KEY, v int)")
    session.execute("UPDATE e SET v = 1 WHERE p IN (1.00, 2.0, 1.0, 2.00)")
    assert sorted(str(row.p) for row in session.execute("SELECT p FROM e")) == ["1.00", "2.0"]


@pytest.mark.usefixtures("keyspace")
def test_collection_filters(session):
    session.execute(
        "CREATE TABLE k (p int, c frozen<set<int>>, l list<int>, m map<int, text>, PRIMARY KEY (p, c))"
    )
    session.execute("INSERT INTO k (p, c, l, m) VALUES (1, {1, 2}, [3, 4], {1: 'a', 2: 'b'})")
    session.execute("INSERT INTO k (p, c, m) VALUES (2, {2}, {1: 'b'})")
    cases = [
        ("c CONTAINS 2", [1, 2]),
        ("c = {2}", [2]),
        ("l CONTAINS 3 AND l CONTAINS 4", [1]),
        ("m CONTAINS 'b' AND m CONTAINS KEY 2", [1]),
        ("m[1] = 'b'", [2]),
        ("m[2] = 'a'", []),
    ]
    for relation, expected in cases:
        assert [
            p for (p,) in select_rows(session, f"SELECT p FROM k WHERE {relation} ALLOW FILTERING")
        ] == expected
    for relation in ("l = [3, 4]", "l[0] = 3", "l CONTAINS KEY 0", "l CONTAINS null", "m[1] > 'a'"):
        with pytest.raises(InvalidRequest):
            session.execute(f"SELECT p FROM k WHERE {relation} ALLOW FILTERING")


@pytest.mark.usefixtures("keyspace")
def test_equal_decimals_are_one_group(session):
    session.execute("CREATE TABLE d (k int, c decimal, n int, PRIMARY KEY (k, c, n))")
    for index, text in enumerate(["1.50", "1.5", "1.51"]):
        session.execute(f"INSERT INTO d (k, c, n) VALUES (0, {text}, {index})")
    rows = session.execute("SELECT c, count(*) FROM d GROUP BY k, c")
    assert [(str(value), row_count) for value, row_count in rows] == [("1.50", 2), ("1.51", 1)]


@pytest.mark.usefixtures("keyspace")
def test_constant_selector_fails_without_a_row(session):
    session.execute("CREATE TABLE e (k int PRIMARY KEY)")
    assert list(session.execute("SELECT k / 0 FROM e")) == []
    for selector in ("(int) 1 / 0", "k + (int) 1 / 0", "sum((int) 1 / 0)"):
        with pytest.raises(FunctionFailure):
            session.execute(f"SELECT {selector} FROM e")
