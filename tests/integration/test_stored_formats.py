"""This build opens the data directories, etcd records and backups of every format version."""

import fcntl
import hashlib
import json
import tarfile
from urllib.parse import urlsplit

import pytest
from cassandra import Unauthorized

from tests.integration.conftest import open_session
from tools.format_fixture.__main__ import DIRECTORY_PLACEHOLDER, SCHEDULED_TABLE
from tools.format_fixture.features import EMPTY_KEYSPACE, PARTS_TABLE, PASSWORD, SUPERUSER
from tools.format_fixture.rows import KEYSPACE, MAX_TTL_SECONDS
from tools.support.local_cluster import BINARY, REPOSITORY, LocalCluster, run_json_command, wait_until

VERSION_2_TABLES = {"cargo", "positions", "altered", "readings", "expired", "truncated", PARTS_TABLE}
TABLES_BY_FORMAT_VERSION = {
    1: {"cargo", "positions"},
    2: VERSION_2_TABLES,
    3: VERSION_2_TABLES,
    4: VERSION_2_TABLES | {"versions", "counters"},
}


@pytest.fixture(params=TABLES_BY_FORMAT_VERSION)
def format_version(request):
    return request.param


def generate_secrets(cluster_file):
    description = json.loads(cluster_file.read_text())
    etcd_url = urlsplit(description["etcd"]["url"])
    if etcd_url.scheme == "https":
        hosts = ",".join(node["host"] for node in description["nodes"])
        options = ["--directory", cluster_file.with_name("secrets"), "--hosts", hosts]
        run_json_command([BINARY, "secrets", "generate", *options, "--etcd-hosts", etcd_url.hostname], 600)


