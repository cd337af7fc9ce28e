"""Checks every cell of every read against last-write-wins semantics.

The checker visits the reads by start time. For each cell it keeps the *floor*: the write with the highest
timestamp that was acknowledged, or returned by a read, before the current read started. The read must show
the floor, or a write with a higher timestamp that was sent before the read ended. A write with an unknown
outcome may take effect at any later time, or never.
"""

import heapq
import math
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from tools.faults import schema
from tools.faults.history import REFUSAL_ERRORS, SERVER_ERRORS, Read, Violation, Write

# A request without a reply can wait this long in the socket buffer of a paused node.
MAX_DELIVERY_DELAY_SECONDS = 30
# Expiry and deletion times have a resolution of one second.
ROUNDING_SECONDS = 1

RowKey = tuple[int, int]


def get_latest_arrival_time(write: Write) -> float:
    has_all_replies = all(attempt.error in SERVER_ERRORS for attempt in write.failed_attempts)
    return write.end_time + (0 if has_all_replies else MAX_DELIVERY_DELAY_SECONDS)


def may_be_dead(write: Write, read: Read) -> bool:
    end_time = read.restored_interval[1] if read.restored_interval else read.end_time
    earliest_expiry_time = write.start_time + write.ttl_seconds - ROUNDING_SECONDS
    return write.is_deletion or (write.ttl_seconds > 0 and end_time >= earliest_expiry_time)


def must_be_dead(write: Write, read: Read) -> bool:
    start_time = read.restored_interval[0] if read.restored_interval else read.start_time
    return write.is_deletion or (
        write.ttl_seconds > 0 and start_time > get_latest_arrival_time(write) + write.ttl_seconds
    )


def may_be_renewed(write: Write, read: Read) -> bool:
    """True if `read` can have seen a failed attempt expire, before a later attempt restarted the TTL."""
    attempt_count = sum(attempt.error not in REFUSAL_ERRORS for attempt in write.failed_attempts)
    attempt_count += write.error is None
    return attempt_count > 1 and may_be_dead(write, read) and read.start_time < get_latest_arrival_time(write)


@dataclass(slots=True)
class Cell:
    floor: Write | None = None
    # The writes with a higher timestamp than the floor.
    newer_writes: list[Write] = field(default_factory=list)
    # When the first read ended that returned null although the floor is a value.
    floor_hidden_time: float = math.inf

    def raise_floor(self, write: Write) -> None:
        if self.floor is None or write.timestamp > self.floor.timestamp:
            self.floor = write
            self.floor_hidden_time = math.inf
            self.newer_writes = [other for other in self.newer_writes if other.timestamp > write.timestamp]

    def list_candidates(self, read: Read) -> list[Write]:
        """Returns the writes that may determine the cell for `read`."""
        floor = [self.floor] if self.floor else []
        return floor + [write for write in self.newer_writes if write.start_time <= read.end_time]


