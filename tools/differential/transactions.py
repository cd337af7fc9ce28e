"""Generates conditional writes and batches, and reads at SERIAL. No request has a timestamp."""

from random import Random

from tools.differential.builder import StatementBuilder
from tools.differential.data_types import COLLECTION_KINDS, DataType, Value, generate_element, serialize_value
from tools.differential.relations import (
    Key,
    format_where,
    generate_clustering_relations,
    generate_partition_relations,
)
from tools.differential.schema import Column, Table
from tools.differential.steps import Request
from tools.differential.writes import (
    WriteGenerator,
    choose_cells,
    format_element,
    generate_assignments,
    generate_deletion,
)

OPERATOR_WEIGHTS = {"=": 4, "!=": 5, "<": 1, "<=": 1, ">": 1, ">=": 1, "IN": 2}
SEVERAL_ROW_FEATURES = frozenset(["where: IN on the partition key", "where: IN on clustering"])


class PartitionBuilder(StatementBuilder):
    """Chooses keys that have been written, and mostly within `partition`."""

    def __init__(self, random: Random, table: Table, partition: Key, is_in_message: bool = False) -> None:
        if is_in_message:
            super().__init__(random, table, ("literals", "simple with values", "prepared"))
        else:
            super().__init__(random, table)
        self._partition = partition

    def choose_key(self, written_key_probability: float) -> Key:
        key = super().choose_key(max(written_key_probability, 0.4))
        return key if self.draw_error(0.3) else {c: self._partition.get(c, value) for c, value in key.items()}


def choose_partition(random: Random, table: Table) -> Key:
    key = StatementBuilder(random, table).choose_key(0.85)
    return {column: key[column] for column in table.partition_key}


def generate_condition(builder: StatementBuilder, column: Column) -> str:
    random, data_type = builder.random, column.data_type
    if data_type.kind in COLLECTION_KINDS and builder.draw(0.2, "condition: CONTAINS"):
        is_key = data_type.kind == "map" and builder.draw(0.5)
        index = 0 if is_key else len(data_type.parameters) - 1
        term = builder.format_term(data_type.parameters[index], builder.choose_element(column, index))
        return f"{column.name} CONTAINS {'KEY ' if is_key else ''}{term}"
    target, is_element = column.name, data_type.kind in ("list", "map", "udt") and builder.draw(0.45)
    if is_element:
        builder.features.add(f"condition: {data_type.kind} element")
        target, data_type = format_element(builder, column)

    def choose_operand(null_probability: float) -> Value:
        if builder.draw(null_probability, "condition: null"):
            return None
        if not is_element:
            return builder.choose_value(column)
        if column.data_type.kind == "udt":
            return generate_element(random, data_type, is_key=False)
        return builder.choose_element(column, len(column.data_type.parameters) - 1)

    operator = random.choices(list(OPERATOR_WEIGHTS), list(OPERATOR_WEIGHTS.values()))[0]
    builder.features.add(f"condition: {operator}")
    if operator != "IN":
        operand = choose_operand(0.25 if operator in ("=", "!=") else 0.02)
        return f"{target} {operator} {builder.format_term(data_type, operand)}"
    if builder.draw_marker(0.3):
        values: list[Value] = [choose_operand(0) for _ in range(3)]
        values = [value for value in values if serialize_value(data_type, value)]
        return f"{target} IN {builder.add_marker(serialize_value(DataType('list', [data_type]), values))}"
    terms = [builder.format_term(data_type, choose_operand(0.2)) for _ in range(random.randint(0, 3))]
    return f"{target} IN ({', '.join(terms)})"


def generate_if_clause(builder: StatementBuilder, where: str) -> str:
    if builder.draw(0.25, "IF EXISTS"):
        return "IF EXISTS"
    table = builder.table
    names_row = not table.clustering_key or table.clustering_key[0].name in where
    candidates = table.value_columns if names_row or builder.draw_error() else table.get_static_columns()
    columns = [
        builder.choose_column(candidates or table.value_columns)
        for _ in range(builder.random.choice([1, 1, 2]))
    ]
    if any(column.is_static for column in columns):
        builder.features.add("condition: static column")
    return "IF " + " AND ".join(generate_condition(builder, column) for column in columns)


