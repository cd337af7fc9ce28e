"""Table options that decide which data is kept."""

import pytest
from cassandra.protocol import ConfigurationException


def test_tombstones_are_kept_for_ten_days_by_default(session, keyspace):
    session.execute("CREATE TABLE t (k int PRIMARY KEY)")
    query = "SELECT gc_grace_seconds FROM system_schema.tables WHERE keyspace_name = %s"
    assert session.execute(query, [keyspace]).one() == (10 * 86400,)


@pytest.mark.usefixtures("keyspace")
def test_time_windows_take_only_microsecond_timestamps(session):
    option = "compaction = {'class': 'TimeWindowCompactionStrategy', 'timestamp_resolution': %s}"
    session.execute(f"CREATE TABLE t (k int PRIMARY KEY) WITH {option}", ["MICROSECONDS"])
    for unit in ("SECONDS", "MILLISECONDS", "NANOSECONDS"):
        with pytest.raises(ConfigurationException, match="timestamp_resolution"):
            session.execute(f"ALTER TABLE t WITH {option}", [unit])
