"""Logged batches on real processes."""

import collections
import contextlib
import itertools
import os
import random
import shutil
import signal
import threading
import time

import pytest
from cassandra import ConsistencyLevel, InvalidRequest, RequestExecutionException, Unauthorized, Unavailable
from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile, NoHostAvailable
from cassandra.policies import FallthroughRetryPolicy, WhiteListRoundRobinPolicy
from cassandra.query import BatchStatement, SimpleStatement

from tools.support.local_cluster import wait_until

PART_COUNT = 300  # Above the coordinator's concurrency, so that it sends the parts in several steps.
REPLICATION = "{'class': 'SimpleStrategy', 'replication_factor': 3}"


@contextlib.contextmanager
def connect_to_node(node):
    profile = ExecutionProfile(WhiteListRoundRobinPolicy([node.host]), FallthroughRetryPolicy())
    with Cluster(
        [node.host], port=node.cql_port, execution_profiles={EXEC_PROFILE_DEFAULT: profile}
    ) as driver:
        yield driver.connect()


def create_tables(session):
    session.execute(f"CREATE KEYSPACE k WITH replication = {REPLICATION}")
    for name in "ab":
        session.execute(f"CREATE TABLE k.{name} (number int, part int, PRIMARY KEY ((number, part)))")


def count_parts(session):
    return collections.Counter(
        row.number for name in "ab" for row in session.execute(f"SELECT number FROM k.{name}")
    )


def send_batches_until_failure(session, batch_numbers, acknowledged):
    inserts = [session.prepare(f"INSERT INTO k.{name} (number, part) VALUES (?, ?)") for name in "ab"]
    for number in batch_numbers:
        batch = BatchStatement()
        for part in range(PART_COUNT):
            batch.add(inserts[part % 2], (number, part))
        try:
            session.execute(batch)
        except Exception:  # The driver reports a killed node in several ways.
            return
        acknowledged.append(number)


def kill_coordinator_under_load(cluster, node, batch_numbers, acknowledged):
    with connect_to_node(node) as session:
        arguments = (session, batch_numbers, acknowledged)
        threads = [threading.Thread(target=send_batches_until_failure, args=arguments) for _ in range(8)]
        target_count = len(acknowledged) + random.randrange(8, 24)
        for thread in threads:
            thread.start()
        while len(acknowledged) < target_count and any(thread.is_alive() for thread in threads):
            time.sleep(0.001)
        cluster.kill_nodes(node.name)
        for thread in threads:
            thread.join()
        assert len(acknowledged) >= target_count


def test_batches_are_completed_after_their_coordinator_is_killed(start_cluster):
    cluster = start_cluster(node_count=4)
    survivor, *_, coordinator = cluster.get_nodes()
    batch_numbers, acknowledged = itertools.count(), []
    with connect_to_node(survivor) as session:
        create_tables(session)
        for _ in range(40):
            kill_coordinator_under_load(cluster, coordinator, batch_numbers, acknowledged)
            partial = [number for number, count in count_parts(session).items() if count < PART_COUNT]
            if partial:
                break
            cluster.restart_nodes(coordinator.name)
        assert partial, "no SIGKILL interrupted a batch"
        # The coordinator stays down.
        wait_until(lambda: set(count_parts(session).values()) == {PART_COUNT}, "complete batches", 60)
        assert set(acknowledged + partial) <= set(count_parts(session))


def test_the_log_is_hidden_from_clients_commands_and_backups(start_cluster, connect, tmp_path):
    cluster = start_cluster()
    session = connect(cluster)
    create_tables(session)
    tablet_count = cluster.run("status")["tablet_count"]
    session.execute(
        "BEGIN BATCH INSERT INTO k.a (number, part) VALUES (1, 1) "
        "INSERT INTO k.b (number, part) VALUES (1, 2) APPLY BATCH"
    )
    assert count_parts(session) == {1: 2}
    for table in ("keyspaces", "tables", "columns"):
        rows = session.execute(f"SELECT keyspace_name FROM system_schema.{table}")
        assert "system_batches" not in {row.keyspace_name for row in rows}
    with pytest.raises(InvalidRequest):
        session.execute("SELECT * FROM system_batches.log")
    with pytest.raises(Unauthorized):
        session.execute("DROP KEYSPACE system_batches")
    assert cluster.run("status")["tablet_count"] == tablet_count
    assert len(cluster.run("tablet", "list")["tablets"]) == tablet_count
    assert cluster.run("tablet", "list", "system_batches.log")["tablets"]
    assert cluster.run("backup", "create", tmp_path)["tables"] == ["k.a", "k.b"]

    node, *_, target_node = cluster.get_nodes()
    text = (
        "BEGIN BATCH DELETE FROM k.a WHERE number = 1 AND part = 1 "
        "DELETE FROM k.b WHERE number = 1 AND part = 2 APPLY BATCH"
    )
    with connect_to_node(node) as single_session:
        # A shard monitors only the nodes that it has called.
        single_session.execute(SimpleStatement("SELECT * FROM k.a", consistency_level=ConsistencyLevel.ALL))
        cluster.kill_nodes(target_node.name)
        time.sleep(2)
        with pytest.raises((Unavailable, NoHostAvailable)):
            single_session.execute(SimpleStatement(text, consistency_level=ConsistencyLevel.ALL))
        time.sleep(5)
        assert count_parts(single_session) == {1: 2}
        single_session.execute(text)
        assert not count_parts(single_session)


def test_timed_out_batch_in_one_partition_is_atomic_after_a_read_repair_and_a_lost_disk(start_cluster):
    cluster = start_cluster()
    coordinator, *others = cluster.get_nodes()
    batch = """BEGIN BATCH USING TIMEOUT {} UPDATE k.t SET v = %s WHERE p = 1 AND c = 1;
        UPDATE k.t SET v = %s WHERE p = 1 AND c = 2; APPLY BATCH"""
    with connect_to_node(coordinator) as session:
        session.execute(f"CREATE KEYSPACE k WITH replication = {REPLICATION}")
        session.execute("CREATE TABLE k.t (p int, c int, v int, PRIMARY KEY (p, c))")
        session.execute(batch.format("9s"), (100, 0))
        for node in others:
            os.kill(node.pid, signal.SIGSTOP)
        with contextlib.suppress(RequestExecutionException):
            session.execute(batch.format("1s"), (0, 100))
        cluster.kill_nodes()
    cluster.restart_nodes()
    cluster.run("wait")
    with connect_to_node(coordinator) as session:
        session.execute("SELECT v FROM k.t WHERE p = 1 AND c = 1")
    cluster.kill_nodes(coordinator.name)
    shutil.rmtree(coordinator.data_directory)
    cluster.restart_nodes()
    cluster.run("wait")
    with connect_to_node(others[0]) as session:
        wait_until(
            lambda: sum(row.v for row in session.execute("SELECT v FROM k.t WHERE p = 1")) == 100,
            "the batch is applied completely or not at all",
            timeout_seconds=60,
        )
