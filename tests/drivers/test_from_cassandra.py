"""Runs the commands of docs/guide/from-cassandra.md against a real Cassandra node, and Spark's connector."""

import os
import re
import subprocess
import time

import pytest
from cassandra.protocol import _ProtocolHandler

from tests.drivers.applications import OUTPUT_DIRECTORY
from tests.integration.conftest import open_session, run_checked_cluster
from tools.support.cassandra_server import OPENED_PACKAGES, CassandraServer
from tools.support.local_cluster import REPOSITORY, open_driver_session

SOURCE_STATEMENTS = """
CREATE KEYSPACE fleet WITH replication = {'class': 'NetworkTopologyStrategy', 'datacenter1': 1};
USE fleet;
CREATE TYPE point (x int, "Y" int, z int);
CREATE TABLE positions (vehicle int, time int, owner text STATIC, "Speed" int, seen timestamp, tags set<text>,
    sensors map<text, int>, stops list<int>, place point, route frozen<list<point>>,
    PRIMARY KEY (vehicle, time)) WITH default_time_to_live = 50000;
INSERT INTO positions (vehicle, time, owner, "Speed", tags, sensors, stops, place, route)
    VALUES (1, 1, '', 3, {'a', 'c'}, {'a': 1}, [2, 1, 2], {x: 1}, [{x: 5}]) USING TIMESTAMP 1000 AND TTL 7000;
UPDATE positions USING TIMESTAMP 2000 AND TTL 0 SET tags = tags + {'b'}, sensors['b'] = 2, place.z = 3
    WHERE vehicle = 1 AND time = 1;
UPDATE positions USING TIMESTAMP 3000 AND TTL 9000 SET seen = 9000000000000000, "Speed" = blobAsInt(0x),
    place."Y" = 4 WHERE vehicle = 1 AND time = 2;
INSERT INTO positions (vehicle, owner) VALUES (2, 'only static') USING TIMESTAMP 4000 AND TTL 8000;
INSERT INTO positions (vehicle, time) VALUES (3, 1);
INSERT INTO positions (vehicle, time, "Speed", stops) VALUES (4, 1, 1, [7, 8]) USING TIMESTAMP 1000;
INSERT INTO positions (vehicle, time, "Speed") VALUES (5, 1, 1) USING TIMESTAMP 1000
"""
LATER_STATEMENTS = [
    "UPDATE fleet.positions USING TIMESTAMP 1100 SET stops = stops + [9] WHERE vehicle = 4 AND time = 1",
    'UPDATE fleet.positions USING TIMESTAMP 1001 SET "Speed" = 2 WHERE vehicle = 4 AND time = 1',
    "DELETE FROM fleet.positions USING TIMESTAMP 1001 WHERE vehicle = 5",
]
COLUMNS = ["owner", '"Speed"', "seen", "tags", "sensors", "stops", "place", "route"]
LARGE_PARTITION_ROW_COUNT = 5100  # More than one page.


@pytest.fixture
def cluster(tmp_path):
    with run_checked_cluster(tmp_path / "cluster", is_secure=True) as secure_cluster:
        yield secure_cluster


def read_cells(session):
    """Returns the values with their timestamps, and the expiry times."""
    session.client_protocol_handler = _ProtocolHandler  # The compiled one fails on a null in a list of TTLs.
    values = ", ".join(COLUMNS).replace("seen", "toUnixTimestamp(seen)")
    timestamps, ttls = (", ".join(f"{name}({column})" for column in COLUMNS) for name in ("WRITETIME", "TTL"))
    rows = session.execute(
        f'SELECT vehicle, time, intAsBlob("Speed"), {values}, {timestamps} FROM fleet.positions'
    )
    expiry_times = [
        time.time() + ttl if ttl else 0
        for row in session.execute(f"SELECT {ttls} FROM fleet.positions")
        for field in row
        for ttl in (field if isinstance(field, list) else [field])
    ]
    return list(map(tuple, rows)), expiry_times


