"""Open bugs of statements, values and batches."""

import time

import pytest
from cassandra import ConsistencyLevel
from cassandra.cluster import EXEC_PROFILE_DEFAULT, ExecutionProfile
from cassandra.policies import RoundRobinPolicy
from cassandra.query import SimpleStatement

from tests.integration.test_cql_schema_changes import create_keyspace, execute_all
from tests.known_bugs.promise import check_promise
from tools.support.local_cluster import open_driver_session, pause_processes, wait_until

ONE_TABLET = "tablets = {'initial_count': 1}"


@pytest.fixture
def start_keyspace(start_cluster, connect):
    def start(node_count=1, replication_factor=1):
        cluster = start_cluster(node_count=node_count, shard_count=1)
        session = connect(cluster)
        create_keyspace(session, replication_factor)
        return cluster, session

    return start


def get_tablet(cluster, table):
    (tablet,) = cluster.run("tablet", "list", f"fleet.{table}")["tablets"]
    return tablet


def split_nodes(cluster, table):
    """Returns the nodes that have a replica of the table's one tablet, and the others."""
    names = {replica["node"] for replica in get_tablet(cluster, table)["replicas"]}
    return [[node for node in cluster.get_nodes() if (node.name in names) == has] for has in (True, False)]


class PreferredHostPolicy(RoundRobinPolicy):
    def __init__(self, address):
        super().__init__()
        self.address = address

    def make_query_plan(self, *arguments):
        return sorted(super().make_query_plan(*arguments), key=lambda host: host.address != self.address)


@pytest.mark.known_bug("K36", is_race=True)
def test_an_append_is_applied_once_if_its_connection_is_lost(start_keyspace):
    cluster, session = start_keyspace(4, 3)
    session.execute(f"CREATE TABLE t (p int PRIMARY KEY, l list<int>) WITH {ONE_TABLET}")
    replicas, (coordinator,) = split_nodes(cluster, "t")

    def read_lists():
        return [
            row.l
            for row in session.execute(
                "SELECT l FROM t", host=session.cluster.metadata.get_host(replicas[1].host)
            )
        ]

    profile = ExecutionProfile(load_balancing_policy=PreferredHostPolicy(coordinator.host))
    with open_driver_session(replicas[1:], execution_profiles={EXEC_PROFILE_DEFAULT: profile}) as writer:
        wait_until(lambda: len(writer.get_pool_state()) == 4, "the driver is connected to every node")
        append = SimpleStatement(
            "UPDATE fleet.t SET l = l + [1] WHERE p = 1", consistency_level=ConsistencyLevel.ALL
        )
        outcomes = []
        with pause_processes([replicas[0].pid]):
            writer.execute_async(append).add_callbacks(outcomes.append, outcomes.append)
            wait_until(lambda: outcomes or read_lists(), "the first attempt is applied")
            cluster.kill_nodes(coordinator.name)
        wait_until(lambda: outcomes, "the append ends")
    check_promise(read_lists() != [[1, 1]], "one append has added two elements")


@pytest.mark.known_bug("K67")
def test_a_table_without_batches_is_purged_while_the_batch_log_has_no_quorum(start_keyspace):
    cluster, session = start_keyspace(3)
    execute_all(
        session,
        "CREATE TABLE batched (p int PRIMARY KEY)",
        "BEGIN BATCH DELETE FROM batched WHERE p IN (1, 2) APPLY BATCH",
        f"CREATE TABLE t (p int PRIMARY KEY) WITH gc_grace_seconds = 0 AND {ONE_TABLET}",
    )
    (replica,), others = split_nodes(cluster, "t")
    cluster.kill_nodes(*(node.name for node in others))
    session.execute(
        f"DELETE FROM t WHERE p IN {tuple(range(10_000))}",
        host=session.cluster.metadata.get_host(replica.host),
    )
    time.sleep(3)  # Deletion times have a resolution of one second.
    for command in ("flush", "repair", "compact"):
        cluster.run(command, "fleet.t")
    file_bytes = sum(path.stat().st_size for path in replica.data_directory.rglob("*.sst"))
    check_promise(file_bytes < 20_000, f"the tombstones still take {file_bytes} bytes")
