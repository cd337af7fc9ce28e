"""Backup and restore on real processes, checked row by row with the stock driver."""

import http.client
import itertools
import random
import re
import shutil
import ssl
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from cassandra.concurrent import execute_concurrent_with_args

from tests.integration.test_commands import create_rows
from tools.support.local_cluster import CommandError, wait_until
from tools.support.minio_server import HOST, MinioServer

DEVICE_COUNT = 200
READING_COUNT = 20
UPLOAD_LINE = re.compile(
    r'uploaded file ([0-9a-f]{32}) state=(?:cleaned_up|adopted|compacted|urgent|moving|live) bytes=\d+"$'
)


@pytest.fixture
def minio(tmp_path):
    with MinioServer(tmp_path / "minio") as server:
        yield server


class FaultyProxyHandler(BaseHTTPRequestHandler):
    """Passes requests to MinIO, or injects the fault that the server's `choose_fault` returns."""

    protocol_version = "HTTP/1.1"

    def handle_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requested_paths.append(self.path)
        fault = self.server.choose_fault()
        self.server.injected_faults.add(fault)
        if fault in ("SlowDown", "InternalError"):
            error = f"<Error><Code>{fault}</Code><Message>Injected</Message></Error>".encode()
            self.send_answer(503 if fault == "SlowDown" else 500, [("Content-Length", len(error))], error)
            return
        connection = http.client.HTTPConnection(HOST, self.server.minio_port, timeout=30)
        connection.request(self.command, self.path, body, dict(self.headers))
        response = connection.getresponse()
        contents = response.read()
        connection.close()
        if fault == "lost_response":
            self.close_connection = True
            return
        length = response.getheader("Content-Length") if self.command == "HEAD" else len(contents)
        etag = response.getheader("ETag", "")
        self.send_answer(response.status, [("Content-Length", length or 0), ("ETag", etag)], contents)

    def send_answer(self, status, headers, contents):
        self.send_response(status)
        for name, value in headers:
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(contents)

    def log_message(self, *_):
        pass

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = handle_request


@pytest.fixture
def proxy(minio):
    with ThreadingHTTPServer((HOST, 0), FaultyProxyHandler) as server:
        server.socket.listen(128)
        server.minio_port = minio.port
        server.choose_fault = lambda: None
        server.injected_faults = set()
        server.requested_paths = []
        server.location = minio.get_location("nightly").replace(f":{minio.port}", f":{server.server_port}")
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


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


def list_files(minio):
    return {key: time for key, time in minio.list_objects().items() if "/files/" in key}


def list_backups(cluster, location):
    return [(backup["id"], backup["state"]) for backup in cluster.run("backup", "list", location)["backups"]]


def test_incremental_backups_are_listed_verified_and_deleted(minio, start_cluster, connect):
    location = minio.get_location("nightly")
    source = start_cluster(environment=minio.get_client_environment())
    session = connect(source)
    create_table(session)
    expected_rows = write_rows(session, range(DEVICE_COUNT))
    source.run("compact")
    first = source.run("backup", "create", location)
    first_files = list_files(minio)
    expected_rows |= write_rows(session, range(DEVICE_COUNT, DEVICE_COUNT + 2))
    second = source.run("backup", "create", location)
    assert list_files(minio).items() > first_files.items()
    assert len(list_files(minio)) - len(first_files) <= 4
    source.run("compact")
    third = source.run("backup", "create", location)
    assert [job["message"] for job in (first, second, third)] == ["", "", ""]
    source.stop()

    target = start_cluster(shard_count=1, environment=minio.get_client_environment())
    assert list_backups(target, location) == [(job["id"], "complete") for job in (first, second, third)]
    assert target.run("backup", "delete", location, first["id"])["total_bytes"] == 0
    assert target.run("backup", "verify", location, second["id"])["total_bytes"] == second["total_bytes"]
    assert target.run("backup", "delete", location, second["id"])["total_bytes"] > 0
    [listed] = target.run("backup", "list", location)["backups"]
    assert len(list_files(minio)) == listed["file_count"]
    target.run("restore", location)
    assert read_rows(connect(target), "fleet") == expected_rows

    missing_key = min(list_files(minio))
    shutil.rmtree(minio.bucket_directory / missing_key)
    with pytest.raises(CommandError, match=f"{missing_key} is missing"):
        target.run("backup", "verify", location)
    target.run("backup", "delete", location, third["id"])
    assert {key.split("/")[1] for key in minio.list_objects()} == {"catalog", "catalog-epochs"}


