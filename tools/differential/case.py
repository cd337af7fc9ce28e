"""Generates one case: the schema of a keyspace, and the steps that use it."""

from dataclasses import replace
from random import Random

from tools.differential.counters import create_counter_table, generate_counter_read, generate_counter_write
from tools.differential.reads import generate_read
from tools.differential.schema import Schema
from tools.differential.schema_changes import SchemaChangeGenerator
from tools.differential.steps import Maintenance, Request, Sleep, Statement, Step
from tools.differential.transactions import generate_serial_read, generate_transaction
from tools.differential.writes import SHORT_TTL_SECONDS, WriteGenerator

STATEMENTS_PER_CASE = 400
MAINTENANCE_WEIGHTS = {"flush": 5, "compact": 2, "split": 2, "merge": 2, "move": 3}
STEP_WEIGHTS = {"write": 47, "read": 47, "scan": 2, "maintenance": 3, "schema": 1, "expiry": 0.12}
TRANSACTION_STEP_WEIGHTS = {
    "write": 60,
    "read": 8,
    "counter write": 16,
    "counter read": 7,
    "scan": 6,
    "maintenance": 3,
}


def make_scan(table_name: str) -> Request:
    return Request("read", [Statement(f"SELECT * FROM {table_name}")], ["SELECT", "whole table"])


def generate_maintenance(random: Random, table_name: str) -> Maintenance:
    command = random.choices(list(MAINTENANCE_WEIGHTS), list(MAINTENANCE_WEIGHTS.values()))[0]
    return Maintenance(command, table_name, random.getrandbits(32))


def finish_case(random: Random, schema: Schema, steps: list[Step]) -> list[Step]:
    """Adds a scan of each table, and selects the coordinators."""
    return [
        replace(step, node_index=random.randrange(60)) if isinstance(step, Request) else step
        for step in [*steps, *(make_scan(table.name) for table in schema.tables)]
    ]


def generate_case(seed: int, case_index: int) -> list[Step]:
    """Returns at least STATEMENTS_PER_CASE requests. The steps depend on nothing but the arguments."""
    random = Random(f"{seed}/{case_index}")
    schema = Schema(random)
    writes = WriteGenerator(random)
    schema_changes = SchemaChangeGenerator(random, schema, writes)
    steps: list[Step] = [schema_changes.create_user_type() for _ in range(random.choice([0, 1, 1, 2]))]
    steps += [schema_changes.create_table() for _ in range(random.choice([1, 1, 2]))]
    steps += [writes.generate_write(schema.tables) for _ in range(15)]
    while sum(isinstance(step, Request) for step in steps) < STATEMENTS_PER_CASE:
        table = random.choice(schema.tables)
        match random.choices(list(STEP_WEIGHTS), list(STEP_WEIGHTS.values()))[0]:
            case "write":
                steps.append(writes.generate_write(schema.tables))
            case "read":
                steps.append(generate_read(random, table))
            case "scan":
                steps.append(make_scan(table.name))
            case "maintenance":
                steps.append(generate_maintenance(random, table.name))
            case "schema":
                steps += schema_changes.generate_change()
            case "expiry":
                steps += [writes.generate_expiring_write(table) for _ in range(6)]
                steps.append(Sleep(SHORT_TTL_SECONDS + 0.2))
    return finish_case(random, schema, steps)


def generate_transaction_case(seed: int, case_index: int) -> list[Step]:
    """As generate_case. The servers choose the timestamps, as they must for transactions."""
    random = Random(f"{seed}/transactions/{case_index}")
    schema = Schema(random)
    writes = WriteGenerator(random)
    schema_changes = SchemaChangeGenerator(random, schema, writes)
    steps: list[Step] = [schema_changes.create_user_type() for _ in range(random.choice([0, 1, 2]))]
    steps += [schema_changes.create_table() for _ in range(2)]
    counter_table, counter_definitions = create_counter_table(random, schema)
    steps += counter_definitions
    while sum(isinstance(step, Request) for step in steps) < STATEMENTS_PER_CASE:
        table = random.choice(schema.tables)
        match random.choices(list(TRANSACTION_STEP_WEIGHTS), list(TRANSACTION_STEP_WEIGHTS.values()))[0]:
            case "write":
                steps.append(generate_transaction(random, writes, schema.tables))
            case "read":
                steps.append(generate_serial_read(random, table))
            case "counter write":
                steps.append(generate_counter_write(random, counter_table))
            case "counter read":
                steps.append(generate_counter_read(random, counter_table))
            case "scan":
                steps.append(make_scan(random.choice([table, counter_table]).name))
            case "maintenance":
                steps.append(generate_maintenance(random, random.choice([table, counter_table]).name))
    for _ in range(5):
        steps += [
            make_scan(counter_table.name),
            generate_counter_write(random, counter_table, is_deletion=True),
        ]
    schema.tables.append(counter_table)
    return finish_case(random, schema, steps)
