"""Each driver's default retry policy answers the challenge of a schema statement, also at a single node."""

import pytest

from tests.drivers.applications import run_application
from tests.integration.conftest import open_session, run_checked_cluster
from tests.integration.cql_frames import connect_raw_client, encode_query


@pytest.mark.parametrize("driver", ["python-apache", "python-scylla-lz4", "java", "go", "node", "rust"])
def test_driver_repeats_a_challenged_truncate(driver, tmp_path):
    with run_checked_cluster(tmp_path / "cluster", node_count=1, shard_count=2) as cluster:
        node = cluster.get_nodes()[0]
        with (
            run_application(driver, node.host, tmp_path / "application.log") as application,
            open_session(cluster) as session,
        ):
            application.run_command(
                "CREATE KEYSPACE scratch WITH replication = "
                "{'class': 'SimpleStrategy', 'replication_factor': 1}"
            )
            application.run_command("CREATE TABLE scratch.rows (k int PRIMARY KEY)")
            for index in range(6):
                if index % 2 == 0:  # It has no timestamp, so every driver gets a challenge after it.
                    with connect_raw_client(node) as other_client:
                        other_client.exchange_frame(encode_query("TRUNCATE scratch.rows"))
                session.execute("INSERT INTO scratch.rows (k) VALUES (1)")
                application.run_command("TRUNCATE scratch.rows")
                assert session.execute("SELECT k FROM scratch.rows").one() is None
