"""Generates the expressions of a SELECT clause."""

import re

from tools.differential.builder import DESCENDING_COLUMN_FEATURE, StatementBuilder
from tools.differential.data_types import BIGINT, COLLECTION_KINDS, INT, TEXT, DataType, generate_value
from tools.differential.scalars import NUMERIC_TYPES
from tools.differential.schema import Column, format_names

type Expression = tuple[str, DataType]

# Maps an argument type to the spellings and the result type of each function that takes it.
TO_DATE = (("toDate", "to_date"), "date")
TO_TIMESTAMP = (("toTimestamp", "to_timestamp"), "timestamp")
TO_UNIX_TIMESTAMP = (("toUnixTimestamp", "to_unix_timestamp"), "bigint")
TO_TIMEUUID = (("minTimeuuid", "maxTimeuuid", "min_timeuuid", "max_timeuuid"), "timeuuid")
TIME_FUNCTIONS: dict[str, list[tuple[tuple[str, ...], str]]] = {
    "timeuuid": [TO_DATE, TO_TIMESTAMP, TO_UNIX_TIMESTAMP],
    "timestamp": [TO_DATE, TO_UNIX_TIMESTAMP, TO_TIMEUUID],
    "date": [TO_TIMESTAMP, TO_UNIX_TIMESTAMP],
}
CAST_TARGETS = {
    **dict.fromkeys(NUMERIC_TYPES, (*NUMERIC_TYPES, "text", "ascii")),
    "timeuuid": ("date", "timestamp", "text"),
    "timestamp": ("date", "text", "timestamp"),
    "date": ("timestamp", "text"),
}
# Results that depend on the clock or are random. Only their types and sizes are compared.
VOLATILE_FUNCTIONS = (
    *("now()", "uuid()", "currentTimestamp()", "current_date()", "currentTime()", "current_timeuuid()"),
    "toTimestamp(now())",
)


# UDT literals, composite type hints, booleans and ISO durations are spelled differently in a column name.
RESPELLED_NAME_PATTERN = re.compile(r'[{<]|\("?[uU][0-9]|TRUE|FALSE|(?<!")\bP[0-9T]')
INEXACT_DECIMAL_FEATURE = "select: decimal from a double"


def list_arithmetic_aggregates(data_type: DataType) -> list[str]:
    """Cassandra rounds the average of decimals after each value, so it is no reference for that."""
    return ["sum"] if data_type.kind == "decimal" else ["sum", "avg"]


def format_constant(builder: StatementBuilder, data_type: DataType) -> str:
    return f"({data_type}) {builder.format_term(data_type, generate_value(builder.random, data_type))}"


def select_element(builder: StatementBuilder, column: Column) -> Expression:
    """REQUIRES: `column` is a collection."""
    data_type = column.data_type

    def format_key() -> str:
        return builder.format_term(data_type.parameters[0], builder.choose_element(column, 0))

    if builder.draw(0.6, "select: element"):
        return f"{column.name}[{format_key()}]", data_type.parameters[-1]
    builder.features.add("select: collection slice")
    has_lower, has_upper = builder.random.choice([(True, True), (True, False), (False, True)])
    return (
        f"{column.name}[{format_key() if has_lower else ''} .. {format_key() if has_upper else ''}]",
        data_type,
    )


def apply_collection_function(builder: StatementBuilder, text: str, data_type: DataType) -> Expression:
    builder.features.add("select: collection function")
    element_type = data_type.parameters[0]
    results = {"collection_count": INT}
    if data_type.kind == "map":
        results["map_keys"] = DataType("set", [element_type])
        results["map_values"] = DataType("list", [data_type.parameters[1]])
    else:
        results |= dict.fromkeys(("collection_min", "collection_max"), element_type)
        if element_type.kind in NUMERIC_TYPES or builder.draw_error():
            results |= {
                f"collection_{name}": element_type for name in list_arithmetic_aggregates(element_type)
            }
    name = builder.random.choice(list(results))
    return f"{name}({text})", results[name]


def apply_arithmetic(
    builder: StatementBuilder, text: str, data_type: DataType, columns: list[Column]
) -> Expression:
    random = builder.random
    if builder.draw(0.15):
        return f"- {text}", data_type
    operands = [column for column in columns if column.data_type.kind in NUMERIC_TYPES]
    if operands and builder.draw(0.5):
        column = builder.choose_column(operands)
        operand, operand_type = column.name, column.data_type
    elif builder.draw(0.5):
        operand, kind = random.choice(
            [("1", "int"), ("-3", "int"), ("0", "int"), ("2.5", "double"), ("10000000000", "bigint")]
        )
        operand_type = DataType(kind)
    else:
        operand_type = random.choice([data_type, DataType(random.choice(NUMERIC_TYPES))])
        operand = format_constant(builder, operand_type)
    kinds = {data_type.kind, operand_type.kind}
    if kinds & {"decimal", "varint"} and kinds & {"bigint", "float", "double"}:
        builder.features.add(INEXACT_DECIMAL_FEATURE)
    result_kind = next(
        (kind for kind in ("decimal", "varint", "double", "float", "bigint") if kind in kinds), None
    )
    return f"{text} {random.choice('+-*/%')} {operand}", DataType(result_kind) if result_kind else data_type


