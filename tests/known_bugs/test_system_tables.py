"""Open bugs of the system tables."""

import pytest

from tests.integration.test_commands import create_rows
from tests.known_bugs.promise import check_promise


@pytest.mark.known_bug("K45")
def test_size_estimates_cover_a_flushed_table(start_cluster, connect):
    cluster = start_cluster(node_count=1, shard_count=1)
    session = connect(cluster)
    create_rows(session, replication_factor=1)
    cluster.run("flush")
    rows = list(session.execute("SELECT * FROM system.size_estimates WHERE keyspace_name = 'fleet'"))
    check_promise(rows, "system.size_estimates has no row for the table")
