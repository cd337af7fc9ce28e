"""One node has a wrong wall clock; see docs/reference/cluster-time.md."""

import pytest
from cassandra.cluster import NoHostAvailable

from tests.integration.admin_http import get_overview, sum_metric
from tools.support.fake_clock import FakeClock
from tools.support.local_cluster import open_driver_session, wait_until

DAY_SECONDS = 86400


def create_table(session):
    session.execute(
        "CREATE KEYSPACE store WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}"
    )
    session.execute("CREATE TABLE store.rows (key int PRIMARY KEY, value int, items list<int>)")


def wait_for_skew(node, offset_seconds):
    wait_until(
        lambda: (
            sum_metric([node], "clock_synchronized")
            and abs(sum_metric([node], "clock_skew_seconds") - offset_seconds) < 0.1
        ),
        f"{node.name} reports a skew of {offset_seconds} s",
    )


def test_wrong_clock_reorders_and_expires_nothing(start_cluster, connect):
    cluster = start_cluster(shard_count=1)
    clock = FakeClock(cluster, "node1")
    clock.restart_node(2 * DAY_SECONDS)
    session = connect(cluster)
    create_table(session)
    nodes = cluster.get_nodes()
    hosts = sorted(session.cluster.metadata.all_hosts())
    update = session.prepare("UPDATE store.rows USING TTL 3600 SET value = ? WHERE key = ?")
    for key, offset_seconds in enumerate([2 * DAY_SECONDS, 0.3, -2 * DAY_SECONDS, 0]):
        clock.set_offset(offset_seconds)
        wait_for_skew(nodes[0], offset_seconds)
        times = []
        for value, host in enumerate(hosts * 10):
            session.use_client_timestamp = False
            session.execute(update, [value, key], host=host)
            session.use_client_timestamp = value % 2 == 0
            session.execute(f"UPDATE store.rows SET items = items + [{value}] WHERE key = {key}", host=host)
            query = f"SELECT value, items, ttl(value) AS ttl, now() AS time FROM store.rows WHERE key = {key}"
            row = session.execute(query, host=host).one()
            assert (row.value, row.items) == (value, list(range(value + 1)))
            assert 3500 < row.ttl <= 3600
            times.append(row.time.time)
        assert times == sorted(set(times))
        assert abs(get_overview(nodes[0])["time"] - get_overview(nodes[1])["time"]) < 100
        for command in "flush", "repair", "compact":
            cluster.run(command)
    assert [row.value for row in session.execute("SELECT value FROM store.rows")] == [29] * 4
    session.execute("INSERT INTO store.rows (key) VALUES (9) USING TTL 1")
    wait_until(lambda: not session.execute("SELECT * FROM store.rows WHERE key = 9").one(), "the row expires")


def test_two_clocks_that_disagree_refuse_only_requests_that_need_the_time(start_cluster, connect):
    cluster = start_cluster(shard_count=1)
    with open_driver_session(cluster.get_nodes()) as session:
        create_table(session)
        session.execute("INSERT INTO store.rows (key, value) VALUES (1, 1) USING TTL 3600")
    cluster.kill_nodes()
    FakeClock(cluster, "node1").restart_node(2 * DAY_SECONDS)
    cluster.restart_nodes("node2")
    session = connect(cluster)
    session.execute("INSERT INTO store.rows (key, value) VALUES (2, 2)")
    assert session.execute("SELECT value FROM store.rows WHERE key = 2").one().value == 2
    session.use_client_timestamp = False
    for statement in [
        "SELECT value FROM store.rows WHERE key = 1",
        "INSERT INTO store.rows (key) VALUES (3)",
        "INSERT INTO store.rows (key) VALUES (3) USING TTL 9 AND TIMESTAMP 1",
    ]:
        with pytest.raises(NoHostAvailable, match="does not know the cluster time"):
            session.execute(statement)
    assert sum_metric(cluster.get_nodes()[:2], "clock_synchronized") == 0

    cluster.restart_nodes("node3")
    wait_for_skew(cluster.get_nodes()[0], 2 * DAY_SECONDS)
    assert sorted(row.key for row in session.execute("SELECT key FROM store.rows")) == [1, 2]
