"""Draws the requests of one client: each is a history record, a CQL statement and its parameters."""

import random
import struct
import time
from dataclasses import dataclass

from cassandra.metadata import Murmur3Token

from tools.faults import schema
from tools.faults.history import Read, Write
from tools.faults.settings import MAX_CLIENT_COUNT

HOT_PARTITION_COUNT = 4
MAX_BACKDATING_SECONDS = 2
LAST_ROW = schema.ROW_COUNT - 1
WRITE_WEIGHTS = {"insert": 55, "update": 25, "cell": 7, "row": 8, "range": 4, "partition": 1}


@dataclass
class Query:
    record: Read | Write
    text: str
    parameters: list[object]
    page_size: int = 5000


def list_partitions_by_token(table_index: int) -> list[tuple[int, int]]:
    """Returns the (token, partition) pairs of a table."""
    partitions = range(table_index, schema.PARTITION_COUNT, len(schema.TABLE_NAMES))
    return sorted((Murmur3Token.hash_fn(struct.pack(">i", partition)), partition) for partition in partitions)


def get_table_name(partition: int) -> str:
    return f"{schema.KEYSPACE}.{schema.TABLE_NAMES[partition % len(schema.TABLE_NAMES)]}"


def make_scan(table_index: int, partitions: list[tuple[int, int]], page_size: int) -> Query:
    """Requires a slice of list_partitions_by_token()."""
    record = Read(
        start_time=time.time(),
        partitions=[partition for _, partition in partitions],
        first_row=0,
        last_row=LAST_ROW,
        is_descending=schema.IS_TABLE_DESCENDING[table_index],
    )
    text = f"SELECT p, r, a, b FROM {get_table_name(table_index)} WHERE token(p) >= ? AND token(p) <= ?"
    return Query(record, text, [partitions[0][0], partitions[-1][0]], page_size)


def make_full_scans() -> list[Query]:
    return [
        make_scan(index, list_partitions_by_token(index), 1000) for index in range(len(schema.TABLE_NAMES))
    ]


class Workload:
    def __init__(self, seed: int, client: int) -> None:
        self._random = random.Random(f"{seed}/{client}")
        self._client = client
        self._used_timestamps: set[int] = set()
        self._partitions = [list_partitions_by_token(index) for index in range(len(schema.TABLE_NAMES))]

    def draw_query(self) -> Query:
        choice = self._random.random()
        query = (
            self._draw_write() if choice < 0.6 else self._draw_read() if choice < 0.99 else self._draw_scan()
        )
        query.record.client = self._client
        return query

    def _draw_partition(self) -> int:
        """All clients share a few hot partitions. Cold ones keep a lost write or a tombstone for minutes."""
        if self._random.random() < 0.15:
            return self._random.randrange(HOT_PARTITION_COUNT)
        return int(schema.PARTITION_COUNT * self._random.random() ** 3)

    def _draw_row_range(self) -> list[int]:
        return sorted(self._random.randrange(schema.ROW_COUNT) for _ in range(2))

    def _draw_timestamp(self) -> int:
        """The lowest bits are the client's index, so that no two writes have the same timestamp."""
        age_seconds = self._random.uniform(0, MAX_BACKDATING_SECONDS) if self._random.random() < 0.1 else 0
        timestamp = int((time.time() - age_seconds) * 1e6) // MAX_CLIENT_COUNT * MAX_CLIENT_COUNT
        while timestamp in self._used_timestamps:
            timestamp -= MAX_CLIENT_COUNT
        self._used_timestamps.add(timestamp)
        return timestamp + self._client

    def _draw_write(self) -> Query:
        kind = self._random.choices(list(WRITE_WEIGHTS), list(WRITE_WEIGHTS.values()))[0]
        partition, row = self._draw_partition(), self._random.randrange(schema.ROW_COUNT)
        table, timestamp = get_table_name(partition), self._draw_timestamp()
        column = self._random.choice(schema.VALUE_COLUMNS)
        write = Write(
            start_time=time.time(),
            partitions=[partition],
            first_row=row,
            last_row=row,
            timestamp=timestamp,
            columns=[column] if kind in ("update", "cell") else schema.ALL_COLUMNS,
            is_deletion=kind not in ("insert", "update"),
        )
        if not write.is_deletion and self._random.random() < 0.2:
            write.ttl_seconds = self._random.randint(1, 40)
        using, options = "USING TIMESTAMP ? AND TTL ?", [timestamp, write.ttl_seconds]
        if kind == "insert":
            values = [schema.make_value(timestamp, name) for name in schema.VALUE_COLUMNS]
            text = f"INSERT INTO {table} (p, r, a, b) VALUES (?, ?, ?, ?) {using}"
            return Query(write, text, [partition, row, *values, *options])
        if kind == "update":
            text = f"UPDATE {table} {using} SET {column} = ? WHERE p = ? AND r = ?"
            return Query(write, text, [*options, schema.make_value(timestamp, column), partition, row])
        text = f"DELETE {column if kind == 'cell' else ''} FROM {table} USING TIMESTAMP ? WHERE p = ?"
        if kind == "partition":
            write.first_row, write.last_row = 0, LAST_ROW
            return Query(write, text, [timestamp, partition])
        if kind == "range":
            write.first_row, write.last_row = self._draw_row_range()
            condition, bounds = self._format_row_range(write.first_row, write.last_row)
            return Query(write, f"{text} AND {condition}", [timestamp, partition, *bounds])
        return Query(write, f"{text} AND r = ?", [timestamp, partition, row])

    def _format_row_range(self, first_row: int, last_row: int) -> tuple[str, list[int]]:
        if self._random.random() < 0.5:
            return "r >= ? AND r < ?", [first_row, last_row + 1]
        return "r > ? AND r <= ?", [first_row - 1, last_row]

    def _draw_read(self) -> Query:
        partition = self._draw_partition()
        first_row, last_row = self._draw_row_range() if self._random.random() < 0.5 else (0, LAST_ROW)
        read = Read(
            start_time=time.time(),
            partitions=[partition],
            first_row=first_row,
            last_row=last_row,
            is_descending=self._random.random() < 0.5,
            limit=self._random.choice([None, None, 1, 3, 10]),
        )
        condition, bounds = self._format_row_range(first_row, last_row)
        text = f"SELECT p, r, a, b FROM {get_table_name(partition)} WHERE p = ? AND {condition}"
        text += f" ORDER BY r {'DESC' if read.is_descending else 'ASC'}" + (" LIMIT ?" if read.limit else "")
        parameters: list[object] = [partition, *bounds, *([read.limit] if read.limit else [])]
        return Query(read, text, parameters, page_size=self._random.choice([2, 7, 5000, 5000]))

    def _draw_scan(self) -> Query:
        table_index = self._random.randrange(len(schema.TABLE_NAMES))
        first_index = self._random.randrange(len(self._partitions[table_index]))
        partitions = self._partitions[table_index][first_index : first_index + 24]
        return make_scan(table_index, partitions, page_size=self._random.choice([37, 5000]))