def generate_modification(
    builder: StatementBuilder, writes: WriteGenerator, is_conditional: bool
) -> list[str]:
    can_set_timestamp = is_conditional and builder.draw_error()
    if builder.draw(0.3 if is_conditional else 0.6):
        condition = "IF NOT EXISTS" if is_conditional else ""
        builder.features.add(condition or "INSERT")
        return [
            *writes.generate_insert(builder),
            condition,
            writes.generate_using(builder, can_set_timestamp),
        ]
    if builder.draw(0.7, "UPDATE"):
        columns, where = choose_cells(builder)
        assignments = [text for column in columns for text in generate_assignments(builder, column)]
        using = writes.generate_using(builder, can_set_timestamp)
        words = ["UPDATE", builder.format_table_name(), using, "SET", ", ".join(assignments), where]
    else:
        targets, where = generate_deletion(builder)
        # A conditional DELETE names one row, so a range is deleted only beside another statement.
        while is_conditional and "DELETE range" in builder.features and builder.draw(0.9):
            builder.features -= {"DELETE range", "where: clustering slice", "where: multi-column slice"}
            targets, where = generate_deletion(builder)
        words = ["DELETE", targets, "FROM", builder.format_table_name(), where]
    return [*words, generate_if_clause(builder, where) if is_conditional else ""]


def generate_transaction(random: Random, writes: WriteGenerator, tables: list[Table]) -> Request:
    """Some of the requests are plain writes. Most of those with IN, which is invalid, are drawn again."""
    while True:
        request = generate_any_write(random, writes, tables)
        if SEVERAL_ROW_FEATURES.isdisjoint(request.features) or random.random() < 0.15:
            return request


def generate_any_write(random: Random, writes: WriteGenerator, tables: list[Table]) -> Request:
    table = random.choice(tables)
    partition = choose_partition(random, table)
    conditional_flags = [True, *(random.random() < 0.4 for _ in range(random.randint(0, 2)))]
    random.shuffle(conditional_flags)
    if random.random() < 0.08:
        builders = [PartitionBuilder(random, table, partition, is_in_message=True) for _ in conditional_flags]
        statements = [
            builder.build(generate_modification(builder, writes, is_conditional))
            for builder, is_conditional in zip(builders, conditional_flags, strict=True)
        ]
        features = {"batch: conditional BATCH message"}.union(*(builder.features for builder in builders))
        return Request("write", statements, sorted(features), random.randint(0, 1))
    builder = PartitionBuilder(random, table, partition)
    if builder.draw(0.12, "batch: conditional"):
        words = ["BEGIN", random.choice(["BATCH", "UNLOGGED BATCH"])]
        for is_conditional in conditional_flags:
            builder.table = random.choice(tables) if builder.draw_error() else table
            words += [*generate_modification(builder, writes, is_conditional), ";"]
        words.append("APPLY BATCH")
    else:
        words = generate_modification(builder, writes, is_conditional=builder.draw(0.85))
    statement = builder.build(words)
    return Request("write", [statement], sorted(builder.features))


def generate_serial_read(random: Random, table: Table) -> Request:
    builder = StatementBuilder(random, table)
    key = builder.choose_key(0.9)
    relations = [] if builder.draw_error() else generate_partition_relations(builder, key, 0.1)
    if relations and table.clustering_key and builder.draw(0.3):
        relations += generate_clustering_relations(builder, key)
    statement = builder.build(["SELECT * FROM", table.name, format_where(builder, relations)])
    features = sorted({"SELECT", "SELECT at SERIAL", *builder.features})
    return Request("read", [statement], features, page_size=random.choice([None, 2]), is_serial=True)
