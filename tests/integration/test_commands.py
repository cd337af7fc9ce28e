"""The operator commands, the server's settings and the admin API, on real processes."""

import json
import os
import shutil
import socket
import subprocess
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest
from cassandra import ConsistencyLevel

from tests.integration.admin_http import list_samples, sum_metric
from tests.integration.conftest import rerun_isolated
from tools.faults.network import reject_connections
from tools.support.local_cluster import (
    BINARY,
    CommandError,
    LocalCluster,
    kill_processes,
    pause_processes,
    wait_until,
)

ROW_COUNT = 200


def run_binary(*arguments):
    return subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=120)


def create_rows(session, replication_factor=3):
    session.execute(
        "CREATE KEYSPACE fleet WITH replication = "
        f"{{'class': 'SimpleStrategy', 'replication_factor': {replication_factor}}}"
    )
    session.execute(
        "CREATE TABLE fleet.trucks (id int PRIMARY KEY, name text) WITH tablets = {'initial_count': 2}"
    )
    for key in range(ROW_COUNT):
        session.execute("INSERT INTO fleet.trucks (id, name) VALUES (%s, %s)", (key, f"truck {key}"))


def assert_rows(session):
    rows = {row.id: row.name for row in session.execute("SELECT * FROM fleet.trucks")}
    assert rows == {key: f"truck {key}" for key in range(ROW_COUNT)}


def test_maintenance_commands_and_restart(start_cluster, connect):
    cluster = start_cluster()
    session = connect(cluster)
    create_rows(session)
    assert cluster.run("flush", "fleet.trucks") == {"replica_count": 6, "skipped_nodes": []}
    assert cluster.run("compact", "fleet") == {"replica_count": 6, "skipped_nodes": []}
    for node in cluster.run("space")["nodes"]:
        assert 0 < node["live_bytes"] < node["used_bytes"] < node["capacity_bytes"] == 512 * 2**20
    assert cluster.run("throttle", "--upload", "2MiB")["cluster"]["upload_bytes_per_second"] == 2 * 2**20
    for command in (["status"], ["space"], ["node", "list"], ["tablet", "list"]):
        assert "node3" in run_binary(*command, "--directory", cluster.directory).stdout
    session.cluster.shutdown()
    cluster.stop()
    assert not any(node.is_running() for node in cluster.get_nodes())
    cluster.restart_nodes()
    assert_rows(connect(cluster))


def test_move_and_split_by_command(start_cluster, connect):
    cluster = start_cluster(node_count=2)
    cluster.run("balancer", "pause")
    session = connect(cluster)
    create_rows(session, replication_factor=1)
    source = cluster.run("tablet", "list")["tablets"][0]["replicas"][0]["node"]
    destination = {"node1": "node2", "node2": "node1"}[source]
    move = cluster.run("tablet", "move", "fleet.trucks", "1-0", "--from", source, "--to", destination)
    cluster.run("tablet", "split", "fleet.trucks", "1-1")
    wait_until(lambda: cluster.run("status")["tablet_count"] == 3, "the split has ended")
    wait_until(lambda: cluster.run("tablet", "moves")["moves"][0]["end_time"], "the move has ended")
    tablets = cluster.run("tablet", "list", "fleet")["tablets"]
    assert [tablet["range"] for tablet in tablets] == ["1-0", "2-2", "2-3"]
    assert tablets[0]["replicas"][0]["node"] == destination
    assert {report["id"]: report["stage"] for report in cluster.run("tablet", "moves")["moves"]} == {
        move["id"]: "done"
    }
    assert_rows(session)


def test_repair_needs_every_replica_and_finds_no_difference_after_a_catch_up(start_cluster, connect):
    cluster = start_cluster()
    session = connect(cluster)
    cluster.kill_nodes("node3")
    create_rows(session)
    wait_until(lambda: not cluster.run("status")["nodes"][2]["is_up"], "node3 is reported down")
    with pytest.raises(CommandError, match="repair needs every replica"):
        cluster.run("repair")
    with pytest.raises(CommandError, match="timed out after 1 s"):
        cluster.run("wait", "--timeout", 1)
    wait_until(
        lambda: cluster.run("status")["nodes"][2]["missed_write_count"] >= ROW_COUNT, "all are reported"
    )
    status = cluster.run("status")
    assert [node["lagging_replica_count"] for node in status["nodes"]] == [0, 0, 2]
    assert (status["under_replicated_tablet_count"], status["unavailable_tablet_count"]) == (2, 0)
    cluster.kill_nodes("node2")
    wait_until(lambda: cluster.run("status")["unavailable_tablet_count"] == 2, "no tablet has a quorum")
    cluster.kill_nodes()  # No node now knows what node3 has missed.
    cluster.restart_nodes()
    cluster.run("wait", "--timeout", 60)
    assert cluster.run("repair") == {"tablet_count": 2, "repaired_partition_count": 0}
    assert all(node["live_bytes"] > 0 for node in cluster.run("status")["nodes"])