def apply_function(builder: StatementBuilder, expression: Expression, columns: list[Column]) -> Expression:
    random = builder.random
    text, data_type = expression
    kind = random.choice(list(CAST_TARGETS)) if builder.draw_error() else data_type.kind
    if kind == "udt" and builder.draw(0.7, "select: field"):
        index = random.randrange(len(data_type.parameters))
        return f"{text}.{data_type.field_names[index]}", data_type.parameters[index]
    if kind in COLLECTION_KINDS and builder.draw(0.6):
        return apply_collection_function(builder, text, data_type)
    if kind in TIME_FUNCTIONS and builder.draw(0.5, "select: time function"):
        names, result_kind = random.choice(TIME_FUNCTIONS[kind])
        return f"{random.choice(names)}({text})", DataType(result_kind)
    if kind in ("timestamp", "date") and builder.draw(0.3, "select: time arithmetic"):
        return f"{text} {random.choice('+-')} {random.choice(['1d', '1mo', '1y2mo3d', '90m'])}", data_type
    if kind in NUMERIC_TYPES and builder.draw(0.3, "select: arithmetic"):
        return apply_arithmetic(builder, text, data_type, columns)
    if kind in NUMERIC_TYPES and builder.draw(0.15, "select: math function"):
        return f"{random.choice(['abs', 'round'])}({text})", data_type
    if not data_type.parameters and kind not in ("blob", "duration") and builder.draw(0.5, "select: CAST"):
        target = random.choice(CAST_TARGETS.get(kind, ("text",)))
        if target == "decimal" and kind in ("float", "double"):
            builder.features.add(INEXACT_DECIMAL_FEATURE)
        return f"CAST({text} AS {target})", DataType(target)
    if not data_type.parameters and kind != "blob" and builder.draw(0.4, "select: typeAsBlob"):
        return f"{kind}{random.choice(['AsBlob', '_as_blob'])}({text})", DataType("blob")
    builder.features.add("select: toJson")
    return f"{random.choice(['toJson', 'to_json'])}({text})", TEXT


def generate_expression(builder: StatementBuilder, columns: list[Column]) -> Expression:
    """Returns a deterministic expression without aggregates."""
    column = builder.choose_column(columns)
    expression = column.name, column.data_type
    if builder.draw(0.04, "select: token"):
        expression = f"token({format_names(builder.table.partition_key)})", BIGINT
    elif builder.draw(0.03, "select: constant"):
        expression = format_constant(builder, column.data_type), column.data_type
    elif column.data_type.kind in COLLECTION_KINDS and builder.draw(
        0.02 if column.data_type.kind == "list" else 0.4
    ):
        expression = select_element(builder, column)
    elif column in builder.table.value_columns and builder.draw(0.2, "select: writetime"):
        name = builder.random.choice(["writetime", "WRITETIME", "maxwritetime"])
        is_list = column.data_type.is_multi_cell() and name != "maxwritetime"
        expression = f"{name}({column.name})", DataType("list", [BIGINT]) if is_list else BIGINT
    for _ in range(builder.random.choice([0, 0, 0, 1, 1, 2])):
        expression = apply_function(builder, expression, columns)
    return expression


def generate_aggregate(builder: StatementBuilder, columns: list[Column]) -> str:
    if builder.draw(0.25, "aggregate: count(*)"):
        return builder.random.choice(["count(*)", "COUNT(1)"])
    numeric_columns = [column for column in columns if column.data_type.kind in NUMERIC_TYPES]
    text, data_type = generate_expression(builder, columns + 2 * numeric_columns)
    names = ["count", "min", "max"]
    if data_type.kind in NUMERIC_TYPES or builder.draw_error():
        names += list_arithmetic_aggregates(data_type) * 2
    name = builder.random.choice(names)
    builder.features.add(f"aggregate: {name}")
    expression = f"{name}({text})", BIGINT if name == "count" else data_type
    if builder.draw_error(0.05):
        return f"max({expression[0]})"
    return (apply_function(builder, expression, []) if builder.draw(0.1) else expression)[0]


def generate_selector(
    builder: StatementBuilder, columns: list[Column], is_json: bool, is_aggregate: bool
) -> str:
    """The comparison recognizes TTLs and volatile functions by the column name, so they get no alias."""
    value_columns = [column for column in columns if column in builder.table.value_columns]
    if not is_json and value_columns and builder.draw(0.08, "select: ttl"):
        return f"ttl({builder.choose_column(value_columns).name})"
    if not is_json and builder.draw(0.015, "select: now, uuid"):
        return builder.random.choice(VOLATILE_FUNCTIONS)
    text = generate_aggregate(builder, columns) if is_aggregate else generate_expression(builder, columns)[0]
    has_descending_cast = "CAST" in text and DESCENDING_COLUMN_FEATURE in builder.features
    if has_descending_cast or RESPELLED_NAME_PATTERN.search(text) or builder.draw(0.1, "select: alias"):
        return f"{text} AS {builder.random.choice(['a', 'B', '"Alias 1"'])}"
    return text
