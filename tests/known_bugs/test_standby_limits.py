"""Open bugs of a standby."""

import pytest

from tests.known_bugs.promise import check_promise
from tools.support.local_cluster import wait_until


@pytest.mark.known_bug("K136", is_race=True)
def test_a_promotion_has_the_last_writes_of_a_stopped_primary(tmp_path, start_cluster, connect):
    primary, standby = (start_cluster(node_count=1, shard_count=1) for _ in range(2))
    session = connect(primary)
    replication = {"class": "SimpleStrategy", "replication_factor": 1}
    session.execute(f"CREATE KEYSPACE fleet WITH replication = {replication}")
    session.execute("CREATE TABLE fleet.devices (id int PRIMARY KEY)")
    primary.run("backup", "continuous", "enable", tmp_path / "store")
    wait_until(
        lambda: primary.run("backup", "continuous", "status")["stream"]["progress"]["earliest_restore_time"],
        "the continuous backup has a base backup",
    )
    standby.run("standby", tmp_path / "store")
    session.execute("INSERT INTO fleet.devices (id) VALUES (1)")
    primary.stop()
    standby.run("promote")
    check_promise(connect(standby).execute("SELECT id FROM fleet.devices").one(), "the row is missing")