def test_guide_keeps_values_timestamps_and_ttls(cluster, tmp_path):
    blocks = re.findall(
        r"```sh\n(.*?)```", (REPOSITORY / "docs/guide/from-cassandra.md").read_text(), re.DOTALL
    )
    with (
        CassandraServer(tmp_path / "cassandra", heap_size="1g") as server,
        open_driver_session([server]) as source,
        open_session(cluster) as target,
    ):
        environment = os.environ | {
            "PATH": f"{OUTPUT_DIRECTORY}/python-cqlsh/bin:{REPOSITORY}/tools:{os.environ['PATH']}",
            "HOME": str(tmp_path),
            "CASSANDRA": server.host,
            "TABLETDB": cluster.get_nodes()[0].host,
            "TABLETDB_SECRETS": str(cluster.client_secrets),
        }

        def run_script(script):
            return subprocess.check_output(["bash", "-ec", script], cwd=tmp_path, env=environment, text=True)

        for statement in SOURCE_STATEMENTS.split(";"):
            source.execute(statement, timeout=120)
        insert = source.prepare('INSERT INTO positions (vehicle, time, "Speed") VALUES (?, ?, ?)')
        for index in range(LARGE_PARTITION_ROW_COUNT + 200):
            source.execute(insert, (max(index, LARGE_PARTITION_ROW_COUNT), index, -index))
        run_script("".join(blocks[:-1]))
        for statement in LATER_STATEMENTS:
            target.execute(statement)
        blocks[-1] = f"{blocks[-1].strip()} --write-delay 0"
        assert "--row-ttl SECONDS" in run_script(f"! ({blocks[-1].strip()} --ranges 2) 2>&1")
        blocks[-1] = f"{blocks[-1].strip()} --row-ttl 50000"
        assert run_script(blocks[-1]) == f"Copied {LARGE_PARTITION_ROW_COUNT + 206} rows.\n"
        assert run_script(blocks[-1]) == "Copied 0 rows.\n"
        run_script(f"{blocks[-1].strip()} --ranges 3")  # Copies every row again.
        for statement in LATER_STATEMENTS:
            source.execute(statement)
        (expected_rows, expected_times), (rows, times) = read_cells(source), read_cells(target)
        assert rows == expected_rows
        assert times == pytest.approx(expected_times, abs=300)

        target.execute("TRUNCATE fleet.positions")
        for part in (1, 2):
            run_script(f"{blocks[-1].strip()} --ranges 4 --whole-collections --part {part} 2")
        value_count = 3 + len(COLUMNS)
        assert [row[:value_count] for row in read_cells(target)[0]] == [row[:value_count] for row in rows]


def test_spark_connector_with_default_settings(cluster, tmp_path):
    with open_session(cluster) as session:
        session.execute(
            "CREATE KEYSPACE fleet WITH replication = {'class': 'NetworkTopologyStrategy', 'datacenter1': 3}"
        )
        session.execute(
            "CREATE TABLE fleet.speeds (vehicle int, time bigint, speed bigint, PRIMARY KEY (vehicle, time))"
        )
    keytool = re.search(r"keytool .*", (REPOSITORY / "docs/guide/from-cassandra.md").read_text())[0]
    subprocess.run(keytool.split(), cwd=cluster.client_secrets, check=True)
    options = {
        "connection.host": cluster.get_nodes()[0].host,
        "connection.ssl.enabled": "true",
        "connection.ssl.trustStore.path": cluster.client_secrets / "trust.jks",
        "connection.ssl.trustStore.password": "changeit",
        "auth.username": "admin",
        "auth.password": cluster.get_driver_options()["auth_provider"].password,
    }
    statements = """
        INSERT INTO db.fleet.speeds SELECT id % 500 AS vehicle, id AS time, id AS speed FROM range(10000);
        SELECT count(*), sum(speed) FROM db.fleet.speeds;
        SELECT count(*) FROM db.fleet.speeds WHERE vehicle = 7 AND time >= 5000;
    """
    command = [
        "java",
        *(f"--add-opens={package}=ALL-UNNAMED" for package in OPENED_PACKAGES),
        *(f"-Dspark.cassandra.{name}={value}" for name, value in options.items()),
        "-Dspark.sql.catalog.db=com.datastax.spark.connector.datasource.CassandraCatalog",
        *("-classpath", OUTPUT_DIRECTORY / "spark/*", REPOSITORY / "tests/drivers/spark/RunSql.java"),
        *statements.split(";")[:-1],
    ]
    environment = os.environ | {"SPARK_LOCAL_IP": "127.0.0.1"}
    output = subprocess.check_output(command, cwd=tmp_path, env=environment, text=True, timeout=600)
    assert output.split() == [f"[10000,{sum(range(10000))}]", "[10]"]
