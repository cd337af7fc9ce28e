"""A row that small writes have grown past the largest message does not stop its table."""

from tests.integration import test_memory_bounds
from tests.integration.test_memory_bounds import MEBIBYTE, create_table, write_rows

pytestmark = test_memory_bounds.pytestmark


def write_huge_row(session):
    create_table(session, 1, "m map<int, blob>, v int")
    update = session.prepare("UPDATE k.t USING TIMEOUT 2m SET m[?] = ? WHERE p = 0 AND c = 0")
    for index in range(130):
        session.execute(update, [index, bytes(MEBIBYTE)])


def test_other_columns_and_rows_stay_readable(start_cluster, connect):
    session = connect(start_cluster(node_count=1, shard_count=1, disk_capacity="32GiB"))
    write_huge_row(session)
    write_rows(session, "UPDATE k.t SET v = 1 WHERE p = ? AND c = 0", [[key] for key in range(1, 50)])
    rows = session.execute("SELECT p, v FROM k.t USING TIMEOUT 2m")
    assert {row.p: row.v for row in rows} == {0: None} | dict.fromkeys(range(1, 50), 1)
