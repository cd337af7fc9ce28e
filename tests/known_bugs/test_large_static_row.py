"""An open bug of static cells that together exceed the largest write."""

import random

import pytest

from tests.integration.test_memory_bounds import create_table
from tests.known_bugs.promise import check_promise
from tools.support.local_cluster import CommandError


@pytest.mark.known_bug("large-static-row-blocks-repair", is_race=True)
def test_repair_copies_an_element_of_a_static_map_above_the_largest_write(start_cluster, connect):
    cluster = start_cluster(shard_count=1, disk_capacity="128MiB")
    session = connect(cluster)
    create_table(session, 3, "m map<int, blob> STATIC")
    update = session.prepare("UPDATE k.t USING TIMEOUT 1m SET m[?] = ? WHERE p = 0")
    for index in range(30):
        session.execute(update, (index, random.Random(index).randbytes(100_000)))
    cluster.kill_nodes("node3")
    connect(cluster).execute("UPDATE k.t SET m[-1] = 0x00 WHERE p = 0")
    cluster.stop()
    cluster.restart_nodes()
    try:
        cluster.run("repair")
    except CommandError as error:
        check_promise("takes at most" not in str(error), str(error))
        raise
