"""Recognizes intended differences and bugs of Cassandra. docs/reference/cql.md lists each."""

import re
from dataclasses import dataclass, replace
from fractions import Fraction

from tools.differential.builder import DESCENDING_COLUMN_FEATURE
from tools.differential.client import Column, Outcome
from tools.differential.comparison import compare_outcomes, normalize_cell
from tools.differential.expressions import INEXACT_DECIMAL_FEATURE
from tools.differential.relations import (
    ALTERED_ELEMENT_FEATURE,
    EMPTY_IN_VALUE_FEATURE,
    STATIC_ELEMENT_FEATURE,
)
from tools.differential.steps import Request, format_step

# The classes with which a server reports an unexpected exception.
INTERNAL_ERRORS = ("ServerError", "ReadFailure", "WriteFailure")
# The name of a result column.
DECIMAL_OPERATION_PATTERN = re.compile(r"system\.decimal_?as_?blob\(.* [-+*/%] [0-9]+\)")
# A generated column name, as opposed to an expression or an alias.
STORED_COLUMN_PATTERN = re.compile("[a-zA-Z][0-9]+")


@dataclass(frozen=True)
class Rejection:
    """Describes requests that one system rejects as Invalid and the other accepts."""

    name: str
    message_pattern: str
    # Is searched in the output of format_step, which has the bound values after the text.
    request_pattern: str = ""

    def matches(self, request: Request, outcome: Outcome) -> bool:
        return bool(
            outcome.kind == "Invalid"
            and re.search(self.message_pattern, outcome.message, re.DOTALL)
            and re.search(self.request_pattern, format_step(request), re.DOTALL)
        )


CASSANDRA_REJECTIONS = (
    Rejection("bind marker in a collection literal", "not supported inside collection literals"),
    Rejection("bind marker in a collection literal", "has to be a (set|map), but was: '.*[?]"),
    Rejection("type hint on a set subtracted from a map", r"has to be a set, but was: '\("),
    Rejection(
        "empty value in a bound IN list", "^Invalid null value in condition", "IN [?:].* -- .*00000000"
    ),
    Rejection("numeric function of a timestamp", "^Ambiguous call to function (abs|round)"),
    Rejection(
        "null in a selected element or slice", "^Invalid (null|unset) value for (slice|element) selection"
    ),
    Rejection(
        "function of an operation or a slice", r"^Type error: .* [-+*/%] .* cannot be passed as", "^SELECT"
    ),
    Rejection("unset argument of a function", "^Invalid unset value for argument", "^SELECT"),
    Rejection("RENAME IF EXISTS of an unknown column", "^Undefined column name", "RENAME IF EXISTS"),
    Rejection("function of an operation or a slice", "^Cannot infer type of argument", "^SELECT"),
)
# These count only if the statement names a descending clustering column.
DESCENDING_COLUMN_REJECTIONS = re.compile(
    "^Function .* but found argument|^Type error: .* cannot be passed as|^Invalid call to function|"
    "^the '.' operation is not supported|^Cannot use CONTAINS (KEY )?on non-"
)
TABLETDB_REJECTIONS = (
    Rejection(
        "column repeated in ORDER BY",
        "^ORDER BY must list",
        r'ORDER BY (.*, )?("?\w+"?)( ASC| DESC)?, (.*, )?\2[ ,;]',
    ),
    Rejection(
        "number used as a date or timestamp",
        "int cannot be cast to (date|timestamp)|defined for (big|var)?int and duration",
    ),
    Rejection("tuple literal for a UDT", r"^Invalid value \(.* of type (frozen<)?\"?[uU][0-9]"),
    Rejection("zero-length collection", "0 bytes do not start with a valid element count", "^SELECT"),
    Rejection("blob literal for a number", "^Invalid value 0[xX].* of type (tiny|small)int"),
    Rejection(
        "empty partition key that another relation excludes",
        "partition key must not be empty",
        "^SELECT",
    ),
    Rejection("malformed bound duration or decimal", "invalid (duration|decimal) value"),
    Rejection(
        "null or unset in a slice or an IN list",
        "^Invalid (null|unset) value",
        "(<|>|>=|<=|^SELECT .* IN) .*(null|unset)",
    ),
    Rejection(
        "scalar literal for a tuple or UDT", r"^Invalid value [^({\[].* of type frozen<(tuple|\"?[uU][0-9])"
    ),
    Rejection("duration nested in a set element or map key", "^Durations are not allowed", "^CREATE TABLE"),
    Rejection("scan at SERIAL", "^A read at SERIAL or LOCAL_SERIAL can select only one partition"),
    Rejection("only static columns and a map literal selected", "selects only static columns", r"\{.* FROM"),
)