@pytest.fixture
def directory(format_version, tmp_path, tmp_path_factory):
    with tarfile.open(REPOSITORY / f"tests/formats/version-{format_version}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    path = tmp_path / "cluster/cluster.json"
    path.write_text(path.read_text().replace(DIRECTORY_PLACEHOLDER, str(path.parent)))
    generate_secrets(path)
    # The stored cluster has fixed addresses, so only one worker can run it at a time.
    with (tmp_path_factory.getbasetemp().parent / "stored-cluster.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield tmp_path


def sort_rows(rows):
    return sorted(rows, key=lambda row: (row["k"], row["c"]))


def read_rows(session, table):
    name = table if "." in table else f"{KEYSPACE}.{table}"
    return sort_rows(json.loads(row[0]) for row in session.execute(f"SELECT JSON * FROM {name}"))


def assert_version_2_definitions(session):
    assert session.execute(f"DESCRIBE KEYSPACE {EMPTY_KEYSPACE}").one()
    assert "dropped" not in session.cluster.metadata.keyspaces[KEYSPACE].tables
    definition = session.execute(f"DESCRIBE TABLE {KEYSPACE}.readings").one().create_statement
    assert f"default_time_to_live = {MAX_TTL_SECONDS}" in definition
    assert session.execute(f"SELECT ttl(v) FROM {KEYSPACE}.readings WHERE k = 0 AND c = 2").one()[0] > 0


def assert_version_2_roles(cluster):
    with open_session(cluster, "tracker", PASSWORD) as session:
        assert read_rows(session, "truncated")
        session.execute(f"DELETE FROM {KEYSPACE}.positions WHERE k = -1")
        with pytest.raises(Unauthorized):
            session.execute(f"DELETE FROM {KEYSPACE}.cargo WHERE k = -1")


def assert_transactions_continue(session):
    condition = "WHERE k = 1 AND c = 0"
    for table, assignment in (("versions", f"4 {condition} IF v = 3"), ("counters", f"v + 1 {condition}")):
        session.execute(f"UPDATE {KEYSPACE}.{table} SET v = {assignment}")
        assert read_rows(session, table)[1] == {"k": 1, "c": 0, "v": 4}


def assert_contents(session, rows_file, format_version):
    tables = json.loads(rows_file.read_text())
    assert tables.keys() == TABLES_BY_FORMAT_VERSION[format_version]
    if format_version >= 2:
        assert_version_2_definitions(session)
        row_count = len(tables[PARTS_TABLE])
        wait_until(lambda: len(read_rows(session, PARTS_TABLE)) >= row_count, "the batch log is replayed")
    for table, expected_rows in tables.items():
        assert read_rows(session, table) == sort_rows(expected_rows), table
    for key, ttl_seconds in session.execute(f"SELECT k, ttl(lat) FROM {KEYSPACE}.positions"):
        assert (ttl_seconds is not None) == (key % 2 == 1)
    definition = session.execute(f"DESCRIBE TABLE {KEYSPACE}.cargo").one().create_statement
    assert "comment = 'every type'" in definition
    assert "gc_grace_seconds = 864000" in definition


def test_stored_cluster_has_every_row_also_after_moves_and_compaction(directory, format_version):
    with LocalCluster(directory / "cluster") as cluster:
        cluster.restart_nodes()
        with open_session(cluster, SUPERUSER, PASSWORD) as session:
            assert_contents(session, directory / "cluster-rows.json", format_version)
            if format_version >= 2:
                assert_version_2_roles(cluster)
                assert cluster.run("backup", "schedule", "show")["schedule"]["tables"] == [SCHEDULED_TABLE]
                states = [job["state"] for job in cluster.run("backup", "status")["backups"]]
                assert states.count("complete") == (3 if format_version >= 4 else 2)
            cluster.run("compaction", "resume")
            cluster.run("balancer", "resume")
            cluster.add_nodes(1)
            cluster.run("wait")
            assert cluster.run("upgrade", "finalize")["previous_version"] == max(format_version, 3)
            for command in ("flush", "compact"):
                cluster.run(command)
            assert_contents(session, directory / "cluster-rows.json", format_version)
            if format_version >= 4:
                assert_transactions_continue(session)
        # A node that cannot read its directory takes a new id, and the quorum would hide that.
        logs = "".join(node.log_file.read_text() for node in cluster.get_nodes())
        assert "replacing node" not in logs
        assert "is damaged" not in logs
    assert cluster.find_crash_reports() == []


@pytest.mark.parametrize("format_version", [1])
def test_stored_table_keeps_its_prepared_ids_until_it_is_created_again(directory):
    text = f"SELECT * FROM {KEYSPACE}.cargo WHERE k = ?"
    released_id = hashlib.sha256(b"\0" + text.encode()).digest()[:16]
    with LocalCluster(directory / "cluster") as cluster:
        cluster.restart_nodes()
        with open_session(cluster) as session:
            assert session.prepare(text).query_id == released_id
            session.execute(f"TRUNCATE {KEYSPACE}.cargo")
            assert session.prepare(text).query_id == released_id
            copy_text = f"SELECT k FROM {KEYSPACE}.positions LIMIT ?"
            copy_id = session.prepare(copy_text).query_id
            definition = session.execute(f"DESCRIBE TABLE {KEYSPACE}.positions").one().create_statement
            session.execute(f"DROP TABLE {KEYSPACE}.positions")
            session.execute(definition)
            assert session.prepare(copy_text).query_id == copy_id
            session.execute(f"DROP TABLE {KEYSPACE}.cargo")
            session.execute(f"CREATE TABLE {KEYSPACE}.cargo (k float PRIMARY KEY)")
            assert session.prepare(text).query_id != released_id


def test_stored_backup_restores_every_row(directory, format_version, start_cluster, connect):
    cluster = start_cluster(is_secure=format_version >= 2)
    cluster.run("backup", "verify", directory / "backup")
    cluster.run("restore", directory / "backup")
    session = connect(cluster)
    assert_contents(session, directory / "backup-rows.json", format_version)
    if format_version >= 2:
        cluster.run("restore", directory / "backup", "--roles")
        assert_version_2_roles(cluster)
        cluster.run("restore", directory / "scheduled-backup", "--target-table", "scheduled")
        assert read_rows(session, "scheduled") == read_rows(session, SCHEDULED_TABLE)


@pytest.mark.parametrize("format_version", [4])
def test_stored_continuous_backup_restores_every_row(directory, format_version, start_cluster, connect):
    cluster = start_cluster()
    cluster.run("restore", directory / "continuous-backup", "--time", "latest")
    assert_contents(connect(cluster), directory / "backup-rows.json", format_version)
