"""`restore --time`, `standby` and `promote` on real processes, with the stock driver."""

import subprocess
import time
from datetime import datetime, timedelta, timezone

import pytest
from cassandra import InvalidRequest

from tests.integration.admin_http import send_request
from tools.support.local_cluster import BINARY, CommandError, wait_until

INSERT = "INSERT INTO fleet.readings (device) VALUES (?)"


def run_text_command(cluster, *arguments):
    return subprocess.check_output([BINARY, *arguments, "--directory", cluster.directory], text=True)


def list_devices(session, table):
    return sorted(row.device for row in session.execute(f"SELECT device FROM fleet.{table}"))


def test_deletion_is_undone_and_standby_is_promoted(start_cluster, connect, tmp_path):
    primary, standby = (start_cluster(node_count=1, shard_count=2) for _ in range(2))
    location = tmp_path / "store"
    session = connect(primary)
    session.execute(
        "CREATE KEYSPACE fleet WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}"
    )
    session.execute("CREATE TABLE fleet.readings (device int PRIMARY KEY)")
    primary.run("backup", "continuous", "enable", location)
    wait_until(
        lambda: primary.run("backup", "continuous", "status")["stream"]["progress"]["earliest_restore_time"],
        "the continuous backup has a base backup",
    )
    standby.run("standby", location)
    insert = session.prepare(INSERT)
    for device in range(3):
        session.execute(insert, (device,))
    time.sleep(0.5)
    before_deletion = datetime.now(timezone(timedelta(hours=2))).isoformat()
    session.execute("DELETE FROM fleet.readings WHERE device = 1")

    standby_session = connect(standby)
    wait_until(lambda: list_devices(standby_session, "readings") == [0, 2], "the standby has the deletion")
    result = standby_session.execute("SELECT * FROM fleet.readings")
    assert result.response_future.warnings[0].startswith("Stale read")
    standby_insert = standby_session.prepare(INSERT)
    with pytest.raises(InvalidRequest, match="tabletdb promote"):
        standby_session.execute(standby_insert, (3,))
    assert f"Role: standby of {location}, following, replayed up to 20" in run_text_command(standby, "status")
    assert 'tabletdb_standby{node="node1"} 1\n' in send_request(standby.get_nodes()[0], "/metrics")[1]

    primary.run("restore", location, "--time", before_deletion, "--target-table", "recovered")
    assert list_devices(session, "recovered") == [0, 1, 2]
    for text, message in (
        ("2001-02-03T04:05:06Z", "can be restored"),
        ("2001-02-03T04:05:06", "with its zone"),
    ):
        with pytest.raises(CommandError, match=message):
            primary.run("restore", location, "--time", text, "--target-table", "refused")

    primary.kill_nodes()
    output = run_text_command(standby, "promote", "--accept-data-loss")
    assert "It has every write of the primary up to 20" in output
    assert "later writes can be missing" in output
    standby_session.execute(standby_insert, (3,))
    assert list_devices(standby_session, "readings") == [0, 2, 3]


@pytest.fixture
def followed_primary(tmp_path, start_cluster, connect):
    """A primary and its standby. The primary has just acknowledged one row."""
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
    return primary, standby


def test_a_promotion_has_the_last_writes_of_a_stopped_primary(followed_primary, connect):
    primary, standby = followed_primary
    primary.stop()
    assert standby.run("promote")["message"] == ""
    assert connect(standby).execute("SELECT id FROM fleet.devices").one()


def test_a_promotion_fences_the_running_primary(followed_primary, connect):
    primary, standby = followed_primary
    assert standby.run("promote")["message"] == ""
    session = connect(primary)
    with pytest.raises(InvalidRequest, match="is fenced"):
        session.execute("INSERT INTO fleet.devices (id) VALUES (2)")
    assert "The cluster is fenced" in run_text_command(primary, "status")
    primary.run("backup", "continuous", "disable")
    session.execute("INSERT INTO fleet.devices (id) VALUES (2)")


def test_a_fenced_primary_refuses_changes_of_roles(tmp_path, start_cluster, connect):
    primary = start_cluster(node_count=1, shard_count=1, is_secure=True)
    session = connect(primary)
    session.execute("CREATE ROLE analyst")
    primary.run("backup", "continuous", "enable", tmp_path / "store")
    pattern = "store/archive/*/stops/fenceable"
    wait_until(lambda: list(tmp_path.glob(pattern)), "the primary announces that it obeys a fence")
    announcement = next(tmp_path.glob(pattern))
    announcement.with_name("fence").hardlink_to(announcement)
    wait_until(lambda: primary.run("status")["cluster"]["is_fenced"], "the primary is fenced")
    with pytest.raises(InvalidRequest, match="is fenced"):
        session.execute("DROP ROLE analyst")


def test_a_promotion_without_evidence_fails(followed_primary):
    primary, standby = followed_primary
    primary.run("backup", "continuous", "disable")
    with pytest.raises(CommandError, match=r"stays a standby: .* was disabled.*--accept-data-loss"):
        standby.run("promote")
    assert standby.run("status")["cluster"]["standby"]["state"] == "following"
    assert standby.run("promote", "--accept-data-loss")["state"] == "promoted"