def test_lag_outlives_its_coordinator_and_wait_returns_after_the_catch_up(start_cluster, connect):
    cluster = start_cluster()
    session = connect(cluster)
    cluster.kill_nodes("node3")
    create_rows(session)

    def count_missed_writes():
        samples = list_samples(cluster.get_nodes()[1])
        return sum(sample.value for sample in samples if sample.name == "tabletdb_missed_writes")

    wait_until(lambda: count_missed_writes() > 0, "node2 knows of missed writes")
    cluster.kill_nodes("node1")
    cluster.restart_nodes("node1")
    wait_until(lambda: cluster.run("status")["nodes"][2]["missed_write_count"] > 0, "status has the lag")
    wait_until(
        lambda: sum_metric(cluster.get_nodes()[:2], "under_replicated_tablets") == 2, "both tablets count"
    )
    assert sum_metric(cluster.get_nodes()[:2], "replica_lag_seconds", replica_node="node3") > 0
    cluster.restart_nodes("node3")
    cluster.run("wait", "--timeout", 120)
    assert cluster.run("status")["nodes"][2]["missed_write_count"] == 0
    assert cluster.run("repair")["repaired_partition_count"] == 0


def test_catch_up_restores_the_rows_of_an_undetected_rollback(start_cluster, connect, tmp_path, request):
    """No backlog has these rows, because every replica has acknowledged them."""
    if rerun_isolated(request, tmp_path):
        return
    cluster = start_cluster()
    session = connect(cluster)
    create_rows(session)
    cluster.run("wait")
    insert = session.prepare("INSERT INTO fleet.trucks (id, name) VALUES (?, 'new')")
    insert.consistency_level = ConsistencyLevel.ALL
    *peers, node = cluster.get_nodes()
    coordinator = session.cluster.metadata.get_host(peers[0].host)
    # The node's position after the copy must reach neither etcd, nor its witnesses, nor the restarting node.
    kill_processes([member["pid"] for member in cluster.get_etcd_members()])
    with reject_connections(node.host, [peer.host for peer in peers]):
        with pause_processes([node.pid]):
            shutil.copytree(node.data_directory, tmp_path / "copy")
        for key in range(ROW_COUNT, 2 * ROW_COUNT):
            session.execute(insert, [key], host=coordinator)
        cluster.kill_nodes(node.name)
    node.delete_machine_memory()
    shutil.rmtree(node.data_directory)
    shutil.move(tmp_path / "copy", node.data_directory)
    with pause_processes([peer.pid for peer in peers]):
        cluster.restart_nodes(node.name)
    cluster.run("wait", "--timeout", 60)
    assert cluster.run("repair") == {"tablet_count": 2, "repaired_partition_count": 0}
    assert "was rolled back" not in node.log_file.read_text()


def test_tablet_command_succeeds_beside_other_changes_of_its_tablet(start_cluster, connect):
    cluster = start_cluster(node_count=1)
    create_rows(connect(cluster), replication_factor=1)
    cluster.run("flush")
    cluster.run("compaction", "pause")  # The split cannot end.
    with ThreadPoolExecutor(8) as executor:
        with pause_processes([member["pid"] for member in cluster.get_etcd_members()]):
            splits = [
                executor.submit(cluster.run, "tablet", "split", "fleet.trucks", "1-0") for _ in range(8)
            ]
            time.sleep(0.5)  # The commands then read the same version.
        assert [split.exception() for split in splits] == [None] * 8


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["flush", "missing"], "no keyspace or table is named 'missing'"),
        (["backup", "status", "0" * 32], "no job has the id"),
        (["restore", "/backups", "--backup", "xyz"], "not 32 hexadecimal digits"),
        (["cluster", "start", "node9"], "no node named 'node9'"),
        (["cluster", "up", "--nodes", 1], "already holds a cluster"),
        (["throttle", "--upload", "fast"], "--upload"),
    ],
)
def test_bad_arguments_name_the_cause(cluster, arguments, message):
    with pytest.raises(CommandError, match=message):
        cluster.run(*arguments)


@pytest.mark.parametrize("arguments", [["stauts"], ["cluster", "stauts"], ["status", "--stauts"]])
def test_usage_error_names_the_unknown_argument(arguments):
    process = run_binary(*arguments)
    assert process.returncode == 2
    assert "stauts" in process.stderr


def test_closed_error_pipe_does_not_abort(tmp_path):
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    # The child inherits the interpreter's ignored SIGPIPE, so its write fails with EPIPE.
    process = subprocess.run(
        [BINARY, "status", "--directory", tmp_path],
        stderr=write_descriptor,
        restore_signals=False,
        check=False,
    )
    os.close(write_descriptor)
    assert process.returncode == 1


