"""Roles and permissions while a node is paused or busy."""

import contextlib
import time
from pathlib import Path

import pytest
from cassandra import ReadTimeout, Unavailable, WriteTimeout
from cassandra.policies import FallthroughRetryPolicy
from cassandra.query import SimpleStatement

from tests.integration.conftest import open_session
from tests.integration.test_cql_roles import (
    PASSWORD,
    create_role_and_keyspace,
    expect_refusal,
    list_grants,
)
from tools.support.local_cluster import pause_processes, wait_until

GRANT = "GRANT SELECT ON KEYSPACE fleet TO fleet"
REVOKE = "REVOKE SELECT ON KEYSPACE fleet FROM fleet"
TIMEOUT_SECONDS = 60


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=3, shard_count=1, is_secure=True)


@pytest.fixture
def admin(cluster):
    with open_session(cluster) as session:
        session.default_timeout = TIMEOUT_SECONDS
        create_role_and_keyspace(session, "fleet")
        yield session


def list_hosts(cluster, session):
    """Returns the driver's hosts in the order of the nodes."""
    wait_until(lambda: len(session.get_pools()) == 3, "the driver has connected to all nodes")
    return [session.cluster.metadata.get_host(node.host, node.cql_port) for node in cluster.get_nodes()]


def test_delayed_grant_does_not_undo_a_later_revocation(cluster, admin):
    hosts = list_hosts(cluster, admin)
    pid = cluster.get_nodes()[2].pid
    with pause_processes([pid]):
        wait_until(
            lambda: all(
                "(stopped)" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status")
            ),
            "every thread has stopped",
        )
        # A driver does not retry a request that has timed out.
        grant = admin.execute_async(SimpleStatement(GRANT, FallthroughRetryPolicy()), host=hosts[2])
        time.sleep(2)  # The Java driver's timeout.
        with contextlib.suppress(WriteTimeout):
            admin.execute(REVOKE, host=hosts[0])
    with pytest.raises((ReadTimeout, Unavailable), match="The statement was not run"):
        grant.result()
    assert not list_grants(admin, "ALL OF fleet")


def test_interrupted_drop_of_a_keyspace_has_revoked_its_permissions(cluster, admin):
    hosts = list_hosts(cluster, admin)
    admin.cluster.schema_metadata_enabled = False
    for index in range(20):
        admin.execute(
            f"CREATE TABLE fleet.t{index} (k int PRIMARY KEY) WITH tablets = {{'initial_count': 1}}"
        )
    admin.execute(GRANT)
    coordinator_pid = cluster.get_nodes()[2].pid
    admin.execute_async("DROP KEYSPACE fleet", host=hosts[2])
    query = "SELECT * FROM system_schema.keyspaces WHERE keyspace_name = 'fleet'"
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while admin.execute(query, host=hosts[0]).one():
        assert time.monotonic() < deadline, "the keyspace was not dropped"
    with pause_processes([coordinator_pid]):
        assert list(admin.execute("LIST ALL OF fleet", host=hosts[0])) == []


def test_abandoned_burst_of_role_statements_does_not_block_another(cluster, admin):
    with open_session(cluster) as session:
        hosts = list_hosts(cluster, session)
        for index in range(1200):
            session.execute_async(f"CREATE ROLE r{index}", host=hosts[index % 3])
        wait_until(lambda: len(list(admin.execute("LIST ROLES"))) > 4, "the burst has begun")
    admin.execute("DROP ROLE fleet")
    role_count = len(list(admin.execute("LIST ROLES")))
    for _ in range(10):
        admin.execute("DROP ROLE IF EXISTS fleet")
    # Each shard can have had one transaction in flight.
    assert len(list(admin.execute("LIST ROLES"))) <= role_count + 3


def test_revocation_is_not_acknowledged_while_a_node_can_miss_it(cluster, admin, connect):
    hosts = list_hosts(cluster, admin)
    admin.execute(GRANT)
    with pause_processes([cluster.get_nodes()[2].pid]):
        with pytest.raises(WriteTimeout, match=cluster.get_nodes()[2].name):
            admin.execute(REVOKE, host=hosts[0])
        assert list(admin.execute("LIST ALL OF fleet", host=hosts[1])) == []
        admin.execute("CREATE ROLE other", host=hosts[0])

    def is_revocation_acknowledged():
        with contextlib.suppress(WriteTimeout):
            admin.execute(REVOKE, host=hosts[0])
            return True

    wait_until(is_revocation_acknowledged, "every node has confirmed the revocation")
    user = connect(cluster, "fleet", PASSWORD)
    list_hosts(cluster, user)
    expect_refusal(user, "SELECT * FROM fleet.t", "no SELECT permission")
