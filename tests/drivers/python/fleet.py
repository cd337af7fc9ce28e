"""The fleet application for both Python drivers. docs/reference/drivers.md has its contract."""

import logging
import os
import ssl
import sys
from collections import namedtuple
from datetime import datetime, timedelta
from pathlib import Path

from cassandra import ConsistencyLevel
from cassandra.auth import PlainTextAuthProvider
from cassandra.cluster import Cluster
from cassandra.query import BatchStatement, BatchType

Location = namedtuple("Location", ["latitude", "longitude"])
NOTES = "inspected " * 200


def check_equal(actual, expected):
    if actual != expected:
        raise AssertionError(f"expected {expected!r}, got {actual!r}")


def get_time(second):
    return datetime(1970, 1, 1) + timedelta(seconds=second)


def track_vehicle(session, statements, vehicle, day):
    def execute(name, *values):
        return session.execute(statements[name], values)

    def get_position(second):
        return get_time(second), Location(second + 0.5, day), second

    execute("insert_vehicle", vehicle, Location(47.5, day), {"new"}, [1, 2], {"oil": 0.5}, (7, day), NOTES)
    execute("update_vehicle", {"cooled", "heavy"}, [day], 0.25, vehicle)
    unlogged = BatchStatement(BatchType.UNLOGGED)
    for second in range(10):
        execute("insert_position", vehicle, day, *get_position(second))
        unlogged.add(statements["insert_position"], (vehicle, day, *get_position(10 + second)))
    session.execute(unlogged)
    logged = BatchStatement()
    logged.add(statements["assign_driver"], ("Zoë", vehicle, day))
    logged.add(statements["remove_tags"], ({"new"}, vehicle))
    session.execute(logged)

    check_equal(
        list(execute("select_vehicle", vehicle)),
        [((47.5, day), {"cooled", "heavy"}, [1, 2, day], {"fuel": 0.25, "oil": 0.5}, (7, day), NOTES)],
    )
    paged = statements["select_positions"].bind((vehicle, day))
    paged.fetch_size = 7
    check_equal(
        list(session.execute(paged)), [(*get_position(second), "Zoë") for second in range(19, -1, -1)]
    )
    execute("delete_positions", vehicle, day, get_time(5))
    check_equal(list(execute("summarize_positions", vehicle, day)), [(15, 5)])
    rows = session.execute("SELECT JSON stops FROM fleet.vehicles WHERE id = %s", [vehicle])
    check_equal(list(rows), [(f'{{"stops": [1, 2, {day}]}}',)])


def run_transactions(session, statements, vehicle):
    def execute(name, *values):
        return session.execute(statements[name], values)

    check_equal(execute("register_vehicle", vehicle, "ann").was_applied, True)
    check_equal(list(execute("register_vehicle", vehicle, "bob")), [(False, vehicle, "ann")])
    transfer = BatchStatement().add(statements["transfer_vehicle"], ("bob", vehicle, "ann"))
    check_equal(session.execute(transfer).was_applied, True)
    check_equal(list(execute("transfer_vehicle", "eve", vehicle, "ann")), [(False, "bob")])
    select_owner = statements["select_owner"].bind((vehicle,))
    select_owner.consistency_level = ConsistencyLevel.SERIAL
    check_equal(list(session.execute(select_owner)), [("bob",)])

    execute("count_messages", 10, vehicle)
    increments = BatchStatement(BatchType.COUNTER)
    increments.add_all([statements["count_messages"]] * 2, [(5, vehicle), (-2, vehicle)])
    session.execute(increments)
    check_equal(list(execute("select_message_count", vehicle)), [(13,)])


def run_day(session, day):
    keyspace = session.cluster.metadata.keyspaces["fleet"]
    check_equal(keyspace.user_types["location"].field_names, ["latitude", "longitude"])
    check_equal([column.name for column in keyspace.tables["positions"].partition_key], ["vehicle", "day"])
    entries = (line.split(": ", 1) for line in Path("statements.txt").read_text().splitlines())
    statements = {name: session.prepare(text) for name, text in entries}
    for index in range(20):
        track_vehicle(session, statements, f"truck-{day}-{index}", day)
        run_transactions(session, statements, f"truck-{day}-{index}")


def main():
    logging.basicConfig(level=logging.WARNING)
    security = {}
    if authority := os.environ.get("FLEET_AUTHORITY"):
        security["ssl_context"] = ssl.create_default_context(cafile=authority)
        security["auth_provider"] = PlainTextAuthProvider("fleet", os.environ["FLEET_PASSWORD"])
    with Cluster([sys.argv[1]], **security) as cluster:
        session = cluster.connect()
        for command in map(str.strip, sys.stdin):
            if command.isdigit():
                run_day(session, int(command))
            else:
                session.execute(command)
            print("done", flush=True)


if __name__ == "__main__":
    main()
