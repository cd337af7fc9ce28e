"""Taking nodes out of a cluster, merging tablets and changing the replication factor, on real processes."""

import pytest

from tests.integration.test_commands import assert_rows, create_rows
from tools.local_cluster import CommandError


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
