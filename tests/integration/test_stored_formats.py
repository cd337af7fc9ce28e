"""This build opens the data directories, etcd records and backups of every format version."""

import fcntl
import hashlib
import json
import tarfile

import pytest

from tests.integration.conftest import open_session
from tools.format_fixture.__main__ import DIRECTORY_PLACEHOLDER
from tools.format_fixture.rows import KEYSPACE
from tools.local_cluster import REPOSITORY, LocalCluster

FORMAT_VERSIONS = [1]


@pytest.fixture(params=FORMAT_VERSIONS)
def directory(request, tmp_path, tmp_path_factory):
    with tarfile.open(REPOSITORY / f"tests/formats/version-{request.param}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    path = tmp_path / "cluster/cluster.json"
    path.write_text(path.read_text().replace(DIRECTORY_PLACEHOLDER, str(path.parent)))
    # The stored cluster has fixed addresses, so only one worker can run it at a time.
    with (tmp_path_factory.getbasetemp().parent / "stored-cluster.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield tmp_path


def sort_rows(rows):
    return sorted(rows, key=lambda row: (row["k"], row["c"]))


def assert_contents(session, rows_file):
    tables = json.loads(rows_file.read_text())
    assert tables.keys() == {"cargo", "positions"}
    for table, expected_rows in tables.items():
        rows = [json.loads(row[0]) for row in session.execute(f"SELECT JSON * FROM {KEYSPACE}.{table}")]
        assert sort_rows(rows) == sort_rows(expected_rows)
    for key, ttl_seconds in session.execute(f"SELECT k, ttl(lat) FROM {KEYSPACE}.positions"):
        assert (ttl_seconds is not None) == (key % 2 == 1)
    definition = session.execute(f"DESCRIBE TABLE {KEYSPACE}.cargo").one().create_statement
    assert "comment = 'every type'" in definition
    assert "gc_grace_seconds = 864000" in definition


def test_stored_cluster_has_every_row_also_after_moves_and_compaction(directory):
    with LocalCluster(directory / "cluster") as cluster:
        cluster.restart_nodes()
        with open_session(cluster) as session:
            assert_contents(session, directory / "cluster-rows.json")
            cluster.run("compaction", "resume")
            cluster.add_nodes(1)
            for command in ("wait", "flush", "compact"):
                cluster.run(command)
            assert_contents(session, directory / "cluster-rows.json")
        # A node that cannot read its directory takes a new id, and the quorum would hide that.
        logs = "".join(node.log_file.read_text() for node in cluster.get_nodes())
        assert "replacing node" not in logs
        assert "is damaged" not in logs
    assert cluster.find_crash_reports() == []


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


def test_stored_backup_restores_every_row(directory, start_cluster, connect):
    cluster = start_cluster()
    cluster.run("backup", "verify", directory / "backup")
    cluster.run("restore", directory / "backup")
    assert_contents(connect(cluster), directory / "backup-rows.json")
