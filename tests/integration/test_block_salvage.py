"""An accepted loss takes only the damaged blocks of an SSTable."""

import random

import pytest
from cassandra import ReadFailure

from tests.integration.test_memory_bounds import create_table, write_rows

ROW_COUNT = 1000
MAX_BLOCK_ROW_COUNT = 33


def count_lost_rows(cluster, session, partition_count, damage_offset):
    """Damages an SSTable at `damage_offset`, which counts from its end if negative, and accepts the loss."""
    create_table(session, 1, "v blob")
    rows = {(c % partition_count, c, random.Random(c).randbytes(1000)) for c in range(ROW_COUNT)}
    write_rows(session, "INSERT INTO k.t (p, c, v) VALUES (?, ?, ?)", rows)
    cluster.run("flush", "k.t")
    path = max(cluster.get_nodes()[0].data_directory.rglob("*.sst"), key=lambda path: path.stat().st_size)
    with path.open("r+b") as file:
        file.seek(damage_offset % path.stat().st_size)
        file.write(b"damage")
    with pytest.raises(ReadFailure):
        session.execute("SELECT count(v) FROM k.t")
    cluster.run("tablet", "accept-data-loss")
    cluster.run("wait", "--timeout", 120)
    remaining_rows = set(map(tuple, session.execute("SELECT p, c, v FROM k.t")))
    unknown_count = len(remaining_rows - rows)
    assert unknown_count == 0
    return len(rows - remaining_rows)


@pytest.mark.parametrize("partition_count", [1, ROW_COUNT])
def test_accepted_loss_keeps_the_intact_blocks(start_cluster, connect, partition_count):
    cluster = start_cluster(node_count=1, shard_count=1)
    lost_count = count_lost_rows(cluster, connect(cluster), partition_count, damage_offset=100_000)
    assert 0 < lost_count <= 2 * MAX_BLOCK_ROW_COUNT


@pytest.mark.parametrize("damage_offset", [-10, -40], ids=["footer", "root"])
def test_accepted_loss_of_the_index_keeps_the_blocks(start_cluster, connect, damage_offset):
    cluster = start_cluster(node_count=1, shard_count=1)
    assert count_lost_rows(cluster, connect(cluster), partition_count=1, damage_offset=damage_offset) == 0
