"""Open bugs of the copy of a large batch between replicas."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from cassandra import DriverException
from cassandra.cluster import NoHostAvailable

from tests.known_bugs.promise import check_promise


@pytest.mark.known_bug("catch-up-splits-batch", is_race=True)
def test_repair_shows_no_part_of_a_batch_of_eight_megabytes(start_cluster, connect):
    cluster = start_cluster(shard_count=1, disk_capacity="4GiB")
    session = connect(cluster)
    session.execute(
        "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}"
    )
    session.execute("CREATE TABLE k.t (p int, c int, v blob, PRIMARY KEY (p, c))")
    session.execute("INSERT INTO k.t (p, c) VALUES (0, 799) USING TIMESTAMP 1")
    batch = session.prepare(
        "BEGIN UNLOGGED BATCH DELETE FROM k.t USING TIMESTAMP 2 WHERE p = 0;"
        f" UPDATE k.t USING TIMESTAMP 3 SET v = ? WHERE p = 0 AND c IN {tuple(range(800))} APPLY BATCH"
    )
    first, *others = cluster.get_nodes()
    for node in others:
        os.kill(node.pid, signal.SIGSTOP)
    with pytest.raises((DriverException, NoHostAvailable)):
        session.execute(batch, [bytes(10_000)], host=session.cluster.metadata.get_host(first.host))
    cluster.kill_nodes()  # The coordinator forgets the missed write, so no catch-up starts.
    cluster.restart_nodes()
    session = connect(cluster)
    with ThreadPoolExecutor() as executor:
        repair = executor.submit(cluster.run, "repair")
        while not repair.done():
            rows = session.execute("SELECT c FROM k.t WHERE p = 0 AND c = 798").all()
            rows += session.execute("SELECT c FROM k.t WHERE p = 0 AND c = 799").all()
            check_promise((799,) in rows, "a row that exists before and after the batch is missing")
        repair.result()
