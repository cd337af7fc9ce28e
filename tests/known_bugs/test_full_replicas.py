"""Open bugs of replicas on full disks."""

import contextlib
import random

import pytest
from cassandra import ConsistencyLevel, ReadFailure, ReadTimeout
from cassandra.cluster import NoHostAvailable
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.query import SimpleStatement

from tests.integration.checked_table import CheckedTable
from tests.integration.test_memory_bounds import create_table
from tests.known_bugs.promise import check_promise
from tools.support.local_cluster import wait_until

VALUE_BYTES = 32 * 1024


def create_unsplit_table(session):
    create_table(session, 3, "v blob")
    session.execute(f"ALTER TABLE k.t WITH tablets = {{'target_size_bytes': {2**30}}}")


def insert_rows(session, keys):
    rows = [(*key, random.Random(str(key)).randbytes(VALUE_BYTES)) for key in keys]
    insert = session.prepare("INSERT INTO k.t (p, c, v) VALUES (?, ?, ?) USING TIMEOUT 1m")
    execute_concurrent_with_args(session, insert, rows, concurrency=4)


@pytest.mark.known_bug("K75")
def test_reads_go_on_with_one_replica_down_and_one_full(start_cluster, connect):
    cluster = start_cluster(node_count=2, shard_count=1, disk_capacity="1GiB")
    cluster.run("cluster", "add", "--nodes", 1, "--disk-capacity", "16MiB")
    session = connect(cluster)
    create_unsplit_table(session)
    row_count = 17 * 2**20 // VALUE_BYTES
    insert_rows(session, [(key, 0) for key in range(row_count)])
    cluster.kill_nodes("node2")
    try:
        assert len(list(session.execute("SELECT v FROM k.t USING TIMEOUT 3s"))) == row_count
    except (NoHostAvailable, ReadTimeout) as error:
        causes = ("cannot store their read repair", "no flush freed space")
        check_promise(not any(cause in str(error) for cause in causes), str(error))
        raise
    finally:
        cluster.kill_nodes()  # The graceful stop of the full node can exceed its timeout.


@pytest.mark.known_bug("K76")
def test_damaged_file_that_exceeds_the_free_space_is_replaced(start_cluster, connect):
    cluster = start_cluster(shard_count=1, disk_capacity="16MiB")
    session = connect(cluster)
    create_unsplit_table(session)
    insert_rows(session, [(0, index) for index in range(6 * 2**20 // VALUE_BYTES)])
    cluster.run("flush")
    cluster.run("compact")
    path = max(cluster.get_nodes()[2].data_directory.rglob("*.sst"), key=lambda path: path.stat().st_size)
    assert CheckedTable(session, "filler", 4).append_rows(1100) == []
    with path.open("r+b") as file:
        file.seek(1000)
        file.write(b"damage")
    with pytest.raises(ReadFailure):
        list(
            session.execute(
                SimpleStatement("SELECT v FROM k.t WHERE p = 0", consistency_level=ConsistencyLevel.ALL)
            )
        )
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not path.exists(), "the damaged file is replaced", 3)
    assert not path.exists() or "the disk is full" in cluster.get_nodes()[2].log_file.read_text()
    check_promise(not path.exists(), "the damaged file remains after 3 s")
