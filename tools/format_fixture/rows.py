"""The fixture's schema and writes, with a model of the rows that `SELECT JSON` must return afterwards."""

import json
import random
import uuid
from typing import Any

from cassandra.cluster import Session

type Row = dict[str, Any]

KEYSPACE = "fixture"
PARTITION_COUNT = 12
POSITIONS_PER_ROUND = 1500
MAX_TTL_SECONDS = 630_720_000
SCHEMA = (
    "CREATE TYPE place (city text, floor int)",
    """CREATE TABLE cargo (k int, c int, owner text STATIC, code ascii, total bigint, image blob,
        is_cold boolean, due date, price decimal, weight double, transit duration, volume float, address inet,
        slot smallint, note text, cutoff time, loaded timestamp, event timeuuid, priority tinyint, id uuid,
        serial varint, stops list<int>, tags set<text>, limits map<text, int>, pair tuple<int, text>,
        origin place, route frozen<list<frozen<place>>>, dropped int, PRIMARY KEY (k, c))
        WITH tablets = {'initial_count': 4} AND comment = 'every type' AND gc_grace_seconds = 864000""",
    """CREATE TABLE positions (k int, c bigint, lat double, speed float, state text, PRIMARY KEY (k, c))
        WITH CLUSTERING ORDER BY (c DESC) AND tablets = {'initial_count': 2}
        AND compaction = {'class': 'TimeWindowCompactionStrategy'}""",
)


def draw_cargo_values(generator: random.Random) -> Row:
    number = generator.randrange(10, 28)
    place = {"city": f"Köln {number}", "floor": number}
    return {
        "code": f"code {number}",
        "total": generator.randrange(-(2**63), 2**63),
        "image": "0x" + generator.randbytes(number).hex() * generator.choice([1] * 30 + [10_000]),
        "is_cold": number % 2 == 0,
        "due": f"2027-01-{number}",
        "price": number + 0.25,
        "weight": generator.random(),
        "transit": f"1y2mo{number}d3h",
        "volume": number / 4,
        "address": f"192.0.2.{number}",
        "slot": -number,
        "note": generator.choice(["", None, "größe 🚚"]),
        "cutoff": f"08:{number}:00.123456789",
        "loaded": f"2027-01-{number} 10:20:30.400Z",
        "event": str(uuid.UUID(int=generator.getrandbits(128), version=1)),
        "priority": number,
        "id": str(uuid.UUID(int=generator.getrandbits(128), version=4)),
        "serial": -generator.getrandbits(100),
        "stops": [number, 1, number],
        "tags": ["a", f"b{number}"],
        "limits": {"height": number, "width": 2},
        "pair": [number, "second"],
        "origin": place,
        "route": [place, place],
    }


class RowWriter:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._generator = random.Random(1)
        self._round_count = 0
        self._rows: dict[str, dict[tuple[int, int], Row]] = {"cargo": {}, "positions": {}}
        replication = "{'class': 'SimpleStrategy', 'replication_factor': 3}"
        session.execute(f"CREATE KEYSPACE {KEYSPACE} WITH replication = {replication}")
        session.set_keyspace(KEYSPACE)
        for statement in SCHEMA:
            session.execute(statement)

    def write_round(self) -> None:
        """Adds rows, and deletes some of the earlier rounds' data with each kind of tombstone."""
        index = self._round_count
        self._round_count += 1
        if index > 0:
            self._delete_earlier_data(index)
        for key in range(PARTITION_COUNT):
            for clustering in range(4 * index, 4 * index + 4):
                values = draw_cargo_values(self._generator)
                self._insert_row("cargo", {"k": key, "c": clustering, "owner": f"owner {key}", **values})
        for second in range(index * POSITIONS_PER_ROUND, (index + 1) * POSITIONS_PER_ROUND):
            position = {
                "k": self._generator.choice([0, 0, 0, 0, 1, 2, 3]),
                "c": 1000 * second + self._generator.randrange(100),
                "lat": round(50 + second / 10**5 + self._generator.random() / 10**4, 6),
                "speed": self._generator.randrange(900) / 10,
                "state": self._generator.choice(["driving", "parked"]),
            }
            self._insert_row("positions", position)

    def get_rows(self) -> dict[str, list[Row]]:
        return {table: list(rows.values()) for table, rows in self._rows.items()}

    def _insert_row(self, table: str, row: Row) -> None:
        ttl_seconds = MAX_TTL_SECONDS * (row["k"] % 2)
        self._session.execute(f"INSERT INTO {table} JSON %s USING TTL {ttl_seconds}", [json.dumps(row)])
        self._rows[table][row["k"], row["c"]] = row

    def _delete_earlier_data(self, round_index: int) -> None:
        rows = self._rows["cargo"]
        first = 4 * (round_index - 1)
        self._session.execute(
            f"""BEGIN BATCH
                DELETE code, limits['width'] FROM cargo WHERE k = 0 AND c = {first};
                DELETE FROM cargo WHERE k = 1 AND c = {first};
                DELETE FROM cargo WHERE k = 2 AND c > {first} AND c <= {first + 2};
                DELETE FROM cargo WHERE k = {2 + round_index};
                APPLY BATCH"""
        )
        rows[0, first]["code"] = None
        del rows[0, first]["limits"]["width"], rows[1, first], rows[2, first + 1], rows[2, first + 2]
        for clustering in range(first + 4):
            del rows[2 + round_index, clustering]
