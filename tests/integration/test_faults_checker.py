"""Plants each kind of violation in a history, next to the legal history that is most like it."""

import os

import pytest

from tools.faults import schema
from tools.faults.checker import check_history
from tools.faults.history import Attempt, Fault, HistoryWriter, Operation, Read, Violation, Write
from tools.faults.isolation import run_privileged
from tools.faults.space import TEMPORARY_HOLDERS, find_space_errors

UNAVAILABLE = Attempt("host1", "Unavailable")
WRITE_TIMEOUT = Attempt("host1", "WriteTimeout")
CLIENT_TIMEOUT = Attempt("host1", "OperationTimedOut")
CONNECTION_LOST = Attempt("host1", "ConnectionShutdown")
BACKDATED_WRITE = Attempt("host1", "BackdatedWrite")
OTHER_HOST_TIMEOUT = Attempt("host2", "WriteTimeout")


def make_insert(time, row=0, failures=(), **fields):
    """With `failures`, the write fails unless error=None says that a retry succeeded."""
    defaults = {
        "start_time": time,
        "end_time": time + 0.1,
        "partitions": [0],
        "first_row": row,
        "last_row": row,
        "timestamp": round(time * 1e6),
        "columns": schema.ALL_COLUMNS,
        "failed_attempts": list(failures),
        "error": failures[-1].error if failures else None,
    }
    return Write(**defaults | fields)


def make_deletion(time, **fields):
    return make_insert(time, is_deletion=True, **fields)


def make_row(time, row=0, partition=0):
    """The row that make_insert(time) writes."""
    return [partition, row, *(schema.make_value(round(time * 1e6), name) for name in schema.VALUE_COLUMNS)]


def make_read(time, *rows, **fields):
    defaults = {"start_time": time, "end_time": time + 0.1, "partitions": [0], "first_row": 0, "last_row": 9}
    return Read(rows=list(rows), **defaults | fields)


def make_restored_read(backup_time, *rows):
    return make_read(backup_time, *rows, end_time=backup_time + 5, restored_interval=[100, 101])


def make_fault(*hosts, start_time=0, end_time=1000, is_drain=False):
    return Fault(start_time=start_time, end_time=end_time, name="kill", hosts=list(hosts), is_drain=is_drain)


def find_violation_kinds(directory, records):
    writer = HistoryWriter(directory, "test")
    for record in records:
        writer.append(record)
    return {violation.kind for violation in check_history(directory).violations}


# Unrelated records that make a history complete.
COMPLETE_RUN = [
    make_insert(0.5, partitions=[99], client=9),
    make_read(0.7, make_row(0.5, partition=99), partitions=[99], client=9),
    Operation(start_time=0, end_time=1, name="complete_run"),
]
OUTAGE = make_fault("host1", "host2")
THREE_ROWS = [make_insert(1 + row, row) for row in range(3)]
ROW_0, ROW_1, ROW_2 = (make_row(1 + row, row) for row in range(3))
NULL_ROW = [0, 0, None, None]