def test_every_job_outlasts_throttling_and_errors(minio, proxy, start_cluster, connect):
    cluster = start_cluster(environment=minio.get_client_environment())
    session = connect(cluster)
    create_table(session)
    expected_rows = write_rows(session, range(DEVICE_COUNT))
    faults = itertools.cycle(["SlowDown", None, None, "InternalError", None, None, "lost_response", None])

    def run_with_faults(*arguments):
        proxy.choose_fault = lambda: None
        job = cluster.run(*arguments, "--detach")
        proxy.choose_fault = lambda: next(faults)
        wait_until_state(cluster, job, "complete")
        return job

    def has_listed_uploads():
        return any(path.endswith("&uploads=") for path in proxy.requested_paths)

    cluster.run("throttle", "--upload", 1000)
    backup = cluster.run("backup", "create", proxy.location, "--detach")
    proxy.choose_fault = lambda: "SlowDown"
    cluster.run("throttle", "--upload", 0)
    wait_until(
        lambda: "HTTP 503" in cluster.run("backup", "status", backup["id"])["message"], "the throttling shows"
    )
    proxy.choose_fault = lambda: next(faults)
    wait_until_state(cluster, backup, "complete")
    wait_until(has_listed_uploads, "the backup has looked for abandoned uploads")
    run_with_faults("backup", "verify", proxy.location)
    run_with_faults("restore", proxy.location, "--target-keyspace", "restored")
    assert read_rows(connect(cluster), "restored") == expected_rows
    proxy.requested_paths.clear()
    run_with_faults("backup", "delete", proxy.location, backup["id"])
    assert has_listed_uploads()
    assert list_files(minio) == {}
    assert proxy.injected_faults == {None, "SlowDown", "InternalError", "lost_response"}


def test_cancel_and_schedule(minio, start_cluster, connect):
    location = minio.get_location("nightly")
    cluster = start_cluster(environment=minio.get_client_environment())
    session = connect(cluster)
    create_table(session)
    expected_rows = write_rows(session, range(DEVICE_COUNT))
    cluster.run("throttle", "--upload", 1000)
    job = cluster.run("backup", "create", location, "--detach")
    wait_until_state(cluster, job, "transferring")
    write_rows(session, range(DEVICE_COUNT))
    cluster.run("flush")
    cluster.run("compact")
    assert any(node["backup_bytes"] > 0 for node in cluster.run("space")["nodes"])
    assert cluster.run("backup", "cancel", job["id"])["state"] == "cancelled"
    assert all(node["backup_bytes"] == 0 for node in cluster.run("space")["nodes"])
    cluster.run("throttle", "--upload", 0)

    with pytest.raises(CommandError, match="at least 1 backup"):
        cluster.run("backup", "schedule", "set", location, "--every", "1s", "--keep", 0)
    schedule = cluster.run("backup", "schedule", "set", location, "--every", "1s", "--keep", 2)["schedule"]
    assert (schedule["interval_seconds"], schedule["retained_count"]) == (1, 2)

    def count_complete_deletions():
        return sum(job["state"] == "complete" for job in cluster.run("backup", "status")["deletions"])

    wait_until(lambda: count_complete_deletions() >= 4, "retention has run four times")
    assert cluster.run("backup", "schedule", "show")["schedule"]["last_complete_backup"] is not None
    assert cluster.run("backup", "schedule", "clear")["schedule"] is None
    jobs = cluster.run("backup", "status")["backups"]
    oldest_ids = {job["id"] for job in jobs[:3]}
    complete_ids = {id_ for id_, state in list_backups(cluster, location) if state == "complete"}
    assert len(complete_ids) >= 2
    assert not complete_ids & oldest_ids
    cluster.run("restore", location, "--target-keyspace", "restored")
    assert read_rows(connect(cluster), "restored") == expected_rows


def test_unusable_locations_are_refused(minio, start_cluster, connect):
    cluster = start_cluster(node_count=1, environment=minio.get_client_environment())
    create_table(connect(cluster), replication_factor=1)
    location = minio.get_location("nightly")
    with pytest.raises(CommandError, match="NoSuchBucket"):
        cluster.run("backup", "create", location.replace("s3://backups", "s3://missing"))
    with pytest.raises(CommandError, match="no complete backup"):
        cluster.run("restore", location)

    cluster.environment |= {"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_PROFILE": "missing"}
    cluster.add_nodes(1)
    with pytest.raises(CommandError, match=r"every node must reach the location.*AWS_ACCESS_KEY_ID"):
        cluster.run("backup", "create", location)
    minio.stop()
    with pytest.raises(CommandError, match="the location cannot be used"):
        cluster.run("backup", "create", location)
    assert cluster.run("backup", "status")["backups"] == []


def test_a_backup_is_refused_if_the_store_does_not_answer_a_node(minio, proxy, start_cluster, connect):
    class SilentReadHandler(FaultyProxyHandler):
        def do_GET(self):
            if "Range" not in self.headers:
                self.handle_request()

    cluster = start_cluster(node_count=1, shard_count=1, environment=minio.get_client_environment())
    create_table(connect(cluster), replication_factor=1)
    proxy.RequestHandlerClass = SilentReadHandler
    with pytest.raises(CommandError, match="node1 cannot: the store did not answer in time"):
        cluster.run("backup", "create", proxy.location, "--detach")


