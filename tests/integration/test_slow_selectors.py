"""A SELECT that computes for a long time shares its shard."""

from tests.integration.cql_frames import RESULT, connect_raw_client, encode_query


def test_other_requests_are_answered_during_decimal_arithmetic(start_cluster):
    cluster = start_cluster(node_count=1, shard_count=1)
    statements = [
        "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
        "CREATE TABLE k.t (p int, c int, v int, PRIMARY KEY (p, c))",
        f"UPDATE k.t SET v = 1 WHERE p = 1 AND c IN {tuple(range(500))}",
    ]
    with connect_raw_client(cluster.get_nodes()[0]) as client:
        for statement in statements:
            client.exchange_frame(encode_query(statement))
        selectors = ", ".join(["count(v + (decimal) 1e19990)"] * 3)
        client.connection.sendall(encode_query(f"SELECT {selectors} FROM k.t WHERE p = 1", stream=1))
        for _ in range(5):
            client.connection.sendall(encode_query("SELECT v FROM k.t WHERE p = 1 AND c = 1", stream=2))
            assert client.receive_frame()[:2] == (2, RESULT)
        cluster.kill_nodes()
