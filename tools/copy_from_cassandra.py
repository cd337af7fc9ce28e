#!/usr/bin/env python3
"""Copies a table from Cassandra to tabletdb with the timestamp and the remaining TTL of each cell.

Needs only `pip install cassandra-driver`. See docs/guide/from-cassandra.md.
"""

import argparse
import functools
import multiprocessing
import os
import ssl
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from cassandra import ConsistencyLevel
from cassandra.auth import PlainTextAuthProvider
from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile
from cassandra.concurrent import execute_concurrent
from cassandra.cqltypes import BytesType
from cassandra.metadata import protect_name
from cassandra.policies import FallthroughRetryPolicy
from cassandra.protocol import ProtocolHandler, ResultMessage
from cassandra.query import tuple_factory

# CQL does not reveal the timestamp of a row without values. With the oldest, every deletion still wins.
UNKNOWN_TIMESTAMP = 0
MAX_TTL_SECONDS = 20 * 365 * 86400
WRITE_ATTEMPT_COUNT = 8
# The longest time between an application's write to one cluster and the same write to the other.
WRITE_DELAY_MICROSECONDS = 20_000_000
USING = "USING TIMESTAMP ? AND TTL ?"


class Write(NamedTuple):
    text: str
    values: list[bytes]


class Liveness(NamedTuple):
    timestamp: int
    ttl: int  # 0: never expires.

    def serialize(self) -> list[bytes]:
        return [encode_integer(self.timestamp, 8), encode_integer(self.ttl)]


class ListElement(NamedTuple):
    timestamp: int
    value: bytes


class Cell(NamedTuple):
    column: str
    assignment: str
    value: bytes
    liveness: Liveness
    element_timestamps: bytes | None = None  # Of a list, if the source reveals them.


class ListCopy(NamedTuple):
    """A non-frozen list. Its elements have no keys, so the write depends on what the target has."""

    cell: Cell
    condition: str
    key: list[bytes]


def encode_integer(value: int, size: int = 4) -> bytes:
    return value.to_bytes(size, "big", signed=True)


def decode_integer(value: bytes | None) -> int:
    return int.from_bytes(value or b"", "big", signed=True)


def split_values(serialized: bytes) -> list[Any]:
    """Splits the fields of a user-defined type, or a collection without its count. A null is None."""
    values, offset = [], 0
    while offset < len(serialized):
        size = decode_integer(serialized[offset : offset + 4])
        values.append(serialized[offset + 4 : offset + 4 + size] if size >= 0 else None)
        offset += 4 + max(size, 0)
    return values


def serialize_collection(parts: list[bytes], element_count: int) -> bytes:
    return encode_integer(element_count) + b"".join(encode_integer(len(part)) + part for part in parts)


def split_list(value: bytes | None, timestamps: bytes | None) -> list[ListElement]:
    pairs = zip(split_values((timestamps or b"")[4:]), split_values((value or b"")[4:]), strict=True)
    return [ListElement(decode_integer(timestamp), element) for timestamp, element in pairs]


def is_recent(element: ListElement, time_seconds: float) -> bool:
    return abs(time_seconds * 1e6 - element.timestamp) < WRITE_DELAY_MICROSECONDS


def has_earlier_copy(elements: list[ListElement], timestamp: int) -> bool:
    """An application's append can have the same timestamp as a copy, so callers also compare the values."""
    return any(0 < element.timestamp - timestamp <= WRITE_ATTEMPT_COUNT for element in elements)


def select_timed_elements(
    cell: Cell, target: list[ListElement], read_time: float
) -> list[ListElement] | None:
    """Returns the elements to copy, or None while an application may still be writing one to the target."""
    source = split_list(cell.value, cell.element_timestamps)
    missing = Counter(source) - Counter(target)
    if not missing:
        return []
    if any(is_recent(element, time.time()) for element in missing):
        return None
    last_index = max(index for index, element in enumerate(source) if element in missing)
    timestamp = max(element.timestamp for element in source[: last_index + 1])
    surplus = list((Counter(target) - Counter(source)).elements())
    missing_values = {element.value for element in missing}
    if has_earlier_copy([element for element in surplus if element.value in missing_values], timestamp):
        return []
    # A recent element may have reached the source after its read.
    elements = source + [element for element in surplus if is_recent(element, read_time)]
    return [element for element in elements if element.timestamp <= timestamp]


