"""Checks that the differential test can fail. A second tabletdb cluster stands in for Cassandra."""

import struct
from dataclasses import replace

import pytest

from tools.differential.case import generate_case, make_scan
from tools.differential.client import ColumnType, Outcome, PreparedMetadata
from tools.differential.comparison import compare_outcomes
from tools.differential.expressions import INEXACT_DECIMAL_FEATURE
from tools.differential.known_differences import find_known_difference
from tools.differential.relations import (
    ALTERED_ELEMENT_FEATURE,
    EMPTY_IN_VALUE_FEATURE,
    STATIC_ELEMENT_FEATURE,
)
from tools.differential.report import find_coverage_gaps
from tools.differential.runner import Servers, Statistics, reduce_failure, run_case
from tools.differential.steps import Maintenance, Request, Statement, load_steps, save_steps
from tools.support.local_cluster import LocalCluster

INT = ColumnType("int")
ONE, TWO = struct.pack(">i", 1), struct.pack(">i", 2)
ROWS = Outcome("Rows", columns=[("v", INT)], rows=[[ONE], [TWO]])


def test_a_case_depends_only_on_its_seed_and_survives_saving(tmp_path):
    steps = generate_case(seed=1, case_index=0)
    assert steps == generate_case(seed=1, case_index=0)
    assert steps != generate_case(seed=2, case_index=0)
    save_steps(tmp_path / "case.jsonl", steps)
    assert load_steps(tmp_path / "case.jsonl") == steps


@pytest.mark.parametrize(
    "changes",
    [
        {"kind": "Invalid"},
        {"rows": [[TWO], [ONE]]},
        {"rows": [[ONE]]},
        {"rows": [[ONE], [None]]},
        {"rows": [[ONE], [b""]]},
        {"columns": [("w", INT)]},
        {"columns": [("v", ColumnType("float"))]},
    ],
)
def test_a_different_result_is_a_mismatch(changes):
    actual = replace(ROWS, **changes)
    assert compare_outcomes(ROWS, ROWS) is None
    assert compare_outcomes(ROWS, actual) is not None
    assert find_known_difference(make_scan("t"), ROWS, actual) is None


@pytest.mark.parametrize(
    ("feature", "excluded_rows"),
    [
        (INEXACT_DECIMAL_FEATURE, [[ONE, TWO]]),
        (ALTERED_ELEMENT_FEATURE, [[ONE, ONE], [TWO, TWO]]),
        (EMPTY_IN_VALUE_FEATURE, [[ONE, ONE], [TWO, TWO]]),
        (STATIC_ELEMENT_FEATURE, []),
    ],
)
def test_an_exclusion_hides_no_wrong_stored_value_or_column_name(feature, excluded_rows):
    request = replace(make_scan("t"), features=[feature])
    expected = Outcome("Rows", columns=[("v1", INT), ("v1 + 1", INT)], rows=[[ONE, ONE]])
    assert find_known_difference(request, expected, replace(expected, rows=excluded_rows)) is not None
    for changes in ({"rows": [[TWO, ONE]]}, {"columns": [("v1", INT), ("other", INT)]}):
        assert find_known_difference(request, expected, replace(expected, **changes)) is None


def test_different_prepared_metadata_is_a_mismatch():
    metadata = PreparedMetadata([("k", INT)], [0], [])
    expected = Outcome("Void", prepared=[metadata])
    for changes in ({"variables": [("c", INT)]}, {"partition_key_indexes": []}):
        assert compare_outcomes(expected, Outcome("Void", prepared=[replace(metadata, **changes)]))


def test_errors_are_compared_by_class():
    assert compare_outcomes(Outcome("Invalid", "a"), Outcome("Invalid", "b")) is None
    assert compare_outcomes(Outcome("Invalid", "a"), Outcome("SyntaxError", "a")) is not None


def test_an_internal_error_of_tabletdb_is_never_excluded():
    assert find_known_difference(make_scan("t"), Outcome("ReadFailure"), ROWS) is not None
    assert find_known_difference(make_scan("t"), Outcome("ReadFailure"), Outcome("ServerError")) is None


def test_ttls_may_differ_only_by_the_elapsed_time():
    def make_outcome(ttl):
        return Outcome("Rows", columns=[("ttl(v)", INT)], rows=[[struct.pack(">i", ttl)]])

    assert compare_outcomes(make_outcome(100_000), make_outcome(99_990)) is None
    assert compare_outcomes(make_outcome(100_000), make_outcome(110_000)) is not None


def test_a_run_of_empty_reads_has_coverage_gaps():
    statistics = Statistics()
    for _ in range(100):
        statistics.add_request(make_scan("t"), Outcome("Rows"))
    gaps = find_coverage_gaps(statistics)
    assert "SELECT: only 0 of 100 reads returned rows" in gaps
    assert "no move completed" in gaps


def test_a_lost_write_is_found_and_reduced(tmp_path):
    def make_write(text, **options):
        return Request("write", [Statement(text)], timestamp=100, **options)

    creation = Request("schema", [Statement("CREATE TABLE t (k int PRIMARY KEY, v int)")], ["CREATE TABLE"])
    deletion = make_write("DELETE FROM t USING TIMESTAMP 50 WHERE k = 0")
    lost_write = make_write("INSERT INTO t (k, v) VALUES (0, 0)", tabletdb_suffix=" USING TIMESTAMP 1")
    other_writes = [make_write(f"INSERT INTO t (k, v) VALUES ({key}, 0)") for key in range(1, 8)]
    read = Request("read", [Statement("SELECT v FROM t WHERE k = 0")])
    steps = [creation, deletion, *other_writes, lost_write, Maintenance("split", "t", 0), read]
    with LocalCluster(tmp_path / "reference") as reference, LocalCluster(tmp_path / "subject") as subject:
        node = reference.start(shard_count=1).get_nodes()[0]
        servers = Servers((node.host, node.cql_port), subject.start(shard_count=1).directory)
        statistics, failures = run_case(servers, steps)
        assert statistics.maintenance == {"split": 1}
        assert [failure.mismatch.signature for failure in failures] == ["too few rows"]
        assert reduce_failure(servers, failures[0]).steps == [creation, deletion, lost_write, make_scan("t")]