def test_exit_codes(tmp_path):
    assert run_binary("--version").returncode == 0
    assert run_binary("status").returncode == 2
    process = run_binary("status", "--directory", tmp_path, "--json")
    assert process.returncode == 1
    assert "cluster.json" in json.loads(process.stdout)["error"]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("\ufeffrack: a\r\ncolour: red\r\n", "node.yaml:2: unknown or repeated key 'colour'"),
        ("rack: a\nRack: b\n", "node.yaml:2: unknown or repeated key 'Rack'"),
        ("\n\ndisk_capacity: large\n", "node.yaml:3: key 'disk_capacity'"),
        ("shards:\n", "node.yaml:1: key 'shards' needs a value"),
        ("secrets: ''\n", "node.yaml:1: key 'secrets' needs a value"),
        ("host: db.example:9042\n", "node.yaml:1: key 'host'"),
        ("data_directory: ~/data\n", "node.yaml:1: key 'data_directory'"),
        ("shard_memory: 512\n", "512 bytes are below the minimum"),
        ("disk_capacity: 1,5TB\n", '"1,5TB" is not a value such as 512MiB'),
        ("disk_capacity: 20EB\n", '"20EB" is not a value such as 512MiB'),
        ("rack: a\n---\nshards: 2\n", "expected one document"),
        ("etcd: [a\n", "node.yaml: yaml-cpp: error at line"),
        ("rack: a\n", "etcd and data-directory are required"),
    ],
)
def test_configuration_errors_name_the_key_and_line(tmp_path, text, message):
    (tmp_path / "node.yaml").write_text(text)
    process = run_binary("server", "--config", tmp_path / "node.yaml")
    assert process.returncode == 1
    assert message in process.stderr


def test_server_refuses_to_take_over_another_node(start_cluster, connect, tmp_path):
    cluster = start_cluster(node_count=1)
    create_rows(connect(cluster), replication_factor=1)
    description = json.loads((cluster.directory / "cluster.json").read_text())
    node = cluster.get_nodes()[0]
    (tmp_path / "node.yaml").write_text(
        f"etcd: [{description['etcd']['url']}]\ncluster_name: {description['name']}\nname: node1\n"
        f"host: {node.host}\ndata_directory: {node.data_directory}\nshards: 2\ndisk_capacity: 512MiB\n"
    )

    def assert_refused(message, *flags):
        process = run_binary("server", "--config", tmp_path / "node.yaml", *flags)
        assert process.returncode == 1
        assert message in process.stderr

    assert_refused("another process is using")
    cluster.kill_nodes()
    assert_refused("cluster-name is 'other'", "--cluster-name", "other")
    assert_refused("has no other replica", "--data-directory", tmp_path / "empty")
    assert_refused("node name node1 belongs to", "--data-directory", tmp_path / "other", "--rpc-port", 7001)


def test_admin_api_refuses_web_pages_and_malformed_requests(cluster):
    node = cluster.get_nodes()[0]
    url = f"http://{node.host}:{node.admin_port}/v1/"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for path, body, headers, status in [
        ("balancer/pause", b"{}", {"Origin": "http://page.example"}, 403),
        ("balancer/pause", None, {}, 404),
        ("flush", b"[1", {}, 400),
        ("throttle", b'{"upload": -1}', {}, 400),
    ]:
        with pytest.raises(urllib.error.HTTPError) as error:
            opener.open(urllib.request.Request(url + path, body, headers))
        assert error.value.code == status
    with socket.create_connection((node.host, node.admin_port)) as connection:
        connection.sendall(b"\x00\xff not HTTP\r\n\r\n")
        assert connection.recv(4096).startswith(b"HTTP/1.1 400")
    assert not cluster.run("status")["cluster"]["is_balancer_paused"]


def test_renamed_or_copied_local_cluster_uses_its_own_directory(connect, tmp_path):
    original, copy, renamed = (LocalCluster(tmp_path / name) for name in ("original", "copy", "renamed"))
    with original:
        create_rows(connect(original.start(shard_count=1)))
        copy.directory.mkdir()
        shutil.copy(original.directory / "cluster.json", copy.directory)
        for command in ("cluster down", "cluster start", "flush"):
            with pytest.raises(CommandError, match="is a copy of"):
                copy.run(*command.split())
        assert all(node.is_running() for node in original.get_nodes())
    original.directory.rename(renamed.directory)
    with renamed:
        renamed.restart_nodes()
        assert_rows(connect(renamed))
    assert not original.directory.exists()


def test_copy_of_a_stopped_cluster_does_not_start_beside_the_original(start_cluster, tmp_path):
    original = start_cluster(node_count=1, shard_count=1, disk_capacity="64MiB")
    original.stop()
    copy = LocalCluster(shutil.copytree(original.directory, tmp_path / "copy"))
    for running, refused in ((original, copy), (copy, original)):
        with running:
            running.restart_nodes()
            with pytest.raises(CommandError, match="another etcd"):
                refused.restart_nodes()
