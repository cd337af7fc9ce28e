"""Open bugs of the table options."""

import contextlib

import pytest
from cassandra import InvalidRequest
from cassandra.protocol import ConfigurationException

from tests.integration.test_commands import create_rows
from tests.known_bugs.promise import check_promise


@pytest.mark.known_bug("K43")
def test_no_table_claims_a_snapshot_that_a_drop_does_not_keep(start_cluster, connect):
    session = connect(start_cluster(node_count=1, shard_count=1))
    create_rows(session, replication_factor=1)
    with contextlib.suppress(ConfigurationException, InvalidRequest):
        session.execute("CREATE TABLE fleet.protected (k int PRIMARY KEY) WITH allow_auto_snapshot = true")
    schema = "".join(row.create_statement for row in session.execute("DESCRIBE KEYSPACE fleet"))
    check_promise("allow_auto_snapshot = true" not in schema, "a table shows allow_auto_snapshot = true")
