"""Open bugs of storage and of the read path."""

import os

import pytest
from cassandra import ReadFailure

from tests.integration.test_huge_row import write_huge_row
from tests.integration.test_memory_bounds import create_table
from tests.known_bugs.promise import check_promise
from tools.support.local_cluster import CommandError


@pytest.mark.known_bug("N38")
def test_one_element_of_a_huge_collection_is_readable(start_cluster, connect):
    session = connect(start_cluster(node_count=1, shard_count=1, disk_capacity="32GiB"))
    write_huge_row(session)
    try:
        session.execute("SELECT m[0] FROM k.t WHERE p = 0 USING TIMEOUT 2m")
    except ReadFailure as error:
        check_promise(False, str(error))


@pytest.mark.known_bug("N38")
def test_keys_of_a_table_with_a_huge_set_are_readable(start_cluster, connect):
    session = connect(start_cluster(node_count=1, shard_count=1, disk_capacity="32GiB"))
    create_table(session, 1, "s set<blob>")
    update = session.prepare("UPDATE k.t USING TIMEOUT 2m SET s = s + ? WHERE p = 0 AND c = 0")
    for index in range(1, 131):
        session.execute(update, [{bytes([index]) * 2**20}])
    try:
        session.execute("SELECT p FROM k.t USING TIMEOUT 2m")
    except ReadFailure as error:
        check_promise(False, str(error))


@pytest.mark.known_bug("K23")
def test_small_log_survives_the_destruction_of_the_next_sector_to_write(start_cluster, connect):
    cluster = start_cluster(node_count=1, shard_count=1)
    session = connect(cluster)
    create_table(session, 1, "v blob")
    value = os.urandom(16) + b"end"
    session.execute("INSERT INTO k.t (p, c, v) VALUES (0, 0, %s)", [value])
    cluster.kill_nodes("node1")
    segments = cluster.get_nodes()[0].data_directory.rglob("segment-*")
    (path,) = (path for path in segments if value in path.read_bytes())
    with path.open("r+b") as file:
        file.seek(len(file.read().rstrip(b"\0")) // 4096 * 4096)
        file.write(b"x" * 4096)
    try:
        cluster.restart_nodes("node1")
    except CommandError as error:
        check_promise("damaged" not in str(error), str(error))
        raise
    check_promise(connect(cluster).execute("SELECT v FROM k.t").all(), "the acknowledged row is lost")