# Each case has the kind, the shared records, the records that violate a promise, and legal ones instead.
CASES = {
    "missing row": ("lost_write", [make_insert(1)], [make_read(2)], [make_read(1.05)]),
    "missing cell": (
        "lost_write",
        [make_insert(1), make_deletion(2, columns=["a"])],
        [make_read(3, NULL_ROW)],
        [make_read(3, [0, 0, None, ROW_0[3]])],
    ),
    "missing marker": (
        "lost_write",
        [make_insert(1), make_deletion(2, columns=["a", "b"])],
        [make_read(3)],
        [make_read(3, NULL_ROW)],
    ),
    "tombstone hides a newer write": (
        "lost_write",
        [make_insert(2), make_read(4)],
        [make_deletion(3, timestamp=1_000_000)],
        [make_deletion(3)],
    ),
    "range tombstone hides too much": (
        "lost_write",
        [*THREE_ROWS, make_deletion(5, last_row=1)],
        [make_read(6)],
        [make_read(6, ROW_2)],
    ),
    "early expiry": ("lost_write", [make_insert(1, ttl_seconds=10)], [make_read(9)], [make_read(10.5)]),
    "expired value returns after its last attempt": (
        "deleted_data",
        [OUTAGE, make_read(1.5, ROW_0), make_read(4), make_read(5.5, ROW_0)],
        [make_insert(1, failures=[WRITE_TIMEOUT], error=None, ttl_seconds=3, end_time=3.5)],
        [make_insert(1, failures=[WRITE_TIMEOUT], error=None, ttl_seconds=3, end_time=5)],
    ),
    "expired value returns without a retry": (
        "deleted_data",
        [OUTAGE, make_read(1.5, ROW_0), make_read(4), make_read(5.5, ROW_0)],
        [make_insert(1, failures=[WRITE_TIMEOUT], ttl_seconds=3, end_time=5)],
        [make_insert(1, failures=[WRITE_TIMEOUT], error=None, ttl_seconds=3, end_time=5)],
    ),
    "row skipped under LIMIT": (
        "lost_write",
        THREE_ROWS,
        [make_read(5, ROW_0, ROW_2, limit=2)],
        [make_read(5, ROW_0, ROW_1, limit=2)],
    ),
    "short reversed read": (
        "lost_write",
        THREE_ROWS,
        [make_read(5, ROW_2, limit=2, is_descending=True)],
        [make_read(5, ROW_2, ROW_1, limit=2, is_descending=True)],
    ),
    "scan skips a partition": (
        "lost_write",
        [make_insert(1), make_insert(2, partitions=[2])],
        [make_read(5, ROW_0, partitions=[2, 0])],
        [make_read(5, make_row(2, partition=2), ROW_0, partitions=[2, 0])],
    ),
    "returned write of unknown outcome disappears": (
        "lost_write",
        [OUTAGE, make_insert(1, failures=[WRITE_TIMEOUT])],
        [make_read(2, ROW_0), make_read(3)],
        [make_read(2), make_read(3, ROW_0)],
    ),
    "overwritten value": (
        "stale_read",
        [make_insert(1), make_insert(2)],
        [make_read(3, ROW_0)],
        [make_read(2.05, ROW_0)],
    ),
    "arrival order instead of timestamp order": (
        "stale_read",
        [make_insert(2), make_insert(3, timestamp=1_000_000)],
        [make_read(4, ROW_0)],
        [make_read(4, make_row(2))],
    ),
    "deleted row returns": (
        "deleted_data",
        [make_insert(1), make_deletion(2, last_row=9), make_read(3)],
        [make_read(500, ROW_0)],
        [make_read(500)],
    ),
    "deleted marker returns": (
        "deleted_data",
        [make_insert(1), make_read(3, NULL_ROW)],
        [make_deletion(2)],
        [make_deletion(2, columns=["a", "b"])],
    ),
    "observed deletion of unknown outcome is undone": (
        "deleted_data",
        [OUTAGE, make_insert(1), make_deletion(2, failures=[WRITE_TIMEOUT])],
        [make_read(3), make_read(4, ROW_0)],
        [make_read(3, ROW_0), make_read(4)],
    ),
    "write that the server timed out outlives a tombstone": (
        "deleted_data",
        [OUTAGE, make_insert(1, failures=[WRITE_TIMEOUT]), make_deletion(2)],
        [make_read(50, ROW_0)],
        [make_read(50)],
    ),
    "write without a reply outlives a tombstone": (
        "deleted_data",
        [OUTAGE, make_insert(1, failures=[CLIENT_TIMEOUT]), make_deletion(2)],
        [make_read(50, ROW_0)],
        [make_read(50)],
    ),
    "marker of a write without a reply outlives a tombstone": (
        "deleted_data",
        [OUTAGE, make_insert(1, failures=[CLIENT_TIMEOUT]), make_deletion(2)],
        [make_read(50, NULL_ROW)],
        [make_read(50)],
    ),
    "refusal of a write within the grace period": (
        "failed_request",
        [],
        [make_insert(1, failures=[BACKDATED_WRITE], end_time=7.5)],
        [make_insert(1, failures=[BACKDATED_WRITE], end_time=8.5)],
    ),
    "refused as backdated although written": (
        "refused_write_applied",
        [make_insert(1, failures=[BACKDATED_WRITE], end_time=10)],
        [make_read(11, ROW_0)],
        [make_read(11)],
    ),
    "expired overwrite uncovers the old value": (
        "deleted_data",
        [make_insert(1), make_insert(2, ttl_seconds=1)],
        [make_read(50, ROW_0)],
        [make_read(50)],
    ),
    "late expiry": (
        "expired_data",
        [make_insert(1, ttl_seconds=10)],
        [make_read(11.5, ROW_0)],
        [make_read(10.5, ROW_0)],
    ),
    "damaged value": (
        "unwritten_value",
        [make_insert(1)],
        [make_read(2, [0, 0, ROW_0[2] + "x", ROW_0[3]])],
        [make_read(2, ROW_0)],
    ),
    "value of another row": (
        "unwritten_value",
        [make_insert(1)],
        [make_read(2, ROW_0, make_row(1, row=1))],
        [make_read(2, ROW_0)],
    ),
    "value from the future": (
        "unwritten_value",
        [make_insert(1)],
        [make_read(0.8, ROW_0)],
        [make_read(0.95, ROW_0)],
    ),
    "Unavailable although written": (
        "refused_write_applied",
        [OUTAGE, make_read(2, ROW_0)],
        [make_insert(1, failures=[UNAVAILABLE, UNAVAILABLE])],
        [make_insert(1, failures=[CONNECTION_LOST, UNAVAILABLE])],
    ),
    "row twice": ("duplicate_row", [make_insert(1)], [make_read(2, ROW_0, ROW_0)], [make_read(2, ROW_0)]),
    "wrong order": (
        "wrong_order_or_range",
        THREE_ROWS,
        [make_read(5, ROW_2, ROW_1, ROW_0)],
        [make_read(5, ROW_2, ROW_1, ROW_0, is_descending=True)],
    ),
    "row outside the range": (
        "wrong_order_or_range",
        THREE_ROWS,
        [make_read(5, ROW_0, ROW_1, last_row=0)],
        [make_read(5, ROW_0, last_row=0)],
    ),
    "too many rows": (
        "limit_exceeded",
        THREE_ROWS,
        [make_read(5, ROW_0, ROW_1, limit=1)],
        [make_read(5, ROW_0, limit=1)],
    ),
    "backup lacks a row": (
        "restore_lost_write",
        [make_insert(10)],
        [make_restored_read(11)],
        [make_restored_read(9)],
    ),
    "backup has a deleted row": (
        "restore_deleted_data",
        [make_insert(1), make_deletion(10)],
        [make_restored_read(11, ROW_0)],
        [make_restored_read(9, ROW_0)],
    ),
    "restore extends a TTL": (
        "restore_expired_data",
        [make_insert(1, ttl_seconds=50)],
        [make_restored_read(2, ROW_0)],
        [make_restored_read(2)],
    ),
    "failure at a healthy node": (
        "failed_request",
        [make_fault("host1")],
        [make_insert(1, failures=[CONNECTION_LOST, OTHER_HOST_TIMEOUT])],
        [make_insert(1, failures=[CONNECTION_LOST, CLIENT_TIMEOUT])],
    ),
    "failure at a healthy node during a fault and a drain": (
        "failed_request",
        [make_fault("host1", is_drain=True), make_fault("host9")],
        [make_insert(1, failures=[OTHER_HOST_TIMEOUT])],
        [make_insert(1, failures=[CONNECTION_LOST, Attempt("host9", "WriteTimeout")])],
    ),
    "failure that a retry hides": (
        "failed_request",
        [make_insert(1, failures=[UNAVAILABLE], error=None)],
        [make_fault()],
        [OUTAGE],
    ),
    "connection closed by a healthy node": (
        "failed_request",
        [],
        [make_insert(1, failures=[CONNECTION_LOST], error=None)],
        [make_insert(1, failures=[Attempt("host1", "ConnectionReplaced")], error=None)],
    ),
    "failure after the recovery": (
        "failed_request",
        [make_insert(20, failures=[WRITE_TIMEOUT])],
        [make_fault("host1", end_time=10)],
        [make_fault("host1", end_time=19)],
    ),
    "client is never served again": (
        "no_progress",
        [make_insert(time, error="NoHostAvailable") for time in (10, 50, 90)],
        [],
        [make_insert(60)],
    ),
    "finding of the harness": ("abort", [], [Violation(start_time=1, kind="abort", message="node1")], []),
}


