"""Backup and restore on real processes, checked row by row with the stock driver."""

import random
import re

import pytest
from cassandra.concurrent import execute_concurrent_with_args

from tools.local_cluster import CommandError, wait_until
from tools.minio_server import MinioServer

DEVICE_COUNT = 200
READING_COUNT = 20
UPLOAD_LINE = re.compile(
    r"uploaded file ([0-9a-f]{32}) state=(?:cleaned_up|compacted|moving|live) bytes=\d+$"
)


@pytest.fixture
def minio(tmp_path):
    with MinioServer(tmp_path / "minio") as server:
        yield server


def create_table(session, replication_factor=3):
    replication = {"class": "SimpleStrategy", "replication_factor": replication_factor}
    session.execute(f"CREATE KEYSPACE fleet WITH replication = {replication}")
    session.execute(
        "CREATE TABLE fleet.readings (device int, sequence int, payload blob, PRIMARY KEY (device, sequence))"
        " WITH CLUSTERING ORDER BY (sequence DESC)"
    )


def write_rows(session, devices):
    generator = random.Random(devices.start)
    rows = {
        (device, sequence): generator.randbytes(1000)
        for device in devices
        for sequence in range(READING_COUNT)
    }
    insert = session.prepare("INSERT INTO fleet.readings (device, sequence, payload) VALUES (?, ?, ?)")
    execute_concurrent_with_args(session, insert, [(*key, payload) for key, payload in rows.items()])
    return rows


def read_rows(session, keyspace):
    rows = list(session.execute(f"SELECT device, sequence, payload FROM {keyspace}.readings"))
    payloads = {(row.device, row.sequence): row.payload for row in rows}
    assert len(payloads) == len(rows)
    return payloads


def read_logs(cluster):
    return [line for node in cluster.get_nodes() for line in node.log_file.read_text().splitlines()]


def wait_until_state(cluster, job, state):
    wait_until(lambda: cluster.run("backup", "status", job["id"])["state"] == state, f"the job is {state}")


@pytest.mark.parametrize(("store", "target_node_count"), [("s3", 5), ("directory", 3)])
def test_restore_onto_a_cluster_of_another_size(
    store, target_node_count, minio, tmp_path, start_cluster, connect
):
    location = minio.get_location("nightly") if store == "s3" else str(tmp_path / "backups")
    source = start_cluster(node_count=4, environment=minio.get_client_environment())
    session = connect(source)
    create_table(session)
    expected_rows = write_rows(session, range(DEVICE_COUNT))
    first_backup = source.run("backup", "create", location)
    first_rows = dict(expected_rows)

    expected_rows |= write_rows(session, range(DEVICE_COUNT - 10, DEVICE_COUNT + 10))
    session.execute("DELETE FROM fleet.readings WHERE device = 3")
    session.execute("DELETE FROM fleet.readings WHERE device = 4 AND sequence = 5")
    expected_rows = {key: value for key, value in expected_rows.items() if key[0] != 3 and key != (4, 5)}
    assert source.run("backup", "create", location)["state"] == "complete"
    source.stop()
    log_lines = read_logs(source)
    uploaded_files = [match[1] for line in log_lines if (match := UPLOAD_LINE.search(line))]
    assert len(set(uploaded_files)) == len(uploaded_files) > 0
    assert not any(minio.secret_access_key in line for line in log_lines)

    target = start_cluster(
        node_count=target_node_count, shard_count=1, environment=minio.get_client_environment()
    )
    assert target.run("restore", location)["tables"] == ["fleet.readings"]
    target.run("restore", location, "--backup", first_backup["id"], "--target-keyspace", "earlier")
    target_session = connect(target)
    assert read_rows(target_session, "fleet") == expected_rows
    assert read_rows(target_session, "earlier") == first_rows
    with pytest.raises(CommandError, match=r"fleet\.readings already exists"):
        target.run("restore", location)


def test_backup_survives_a_store_outage_kill_of_all_nodes_and_a_scale_out(minio, start_cluster, connect):
    cluster = start_cluster(environment=minio.get_client_environment())
    session = connect(cluster)
    create_table(session)
    expected_rows = write_rows(session, range(DEVICE_COUNT))
    cluster.run("throttle", "--upload", 1000)
    job = cluster.run("backup", "create", minio.get_location("nightly"), "--detach")
    wait_until_state(cluster, job, "transferring")
    write_rows(session, range(DEVICE_COUNT, DEVICE_COUNT + 10))

    minio.stop()
    cluster.run("throttle", "--upload", 0)
    wait_until(
        lambda: "cannot upload" in cluster.run("backup", "status", job["id"])["message"], "the outage shows"
    )
    cluster.kill_nodes()
    cluster.restart_nodes()
    cluster.add_nodes(1)
    cluster.run("wait")
    minio.start()
    wait_until_state(cluster, job, "complete")

    wait_until(lambda: all(node["backup_bytes"] == 0 for node in cluster.run("space")["nodes"]), "pins end")
    cluster.run("restore", minio.get_location("nightly"), "--target-keyspace", "restored")
    assert read_rows(connect(cluster), "restored") == expected_rows


def test_unusable_locations_are_refused(minio, start_cluster, connect):
    cluster = start_cluster(node_count=1, environment=minio.get_client_environment())
    create_table(connect(cluster), replication_factor=1)
    location = minio.get_location("nightly")
    with pytest.raises(CommandError, match="NoSuchBucket"):
        cluster.run("backup", "create", location.replace("s3://backups", "s3://missing"))
    with pytest.raises(CommandError, match="no complete backup"):
        cluster.run("restore", location)

    cluster.environment |= {"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": ""}
    cluster.add_nodes(1)
    with pytest.raises(CommandError, match=r"every node must reach the location.*AWS_ACCESS_KEY_ID"):
        cluster.run("backup", "create", location)
    minio.stop()
    with pytest.raises(CommandError, match="the location cannot be used"):
        cluster.run("backup", "create", location)
    assert cluster.run("backup", "status")["backups"] == []
