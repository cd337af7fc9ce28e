"""Collections, tuples and user-defined types through the stock driver. Cassandra 5 gives the same results."""

import random
from decimal import Decimal

import pytest
from cassandra import ConsistencyLevel, InvalidRequest
from cassandra.query import UNSET_VALUE, BatchStatement, SimpleStatement

pytestmark = pytest.mark.usefixtures("keyspace")


def create_table(session):
    session.execute("CREATE TYPE point (x int, y int)")
    session.execute(
        "CREATE TABLE t (k int, c int, l list<int>, s set<int>, m map<int, text>, u point, "
        "sl list<int> STATIC, PRIMARY KEY (k, c))"
    )


def read_row(session, columns, key=0):
    return tuple(session.execute(f"SELECT {columns} FROM t WHERE k = {key} AND c = 0").one())


class RowModel:
    """The expected values of l, s, m and u."""

    def __init__(self):
        self.items, self.members, self.entries, self.fields = [], set(), {}, [None, None]

    def get_row(self):
        fields = tuple(self.fields) if self.fields != [None, None] else None
        return (self.items or None, self.members or None, self.entries or None, fields)

    def apply_random_update(self, generator):
        """Returns the assignment that makes the same change."""
        values = [generator.randrange(-4, 4) for _ in range(generator.randint(1, 3))]
        as_set = "{" + ", ".join(map(str, values)) + "}"
        as_map = {value: str(generator.random()) for value in values}
        choices = [
            ("items", values, f"l = {values}"),
            ("items", self.items + values, f"l = l + {values}"),
            ("items", values + self.items, f"l = {values} + l"),
            ("items", [item for item in self.items if item not in values], f"l -= {values}"),
            ("members", set(values), f"s = {as_set}"),
            ("members", self.members | set(values), f"s += {as_set}"),
            ("members", self.members - set(values), f"s = s - {as_set}"),
            ("entries", {}, "m = null"),
            ("entries", self.entries | as_map, f"m = m + {as_map}"),
            ("entries", self.entries | {values[0]: "v"}, f"m[{values[0]}] = 'v'"),
            ("entries", {k: v for k, v in self.entries.items() if k not in values}, f"m = m - {as_set}"),
            ("fields", [None, values[0]], f"u = {{y: {values[0]}}}"),
            ("fields", [values[0], self.fields[1]], f"u.x = {values[0]}"),
            ("fields", [self.fields[0], None], "u.y = null"),
        ]
        if self.items:
            index = generator.randrange(len(self.items))
            before, after = self.items[:index], self.items[index + 1 :]
            choices.append(("items", [*before, 9, *after], f"l[{index}] = 9"))
            choices.append(("items", before + after, f"l[{index}] = null"))
        attribute, value, assignment = generator.choice(choices)
        setattr(self, attribute, value)
        return assignment


def test_random_updates_match_a_model_across_flushes_and_compactions(cluster, session):
    create_table(session)
    generator = random.Random(7)
    model = RowModel()
    for step in range(1, 401):
        assignment = model.apply_random_update(generator)
        session.execute(f"UPDATE t SET {assignment} WHERE k = 0 AND c = 0")
        if step % 40 == 0:
            cluster.run("compact" if step % 120 == 0 else "flush")
        row = session.execute("SELECT l, s, m, u FROM t WHERE k = 0 AND c = 0").one() or (None,) * 4
        assert tuple(row) == model.get_row(), f"step {step}: {assignment}"


def test_read_repair_carries_collection_tombstones(start_cluster, connect):
    cluster = start_cluster(node_count=3, disk_capacity="1GiB")
    session = connect(cluster)
    session.execute(
        "CREATE KEYSPACE r WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}"
    )
    session.set_keyspace("r")
    create_table(session)
    insert = "INSERT INTO t (k, c, l, s, m) VALUES (0, 0, [1, 2], {1, 2}, {1: 'a', 2: 'b'})"
    session.execute(SimpleStatement(insert, consistency_level=ConsistencyLevel.ALL))
    stale, current, _ = (node.name for node in cluster.get_nodes())
    cluster.kill_nodes(stale)
    session.execute("UPDATE t SET l = [3], s = s - {1}, m = {} WHERE k = 0 AND c = 0")
    cluster.restart_nodes(stale)
    cluster.kill_nodes(current)
    session = connect(cluster)
    session.set_keyspace("r")
    assert read_row(session, "l, s, m") == ([3], {2}, None)


