"""The commands and metrics that name the cause of slowness; see docs/guide/monitoring.md."""

import math
import re
import struct
import subprocess

import pytest
from cassandra import ConsistencyLevel
from cassandra.concurrent import execute_concurrent_with_args

from tests.integration.admin_http import MARKUP, list_samples, send_request, sum_metric
from tests.integration.cql_frames import READY, STARTUP, connect_raw_client, encode_frame, encode_string
from tests.integration.slowness import VALUE_BYTES, EventTable, execute_slowly, slow_down_node
from tools.support.local_cluster import pause_processes, wait_until


def get_text_output(cluster, *arguments):
    return subprocess.check_output([cluster.binary, *arguments, "--directory", cluster.directory], text=True)


def test_top_names_the_hot_partition_and_the_slow_node(start_cluster, connect):
    cluster = start_cluster()
    nodes = cluster.get_nodes()
    session = connect(cluster)
    table = EventTable(session)
    with table.write_skewed_load("hot"):
        wait_until(
            lambda: sum_metric(nodes, "replica_duration_seconds_count", operation="write") > 9000,
            "the replicas sample their writes",
        )
        top = cluster.run("top", "store.events")
        assert re.search(r'store\.events +"hot", 7 +node\d', get_text_output(cluster, "top"))
        assert sum_metric(nodes, "hottest_partition_requests_per_second", table="store.events") > 0
        for name in "tablet_requests_per_second", "tablet_p99_seconds", "table_p99_seconds":
            assert sum_metric(nodes, name, table="store.events", operation="write") > 0
    hottest, second, *_ = top["partitions"]
    client_rate = top["tables"][0]["writes_per_second"] / 3
    assert hottest["key"] == '"hot", 7'
    assert client_rate / 6 < hottest["writes_per_second"] < client_rate * 2 / 3
    assert second["writes_per_second"] < client_rate / 10
    token = session.execute(
        "SELECT token(device, day) FROM store.events WHERE device = 'hot' AND day = 7"
    ).one()[0]
    assert top["tablets"][0]["range"] == f"2-{(token + 2**63) >> 62}"
    assert [node["node"] for node in cluster.run("top", "--node", "node2", "--by-latency")["nodes"]] == [
        "node2"
    ]

    select = session.prepare("SELECT * FROM store.events WHERE device = ? AND day = ?")
    select.consistency_level = ConsistencyLevel.ALL

    def has_slow_select():
        execute_concurrent_with_args(session, select, [("hot", 7)] * 50, 1, raise_on_first_error=False)
        queries = cluster.run("slow-queries", "--limit", 100)["queries"]
        return any(
            (query["statement"], query["partition_key"]) == (select.query_string, '"hot", 7')
            for query in queries
        )

    def list_slow_nodes():
        return [node["node"] for node in cluster.run("top")["nodes"] if node["is_slow"]]

    with slow_down_node(nodes[2]):
        wait_until(has_slow_select, "the read that waits for node3 is listed")
        with table.write_skewed_load("hot"):
            wait_until(lambda: list_slow_nodes() == ["node3"], "only node3 counts as slow")
            assert sum_metric(nodes[:2], "replica_response_seconds", replica_node="node3") > 0
    assert sum_metric(nodes, "slow_queries_total") > 0


def test_large_partitions_are_found_in_small_and_large_files(start_cluster, connect):
    cluster = start_cluster(shard_count=1, disk_capacity="4GiB")
    session = connect(cluster)
    table = EventTable(session)
    table.write_rows(map(str, range(4000)), [0])
    for start in 0, 1500:
        table.write_rows(["large"], range(start, start + 1500))
        table.write_rows(["medium"], range(start, start + 700))
        cluster.run("flush")
    expected = {'"large", 7': 3000 * VALUE_BYTES, '"medium", 7': 1400 * VALUE_BYTES}
    for command in "flush", "compact":
        cluster.run(command)
        sizes = {row["key"]: row["size_bytes"] for row in cluster.run("large-partitions")["partitions"]}
        assert sizes == pytest.approx(expected, rel=0.05)
    assert re.search(r'"large", 7 +11\.\d MiB', get_text_output(cluster, "large-partitions", "store"))
    assert sum_metric(cluster.get_nodes()[:1], "largest_partition_bytes") == pytest.approx(
        3000 * VALUE_BYTES, rel=0.05
    )
    session.execute("DELETE FROM store.events WHERE device = 'large' AND day = 7")
    for command in "flush", "compact":
        cluster.run(command)
    assert [row["key"] for row in cluster.run("large-partitions")["partitions"]] == ['"medium", 7']


