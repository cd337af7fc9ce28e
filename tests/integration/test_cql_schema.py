"""Schema statements, system tables and the metadata that the stock driver builds from them."""

import pytest
from cassandra import AlreadyExists, InvalidRequest
from cassandra.query import SimpleStatement

from tools.support.local_cluster import wait_until


def test_driver_discovers_nodes_and_ring(cluster, session, keyspace):
    metadata = session.cluster.metadata
    assert session.cluster.protocol_version == 4
    assert metadata.partitioner == "org.apache.cassandra.dht.Murmur3Partitioner"
    assert sorted((host.address, host.datacenter, host.release_version) for host in metadata.all_hosts()) == [
        (host, "datacenter1", "5.0.0") for host in sorted(node.host for node in cluster.get_nodes())
    ]
    assert len(set(metadata.token_map.ring)) == len(metadata.token_map.ring)
    assert set(metadata.token_map.token_to_host_owner.values()) == set(metadata.all_hosts())
    assert len(metadata.get_replicas(keyspace, b"key")) == 3
    for host in metadata.all_hosts():
        local = session.execute("SELECT * FROM system.local WHERE key = 'local'", host=host).one()
        peers = list(session.execute("SELECT * FROM system.peers", host=host))
        assert (local.rpc_address, local.host_id) == (host.address, host.host_id)
        assert {(peer.rpc_address, peer.host_id) for peer in peers} == {
            (other.address, other.host_id) for other in metadata.all_hosts() if other != host
        }
        assert {peer.schema_version for peer in peers} == {local.schema_version}


def test_table_metadata_round_trips(session, keyspace):
    session.execute(
        'CREATE TABLE t (b text, "A" int, d timestamp, c uuid, s blob STATIC, v double, '
        'PRIMARY KEY ((b, "A"), d, c)) WITH CLUSTERING ORDER BY (d DESC) '
        "AND compaction = {'class': 'TimeWindowCompactionStrategy', 'compaction_window_unit': 'HOURS', "
        "'compaction_window_size': 6} AND default_time_to_live = 60 AND gc_grace_seconds = 5 "
        "AND comment = 'it''s' AND bloom_filter_fp_chance = 0.1 AND caching = {'keys': 'ALL'} "
        "AND consistency_floor = 'ONE' AND tablets = {'initial_count': 4, 'target_size_bytes': 1000000}"
    )
    table = session.cluster.metadata.keyspaces[keyspace].tables["t"]
    assert [column.name for column in table.partition_key] == ["b", "A"]
    assert [(column.name, column.is_reversed) for column in table.clustering_key] == [
        ("d", True),
        ("c", False),
    ]
    assert {name: (column.cql_type, column.is_static) for name, column in table.columns.items()} == {
        "b": ("text", False),
        "A": ("int", False),
        "d": ("timestamp", False),
        "c": ("uuid", False),
        "s": ("blob", True),
        "v": ("double", False),
    }
    assert table.options["compaction"] == {
        "class": "org.apache.cassandra.db.compaction.TimeWindowCompactionStrategy",
        "compaction_window_size": "6",
        "compaction_window_unit": "HOURS",
        "max_threshold": "32",
        "min_threshold": "4",
    }
    select = (
        "SELECT comment, default_time_to_live, gc_grace_seconds, bloom_filter_fp_chance, caching, "
        "consistency_floor, tablets FROM system_schema.tables WHERE keyspace_name = %s AND table_name = 't'"
    )
    tablets = {"initial_count": "4", "target_size_bytes": "1000000"}
    caching = {"keys": "ALL", "rows_per_partition": "NONE"}
    assert session.execute(select, [keyspace]).one() == ("it's", 60, 5, 0.1, caching, "ONE", tablets)

    session.execute("ALTER TABLE t WITH comment = 'new' AND consistency_floor = 'QUORUM'")
    assert session.execute(select, [keyspace]).one() == (
        "new",
        60,
        5,
        0.1,
        caching,
        "QUORUM",
        tablets,
    )

    definition = session.cluster.metadata.keyspaces[keyspace].tables["t"].export_as_string()
    session.execute("DROP TABLE t")
    assert session.cluster.metadata.keyspaces[keyspace].tables == {}
    session.execute(definition)
    assert session.cluster.metadata.keyspaces[keyspace].tables["t"].export_as_string() == definition


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("'class': 'SimpleStrategy', 'replication_factor': 1", {"replication_factor": "1"}),
        ("'class': 'NetworkTopologyStrategy', 'replication_factor': '2'", {"datacenter1": "2"}),
        (
            "'class': 'org.apache.cassandra.locator.NetworkTopologyStrategy', 'datacenter1': 3",
            {"datacenter1": "3"},
        ),
    ],
)
def test_replication_options(session, keyspace, options, expected):
    session.execute(f"DROP KEYSPACE {keyspace}")
    assert keyspace not in session.cluster.metadata.keyspaces
    session.execute(f"CREATE KEYSPACE {keyspace} WITH replication = {{{options}}} AND durable_writes = true")
    strategy = "NetworkTopologyStrategy" if "datacenter1" in expected else "SimpleStrategy"
    row = session.execute("SELECT * FROM system_schema.keyspaces WHERE keyspace_name = %s", [keyspace]).one()
    assert row == (keyspace, True, {"class": f"org.apache.cassandra.locator.{strategy}", **expected})
    session.execute("CREATE TABLE t (p int PRIMARY KEY)")
    session.execute("INSERT INTO t (p) VALUES (1)")
    assert list(session.execute("SELECT * FROM t")) == [(1,)]