def may_span_partitions(request: Request) -> bool:
    prefixes = (
        "where: IN on the partition key",
        "where: full scan",
        "where: token",
        "batch: logged",
        "batch: unlogged",
        "batch: conditional",
        "batch: counter",
        "injected error",
    )
    return any(feature.startswith(prefixes) for feature in request.features)


def find_cassandra_rejection(request: Request, expected: Outcome) -> str | None:
    """Returns the reason if Cassandra's outcome `expected` is an error that tabletdb need not reproduce."""
    if expected.kind in INTERNAL_ERRORS:
        return f"internal exception in Cassandra: {expected.message.partition(':')[0]}"
    if DESCENDING_COLUMN_FEATURE in request.features and DESCENDING_COLUMN_REJECTIONS.search(
        expected.message
    ):
        return "function of a descending clustering column"
    if expected.kind == "FunctionFailure" and {"GROUP BY", "LIMIT"} <= set(request.features):
        return "failing function of a group beyond the LIMIT"
    return next((item.name for item in CASSANDRA_REJECTIONS if item.matches(request, expected)), None)


def find_tabletdb_rejection(request: Request, actual: Outcome) -> str | None:
    """Returns the reason if tabletdb's outcome `actual` is an error that Cassandra may not report."""
    return next((item.name for item in TABLETDB_REJECTIONS if item.matches(request, actual)), None)


def find_unsendable_request(request: Request) -> str | None:
    """Returns the reason if a change would leave different data on the two systems."""
    if any(re.search(r"(\w+)\[[^]]*] = null,.*\b\1\[", statement.text) for statement in request.statements):
        return "list index after the deletion of an element in the same statement"
    return None


def decode_decimal(data: bytes) -> Fraction:
    return int.from_bytes(data[4:], signed=True) / Fraction(10) ** int.from_bytes(data[:4], signed=True)


def has_other_decimal_scale(column: Column, expected: bytes, actual: bytes) -> bool:
    """For decimal operations with a literal that are shown as blobs."""
    is_affected = DECIMAL_OPERATION_PATTERN.fullmatch(column[0]) is not None
    return is_affected and decode_decimal(expected) == decode_decimal(actual)


def has_only_other_decimal_scales(expected: Outcome, actual: Outcome) -> bool:
    return len(expected.rows) == len(actual.rows) and all(
        left == right or (left and right and has_other_decimal_scale(column, left, right))
        for rows in zip(expected.rows, actual.rows, strict=True)
        for column, left, right in zip(expected.columns, *rows, strict=True)
    )


def select_stored_columns(outcome: Outcome) -> list[list[object]]:
    """Returns the rows without the values of expressions and aliases."""
    return [
        [
            normalize_cell(column, data)
            for column, data in zip(outcome.columns, row, strict=True)
            if STORED_COLUMN_PATTERN.fullmatch(column[0])
        ]
        for row in outcome.rows
    ]


def may_match_fewer_rows(request: Request, subset: Outcome, superset: Outcome) -> bool:
    """Returns whether `subset` can be the result of a filter that matches fewer rows than in `superset`."""
    if len(subset.rows) > len(superset.rows):
        return False
    if any(re.search("LIMIT$|^GROUP BY|^aggregate", feature) for feature in request.features):
        return True
    remaining_rows = iter(select_stored_columns(superset))
    return all(row in remaining_rows for row in select_stored_columns(subset))


def find_filter_difference(request: Request, expected: Outcome, actual: Outcome) -> str | None:
    features, text = request.features, request.statements[0].text
    if may_match_fewer_rows(request, expected, actual):
        if ALTERED_ELEMENT_FEATURE in features:
            return "element from before ALTER TYPE ADD misses a filter in Cassandra"
        if EMPTY_IN_VALUE_FEATURE in features:
            return "empty value in a bound IN list"
    if STATIC_ELEMENT_FEATURE in features and may_match_fewer_rows(request, actual, expected):
        return "deleted element of a static collection matches a filter in Cassandra"
    has_empty_value = "value: empty" in features or re.search(r" -- .*0x(;|,|$)", format_step(request))
    if has_empty_value and ") = token(" in text and not actual.rows:
        return "equality with the minimum token"
    has_more_rows = len(expected.rows) < len(actual.rows) and all(row in actual.rows for row in expected.rows)
    if has_more_rows and re.search(r"CONTAINS (KEY )?-?[0-9]+\.[0-9]*0\b", text):
        return "decimal with another scale in a frozen collection"
    return None


