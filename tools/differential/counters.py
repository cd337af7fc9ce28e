"""Generates a table with counters, and the statements that use it."""

from random import Random

from tools.differential.builder import StatementBuilder
from tools.differential.data_types import BIGINT, generate_value
from tools.differential.relations import format_where, generate_partition_relations
from tools.differential.schema import Column, Schema, Table, format_names
from tools.differential.steps import Request, Statement
from tools.differential.writes import choose_cells, format_cell, generate_deletion

COUNTER_SELECTORS = (
    *("{}", "sum({})", "avg({})", "min({})", "max({})", "count({})"),
    *("CAST({} AS double)", "CAST({} AS text)", "{} + 1", "toJson({})"),
)
INVALID_DEFINITIONS = (
    "CREATE TABLE invalid (p counter PRIMARY KEY, n counter)",
    "CREATE TABLE invalid (p int PRIMARY KEY, n counter, v int)",
    "CREATE TABLE invalid (p int PRIMARY KEY, n list<counter>)",
    "CREATE TABLE invalid (p int PRIMARY KEY, n tuple<counter>)",
    "CREATE TABLE invalid (p int PRIMARY KEY, n counter) WITH default_time_to_live = 5",
    "CREATE TYPE invalid (n counter)",
    "ALTER TABLE {} WITH default_time_to_live = 5",
)


def create_counter_table(random: Random, schema: Schema) -> tuple[Table, list[Request]]:
    table = schema.generate_table()
    table.value_columns = [
        Column(
            schema.generate_name("n"),
            BIGINT,
            [generate_value(random, BIGINT) for _ in range(5)],
            is_static=bool(table.clustering_key) and index > 0 and random.random() < 0.4,
            is_counter=True,
        )
        for index in range(3)
    ]
    for column in table.clustering_key:
        column.is_descending = False
    definitions = [column.format_definition() for column in table.get_columns()]
    key = ", ".join([f"({format_names(table.partition_key)})", *(c.name for c in table.clustering_key)])
    text = f"CREATE TABLE {table.name} ({', '.join(definitions)}, PRIMARY KEY ({key}))"
    rejected = [
        Request("schema", [Statement(invalid.format(table.name))], ["schema: rejected change"])
        for invalid in INVALID_DEFINITIONS
    ]
    return table, [Request("schema", [Statement(text)], ["CREATE TABLE"]), *rejected]


def generate_increment(builder: StatementBuilder, column: Column) -> str:
    term = format_cell(builder, column.data_type, builder.choose_value(column))
    forms = ["{0} = {0} + {1}", "{0} = {0} - {1}", "{0} += {1}", "{0} -= {1}"]
    if builder.draw_error():
        forms = ["{0} = {1}", "{0} = {1} + {0}"]
    return builder.random.choice(forms).format(column.name, term)


def generate_counter_modification(builder: StatementBuilder, is_deletion: bool) -> list[str]:
    using = builder.random.choice(["USING TTL 5", "USING TIMESTAMP 5"]) if builder.draw_error() else ""
    if is_deletion:
        targets, where = generate_deletion(builder)
        return ["DELETE", targets, "FROM", builder.format_table_name(), using, where]
    builder.features.add("counter: update")
    columns, where = choose_cells(builder)
    columns += columns[:1] if builder.draw(0.1, "counter: updated twice") else []
    assignments = ", ".join(generate_increment(builder, column) for column in columns)
    condition = "IF EXISTS" if builder.draw_error() else ""
    return ["UPDATE", builder.format_table_name(), using, "SET", assignments, where, condition]


def generate_counter_write(random: Random, table: Table, is_deletion: bool = False) -> Request:
    """In Cassandra, an increment after the deletion of its counter has no defined result."""
    if random.random() < 0.1:
        builders = [StatementBuilder(random, table, ("literals", "prepared")) for _ in range(3)]
        statements = [
            builder.build(generate_counter_modification(builder, is_deletion)) for builder in builders
        ]
        features = {"batch: counter BATCH message"}.union(*(builder.features for builder in builders))
        return Request("write", statements, sorted(features), random.choice([0, 1, 2, 2, 2]))
    builder = StatementBuilder(random, table)
    if builder.draw(0.15, "batch: counter"):
        words = ["BEGIN", random.choice(["", "UNLOGGED", "COUNTER", "COUNTER", "COUNTER"]), "BATCH"]
        for _ in range(random.randint(0, 4)):
            words += generate_counter_modification(builder, is_deletion)
        words.append("APPLY BATCH")
    else:
        words = generate_counter_modification(builder, is_deletion)
    statement = builder.build(words)
    return Request("write", [statement], sorted(builder.features))


def generate_counter_read(random: Random, table: Table) -> Request:
    builder = StatementBuilder(random, table)
    relations = generate_partition_relations(builder, builder.choose_key(0), 0.1)
    column = random.choice(table.value_columns)
    if builder.draw(0.3, "counter: filter"):
        relations.append(f"{column.name} {random.choice(['<', '>'])} {builder.format_number(BIGINT, 1)}")
    selector = random.choice([*COUNTER_SELECTORS, "JSON *"]).format(column.name)
    words = ["SELECT", selector, "FROM", table.name, format_where(builder, relations), "ALLOW FILTERING"]
    statement = builder.build(words)
    return Request("read", [statement], sorted({"SELECT", "counter: read", *builder.features}))