def test_conditional_schema_statements(session, keyspace):
    create_keyspace = f"{keyspace} WITH replication = {{'class': 'SimpleStrategy', 'replication_factor': 1}}"
    session.execute("CREATE TABLE t (p int PRIMARY KEY)")
    for text, table in [(f"KEYSPACE {create_keyspace}", ""), ("TABLE t (q text PRIMARY KEY)", "t")]:
        with pytest.raises(AlreadyExists) as error:
            session.execute(f"CREATE {text}")
        assert (error.value.keyspace, error.value.table) == (keyspace, table)
        session.execute("CREATE {} IF NOT EXISTS {}".format(*text.split(" ", 1)))
    assert session.execute("SELECT * FROM t").column_names == ["p"]
    for text in [
        "DROP KEYSPACE {} missing",
        "DROP TABLE {} missing",
        "ALTER TABLE {} missing WITH comment = ''",
    ]:
        session.execute(text.format("IF EXISTS"))
        with pytest.raises(InvalidRequest, match="missing does not exist"):
            session.execute(text.format(""))


def test_prepared_statements_follow_schema_changes(session, keyspace):
    session.execute("CREATE TABLE t (p int PRIMARY KEY, v int)")
    insert = session.prepare("INSERT INTO t (p, v) VALUES (?, 1)")
    select = session.prepare("SELECT * FROM t WHERE p = ?")
    assert select.routing_key_indexes == [0]
    session.execute("ALTER TABLE t WITH default_time_to_live = 1000")
    session.execute(insert, [1])
    assert session.execute("SELECT ttl(v) FROM t").one()[0] == pytest.approx(970, abs=30)
    session.execute("DROP TABLE t")
    with pytest.raises(InvalidRequest, match=f"{keyspace}.t does not exist"):
        session.execute(insert, [1])
    session.execute("CREATE TABLE t (p int PRIMARY KEY, v int, w text)")
    session.execute(insert, [2])
    assert [list(session.execute(select, [key])) for key in (1, 2)] == [[], [(2, 1, None)]]


def test_system_tables_use_the_normal_select_path(session, keyspace):
    for table in ("a", "b"):
        session.execute(f"CREATE TABLE {table} (p int, c int, v int, PRIMARY KEY (p, c))")
    select = session.prepare(
        "SELECT table_name, column_name FROM system_schema.columns WHERE keyspace_name IN ?"
    )
    select.fetch_size = 4
    assert list(session.execute(select, [[keyspace, "missing"]])) == [(t, c) for t in "ab" for c in "cpv"]
    filtered = SimpleStatement(
        f"SELECT table_name, position FROM system_schema.columns WHERE keyspace_name = '{keyspace}' "
        "AND kind = 'regular' ORDER BY table_name DESC ALLOW FILTERING USING TIMEOUT 2000ms",
        fetch_size=1,
    )
    assert list(session.execute(filtered)) == [("b", -1), ("a", -1)]
    scan = "SELECT keyspace_name, table_name, column_name FROM system_virtual_schema.columns"
    assert list(session.execute(SimpleStatement(scan, fetch_size=2))) == list(session.execute(scan))
    assert set(session.cluster.metadata.keyspaces["system_virtual_schema"].tables) == {
        "keyspaces",
        "tables",
        "columns",
    }


def test_other_drivers_learn_of_schema_changes(cluster, session, keyspace, connect):
    tables = connect(cluster).cluster.metadata.keyspaces[keyspace].tables
    session.execute("CREATE TABLE t (p int PRIMARY KEY)")
    wait_until(lambda: "t" in tables, "the driver has the new table", 30)
    session.execute("DROP TABLE t")
    wait_until(lambda: "t" not in tables, "the driver has removed the table", 30)


def test_driver_learns_of_a_new_node(start_cluster, connect):
    cluster = start_cluster(node_count=1)
    session = connect(cluster)
    cluster.add_nodes(1)
    wait_until(lambda: len(session.get_pool_state()) == 2, "the driver has connected to the new node", 60)
    assert {host.address for host in session.get_pool_state()} == {node.host for node in cluster.get_nodes()}


def test_truncate_empties_the_table_and_keeps_its_definition(session, keyspace):
    session.execute("CREATE TABLE t (p int PRIMARY KEY, v text) WITH comment = 'kept'")
    insert = session.prepare("INSERT INTO t (p, v) VALUES (?, ?) USING TIMESTAMP ?")
    for statement, timestamp in [("TRUNCATE t", 2), (f"TRUNCATE TABLE {keyspace}.t", 1)]:
        for key in range(20):
            session.execute(insert, (key, statement, timestamp))
        assert {row.v for row in session.execute("SELECT v FROM t")} == {statement}
        session.execute(statement)
        assert list(session.execute("SELECT * FROM t")) == []
    assert session.cluster.metadata.keyspaces[keyspace].tables["t"].options["comment"] == "kept"