def test_assignment_tombstone_is_older_than_its_elements(session):
    create_table(session)
    for value in (1, 2):
        session.execute(f"UPDATE t USING TIMESTAMP 10 SET s = {{{value}}} WHERE k = 0 AND c = 0")
    session.execute("INSERT INTO t (k, c, s) VALUES (0, 0, null) USING TIMESTAMP 10")
    assert read_row(session, "s, writetime(s), writetime(s[2]), ttl(s[2])") == ({1, 2}, [10, 10], 10, None)
    session.execute("DELETE s FROM t USING TIMESTAMP 10 WHERE k = 0 AND c = 0")
    assert read_row(session, "s, maxwritetime(s)") == (None, None)


def test_list_edits_read_each_row_and_the_static_row(session):
    create_table(session)
    for key in (0, 1):
        session.execute(f"UPDATE t SET l = [{key}, 5, 6], sl = [7, {key}] WHERE k = {key} AND c = 0")
    session.execute("UPDATE t SET l = l - [0, 6], sl[0] = 8 WHERE k IN (0, 1) AND c IN (0, 1)")
    session.execute("DELETE sl[1] FROM t WHERE k = 1")
    assert [read_row(session, "l, sl", key) for key in (0, 1)] == [([5], [8, 0]), ([1, 5], [8])]
    batch = BatchStatement()
    batch.add("UPDATE t SET l = l + [2] WHERE k = 0 AND c = 0")
    batch.add("UPDATE t SET l[1] = 3 WHERE k = 0 AND c = 0")
    with pytest.raises(InvalidRequest, match="index 1"):
        session.execute(batch)
    assert read_row(session, "l") == ([5],)


def test_list_edit_sees_the_earlier_operations_of_its_statement(session):
    create_table(session)
    session.execute(
        "UPDATE t SET l = [1, 2, 3] + l, l[0] = null, l[0] = 5, l -= [3], l += [3] WHERE k = 0 AND c = 0"
    )
    assert read_row(session, "l") == ([5, 3],)


def test_write_to_a_list_position_is_idempotent(session):
    create_table(session)
    session.execute("UPDATE t SET l = [1] + l, l = l + [5] WHERE k = 0 AND c = 0")
    update = session.prepare("UPDATE t SET l[list_position(?)] = ? WHERE k = 0 AND c = 0")
    for position, value in [(b"\xff" * 64, 4), (b"\x00", 2), (b"\x00\x01", 3)] * 2:
        session.execute(update, [position, value])
    assert read_row(session, "l") == ([1, 2, 3, 4, 5],)
    session.execute("DELETE l[list_position(0x0001)], l[1] FROM t WHERE k = 0 AND c = 0")
    assert read_row(session, "l") == ([1, 4, 5],)
    for position in (None, b"", b"\x00" * 65):
        with pytest.raises(InvalidRequest, match="column l"):
            session.execute(update, [position, 1])
    with pytest.raises(InvalidRequest, match="takes 1 argument"):
        session.execute("UPDATE t SET l[list_position()] = 1 WHERE k = 0 AND c = 0")


def test_empty_in_list_writes_no_static_cells(session):
    create_table(session)
    session.execute("UPDATE t SET sl = [1], l = [1] WHERE k = 0 AND c IN ()")
    assert not session.execute("SELECT * FROM t").one()


def test_unset_values(session):
    create_table(session)
    update = session.prepare("UPDATE t SET l = ?, s = s + ?, m[?] = ?, u.x = ? WHERE k = 0 AND c = 0")
    session.execute(update, [[1], {2}, 3, "a", 4])
    session.execute(update, [UNSET_VALUE, UNSET_VALUE, 3, UNSET_VALUE, UNSET_VALUE])
    assert read_row(session, "l, s, m, u") == ([1], {2}, {3: "a"}, (4, None))
    for key in (None, UNSET_VALUE):
        with pytest.raises(InvalidRequest):
            session.execute(update, [None, None, key, "a", None])


def test_frozen_keys_are_normalized(session):
    session.execute(
        "CREATE TABLE f (k frozen<set<int>>, c frozen<map<int, frozen<set<int>>>>, v frozen<list<int>>, "
        "PRIMARY KEY (k, c))"
    )
    # The driver serializes a list in its own order, duplicates included.
    insert = session.prepare("INSERT INTO f (k, c, v) VALUES (?, ?, ?)")
    session.execute(insert, [[3, -1, 3], {2: [2, 1], -2: []}, []])
    row = session.execute(
        "SELECT toJson(k), toJson(c), v FROM f WHERE k = {-1, 3} AND c = {-2: {}, 2: {1, 2}}"
    )
    assert tuple(row.one()) == ("[-1, 3]", '{"-2": [], "2": [1, 2]}', [])


