"""Metrics, health checks, the overview command and the log format."""

import json
import re
import ssl
import subprocess

import pytest
from cassandra import InvalidRequest
from cassandra.protocol import ConfigurationException
from cassandra.query import BatchStatement

from tests.integration.admin_http import (
    MARKUP,
    create_flushed_table,
    get_overview,
    list_samples,
    rename_node,
    send_request,
    start_stalled_backup,
    sum_metric,
)
from tools.support.local_cluster import REPOSITORY, wait_until

LOG_LINE = re.compile(
    r"time=[-\d]{10}T[:.\d]{12}Z level=\w+ source=[-\w]+ (?:(?P<subject>\w+)=(?P<id>\w+) )?"
    r'message=(?P<message>"(?:[^"\\]|\\.)*")'
)


def parse_logs(cluster):
    lines = [line for node in cluster.get_nodes() for line in node.log_file.read_text().split("\n")[:-1]]
    assert [line for line in lines if not LOG_LINE.fullmatch(line)] == []
    return [LOG_LINE.fullmatch(line) for line in lines]


def test_alerts_panels_and_manual_match_the_metrics(start_cluster, connect):
    cluster = start_cluster(is_secure=True)
    create_flushed_table(cluster, connect(cluster), 100)
    node = cluster.get_nodes()[0]
    token = (cluster.client_secrets / "admin.token").read_text().strip()
    options = {
        "headers": {"Authorization": f"Bearer {token}"},
        "tls_context": ssl.create_default_context(cafile=cluster.client_secrets / "ca.crt"),
    }
    samples = list_samples(node, **options)
    families = set(
        re.findall(r"^# TYPE tabletdb_(\w+)", send_request(node, "/metrics", **options)[1], re.MULTILINE)
    )
    manual = (REPOSITORY / "docs/reference/metrics.md").read_text()
    section = manual.partition("## Metrics")[2].partition("\n## ")[0]
    name_cells = re.findall(r"^\|(.*?)\|", section, re.MULTILINE)
    assert set(re.findall(r"`(\w+)", "".join(name_cells))) == families

    alerts = (REPOSITORY / "monitoring/alerts.yml").read_text()
    assert set(re.findall(r"Tabletdb\w+", manual)) == set(re.findall(r"alert: (\w+)", alerts))
    for text in alerts, (REPOSITORY / "monitoring/grafana.json").read_text().replace('\\"', '"'):
        selectors = re.findall(r"(tabletdb_\w+)(?:\{(.*?)\})?", text)
        assert selectors
        for name, matchers in selectors:
            labels = set(re.findall(r'(\w+)="(.*?)"', matchers))
            assert any(sample.name == name and labels <= sample.labels.items() for sample in samples), name


def test_request_metrics_and_health_checks(start_cluster, connect):
    cluster = start_cluster()
    nodes = cluster.get_nodes()
    session = connect(cluster)
    table = create_flushed_table(cluster, session, 100)
    batch = BatchStatement()
    batch.add("DELETE FROM store.rows WHERE key = 1")
    session.execute(batch)
    for name, labels in ("count", {}), ("bucket", {"le": "+Inf"}):
        assert sum_metric(nodes, f"request_duration_seconds_{name}", operation="write", **labels) == 101
    read_count = sum_metric(nodes, "request_duration_seconds_count", operation="read")
    for key in range(50):
        session.execute(f"SELECT * FROM store.rows WHERE key = {key}")
    assert sum_metric(nodes, "request_duration_seconds_count", operation="read") >= read_count + 50
    assert sum_metric(nodes, "request_failures_total") == 0
    wait_until(
        lambda: any(point["p99_seconds"] > 0 for point in get_overview(nodes[0])["writes"]),
        "the history has the writes",
    )

    cluster.kill_nodes("node3")
    wait_until(lambda: sum_metric(nodes[:1], "unresponsive_peers") == 1, "node1 misses node3")
    wait_until(lambda: send_request(nodes[0], "/readyz")[0] == 200, "node1 is ready without node3")
    cluster.kill_nodes("node2")
    expected = (503, '{"error":"2 of 3 nodes do not respond"}')
    wait_until(lambda: send_request(nodes[0], "/readyz") == expected, "node1 is not ready")
    assert send_request(nodes[0], "/healthz")[0] == 200
    assert [node["is_up"] for node in get_overview(nodes[0])["nodes"]] == [True, False, False]
    assert len(table.append_rows(1)) == 1
    wait_until(
        lambda: sum_metric(nodes[:1], "request_failures_total", operation="write") > 0, "the failure counts"
    )
    cluster.restart_nodes()
    wait_until(lambda: send_request(nodes[0], "/readyz")[0] == 200, "node1 is ready again")