def test_an_https_store_is_not_used_through_one_http2_connection(tmp_path, minio, start_cluster):
    key, certificate = tmp_path / "store.key", tmp_path / "store.crt"
    options = f"req -x509 -noenc -newkey rsa:2048 -subj /O=store -addext subjectAltName=IP:{HOST}"
    subprocess.run(["openssl", *options.split(), "-keyout", key, "-out", certificate], check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    context.set_alpn_protocols(["h2", "http/1.1"])
    environment = minio.get_client_environment() | {"AWS_CA_BUNDLE": str(certificate)}
    cluster = start_cluster(node_count=1, shard_count=1, environment=environment)
    protocols = set()

    def record_protocol(connection, *_):
        protocols.add(connection.selected_alpn_protocol())

    with ThreadingHTTPServer((HOST, 0), record_protocol) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with pytest.raises(CommandError, match="the location cannot be used"):
            cluster.run("backup", "list", f"s3://backups?endpoint=https://{HOST}:{server.server_port}")
        server.shutdown()
    assert protocols == {"http/1.1"}


def test_deleted_rows_and_a_dropped_table_are_recovered(tmp_path, start_cluster, connect):
    location = tmp_path / "backups"
    cluster = start_cluster()
    session = connect(cluster)
    create_table(session)
    session.execute("CREATE TABLE fleet.owners (region text, device int, PRIMARY KEY ((region, device)))")
    session.execute("INSERT INTO fleet.owners (region, device) VALUES ('north', 7)")
    expected_rows = write_rows(session, range(20))
    cluster.run("backup", "create", location)
    assert [path for path in (location, *location.rglob("*")) if path.stat().st_mode & 0o007] == []

    session.execute("DELETE FROM fleet.readings WHERE device IN (3, 4) AND sequence < 3")
    partitions = ("--partition", '{"device": 3}', "--partition", '{"device": 4}')
    cluster.run("restore", "--table", "fleet.readings", location, *partitions, "--target-table", "recovered")
    recovered_rows = list(session.execute("SELECT JSON * FROM fleet.recovered"))
    assert len(recovered_rows) == 2 * READING_COUNT
    for row in recovered_rows:
        session.execute("INSERT INTO fleet.readings JSON %s", row)
    assert read_rows(session, "fleet") == expected_rows

    tokens = ("--first-token", -(2**62), "--last-token", 2**62)
    cluster.run("restore", location, "--keyspace", "fleet", *tokens, "--target-keyspace", "part")
    query = "SELECT device FROM fleet.readings WHERE token(device) >= %s AND token(device) <= %s"
    devices = {row.device for row in session.execute(query, tokens[1::2])}
    assert read_rows(session, "part") == {key: row for key, row in expected_rows.items() if key[0] in devices}

    assert cluster.run("backup", "create", location, "--table", "fleet.owners")["tables"] == ["fleet.owners"]
    session.execute("DROP TABLE fleet.owners")
    with pytest.raises(CommandError, match="exactly these columns: region, device"):
        cluster.run("restore", location, "--partition", '{"device": 7}')
    cluster.run("restore", location, "--partition", '{"device": 7, "region": "north"}')
    assert list(session.execute("SELECT region, device FROM fleet.owners")) == [("north", 7)]


def test_a_dropped_role_is_restored_with_its_password_and_grants(tmp_path, start_cluster, connect):
    cluster = start_cluster(node_count=1, is_secure=True)
    session = connect(cluster)
    create_table(session, replication_factor=1)
    expected_rows = write_rows(session, range(1))
    session.execute("CREATE ROLE analyst WITH LOGIN = true AND PASSWORD = 'secret'")
    session.execute("GRANT SELECT ON fleet.readings TO analyst")
    cluster.run("backup", "create", tmp_path / "backups")
    session.execute("DROP ROLE analyst")
    cluster.run("restore", tmp_path / "backups", "--roles")
    assert read_rows(connect(cluster, "analyst", "secret"), "fleet") == expected_rows


def test_a_verification_reads_through_other_nodes_if_one_has_a_faulty_link(
    minio, proxy, start_cluster, connect, monkeypatch
):
    # The region in a signature identifies the node.
    environment = minio.get_client_environment() | {"AWS_REGION": "node1"}
    cluster = start_cluster(node_count=1, shard_count=1, environment=environment)
    cluster.environment["AWS_REGION"] = "node2"
    cluster.add_nodes(1)
    create_rows(connect(cluster), replication_factor=1)
    location = proxy.location.partition("&region=")[0]
    cluster.run("backup", "create", location)
    failed_regions = set()

    def handle_get(handler):
        if handler.path.endswith(faulty_file) and f"/{faulty_region}/" in handler.headers["Authorization"]:
            failed_regions.add(faulty_region)
            handler.close_connection = True
        else:
            handler.handle_request()

    faulty_file = next(key for key in minio.list_objects() if key.endswith(".sst"))
    monkeypatch.setattr(FaultyProxyHandler, "do_GET", handle_get)
    for faulty_region in ("node1", "node2"):
        assert cluster.run("backup", "verify", location)["state"] == "complete", faulty_region
    assert failed_regions