def find_expression_difference(request: Request, expected: Outcome, actual: Outcome) -> str | None:
    if select_stored_columns(expected) != select_stored_columns(actual):
        return None
    features, text = request.features, request.statements[0].text
    if INEXACT_DECIMAL_FEATURE in features:
        return "digits of a decimal that is converted from a double"
    if re.search(r"m(in|ax)_?timeuuid\((max)?writetime", text, re.IGNORECASE):
        return "timeuuid of a time beyond 60 bits"
    if has_only_other_decimal_scales(expected, actual):
        return "scale of a decimal"
    if DESCENDING_COLUMN_FEATURE in features and re.search(r'(?i)count\(CAST\("?c[0-9]+"? AS', text):
        return "cast of an empty value in a descending column"
    return None


def find_row_difference(request: Request, expected: Outcome, actual: Outcome) -> str | None:
    if compare_outcomes(replace(expected, rows=[]), replace(actual, rows=[]), may_span_partitions(request)):
        return None
    features = set(request.features)
    is_ordered_json = {"SELECT JSON", "select: *", "ORDER BY", "where: IN on the partition key"} <= features
    if is_ordered_json and ("LIMIT" in features or sorted(expected.rows) == sorted(actual.rows)):
        return "SELECT JSON * with IN and ORDER BY"
    return find_filter_difference(request, expected, actual) or find_expression_difference(
        request, expected, actual
    )


def is_unapplied(outcome: Outcome) -> bool:
    return bool(outcome.rows) and outcome.columns[0][0] == "[applied]" and outcome.rows[0][0] == bytes(1)


def may_show_other_first_row(request: Request, actual: Outcome) -> bool:
    shows_no_row = len(actual.columns) == 1 and "condition: static column" in request.features
    edits_list = not {"update: list -", "update: list element", "DELETE elements"}.isdisjoint(
        request.features
    )
    return "write: static columns only" in request.features or (shows_no_row and edits_list)


def is_error_of_unapplied_write(request: Request, expected: Outcome, actual: Outcome) -> bool:
    """Cassandra evaluates the values only if the conditions hold, and stops at the first that fails."""
    if not is_unapplied(expected):
        return False
    has_several_conditions = len(re.findall(r"\bIF .* (AND|IF) ", format_step(request), re.DOTALL)) > 0
    return actual.kind in ("Invalid", "FunctionFailure") and (
        bool(re.search("^(Bind variable|The TTL|Invalid (null|unset) key or index for)", actual.message))
        or (has_several_conditions and "in the condition" in actual.message)
    )


def find_known_difference(request: Request, expected: Outcome, actual: Outcome) -> str | None:
    """Returns the reason if the outcomes of Cassandra and of tabletdb may differ."""
    if actual.kind in INTERNAL_ERRORS:
        return None
    if is_unapplied(expected) and is_unapplied(actual) and may_show_other_first_row(request, actual):
        return "first row in the result of a static condition"
    if expected.kind == actual.kind == "Rows":
        return find_row_difference(request, expected, actual)
    if (expected.kind, actual.kind) == ("Void", "SchemaChange") and "TRUNCATE" not in request.features:
        return "schema statement without effect, concurrent with another"
    if expected.is_success():
        if is_error_of_unapplied_write(request, expected, actual):
            return "invalid value in a write that is not applied"
        has_empty_in = {"where: empty IN", "injected error"} <= set(request.features)
        has_slice = not {"where: clustering slice", "where: multi-column slice"}.isdisjoint(request.features)
        if actual.kind == "Invalid" and (has_empty_in or (has_slice and "needs a value" in actual.message)):
            return "error in a statement that selects no key"
        return find_tabletdb_rejection(request, actual)
    has_several_errors = {expected.kind, actual.kind} == {"FunctionFailure", "Invalid"} or (
        expected.message.startswith("Multiple incompatible setting") and actual.kind == "Invalid"
    )
    if has_several_errors and any(
        feature.startswith(("batch", "injected error")) for feature in request.features
    ):
        return "another of several errors is reported"
    return find_cassandra_rejection(request, expected)