def select_untimed_elements(copy: ListCopy, target: list[ListElement]) -> list[ListElement]:
    """Leaves out the last elements if applications have written them to both clusters."""
    timestamp = copy.cell.liveness.timestamp
    values = split_values(copy.cell.value[4:])
    appended_values = Counter(element.value for element in target if element.timestamp > timestamp)
    copied_count = max(len(values) - appended_values.total(), 0)
    is_suffix = Counter(values[copied_count:]) == appended_values
    if has_earlier_copy(target, timestamp) and Counter(values[: len(target)]) <= appended_values:
        # Two appends can arrive in either order, but the elements of one write keep theirs.
        first_write = [element.value for element in target if element.timestamp == target[0].timestamp]
        slices = (values[index : index + len(first_write)] for index in range(copied_count, len(values)))
        if not is_suffix or first_write not in slices:
            return []
    if not is_suffix:
        raise ValueError(
            f"column {copy.cell.column} of the row with the key {[part.hex() for part in copy.key]} ends "
            "differently in the two clusters; stop the writes to lists, and write that list to both clusters"
        )
    return [ListElement(timestamp, value) for value in values[:copied_count]]


def merge_liveness(entries: list[Liveness]) -> Liveness:
    """Returns the newest timestamp and the longest TTL."""
    ttls = [entry.ttl for entry in entries]
    return Liveness(max(entry.timestamp for entry in entries), 0 if 0 in ttls else max(ttls))


def create_whole_cell(column: Any, value: bytes, liveness: Liveness) -> Cell:
    name = protect_name(column.name)
    # A list precedes the elements that were appended on the target since it was read.
    return Cell(
        name,
        f"{name} = ? + {name}" if column.cql_type.startswith("list<") else f"{name} = ?",
        value,
        liveness,
    )


class SerializedResult(ResultMessage):  # type: ignore[misc]
    """Leaves values serialized, because Python's types cannot hold every CQL value."""

    @classmethod
    def read_type(cls, stream: Any, user_types: Any) -> Any:
        ResultMessage.read_type(stream, user_types)
        return BytesType


class SerializedResultHandler(ProtocolHandler):  # type: ignore[misc]
    message_types_by_opcode = ProtocolHandler.message_types_by_opcode | {
        ResultMessage.opcode: SerializedResult
    }


@functools.cache
def open_session(side: str, address: str, authority: str | None) -> Any:
    url = urlsplit(f"//{address}")
    password = os.environ.get(f"{side}_PASSWORD", "")
    profile = ExecutionProfile(
        consistency_level=ConsistencyLevel.LOCAL_QUORUM,
        request_timeout=120,
        row_factory=tuple_factory,
        retry_policy=FallthroughRetryPolicy() if side == "TARGET" else None,
    )
    session = Cluster(
        [url.hostname],
        port=url.port or 9042,
        protocol_version=4,
        execution_profiles={EXEC_PROFILE_DEFAULT: profile},
        auth_provider=PlainTextAuthProvider(url.username, password) if url.username else None,
        ssl_context=ssl.create_default_context(cafile=authority) if authority else None,
    ).connect()
    session.client_protocol_handler = SerializedResultHandler
    return session


@functools.cache
def prepare_statement(session: Any, text: str) -> Any:
    """Its parameters are serialized values."""
    statement = session.prepare(text)
    statement.column_metadata = [column._replace(type=BytesType) for column in statement.column_metadata]
    return statement


def get_table(session: Any, name: str, side: str) -> Any:
    keyspace, _, table = name.partition(".")
    try:
        return session.cluster.metadata.keyspaces[keyspace].tables[table]
    except KeyError:
        raise ValueError(f"the {side} has no table {name}") from None


