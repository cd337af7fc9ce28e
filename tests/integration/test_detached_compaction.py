"""A node resumes an accepted major compaction after a restart."""

import os

from tests.integration.test_memory_bounds import create_table, write_rows
from tools.support.local_cluster import wait_until


def test_detached_compaction_survives_a_restart(start_cluster, connect):
    cluster = start_cluster(node_count=1, shard_count=1)
    session = connect(cluster)
    create_table(session, 1, "v blob")
    write_rows(session, "INSERT INTO k.t (p, c, v) VALUES (0, 0, ?)", [[os.urandom(2**20)]])
    cluster.run("flush")
    (flushed_file,) = cluster.get_nodes()[0].data_directory.rglob("*.sst")
    cluster.run("throttle", "--compaction", 1024)
    cluster.run("compact", "k.t", "--detach")

    def count_pending_compactions():
        return cluster.run("status")["nodes"][0]["pending_major_compaction_count"]

    assert count_pending_compactions() == 1
    cluster.kill_nodes("node1")
    cluster.restart_nodes("node1")
    cluster.run("throttle", "--compaction", 2**30)
    wait_until(lambda: not flushed_file.exists(), "the compaction has replaced the file")