def test_decimal_keys_keep_their_scale(session):
    session.execute("CREATE TABLE d (k int PRIMARY KEY, m map<decimal, int>)")
    session.execute("UPDATE d SET m = {1.0: 1} WHERE k = 0")
    session.execute("UPDATE d SET m[1.00] = 2 WHERE k = 0")
    ((key, value),) = session.execute("SELECT m FROM d").one().m.items()
    assert (key.as_tuple(), value) == (Decimal("1.00").as_tuple(), 2)


def test_decimal_clustering_values_keep_their_scale(session, cluster, keyspace):
    session.execute(
        "CREATE TABLE d (k int, c decimal, t tuple<decimal>, v int, l list<int>, PRIMARY KEY (k, c, t))"
    )
    for statement, expected_rows in [
        ("INSERT INTO d (k, c, t, v) VALUES (0, 1.50, (1E+3), 1) USING TIMESTAMP 1", [("1.50", "1E+3", 1)]),
        (
            "UPDATE d USING TIMESTAMP 4 SET l = [1] WHERE k = 0 AND c = 1.5 AND t = (1000)",
            [("1.5", "1000", 1)],
        ),
        ("DELETE FROM d USING TIMESTAMP 2 WHERE k = 0 AND c = 1.5000", [("1.5", "1000", None)]),
        ("UPDATE d SET l[0] = 2 WHERE k = 0 AND c = 1.500 AND t = (1000.0)", [("1.500", "1000.0", None)]),
        ("DELETE l FROM d WHERE k = 0 AND c = 1.50 AND t = (1000)", []),
    ]:
        session.execute(statement)
        for command in ("flush", "compact"):
            rows = session.execute("SELECT c, t, v FROM d")
            assert [(str(row.c), str(row.t[0]), row.v) for row in rows] == expected_rows, statement
            cluster.run(command, f"{keyspace}.d")


def test_values_written_before_a_type_gains_a_field(session):
    session.execute("CREATE TYPE p (x int)")
    session.execute(
        "CREATE TABLE a (k int, c frozen<p>, u p, f frozen<p>, s set<frozen<p>>, PRIMARY KEY (k, c))"
    )
    session.execute("INSERT INTO a (k, c, u, f, s) VALUES (0, {x: 1}, {x: 2}, {x: 3}, {{x: 4}, {x: 5}})")
    session.execute("ALTER TYPE p ADD y text")
    session.execute("UPDATE a SET u.y = 'b', s = s - {{x: 4}} WHERE k = 0 AND c = {x: 1}")
    rows = session.execute("SELECT c, u, f.y, toJson(s) FROM a")
    assert [tuple(row) for row in rows] == [((1, None), (2, "b"), None, '[{"x": 5, "y": null}]')]


def test_tuples_and_vectors(session):
    session.execute(
        "CREATE TABLE v (k tuple<int, text>, c vector<int, 2>, e vector<float, 3>, PRIMARY KEY (k, c))"
    )
    insert = session.prepare("INSERT INTO v (k, c, e) VALUES ((?, 'a'), ?, [1, 2.5, -1])")
    for clustering in ([1, 0], [-1, 5]):
        session.execute(insert, [1, clustering])
    rows = session.execute("SELECT c, e FROM v WHERE k = (1, 'a')")
    assert [tuple(row) for row in rows] == [([-1, 5], [1, 2.5, -1]), ([1, 0], [1, 2.5, -1])]


def test_insert_json_defaults(session):
    create_table(session)
    session.execute(session.prepare("INSERT INTO t JSON ?"), ['{"k": 0, "c": 0, "l": [1], "u": {"y": 2}}'])
    session.execute("""INSERT INTO t JSON '{"k": 0, "c": 0, "s": [3], "u": null}' DEFAULT UNSET""")
    assert read_row(session, "l, s, u") == ([1], {3}, None)
    session.execute("""INSERT INTO t JSON '{"k": 0, "c": 0, "m": {"1": "a"}}'""")
    assert read_row(session, "l, s, m") == (None, None, {1: "a"})