def test_slow_query_has_its_role_but_no_password(start_cluster, connect):
    cluster = start_cluster(node_count=1, is_secure=True)
    execute_slowly(cluster, connect(cluster), "CREATE ROLE reader WITH PASSWORD = 'hidden-value'")
    query = cluster.run("slow-queries", "--last", "10m")["queries"][0]
    assert (query["statement"], query["role"]) == ("CREATE ROLE reader WITH PASSWORD ...", "admin")
    assert query["statement"] in get_text_output(cluster, "slow-queries")
    log = cluster.get_nodes()[0].log_file.read_text()
    assert re.search(r"slow query of \d+ ms from 127\S+: CREATE ROLE", log) and "hidden-value" not in log
    assert "admin" in [client["role"] for client in cluster.run("clients")["clients"]]


def test_clients_are_listed_with_any_name(cluster, session):
    def list_clients(key, text):
        return [client for client in cluster.run("clients")["clients"] if text in client[key]]

    for _ in range(100):
        session.execute("SELECT key FROM system.local")
    client = list_clients("driver", "Python Driver")[0]
    assert client["connection_count"] >= 3 and client["request_count"] >= 100
    assert client["requests_per_second"] > 0

    node = cluster.get_nodes()[0]
    driver_name = b"\xff\x1b[2J" + "é".encode() * 100
    options = [b"CQL_VERSION", b"3.0.0", b"DRIVER_NAME", driver_name, b"APPLICATION_NAME", MARKUP.encode()]
    with connect_raw_client(node, is_started=False) as raw_client:
        raw_client.exchange_frame(
            encode_frame(STARTUP, struct.pack(">H", 3) + b"".join(map(encode_string, options))), READY
        )
        assert [client["connection_count"] for client in list_clients("application", MARKUP)] == [1]
        text = get_text_output(cluster, "clients")
        assert "\x1b" not in text and "xff" in text and "\nlevel=error" not in text
        assert any("xff" in sample.labels.get("driver", "") for sample in list_samples(node))
    wait_until(lambda: not list_clients("application", MARKUP), "the client is gone")


def test_backup_and_repair_ages(start_cluster, connect, tmp_path):
    cluster = start_cluster()
    nodes = cluster.get_nodes()[:1]
    EventTable(connect(cluster))
    assert sum_metric(nodes, "backup_age_seconds") == math.inf
    assert sum_metric(nodes, "backup_interval_seconds") == 0
    cluster.run("backup", "schedule", "set", tmp_path, "--every", "1h", "--keep", 1)
    wait_until(lambda: sum_metric(nodes, "backup_age_seconds") < 600, "the backup counts")
    assert sum_metric(nodes, "backup_interval_seconds") == 3600
    wait_until(lambda: sum_metric(nodes, "repair_age_max_seconds") > 5, "the repair age grows")
    age = sum_metric(nodes, "repair_age_max_seconds")
    cluster.run("repair")
    wait_until(lambda: sum_metric(nodes, "repair_age_max_seconds") < age, "the repair counts")
    with pause_processes([member["pid"] for member in cluster.get_etcd_members()]):
        assert sum_metric(nodes, "clock_synchronized") == 1


@pytest.mark.parametrize(
    ("arguments", "expected_status", "message"),
    [
        ({"limit": 0}, 400, "'limit' is 0"),
        ({"node": "other"}, 404, "no node"),
        ({"target": "other"}, 404, "no keyspace"),
    ],
)
def test_top_rejects_wrong_arguments(cluster, arguments, expected_status, message):
    status, body = send_request(cluster.get_nodes()[0], "/v1/top", arguments)
    assert status == expected_status and message in body