@pytest.mark.parametrize("name", CASES)
def test_checker_reports_the_violation_and_accepts_the_legal_history(tmp_path, name):
    kind, shared, violating, legal = CASES[name]
    assert find_violation_kinds(tmp_path / "violating", COMPLETE_RUN + shared + violating) == {kind}
    assert find_violation_kinds(tmp_path / "legal", COMPLETE_RUN + shared + legal) == set()


@pytest.mark.parametrize("record_count", [0, 1, 2])
def test_incomplete_history_fails(tmp_path, record_count):
    assert find_violation_kinds(tmp_path, COMPLETE_RUN[:record_count]) == {"incomplete_run"}


def test_space_check_finds_orphan_files_and_held_space(tmp_path):
    space = dict.fromkeys(TEMPORARY_HOLDERS, 0) | {"live_bytes": 8192, "log_bytes": 0}

    def list_errors(**changes):
        return list(find_space_errors(tmp_path, os.getpid(), space | changes))

    (tmp_path / "live.sst").write_bytes(bytes(5000))
    assert list_errors() == []
    assert list_errors(backup_bytes=1) == ["backup_bytes is 1"]
    with (tmp_path / "orphan.sst").open("wb", buffering=0) as orphan:
        orphan.write(b"x")
        assert list_errors() == ["its SSTables take 12288 bytes, but live_bytes is 8192"]
        (tmp_path / "orphan.sst").unlink()
        assert list_errors() == ["orphan.sst is deleted but open"]
    (tmp_path / "orphan.tmp").touch()
    assert list_errors() == ["orphan.tmp is not expected"]
    (tmp_path / "orphan.tmp").unlink()
    (tmp_path / "records-0").write_bytes(os.urandom(2**21))
    assert ["other files" in error for error in list_errors()] == [True]


def test_privileged_commands_are_refused_outside_the_namespaces():
    with pytest.raises(RuntimeError, match="only run inside the namespaces"):
        run_privileged("true")
