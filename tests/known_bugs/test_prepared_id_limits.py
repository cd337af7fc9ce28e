"""Open bugs of the ids of prepared statements."""

import pytest

from tests.integration.test_cql_schema_changes import create_keyspace, execute_all
from tests.known_bugs.promise import check_promise


@pytest.mark.known_bug("alter-type-add-breaks-prepared")
def test_statement_is_prepared_again_with_its_id_after_an_added_field(start_cluster, connect):
    session = connect(start_cluster(node_count=1, shard_count=1))
    create_keyspace(session, 1)
    creation = "CREATE TYPE cargo (a int)"
    execute_all(session, creation, "ALTER TYPE cargo ADD b int", "DROP TYPE cargo", creation)
    session.execute("CREATE TABLE t (p int PRIMARY KEY, v frozen<cargo>)")
    text = "INSERT INTO t (p, v) VALUES (1, ?)"
    prepared_id = session.prepare(text).query_id
    session.execute("ALTER TYPE cargo ADD c int")
    check_promise(
        session.prepare(text).query_id == prepared_id,
        "the id has changed, so a driver fails the request for which it prepares the statement again",
    )
