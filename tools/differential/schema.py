"""Generates the types and tables of one keyspace, and the statements that create and alter them."""

import itertools
from dataclasses import dataclass, field
from random import Random

from tools.differential.data_types import (
    DataType,
    Value,
    generate_composite_type,
    generate_type,
    generate_value,
    serialize_value,
)

# Every TTL that must not expire is a multiple of this, which is longer than a case runs.
TTL_GRANULARITY_SECONDS = 10_000
TABLE_OPTIONS = (
    "comment = 'it''s a table'",
    "gc_grace_seconds = 100000",
    "bloom_filter_fp_chance = 0.1",
    "caching = {'keys': 'ALL', 'rows_per_partition': 'NONE'}",
    "compression = {'class': 'LZ4Compressor', 'chunk_length_in_kb': 16}",
    "compression = {'enabled': false}",
    "compaction = {'class': 'SizeTieredCompactionStrategy', 'min_threshold': 2}",
    "compaction = {'class': 'LeveledCompactionStrategy', 'sstable_size_in_mb': 160}",
    "compaction = {'class': 'UnifiedCompactionStrategy', 'scaling_parameters': 'T4'}",
    "compaction = {'class': 'TimeWindowCompactionStrategy', 'compaction_window_unit': 'MINUTES'}",
    "speculative_retry = '99p'",
    "read_repair = 'BLOCKING'",
    "crc_check_chance = 0.5",
    "memtable_flush_period_in_ms = 0",
)


@dataclass(eq=False)
class Column:
    # A CQL identifier, quoted if necessary.
    name: str
    data_type: DataType
    # Statements take most values from this short list, so that they affect each other.
    domain: list[Value]
    is_static: bool = False
    is_descending: bool = False
    is_clustering: bool = False
    # Its `data_type` is that of its increments.
    is_counter: bool = False

    def format_definition(self) -> str:
        data_type = "counter" if self.is_counter else self.data_type
        return f"{self.name} {data_type}" + (" STATIC" if self.is_static else "")


@dataclass
class Table:
    name: str
    partition_key: list[Column]
    clustering_key: list[Column]
    # Regular and static columns.
    value_columns: list[Column]
    has_default_ttl: bool
    dropped_columns: list[Column] = field(default_factory=list)
    written_keys: list[list[Value]] = field(default_factory=list)

    def get_primary_key(self) -> list[Column]:
        return self.partition_key + self.clustering_key

    def get_columns(self) -> list[Column]:
        return self.get_primary_key() + self.value_columns

    def get_static_columns(self) -> list[Column]:
        return [column for column in self.value_columns if column.is_static]


def format_names(columns: list[Column]) -> str:
    return ", ".join(column.name for column in columns)


class Schema:
    """The state that the generated statements produce if those meant to be valid succeed."""

    def __init__(self, random: Random) -> None:
        self._random = random
        self._name_counter = itertools.count()
        self.user_types: list[DataType] = []
        self.tables: list[Table] = []

    def generate_name(self, prefix: str) -> str:
        name = f"{prefix}{next(self._name_counter)}"
        return f'"{name.upper()}"' if self._random.random() < 0.08 else name

    def generate_user_type(self) -> DataType:
        field_types = [
            generate_type(self._random, self.user_types, depth=1) for _ in range(self._random.randint(1, 3))
        ]
        field_names = [self.generate_name("f") for _ in field_types]
        return DataType("udt", field_types, field_names, self.generate_name("u"))

    def generate_table(self) -> Table:
        random = self._random
        partition_key_size = random.choice([1, 1, 1, 2, 2, 3])
        clustering_key_size = random.choice([0, 1, 1, 2, 2, 2, 3, 3])
        partition_key = [
            self._generate_key_column("p", 5 if partition_key_size == 1 else 2)
            for _ in range(partition_key_size)
        ]
        clustering_key = [
            self._generate_key_column("c", 6 - clustering_key_size) for _ in range(clustering_key_size)
        ]
        has_static_columns = clustering_key_size > 0 and random.random() < 0.6
        value_columns = [
            self.generate_value_column(is_static=has_static_columns and random.random() < 0.35)
            for _ in range(random.randint(2, 7))
        ]
        has_default_ttl = random.random() < 0.12
        return Table(
            f"t{next(self._name_counter)}", partition_key, clustering_key, value_columns, has_default_ttl
        )

    def generate_value_column(self, is_static: bool) -> Column:
        if self._random.random() < 0.45:
            data_type = generate_composite_type(self._random, self.user_types, depth=3)
        else:
            data_type = generate_type(self._random, self.user_types, depth=3)
        domain = [generate_value(self._random, data_type) for _ in range(4)]
        return Column(self.generate_name("s" if is_static else "v"), data_type, domain, is_static)

    def _generate_key_column(self, prefix: str, domain_size: int) -> Column:
        random = self._random
        data_type = generate_type(random, self.user_types, depth=random.choice([0, 2]), is_key=True)
        is_clustering = prefix == "c"
        values = [generate_value(random, data_type, is_clustering) for _ in range(4 * domain_size)]
        # An empty partition key is invalid, and would fail too many statements.
        if not is_clustering and random.random() < 0.8:
            values.sort(key=lambda value: serialize_value(data_type, value) == b"")
        unique_values = {serialize_value(data_type, value): value for value in values}
        domain = list(unique_values.values())[:domain_size]
        is_descending = is_clustering and random.random() < 0.4
        return Column(self.generate_name(prefix), data_type, domain, False, is_descending, is_clustering)

    def format_table_definition(self, table: Table) -> str:
        """Returns the part of CREATE TABLE that starts with the name. It ends in a WITH clause."""
        random = self._random
        definitions = [column.format_definition() for column in table.get_columns()]
        if len(table.get_primary_key()) == 1 and random.random() < 0.5:
            definitions[0] += " PRIMARY KEY"
        else:
            random.shuffle(definitions)
            key_parts = [f"({format_names(table.partition_key)})", *(c.name for c in table.clustering_key)]
            definitions.append(f"PRIMARY KEY ({', '.join(key_parts)})")
        options = [random.choice(TABLE_OPTIONS)]
        if any(column.is_descending for column in table.clustering_key):
            orders = (f"{c.name} {'DESC' if c.is_descending else 'ASC'}" for c in table.clustering_key)
            options.append(f"CLUSTERING ORDER BY ({', '.join(orders)})")
        if table.has_default_ttl:
            options.append(f"default_time_to_live = {5 * TTL_GRANULARITY_SECONDS}")
        return f"{table.name} ({', '.join(definitions)}) WITH {' AND '.join(options)}"


def format_type_definition(user_type: DataType) -> str:
    fields = (
        f"{name} {item}" for name, item in zip(user_type.field_names, user_type.parameters, strict=True)
    )
    return f"{user_type.name} ({', '.join(fields)})"
