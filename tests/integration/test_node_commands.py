"""Taking nodes out of a cluster, merging tablets and changing the replication factor, on real processes."""

import concurrent.futures

import pytest
from cassandra import InvalidRequest

from tests.integration.admin_http import send_request
from tests.integration.test_commands import ROW_COUNT, assert_rows, create_rows, run_binary
from tools.support.local_cluster import CommandError, pause_processes, wait_until


def list_node_names(cluster):
    return [node["name"] for node in cluster.run("status")["nodes"]]


def list_replica_nodes(cluster):
    """The sorted node names of the voters of each tablet."""
    return [
        sorted(replica["node"] for replica in tablet["replicas"] if replica["role"] == "voter")
        for tablet in cluster.run("tablet", "list")["tablets"]
    ]


def test_decommission(start_cluster, connect):
    cluster = start_cluster(node_count=4)
    session = connect(cluster)
    create_rows(session)
    cluster.run("flush")
    with pytest.raises(CommandError, match="node node1 responds"):
        cluster.run("node", "remove", "node1")
    with pytest.raises(CommandError, match="not decommissioning"):
        cluster.run("node", "decommission", "node1", "--cancel")

    cluster.run("throttle", "--stream", "1")
    assert cluster.run("node", "decommission", "node2", "--detach")["state"] == "decommissioning"
    with pytest.raises(CommandError, match="replication factor 3, but 2 active nodes would remain"):
        cluster.run("node", "decommission", "node1")
    assert cluster.run("node", "decommission", "node2", "--cancel")["state"] == "active"
    cluster.run("throttle", "--stream", "0")

    assert cluster.run("node", "decommission", "node1")["state"] == "removed"
    cluster.run("wait", "--timeout", 60)
    assert list_node_names(cluster) == ["node2", "node3", "node4"]
    assert list_replica_nodes(cluster) == [["node2", "node3", "node4"]] * 2
    assert_rows(connect(cluster))


def test_decommission_through_the_leaving_node(start_cluster, connect):
    cluster = start_cluster(node_count=4, shard_count=1)
    create_rows(connect(cluster))
    process = run_binary("node", "decommission", "node4", "--admin", cluster.get_nodes()[3].host)
    assert process.returncode == 0, process.stderr
    assert list_node_names(cluster) == ["node1", "node2", "node3"]


def test_remove_and_replace(start_cluster, connect):
    cluster = start_cluster(node_count=4)
    create_rows(connect(cluster))
    cluster.kill_nodes("node1")
    with pytest.raises(CommandError, match="node node1 does not respond"):
        cluster.run("node", "decommission", "node1")
    assert cluster.run("node", "remove", "node1")["state"] == "removed"
    assert list_replica_nodes(cluster) == [["node2", "node3", "node4"]] * 2
    cluster.run("wait", "--timeout", 60)

    cluster.kill_nodes("node2")
    with pytest.raises(CommandError, match="2 active nodes would remain"):
        cluster.run("node", "remove", "node2")
    cluster.add_nodes(1)
    cluster.run("node", "replace", "node2", "--with", "node5")
    cluster.run("wait", "--timeout", 60)
    assert list_replica_nodes(cluster) == [["node3", "node4", "node5"]] * 2
    cluster.kill_nodes("node3")
    assert_rows(connect(cluster))


def run_during_brief_pause(cluster, *arguments):
    """Starts the command while the last node counts as unresponsive, and resumes that node 0.3 s later."""
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with pause_processes([cluster.get_nodes()[-1].pid]):
            wait_until(lambda: not cluster.run("status")["nodes"][-1]["is_up"], "the paused node is down")
            command = executor.submit(cluster.run, *arguments)
            concurrent.futures.wait([command], timeout=0.3)
        return command.result()


def test_commands_do_not_take_a_briefly_silent_node_for_a_dead_one(start_cluster, connect):
    cluster = start_cluster(node_count=4, shard_count=1)
    create_rows(connect(cluster))
    with pytest.raises(CommandError, match="node node4 responds"):
        run_during_brief_pause(cluster, "node", "remove", "node4")
    assert run_during_brief_pause(cluster, "flush")["skipped_nodes"] == []
    assert run_during_brief_pause(cluster, "repair")["tablet_count"] == 2
    cluster.kill_nodes("node2")
    cluster.add_nodes(1)
    run_during_brief_pause(cluster, "node", "replace", "node2", "--with", "node5")
    assert list_node_names(cluster) == ["node1", "node3", "node4", "node5"]


def test_remove_needs_the_acceptance_of_data_loss(start_cluster, connect):
    cluster = start_cluster(node_count=2)
    create_rows(connect(cluster), replication_factor=1)
    cluster.kill_nodes("node2")
    with pytest.raises(CommandError, match="1 tablets could lose acknowledged writes"):
        cluster.run("node", "remove", "node2")
    assert cluster.run("tablet", "accept-data-loss") == {"tablet_count": 0}
    cluster.run("node", "remove", "node2", "--accept-data-loss")
    assert list_replica_nodes(cluster) == [["node1"]] * 2
    assert 0 < len(list(connect(cluster).execute("SELECT * FROM fleet.trucks"))) < ROW_COUNT


def test_merge_and_replication_factor(start_cluster, connect):
    cluster = start_cluster()
    session = connect(cluster)
    create_rows(session, replication_factor=1)
    cluster.run("tablet", "merge", "fleet.trucks", "1-1")
    cluster.run("wait", "--timeout", 60)
    assert [tablet["range"] for tablet in cluster.run("tablet", "list")["tablets"]] == ["0-0"]
    with pytest.raises(CommandError, match="its sibling"):
        cluster.run("tablet", "merge", "fleet.trucks", "0-0")
    # A running `repair` has listed the tablets before the merge.
    arguments = {"target": "fleet.trucks", "range": "1-1"}
    status, body = send_request(cluster.get_nodes()[0], "/v1/tablet/repair", arguments)
    assert status == 200, body

    statement = (
        "ALTER KEYSPACE fleet WITH replication = {'class': 'SimpleStrategy', 'replication_factor': %s}"
    )
    with pytest.raises(InvalidRequest, match="the number of nodes is 3"):
        session.execute(statement, [4])
    for replication_factor in (3, 2):
        session.execute(statement, [replication_factor])
        cluster.run("wait", "--timeout", 60)
        assert [len(nodes) for nodes in list_replica_nodes(cluster)] == [replication_factor]
        assert_rows(session)


def test_commands_end_when_the_node_that_they_poll_is_paused(start_cluster, connect, tmp_path):
    cluster = start_cluster(shard_count=1)
    create_rows(connect(cluster))
    cluster.run("backup", "pause")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        waiting = executor.submit(cluster.run, "wait", "--nodes", 4, "--timeout", 10, timeout_seconds=90)
        backup = executor.submit(cluster.run, "backup", "create", tmp_path, timeout_seconds=90)
        wait_until(
            lambda: [job["state"] for job in cluster.run("backup", "status")["backups"]] == ["transferring"],
            "the backup has captured its files",
        )
        with pause_processes([cluster.get_nodes()[0].pid]):
            cluster.run("backup", "cancel", cluster.run("backup", "status")["backups"][0]["id"])
            with pytest.raises(CommandError, match="exited with 4"):
                waiting.result()
            with pytest.raises(CommandError, match="the job was cancelled"):
                backup.result()
