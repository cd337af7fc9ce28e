"""Open bugs in which the guard against late schema statements refuses one that is not late."""

import time
from contextlib import suppress

import pytest
from cassandra import Unavailable
from cassandra.cluster import NoHostAvailable

from tests.integration.test_commands import create_rows
from tests.known_bugs.promise import check_promise


def check_accepted(future):
    try:
        future.result()
    except (NoHostAvailable, Unavailable) as error:
        check_promise("was sent later" not in str(error), str(error))
        raise


@pytest.mark.known_bug("slow-client-refused-repeatedly", is_race=True)
def test_client_with_a_slow_clock_is_refused_at_most_once(start_cluster, connect):
    cluster = start_cluster(node_count=1, shard_count=1)
    session, slow_session = connect(cluster), connect(cluster)
    create_rows(session, replication_factor=1)
    lag_seconds = 2
    slow_session.cluster.timestamp_generator = lambda: int((time.time() - lag_seconds) * 1e6)
    time.sleep(lag_seconds)  # No statement counts as older than its connection.
    session.execute("TRUNCATE fleet.trucks")
    with suppress(NoHostAvailable, Unavailable):
        slow_session.execute("TRUNCATE fleet.trucks")
    for _ in range(3):
        session.execute("TRUNCATE fleet.trucks")
        check_accepted(slow_session.execute_async("TRUNCATE fleet.trucks"))


@pytest.mark.known_bug("wide-alter-refuses-other-drops", is_race=True)
def test_concurrent_drops_of_disjoint_groups_of_40_columns(start_cluster, connect):
    session = connect(start_cluster(node_count=1, shard_count=1))
    create_rows(session, replication_factor=1)
    groups = [[f"c{group}_{index}" for index in range(40)] for group in range(6)]
    for names in groups:
        session.execute(f"ALTER TABLE fleet.trucks ADD ({' int, '.join(names)} int)")
    statements = [f"ALTER TABLE fleet.trucks DROP ({', '.join(names)})" for names in groups]
    for future in list(map(session.execute_async, statements)):
        check_accepted(future)