class TableCopier:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.source = open_session("SOURCE", arguments.source, arguments.source_authority)
        self.target = open_session("TARGET", arguments.target, arguments.target_authority)
        if not (partitioner := self.source.cluster.metadata.partitioner).endswith("Murmur3Partitioner"):
            raise ValueError(f"the source uses {partitioner}; only Murmur3Partitioner is supported")
        table = get_table(self.source, arguments.table, "source")
        get_table(self.target, arguments.table, "target")
        self.name = f"{protect_name(table.keyspace_name)}.{protect_name(table.name)}"
        self.user_types = self.source.cluster.metadata.keyspaces[table.keyspace_name].user_types
        self.partition_key = [protect_name(column.name) for column in table.partition_key]
        self.primary_key = [protect_name(column.name) for column in table.primary_key]
        self.columns = [
            column for column in table.columns.values() if protect_name(column.name) not in self.primary_key
        ]
        self.timed_columns = [
            column
            for column in self.columns
            if not (arguments.whole_collections and self.has_elements(column))
        ]

    def get_assumed_liveness(self) -> Liveness:
        if self.arguments.row_ttl is None:
            raise ValueError(
                f"a row of {self.name} has no value whose TTL can be read; "
                "give such rows a TTL with --row-ttl SECONDS, or 0 to keep them"
            )
        return Liveness(UNKNOWN_TIMESTAMP, self.arguments.row_ttl)

    def has_elements(self, column: Any) -> bool:
        return (
            column.cql_type.startswith(("list<", "set<", "map<"))
            or column.cql_type.strip('"') in self.user_types
        )

    def split_elements(self, column: Any, value: bytes, timestamps: bytes, ttls: bytes) -> Iterator[Cell]:
        name = protect_name(column.name)
        entries = {
            index: Liveness(decode_integer(timestamp), decode_integer(ttl))
            for index, (timestamp, ttl) in enumerate(
                zip(split_values(timestamps[4:]), split_values(ttls[4:]), strict=True)
            )
            if timestamp is not None
        }
        if column.cql_type.startswith("list<"):
            cell = create_whole_cell(column, value, merge_liveness(list(entries.values())))
            yield cell._replace(element_timestamps=timestamps)
        elif user_type := self.user_types.get(column.cql_type.strip('"')):
            fields = split_values(value)
            for index, liveness in entries.items():
                yield Cell(
                    name, f"{name}.{protect_name(user_type.field_names[index])} = ?", fields[index], liveness
                )
        else:
            parts, width = split_values(value[4:]), 2 if column.cql_type.startswith("map<") else 1
            for index, liveness in entries.items():
                element = serialize_collection(parts[index * width : (index + 1) * width], 1)
                yield Cell(name, f"{name} = {name} + ?", element, liveness)

    def list_cells(self, fields: tuple[Any, ...], is_static: bool) -> list[Cell]:
        """`fields` has the values of the columns, and then the WRITETIME and TTL of the timed ones."""
        metadata = iter(fields[len(self.columns) :])
        times = {column.name: (next(metadata), next(metadata)) for column in self.timed_columns}
        cells: list[Cell] = []
        untimed_values = []
        for column, value in zip(self.columns, fields, strict=False):
            if value is None or column.is_static != is_static:
                continue
            if column.name not in times:
                untimed_values.append((column, value))
            elif self.has_elements(column):
                cells += self.split_elements(column, value, *times[column.name])
            else:
                cells.append(
                    create_whole_cell(column, value, Liveness(*map(decode_integer, times[column.name])))
                )
        if not untimed_values:
            return cells
        liveness = merge_liveness([cell.liveness for cell in cells] or [self.get_assumed_liveness()])
        return cells + [create_whole_cell(column, value, liveness) for column, value in untimed_values]

    def build_writes(self, row: tuple[Any, ...], is_static: bool) -> Iterator[Write | ListCopy]:
        names = self.partition_key if is_static else self.primary_key
        key = list(row[: len(names)])
        if None in key:  # A partition with only static columns.
            return
        cells = self.list_cells(row[len(self.primary_key) :], is_static)
        groups: dict[Liveness, list[Cell]] = defaultdict(list)
        for cell in cells:
            groups[cell.liveness].append(cell)
        if not is_static:
            # The row itself lives as long as its longest-lived cell.
            row_liveness = max(
                groups or [self.get_assumed_liveness()],
                key=lambda entry: (entry.ttl or sys.maxsize, -entry.timestamp),
            )
            inserted = [cell for cell in groups[row_liveness] if cell.assignment == f"{cell.column} = ?"]
            groups[row_liveness] = [cell for cell in groups[row_liveness] if cell not in inserted]
            columns = names + [cell.column for cell in inserted]
            text = f"INSERT INTO {self.name} ({', '.join(columns)}) VALUES ({', '.join('?' * len(columns))})"
            yield Write(
                f"{text} {USING}", [*key, *(cell.value for cell in inserted), *row_liveness.serialize()]
            )
        condition = " AND ".join(f"{name} = ?" for name in names)
        for liveness, group in groups.items():
            for cell in group:
                text = f"UPDATE {self.name} {USING} SET {cell.assignment} WHERE {condition}"
                if cell.assignment != f"{cell.column} = ? + {cell.column}":
                    yield Write(text, [*liveness.serialize(), cell.value, *key])
                else:
                    yield ListCopy(cell, condition, key)

    def build_list_write(
        self, copy: ListCopy, elements: list[ListElement], target: list[ListElement], attempt_count: int
    ) -> Write:
        """Each attempt is 1 microsecond newer and deletes the earlier ones, which can still take effect."""
        column, timestamp = copy.cell.column, max(elements).timestamp + attempt_count
        # The deletion also covers the appends in `target` that have the timestamp of an earlier attempt.
        elements = elements + [entry for entry in target if 0 < timestamp - entry.timestamp < attempt_count]
        text = (
            "BEGIN UNLOGGED BATCH "
            f"DELETE {column} FROM {self.name} USING TIMESTAMP ? WHERE {copy.condition}; "
            f"UPDATE {self.name} {USING} SET {copy.cell.assignment} WHERE {copy.condition}; APPLY BATCH"
        )
        value = serialize_collection([element.value for element in elements], len(elements))
        liveness = Liveness(timestamp, copy.cell.liveness.ttl).serialize()
        return Write(text, [encode_integer(timestamp - 1, 8), *copy.key, *liveness, value, *copy.key])

    def execute_attempt(self, statements: list[Write], attempt_count: int) -> list[Any]:
        """Returns the driver's result of each statement. The last attempt raises the first error."""
        if attempt_count > 1 and statements:
            time.sleep(0.025 * 2**attempt_count)
        prepared = [(prepare_statement(self.target, text), values) for text, values in statements]
        is_last = attempt_count == WRITE_ATTEMPT_COUNT
        return list(execute_concurrent(self.target, prepared, raise_on_first_error=is_last))

    def execute_idempotent(self, statements: list[Write]) -> list[Any]:
        """Returns the rows of each statement."""
        rows: dict[int, Any] = {}
        for attempt_count in range(1, WRITE_ATTEMPT_COUNT + 1):
            pending = [index for index in range(len(statements)) if index not in rows]
            results = self.execute_attempt([statements[index] for index in pending], attempt_count)
            rows |= {
                index: result[1] for index, result in zip(pending, results, strict=True) if result.success
            }
        return [rows[index] for index in range(len(statements))]

    def build_list_query(self, copy: ListCopy) -> Write:
        column = copy.cell.column
        return Write(
            f"SELECT {column}, WRITETIME({column}) FROM {self.name} WHERE {copy.condition}", copy.key
        )

    def remove_replaced_elements(self, copy: ListCopy) -> ListCopy:
        """Keeps the elements that the source still has."""
        query = prepare_statement(self.source, self.build_list_query(copy).text)
        current = set(split_list(*(self.source.execute(query, copy.key).one() or (None, None))))
        kept = [
            entry for entry in split_list(copy.cell.value, copy.cell.element_timestamps) if entry in current
        ]
        value = serialize_collection([entry.value for entry in kept], len(kept))
        timestamps = serialize_collection([encode_integer(entry.timestamp, 8) for entry in kept], len(kept))
        return copy._replace(cell=copy.cell._replace(value=value, element_timestamps=timestamps))

    def select_elements(
        self, copies: list[ListCopy], read_time: float
    ) -> Iterator[tuple[ListCopy, list[ListElement], list[ListElement]]]:
        """Yields each list that needs a write, the elements to copy, and the target's elements."""
        while copies:
            queries = list(map(self.build_list_query, copies))
            delayed_copies = []
            for copy, rows in zip(copies, self.execute_idempotent(queries), strict=True):
                target = split_list(*(rows.one() or (None, None)))
                elements = (
                    select_untimed_elements(copy, target)
                    if copy.cell.element_timestamps is None
                    else select_timed_elements(copy.cell, target, read_time)
                )
                if elements is None:
                    delayed_copies.append(self.remove_replaced_elements(copy))
                elif elements:
                    yield copy, elements, target
            if copies := delayed_copies:
                time.sleep(0.1)

    def copy_lists(self, copies: list[ListCopy], read_time: float) -> None:
        pending = list(self.select_elements(copies, read_time))
        for attempt_count in range(1, WRITE_ATTEMPT_COUNT + 1):
            writes = [self.build_list_write(*entry, attempt_count) for entry in pending]
            results = self.execute_attempt(writes, attempt_count)
            pending = [entry for entry, result in zip(pending, results, strict=True) if not result.success]

    def copy_range(self, index: int) -> int:
        """Returns the number of rows."""
        selectors = self.primary_key + [protect_name(column.name) for column in self.columns]
        for column in self.timed_columns:
            selectors += [f"{function}({protect_name(column.name)})" for function in ("WRITETIME", "TTL")]
        token = f"token({', '.join(self.partition_key)})"
        text = f"SELECT {', '.join(selectors)} FROM {self.name} WHERE {token} >= ? AND {token} <= ?"
        start, end = (number * 2**64 // self.arguments.ranges - 2**63 for number in (index, index + 1))
        read_time = time.time()
        result = self.source.execute(
            prepare_statement(self.source, text), [encode_integer(start, 8), encode_integer(end - 1, 8)]
        )
        row_count, partition = 0, None
        while True:
            writes: list[Write | ListCopy] = []
            for row in result.current_rows:
                if partition != (partition := row[: len(self.partition_key)]):
                    writes += self.build_writes(row, is_static=True)
                writes += self.build_writes(row, is_static=False)
            self.execute_idempotent([write for write in writes if isinstance(write, Write)])
            self.copy_lists([write for write in writes if isinstance(write, ListCopy)], read_time)
            row_count += len(result.current_rows)
            if not result.has_more_pages:
                return row_count
            read_time = time.time()
            result.fetch_next_page()


def run_worker(arguments: argparse.Namespace, index: int) -> int:
    try:
        return TableCopier(arguments).copy_range(index)
    except Exception as error:  # Not all errors of the driver can be sent to the parent process.
        raise RuntimeError(f"range {index} failed: {error}") from None


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("table", help="KEYSPACE.TABLE, which must exist on both sides")
    for side in ("source", "target"):
        parser.add_argument(
            f"--{side}", required=True, help=f"[ROLE@]HOST[:PORT]; reads {side.upper()}_PASSWORD"
        )
        parser.add_argument(f"--{side}-authority", help="the CA certificate; turns on TLS")
    parser.add_argument(
        "--state", type=Path, required=True, help="lists the copied ranges; a rerun skips them"
    )
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="processes")
    parser.add_argument("--ranges", type=int, default=1024, help="the number of token ranges")
    parser.add_argument(
        "--part", type=int, nargs=2, default=(1, 1), metavar=("I", "N"), help="for machine I of N"
    )
    parser.add_argument(
        "--whole-collections",
        action="store_true",
        help="before Cassandra 5: a collection gets the newest timestamp and longest TTL of its row",
    )
    parser.add_argument(
        "--row-ttl", type=int, metavar="SECONDS", help="for rows without values; 0: they never expire"
    )
    arguments = parser.parse_args()
    if not 0 <= (arguments.row_ttl or 0) <= MAX_TTL_SECONDS:
        parser.error(f"--row-ttl must be from 0 to {MAX_TTL_SECONDS}, got {arguments.row_ttl}")
    if not 1 <= arguments.part[0] <= arguments.part[1] <= arguments.ranges or arguments.jobs < 1:
        parser.error("expected 1 <= I <= N <= ranges, and at least one job")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    arguments.state.touch()
    copied_names = set(arguments.state.read_text().splitlines())
    names = {
        index: name
        for index in range(arguments.part[0] - 1, arguments.ranges, arguments.part[1])
        if (name := f"{arguments.table} {index}/{arguments.ranges}") not in copied_names
    }
    total_count = 0
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(arguments.jobs, context) as pool, arguments.state.open("a") as state:
        try:
            row_counts = pool.map(functools.partial(run_worker, arguments), names)
            for name, row_count in zip(names.values(), row_counts, strict=True):
                total_count += row_count
                print(name, file=state, flush=True)
                print(f"{name}: {total_count} rows so far", file=sys.stderr)
        except RuntimeError as error:
            sys.exit(f"{error}\nRun the command again to continue.")
    print(f"Copied {total_count} rows.")


if __name__ == "__main__":
    main()
