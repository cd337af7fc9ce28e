"""Open bugs of `restore --partition` with keys that are not in the encoding of INSERT JSON."""

import pytest

from tests.integration.test_commands import create_rows
from tests.known_bugs.promise import check_promise


@pytest.mark.known_bug("restore-misses-padded-varint")
@pytest.mark.parametrize(("key_type", "key_bytes"), [("varint", "0x0001"), ("boolean", "0x02")])
def test_a_restore_finds_a_key_with_a_noncanonical_encoding(
    start_cluster, connect, tmp_path, key_type, key_bytes
):
    cluster = start_cluster(node_count=1, shard_count=1)
    session = connect(cluster)
    create_rows(session, replication_factor=1)
    session.execute(f"CREATE TABLE fleet.t (k {key_type} PRIMARY KEY)")
    session.execute(f"INSERT INTO fleet.t (k) VALUES (blob_as_{key_type}({key_bytes}))")
    key_json = session.execute("SELECT JSON k FROM fleet.t").one()[0]
    location = tmp_path / "backups"
    cluster.run("backup", "create", location)
    cluster.run(
        "restore", location, "--table", "fleet.t", "--target-table", "recovered", "--partition", key_json
    )
    check_promise(session.execute("SELECT k FROM fleet.recovered").one(), f"{key_json} was not restored")
