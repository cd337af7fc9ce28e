"""Generates INSERT, UPDATE, DELETE and batches.

Both systems must reach the same state although their clocks differ. So every request carries its timestamp,
and two TTLs are equal or far apart: equal timestamps are resolved by the expiry time.
"""

from random import Random

from tools.differential.builder import StatementBuilder
from tools.differential.data_types import (
    BIGINT,
    INT,
    DataType,
    Value,
    format_json,
    format_json_object,
    generate_element,
)
from tools.differential.relations import (
    Key,
    format_where,
    generate_clustering_relations,
    generate_key_relations,
    generate_partition_relations,
)
from tools.differential.schema import TTL_GRANULARITY_SECONDS, Column, Table, format_names
from tools.differential.steps import UNSET, Request

PAST_TIMESTAMP = 1_600_000_000_000_000
FUTURE_TIMESTAMP = 4_000_000_000_000_000
TIMESTAMP_STEP = 10
SHORT_TTL_SECONDS = 1
MAX_TTL_SECONDS = 630_720_000


class WriteGenerator:
    def __init__(self, random: Random) -> None:
        self._random = random
        self._first_timestamp = self._timestamp = PAST_TIMESTAMP
        ttls = range(10 * TTL_GRANULARITY_SECONDS, MAX_TTL_SECONDS + 1, TTL_GRANULARITY_SECONDS)
        self._unused_ttls = random.sample(ttls, 5000)

    def use_future_timestamps(self) -> None:
        """Makes later writes newer than every DROP of a column, which Cassandra stamps with its own clock."""
        self._first_timestamp = self._timestamp = max(self._timestamp, FUTURE_TIMESTAMP)

    def has_future_timestamps(self) -> bool:
        return self._timestamp >= FUTURE_TIMESTAMP

    def generate_write(self, tables: list[Table]) -> Request:
        random = self._random
        table = random.choice(tables)
        is_tie = not any(item.has_default_ttl for item in tables) and random.random() < 0.15
        self._timestamp += 0 if is_tie else TIMESTAMP_STEP
        features = {"write: timestamp tie"} if is_tie else set()
        if random.random() < 0.05:
            builders = [
                StatementBuilder(
                    random, random.choice(tables), ("literals", "simple with values", "prepared")
                )
                for _ in range(random.randint(1, 4))
            ]
            statements = [builder.build(self._generate_modification(builder)) for builder in builders]
            features = features.union(["batch: BATCH message"], *(builder.features for builder in builders))
            return Request("write", statements, sorted(features), random.randint(0, 1), None, self._timestamp)
        builder = StatementBuilder(random, table)
        is_batch = builder.draw(0.07)
        words = self._generate_batch(builder, tables) if is_batch else self._generate_modification(builder)
        statement = builder.build(words)
        return Request("write", [statement], sorted(features | builder.features), timestamp=self._timestamp)

    def generate_expiring_write(self, table: Table) -> Request:
        """The caller must wait until it has expired before any read. No other write has its timestamp."""
        builder = StatementBuilder(self._random, table, modes=["literals"])
        builder.features.add("write: expired TTL")
        self._timestamp += TIMESTAMP_STEP
        using = f"USING TTL {SHORT_TTL_SECONDS}"
        if builder.draw(0.5):
            columns, where = choose_cells(builder)
            assignments = [
                f"{c.name} = {builder.format_term(c.data_type, builder.choose_value(c))}" for c in columns
            ]
            statement = builder.build(["UPDATE", table.name, using, "SET", ", ".join(assignments), where])
        else:
            # Sets every column: Cassandra omits a row whose only live cells are unselected and older than its
            # expired INSERT.
            values = builder.choose_key(0.7) | {c: builder.choose_value(c) for c in table.value_columns}
            terms = ", ".join(builder.format_literal(c.data_type, value) for c, value in values.items())
            statement = builder.build(
                ["INSERT INTO", table.name, f"({format_names(list(values))}) VALUES ({terms})", using]
            )
        timestamp = self._timestamp - TIMESTAMP_STEP // 2
        return Request("write", [statement], sorted(builder.features), timestamp=timestamp)

    def _generate_batch(self, builder: StatementBuilder, tables: list[Table]) -> list[str]:
        is_logged = builder.draw(0.6, "batch: logged")
        if not is_logged:
            builder.features.add("batch: unlogged")
        words = ["BEGIN", "BATCH" if is_logged else "UNLOGGED BATCH"]
        has_timestamp = builder.draw(0.2)
        if has_timestamp:
            words.append(f"USING TIMESTAMP {builder.format_number(BIGINT, self._timestamp)}")
        for _ in range(self._random.randint(0 if builder.draw(0.05) else 1, 4)):
            builder.table = self._random.choice(tables)
            words += self._generate_modification(builder, not has_timestamp or builder.draw_error())
            words.append(self._random.choice([";", ""]))
        return [*words, "APPLY BATCH"]

    def _generate_modification(self, builder: StatementBuilder, can_set_timestamp: bool = True) -> list[str]:
        if builder.draw(0.45):
            return [*self.generate_insert(builder), self.generate_using(builder, can_set_timestamp)]
        if builder.draw(0.62, "UPDATE"):
            columns, where = choose_cells(builder)
            assignments = [text for column in columns for text in generate_assignments(builder, column)]
            using = self.generate_using(builder, can_set_timestamp)
            return ["UPDATE", builder.format_table_name(), using, "SET", ", ".join(assignments), where]
        targets, where = generate_deletion(builder)
        using = self.generate_using(builder, can_set_timestamp, can_set_ttl=builder.draw_error(0.03))
        return ["DELETE", targets, "FROM", builder.format_table_name(), using, where]

    def generate_insert(self, builder: StatementBuilder) -> list[str]:
        random, table = self._random, builder.table
        key = builder.choose_key(0.15)
        values = dict(key)
        columns = [column for column in table.value_columns if builder.draw(0.7)]
        if table.get_static_columns() and builder.draw(0.12, "write: static columns only"):
            values = {column: key[column] for column in table.partition_key}
            columns = table.get_static_columns()
        else:
            table.written_keys.append(list(key.values()))
        values |= {column: choose_cell_value(builder, column) for column in columns}
        columns = [column for column in values if not builder.draw_error(0.03)]
        random.shuffle(columns)
        prefix = ["INSERT", "INTO", builder.format_table_name()]
        if builder.draw(0.18, "INSERT JSON"):
            members = [(c.name, format_json(random, c.data_type, values[c])) for c in columns]
            if builder.draw_error(0.5):
                members.append(
                    (builder.choose_column(table.get_columns()).name, random.choice(["[[]]", "1.5", "{"]))
                )
            default = random.choice(["", "", "DEFAULT NULL", "DEFAULT UNSET"])
            return [*prefix, "JSON", builder.format_string(format_json_object(members)), default]
        builder.features.add("INSERT")
        terms = [
            builder.format_term(c.data_type, values[c])
            if c in key
            else format_cell(builder, c.data_type, values[c])
            for c in columns
        ]
        if builder.draw_error(0.05):
            columns.append(random.choice(table.get_columns()))
            terms += ["null"] * random.randint(0, 1)
        return [*prefix, f"({format_names(columns)})", "VALUES", f"({', '.join(terms)})"]

    def generate_using(
        self, builder: StatementBuilder, can_set_timestamp: bool, can_set_ttl: bool = True
    ) -> str:
        random = self._random
        attributes = []
        if can_set_ttl and builder.draw(0.2, "write: USING TTL"):
            ttl = 0 if builder.draw(0.15) else self._unused_ttls.pop()
            if builder.draw_error():
                ttl = random.choice([-1, MAX_TTL_SECONDS + 1])
            is_absent = builder.draw_marker(0.15)
            term = (
                builder.add_marker(random.choice([None, UNSET]))
                if is_absent
                else builder.format_number(INT, ttl)
            )
            attributes.append(f"TTL {term}")
        if can_set_timestamp and builder.draw(0.2, "write: USING TIMESTAMP"):
            # An offset of -1 equals the tombstone that precedes the assignment of a whole collection.
            offset = random.choice([-30, -8, -3, -2, -1, 0, 1, 3]) * TIMESTAMP_STEP + random.choice(
                [0, 0, -1, 1]
            )
            # The default TTL is the same for all writes, so only the clock would resolve a tie.
            if builder.table.has_default_ttl:
                offset = 0
            timestamp = max(self._first_timestamp, self._timestamp + offset)
            is_unset = builder.draw_marker(0.1)
            term = builder.add_marker(UNSET) if is_unset else builder.format_number(BIGINT, timestamp)
            attributes.append(f"TIMESTAMP {term}")
        random.shuffle(attributes)
        return f"USING {' AND '.join(attributes)}" if attributes else ""


