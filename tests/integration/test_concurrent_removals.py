"""Two commands that are each safe alone, but not together."""

from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

from tests.integration.admin_http import send_request
from tests.integration.test_commands import create_rows
from tests.integration.test_node_commands import list_replica_nodes


def assert_one_refusal(cluster, command, names, expected_message):
    node = next(node for node in cluster.get_nodes() if node.name not in names)
    barrier = Barrier(len(names))

    def send_command(name):
        barrier.wait()
        return send_request(node, f"/v1/node/{command}", {"name": name})

    with ThreadPoolExecutor(len(names)) as pool:
        responses = list(pool.map(send_command, names))
    assert [expected_message in body for status, body in responses if status != 200] == [True], responses


def test_only_one_of_two_concurrent_removals_is_accepted(start_cluster, connect):
    cluster = start_cluster(node_count=5, shard_count=1)
    create_rows(connect(cluster))
    cluster.run("wait", "--timeout", 120)
    names = list_replica_nodes(cluster)[0][:2]
    cluster.kill_nodes(*names)
    assert_one_refusal(cluster, "remove", names, "could lose acknowledged writes")


def test_only_one_of_two_concurrent_decommissions_is_accepted(start_cluster, connect):
    cluster = start_cluster(node_count=4, shard_count=1)
    create_rows(connect(cluster))
    cluster.run("wait", "--timeout", 120)
    assert_one_refusal(cluster, "decommission", ["node3", "node4"], "2 active nodes would remain")
