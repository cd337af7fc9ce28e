"""The tables of the checked workload, and the values in them."""

import hashlib

KEYSPACE = "history"
PARTITION_COUNT = 2048
ROW_COUNT = 24
VALUE_COLUMNS = ["a", "b"]
# The row marker that INSERT writes, modelled as a column that no query returns.
MARKER = "marker"
ALL_COLUMNS = [MARKER, *VALUE_COLUMNS]
GC_GRACE_SECONDS = 8
TIMESTAMP_DIGITS = 16

# Partition p is in table p % 2.
TABLE_NAMES = ["size_tiered", "time_window"]
IS_TABLE_DESCENDING = [False, True]
_TABLE_OPTIONS = [
    "CLUSTERING ORDER BY (r ASC)",
    "CLUSTERING ORDER BY (r DESC) AND compaction = {'class': 'TimeWindowCompactionStrategy',"
    " 'compaction_window_unit': 'SECONDS', 'compaction_window_size': 30}",
]
INITIAL_TABLET_COUNT = 8


def list_create_statements(replication_factor: int) -> list[str]:
    return [
        f"CREATE KEYSPACE {KEYSPACE}"
        f" WITH replication = {{'class': 'SimpleStrategy', 'replication_factor': {replication_factor}}}",
        *(
            f"CREATE TABLE {KEYSPACE}.{name} (p int, r int, a text, b text, PRIMARY KEY (p, r))"
            f" WITH {options} AND gc_grace_seconds = {GC_GRACE_SECONDS}"
            f" AND tablets = {{'initial_count': {INITIAL_TABLET_COUNT}}}"
            for name, options in zip(TABLE_NAMES, _TABLE_OPTIONS, strict=True)
        ),
    ]


def make_value(timestamp: int, column: str) -> str:
    """The value names its write, and has a suffix of 0 to 15 characters that depends on the column."""
    digest = hashlib.md5(f"{timestamp}{column}".encode()).hexdigest()
    return f"{timestamp:0{TIMESTAMP_DIGITS}}{column}{digest[: int(digest[-1], 16)]}"


def parse_timestamp(value: str) -> int | None:
    digits = value[:TIMESTAMP_DIGITS]
    return int(digits) if digits.isdecimal() else None