def choose_cell_value(builder: StatementBuilder, column: Column) -> Value:
    return None if builder.draw(0.08, "write: null") else builder.choose_value(column)


def format_cell(builder: StatementBuilder, data_type: DataType, value: Value) -> str:
    if builder.draw_marker(0.08):
        builder.features.add("write: unset")
        return builder.add_marker(UNSET)
    return builder.format_term(data_type, value)


def generate_row_relations(builder: StatementBuilder, key: Key, is_one_row: bool = False) -> list[str]:
    columns = builder.table.clustering_key
    relations = generate_partition_relations(builder, key, 0.08)
    if not is_one_row and builder.draw_error():
        return relations + generate_clustering_relations(builder, key)
    return relations + generate_key_relations(
        builder, columns, key, 0 if is_one_row else 0.1, "where: IN on clustering"
    )


def choose_cells(builder: StatementBuilder) -> tuple[list[Column], str]:
    """Returns the columns and the WHERE clause of an UPDATE, or of a DELETE of cells."""
    table = builder.table
    key = builder.choose_key(0.7)
    multi_cell_columns = [column for column in table.value_columns if column.data_type.is_multi_cell()]
    candidates = table.value_columns + multi_cell_columns
    columns = [builder.choose_column(candidates) for _ in range(builder.random.randint(1, 3))]
    if not builder.draw_error():
        columns = list(dict.fromkeys(columns))
    if all(column.is_static for column in columns) and not builder.draw_error():
        builder.features.add("write: static columns only")
        return columns, format_where(builder, generate_partition_relations(builder, key, 0.1))
    # Cassandra repeats an operation on a static list or counter for each row that IN selects.
    is_one_row = any(c.is_static and (c.data_type.kind == "list" or c.is_counter) for c in columns)
    return columns, format_where(builder, generate_row_relations(builder, key, is_one_row))