class ConsistencyChecker:
    def __init__(self, writes: Iterable[Write]) -> None:
        """Requires `writes` in the order of their start times."""
        self._unsent_writes = deque(writes)
        self._writes = {write.timestamp: write for write in self._unsent_writes}
        self._cells: dict[RowKey, dict[str, Cell]] = defaultdict(
            lambda: {column: Cell() for column in schema.ALL_COLUMNS}
        )
        # A heap of (time, timestamp, column): from then on, reads must see the write. "" is every column.
        self._obligations: list[tuple[float, int, str]] = []

    def check_read(self, read: Read) -> Iterator[Violation]:
        """Requires successful reads, in the order of their start times."""
        self._advance_time(read)
        for kind, message in self._find_errors(read):
            prefix = "restore_" if read.restored_interval else ""
            context = f"read of client {read.client} in [{read.start_time:.3f}, {read.end_time:.3f}]"
            yield Violation(start_time=read.start_time, kind=prefix + kind, message=f"{context}: {message}")

    def _list_cells(self, write: Write, columns: list[str]) -> list[Cell]:
        rows = range(write.first_row, write.last_row + 1)
        return [self._cells[write.partitions[0], row][column] for row in rows for column in columns]

    def _advance_time(self, read: Read) -> None:
        while self._unsent_writes and self._unsent_writes[0].start_time <= read.end_time:
            write = self._unsent_writes.popleft()
            if write.is_refused():
                continue
            for cell in self._list_cells(write, write.columns):
                if cell.floor is None or write.timestamp > cell.floor.timestamp:
                    cell.newer_writes.append(write)
            if write.error is None:
                heapq.heappush(self._obligations, (write.end_time, write.timestamp, ""))
        while self._obligations and self._obligations[0][0] < read.start_time:
            _, timestamp, column = heapq.heappop(self._obligations)
            write = self._writes[timestamp]
            for cell in self._list_cells(write, [column] if column else write.columns):
                cell.raise_floor(write)

    def _find_errors(self, read: Read) -> Iterator[tuple[str, str]]:
        rows = range(read.first_row, read.last_row + 1)[:: -1 if read.is_descending else 1]
        keys = [(partition, row) for partition in read.partitions for row in rows]
        returned_keys = [(row[0], row[1]) for row in read.rows]
        values_by_key = {(row[0], row[1]): row[2:] for row in read.rows}
        if len(values_by_key) < len(returned_keys):
            yield "duplicate_row", f"returned the keys {returned_keys}"
        elif returned_keys != [key for key in keys if key in values_by_key]:
            yield "wrong_order_or_range", f"returned the keys {returned_keys}"
        elif read.limit is not None and len(returned_keys) > read.limit:
            yield "limit_exceeded", f"returned {len(returned_keys)} rows for LIMIT {read.limit}"
        else:
            if len(returned_keys) == read.limit:
                del keys[keys.index(returned_keys[-1]) + 1 :]
            for key in keys:
                for column, error in self._check_row(read, key, values_by_key.get(key)):
                    if error:
                        yield error[0], f"p={key[0]} r={key[1]} column {column}: {error[1]}"

    def _check_row(
        self, read: Read, key: RowKey, values: list[str | None] | None
    ) -> Iterator[tuple[str, tuple[str, str] | None]]:
        cells = self._cells[key]
        if values is None:
            for column, cell in cells.items():
                yield column, _check_null(read, cell)
            return
        for column, value in zip(schema.VALUE_COLUMNS, values, strict=True):
            if value is None:
                yield column, _check_null(read, cells[column])
            else:
                yield column, self._check_value(read, key, column, value)
        if all(value is None for value in values):
            yield schema.MARKER, _check_marker(read, cells[schema.MARKER])

    def _check_value(self, read: Read, key: RowKey, column: str, value: str) -> tuple[str, str] | None:
        write = self._writes.get(schema.parse_timestamp(value) or 0)
        if (
            write is None
            or write.is_deletion
            or (write.partitions[0], write.first_row) != key
            or column not in write.columns
            or value != schema.make_value(write.timestamp, column)
            or write.start_time > read.end_time
        ):
            return "unwritten_value", f"returned {value!r}, which no client had sent for this cell"
        if write.is_refused():
            return "refused_write_applied", f"returned {write}"
        if must_be_dead(write, read):
            return "expired_data", f"returned {write}"
        cell = self._cells[key][column]
        if write is cell.floor:
            if cell.floor_hidden_time < read.start_time:
                return "deleted_data", f"returned {write}, which was null at {cell.floor_hidden_time:.3f}"
        elif cell.floor is None or write.timestamp > cell.floor.timestamp:
            if read.restored_interval is None:
                heapq.heappush(self._obligations, (read.end_time, write.timestamp, column))
        else:
            kind = "deleted_data" if may_be_dead(cell.floor, read) else "stale_read"
            return kind, f"returned {write} instead of {cell.floor}"
        return None


def _check_null(read: Read, cell: Cell) -> tuple[str, str] | None:
    if cell.floor is None or cell.floor.is_deletion:
        return None
    if not any(may_be_dead(write, read) for write in cell.list_candidates(read)):
        return "lost_write", f"returned null instead of {cell.floor}"
    if read.restored_interval is None and not may_be_renewed(cell.floor, read):
        cell.floor_hidden_time = min(cell.floor_hidden_time, read.end_time)
    return None


def _check_marker(read: Read, cell: Cell) -> tuple[str, str] | None:
    if all(must_be_dead(write, read) for write in cell.list_candidates(read)):
        return "deleted_data", f"returned a row without values; the last write of its marker is {cell.floor}"
    return None
