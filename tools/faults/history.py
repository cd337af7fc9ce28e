"""The records of a run, and their files: one JSON object on each line, one file for each writer.

Times are Unix times in seconds, all from the clock of one machine.
"""

import json
import threading
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

# The InvalidRequest for a write that is older than a purged tombstone.
BACKDATED_WRITE = "BackdatedWrite"
# The errors with which a server states that nothing was written.
REFUSAL_ERRORS = frozenset(
    {"Unavailable", "IsBootstrappingErrorMessage", "OverloadedErrorMessage", BACKDATED_WRITE}
)
# The errors that are a server's reply. After any other, the request may still be in a socket buffer.
SERVER_ERRORS = REFUSAL_ERRORS | {"WriteTimeout", "WriteFailure"}
# The driver has closed a connection after opening another to the same node, as it can when a node joins.
CONNECTION_REPLACED = "ConnectionReplaced"


@dataclass(slots=True)
class Attempt:
    """One transmission of a request that failed. The driver may have retried it."""

    host: str
    error: str
    message: str = ""


@dataclass(slots=True, kw_only=True)
class Request:
    start_time: float
    end_time: float = 0
    client: int = 0
    partitions: list[int]
    # The inclusive range of clustering keys.
    first_row: int
    last_row: int
    # The exception that the application got.
    error: str | None = None
    failed_attempts: list[Attempt] = field(default_factory=list)


@dataclass(slots=True, kw_only=True)
class Write(Request):
    """Sets `columns` of the rows to values derived from `timestamp`, which is unique, or deletes them."""

    timestamp: int
    columns: list[str]
    is_deletion: bool = False
    ttl_seconds: int = 0

    def is_refused(self) -> bool:
        """True if the write was never sent, or every reply claimed that nothing was written."""
        return self.error is not None and all(
            attempt.error in REFUSAL_ERRORS for attempt in self.failed_attempts
        )


@dataclass(slots=True, kw_only=True)
class Read(Request):
    """All pages of one SELECT. `partitions` is in token order."""

    is_descending: bool = False
    limit: int | None = None
    # Each is [partition, row, value of column a, value of column b].
    rows: list[list[Any]] = field(default_factory=list)
    # For a read of a restored backup, start_time and end_time are those of the backup, and this is the
    # interval of the read itself.
    restored_interval: list[float] | None = None


@dataclass(slots=True, kw_only=True)
class Fault:
    start_time: float
    end_time: float = 0
    name: str
    # The nodes that were down, paused, disconnected or damaged.
    hosts: list[str]
    # True if `hosts` are leaving the cluster and have no replicas, so that no quorum needs them.
    is_drain: bool = False


@dataclass(slots=True, kw_only=True)
class Operation:
    """An operator's command, for diagnosis."""

    start_time: float
    end_time: float
    name: str
    error: str | None = None


@dataclass(slots=True, kw_only=True)
class Violation:
    start_time: float
    kind: str
    message: str


Record = Write | Read | Fault | Operation | Violation


class HistoryWriter:
    """Thread-safe. Appends to `name`.jsonl in `directory`."""

    def __init__(self, directory: Path, name: str) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._file = (directory / f"{name}.jsonl").open("a", buffering=1)
        self._lock = threading.Lock()

    def append(self, record: Record) -> None:
        fields = _get_fields(record) | {"type": type(record).__name__}
        line = json.dumps(fields, default=_get_fields, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")


def _get_fields(record: Any) -> dict[str, Any]:
    return {name: getattr(record, name) for name in record.__dataclass_fields__}


def load_records[T: Record](directory: Path, record_type: type[T]) -> Iterator[T]:
    """Yields the records of one type by start time. Only their text is held in memory."""
    suffix = f'"type":"{record_type.__name__}"}}\n'
    lines: list[str] = []
    for path in directory.glob("*.jsonl"):
        with path.open() as file:
            lines.extend(line for line in file if line.endswith(suffix))
    lines.sort(key=lambda line: float(line[len('{"start_time":') : line.index(",")]))
    for line in lines:
        fields = json.loads(line)
        del fields["type"]
        if "failed_attempts" in fields:
            fields["failed_attempts"] = [Attempt(**attempt) for attempt in fields["failed_attempts"]]
        yield record_type(**fields)  # type: ignore[misc]