def format_element(builder: StatementBuilder, column: Column) -> tuple[str, DataType]:
    """Returns a reference to an element or field of a collection or UDT column, and its type."""
    data_type = column.data_type
    if data_type.kind == "udt":
        index = builder.random.randrange(len(data_type.parameters))
        name = "missing" if builder.draw_error() else data_type.field_names[index]
        return f"{column.name}.{name}", data_type.parameters[index]
    if data_type.kind == "list":
        subscript = builder.format_number(INT, builder.random.choice([0, 0, 0, 0, 0, 1, 1, 2, -1]))
    else:
        subscript = builder.format_term(data_type.parameters[0], builder.choose_element(column, 0))
    return f"{column.name}[{subscript}]", data_type.parameters[-1]


def has_element_operations(builder: StatementBuilder, data_type: DataType) -> bool:
    is_composite = data_type.kind in ("list", "set", "map", "udt")
    return data_type.is_multi_cell() or (is_composite and builder.draw_error(0.3))


def generate_assignments(builder: StatementBuilder, column: Column) -> list[str]:
    if not has_element_operations(builder, column.data_type) or builder.draw(0.2):
        return [
            f"{column.name} = {format_cell(builder, column.data_type, choose_cell_value(builder, column))}"
        ]
    return [generate_element_update(builder, column) for _ in range(2 if builder.draw(0.15) else 1)]


def generate_element_update(builder: StatementBuilder, column: Column) -> str:
    name, data_type = column.name, column.data_type
    kind = data_type.kind
    if builder.draw({"udt": 1, "map": 0.4, "list": 0.25}.get(kind, 0.01), f"update: {kind} element"):
        reference, element_type = format_element(builder, column)
        element = None if builder.draw(0.15) else generate_element(builder.random, element_type, is_key=False)
        assignment = f"{reference} = {format_cell(builder, element_type, element)}"
        # The index is then more likely to exist.
        if kind == "list" and builder.draw(0.4):
            return f"{name} += {builder.format_term(data_type, builder.choose_value(column))}, {assignment}"
        return assignment
    value = choose_cell_value(builder, column)
    if builder.draw(0.3 if kind == "list" else 0.01, "update: list prepend"):
        return f"{name} = {format_cell(builder, data_type, value)} + {name}"
    operator = builder.random.choice("++-")
    builder.features.add(f"update: {kind} {operator}")
    if kind == "map" and operator == "-":
        data_type = DataType("set", data_type.parameters[:1])
        value = value[::2] if isinstance(value, list) else value
    term = format_cell(builder, data_type, value)
    return f"{name} {operator}= {term}" if builder.draw(0.2) else f"{name} = {name} {operator} {term}"


def generate_deletion(builder: StatementBuilder) -> tuple[str, str]:
    """Returns the targets and the WHERE clause of a DELETE."""
    if builder.draw(0.4, "DELETE cells"):
        columns, where = choose_cells(builder)
        targets = [
            format_element(builder, column)[0]
            if has_element_operations(builder, column.data_type) and builder.draw(0.7, "DELETE elements")
            else column.name
            for column in columns
        ]
        return ", ".join(targets), where
    key = builder.choose_key(0.7)
    if builder.table.clustering_key and builder.draw(0.55, "DELETE range"):
        relations = generate_partition_relations(builder, key, 0.08) + generate_clustering_relations(
            builder, key
        )
    elif builder.draw(0.75, "DELETE row"):
        relations = generate_row_relations(builder, key)
    else:
        builder.features.add("DELETE partition")
        relations = generate_partition_relations(builder, key, 0.08)
    return "", format_where(builder, relations)
