"""ORDER BY, LIMIT and paging through the stock driver, while clients write one partition out of order."""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor

from cassandra.query import SimpleStatement

WRITER_COUNT = 8
ROWS_PER_ROUND = 64


def check_read(session, acknowledged, order, limit, fetch_size):
    expected = sorted(acknowledged, reverse=order == "DESC")
    query = f"SELECT position FROM wide WHERE key = 0 ORDER BY position {order}"
    statement = SimpleStatement(query + (f" LIMIT {limit}" if limit else ""), fetch_size=fetch_size)
    actual = [row.position for row in session.execute(statement)]
    assert actual == sorted(set(actual), reverse=order == "DESC")
    assert limit is None or len(actual) <= limit
    if len(actual) == limit:
        last = actual[-1]
        expected = [
            position for position in expected if (position >= last if order == "DESC" else position <= last)
        ]
    assert set(expected) <= set(actual)


def test_range_reads_return_every_acknowledged_row(session, keyspace):
    session.execute("CREATE TABLE wide (key int, position int, PRIMARY KEY (key, position))")
    insert = session.prepare("INSERT INTO wide (key, position) VALUES (0, ?)")
    variants = list(itertools.product(["ASC", "DESC"], [None, 20], [7, 5000]))
    positions = list(range(ROWS_PER_ROUND * len(variants)))
    random.Random(1).shuffle(positions)
    acknowledged = []

    def write_row(position):
        session.execute(insert, [position])
        acknowledged.append(position)

    with ThreadPoolExecutor(WRITER_COUNT) as writers:
        for variant, batch in zip(variants, itertools.batched(positions, ROWS_PER_ROUND), strict=True):
            writes = [writers.submit(write_row, position) for position in batch]
            while not all(write.done() for write in writes):
                check_read(session, acknowledged.copy(), *variant)
            for write in writes:
                write.result()
            check_read(session, acknowledged.copy(), *variant)