def test_scale_out_and_backup_appear_in_metrics_and_logs(start_cluster, connect, tmp_path):
    cluster = start_cluster(disk_capacity="128MiB")
    nodes = cluster.get_nodes()
    table = create_flushed_table(cluster, connect(cluster), 4000)
    start_stalled_backup(cluster, table, tmp_path)
    for name, labels in [
        ("disk_held_bytes", {"holder": "backup"}),
        ("disk_held_bytes", {"holder": "live"}),
        ("table_live_bytes", {"table": "store.rows"}),
    ]:
        assert 2 * 4000 * 3000 < sum_metric(nodes, name, **labels) < 3 * 4000 * 5000
    cluster.run("throttle", "--upload", 0)
    wait_until(lambda: sum_metric(nodes, "disk_held_bytes", holder="backup") == 0, "the files are released")
    wait_until(lambda: sum_metric(nodes, "backup_release_max_seconds") > 0, "P6 is measured")

    cluster.add_nodes(1)
    cluster.run("wait")
    cluster.run("balancer", "pause")
    moves = [move for move in cluster.run("tablet", "moves")["moves"] if move["stage"] == "done"]
    overview = get_overview(nodes[1], window_seconds=3600)["nodes"]
    assert sum(flow["done_count"] for node in overview for flow in node["flows"]) == len(moves) > 0
    assert max(node["max_compaction_wait_seconds"] for node in overview) == max(
        move["compaction_wait_seconds"] for move in moves
    )
    assert max(node["max_cleanup_seconds"] for node in overview) == pytest.approx(
        max(move["end_time"] - move["commit_time"] for move in moves), abs=1e-5
    )
    assert sum_metric(nodes, "recent_moves", outcome="done") > 0
    assert sum_metric(nodes, "move_cleanup_max_seconds") > 0

    def list_logged_steps(move):
        lines = [line for line in parse_logs(cluster) if line.group("subject", "id") == ("move", move["id"])]
        return {json.loads(line["message"]).split()[0] for line in lines}

    steps = {"sending", "receiving", "committed", "dropped"}
    wait_until(
        lambda: all(list_logged_steps(move) >= steps for move in moves), "each step is logged with its move"
    )


def test_markup_stays_text_in_metrics_and_logs(start_cluster, connect):
    cluster = start_cluster(node_count=1)
    node = rename_node(cluster, 0, MARKUP)
    assert {sample.labels["node"] for sample in list_samples(node)} == {MARKUP}
    wait_until(
        lambda: any(f"node {MARKUP} (" in json.loads(line["message"]) for line in parse_logs(cluster)),
        "one log line has the whole name",
    )
    session = connect(cluster)
    replication = "WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}"
    session.execute(f"CREATE KEYSPACE store {replication}")
    name = '"{}"'.format(MARKUP.replace('"', '""'))
    for statement in f"KEYSPACE {name} {replication}", f"TABLE store.{name} (key int PRIMARY KEY)":
        with pytest.raises((InvalidRequest, ConfigurationException), match="name"):
            session.execute(f"CREATE {statement}")


def test_only_health_checks_and_static_files_need_no_token(start_cluster):
    cluster = start_cluster(node_count=1, is_secure=True)
    (node,) = cluster.get_nodes()
    context = ssl.create_default_context(cafile=cluster.client_secrets / "ca.crt")
    token = (cluster.client_secrets / "admin.token").read_text().strip()
    for path in "/", "/?a=1", "/dashboard.js", "/openapi.yaml", "/healthz", "/readyz":
        assert send_request(node, path, tls_context=context)[0] == 200
    status, body = send_request(node, "/")
    assert status == 400 and "https://" in body
    output = subprocess.check_output(
        [cluster.binary, "cluster", "start", "--directory", cluster.directory], text=True
    )
    assert f"https://{node.host}:{node.admin_port}/" in output and "secrets/client/admin.token" in output
    for path, arguments in ("/metrics", None), ("/v1/overview", {}):
        assert send_request(node, path, arguments, tls_context=context)[0] == 401
        status, body = send_request(node, path, arguments, {"Authorization": f"Bearer {token}"}, context)
        assert status == 200
        assert token not in body and "roles" not in body


@pytest.mark.parametrize("window_seconds", [0, 59, 86401, 2**63])
def test_overview_rejects_window_outside_range(cluster, window_seconds):
    status, body = send_request(cluster.get_nodes()[0], "/v1/overview", {"window_seconds": window_seconds})
    assert status == 400
    assert f"'window_seconds' is {window_seconds}, but must be 60 to 86400" in body
