"""A page ends after a second, at the end of a partition."""

from cassandra.query import SimpleStatement

from tests.integration.test_memory_bounds import create_table, write_rows


def test_page_with_slow_selectors_ends_before_its_last_partition(start_cluster, connect):
    session = connect(start_cluster(node_count=1, shard_count=1))
    create_table(session, 1, "v int")
    session.execute("CREATE TABLE k.prices (p int PRIMARY KEY) WITH tablets = {'initial_count': 1}")
    write_rows(session, "INSERT INTO k.prices (p) VALUES (?)", [[key] for key in range(2000)])
    selectors = ", ".join(["cast(p + (decimal) 1e19990 AS double)"] * 20)
    result = session.execute(SimpleStatement(f"SELECT {selectors} FROM k.prices"), timeout=120)
    assert 0 < len(result.current_rows) < 2000
    assert result.has_more_pages
