"""A restarted node counts for reads only once it is known to have what it has acknowledged."""

import shutil

import pytest
from cassandra import ReadTimeout

from tests.integration.test_commands import ROW_COUNT, create_rows
from tests.integration.test_recovery import replace_directory
from tools.support.local_cluster import kill_processes, pause_processes, wait_until

COUNT_ROWS = "SELECT count(*) FROM fleet.trucks"


def test_reads_wait_for_the_only_witness_of_a_rollback(start_cluster, connect, tmp_path):
    cluster = start_cluster(shard_count=1)
    session = connect(cluster)
    create_rows(session)
    node = cluster.get_nodes()[1]
    cluster.kill_nodes("node3")
    kill_processes([cluster.get_etcd_members()[0]["pid"]])
    with pause_processes([node.pid]):
        image = shutil.copytree(node.data_directory, tmp_path / "image")
    session = connect(cluster)
    for key in range(ROW_COUNT, 2 * ROW_COUNT):
        session.execute("INSERT INTO fleet.trucks (id) VALUES (%s)", [key])
    cluster.kill_nodes()
    node.delete_machine_memory()
    replace_directory(node.data_directory, image)

    cluster.restart_nodes("node2", "node3")
    with pytest.raises(ReadTimeout, match="have yet to catch up after a restart"):
        connect(cluster).execute(COUNT_ROWS, timeout=60)

    def list_waiting_nodes():
        nodes = cluster.run("status")["nodes"]
        return [entry["name"] for entry in nodes if "start node1" in entry["catch_up_error"]]

    # The process of node3 was killed too, but its machine has confirmed its disk.
    wait_until(lambda: list_waiting_nodes() == ["node2"], "status says that node2 waits for node1")
    cluster.restart_nodes("node1")
    assert connect(cluster).execute(COUNT_ROWS, timeout=60).one()[0] == 2 * ROW_COUNT
