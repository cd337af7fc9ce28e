"""Open bugs of the grants in a restore."""

import pytest

from tests.integration.test_cql_roles import create_role_and_keyspace, list_grants
from tests.known_bugs.promise import check_promise


@pytest.mark.known_bug("K100")
def test_restore_returns_the_grants_of_a_table_or_says_that_it_does_not(start_cluster, connect, tmp_path):
    cluster = start_cluster(node_count=1, shard_count=1, is_secure=True)
    admin = connect(cluster)
    create_role_and_keyspace(admin, "fleet")
    admin.execute("GRANT SELECT ON fleet.t TO fleet")
    cluster.run("backup", "create", tmp_path / "backups")
    admin.execute("DROP TABLE fleet.t")
    result = cluster.run("restore", tmp_path / "backups", "--table", "fleet.t")
    check_promise(
        list_grants(admin, "ALL OF fleet") or "grant" in result["message"],
        "the restored table has no grants, and the restore does not say so",
    )
