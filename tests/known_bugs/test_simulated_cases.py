"""Open bugs that disabled C++ tests show."""

import subprocess

import pytest

from tests.known_bugs.promise import check_promise
from tools.support.local_cluster import BINARY


def run_disabled_test(program, test_filter, expected_failure_text):
    command = [BINARY.with_name(program), "--gtest_also_run_disabled_tests", f"--gtest_filter={test_filter}"]
    output = subprocess.run(command, capture_output=True, text=True).stdout
    check_promise(expected_failure_text not in output, output)
    assert "[  PASSED  ] 1 test" in output, output


@pytest.mark.known_bug("K96")
def test_uneven_scale_out_copies_each_replica_once():
    run_disabled_test("balancer_test", "DISABLED_OpenBug/UnevenScaleOutTest.*", "repeated_bytes")


@pytest.mark.known_bug("new-table-fails-backup")
def test_backup_ignores_a_batch_that_writes_only_to_a_new_table():
    run_disabled_test("backup_test", "FirstCapture.DISABLED_IgnoresABatch*", "or is new")


@pytest.mark.known_bug("cut-link-fails-backup")
def test_backup_needs_no_link_from_the_leader_to_a_coordinator_of_batches():
    run_disabled_test("backup_test", "FirstCapture.DISABLED_NeedsNoLink*", "is not complete after 50 s")


@pytest.mark.known_bug("O33")
def test_speculative_creation_does_not_undo_a_drop():
    run_disabled_test("cql_test", "AbandonedStatement.DISABLED_CopyOfACreation*", "the delayed copy has run")


@pytest.mark.known_bug("O4")
def test_old_primary_that_starts_without_the_store_takes_no_write():
    run_disabled_test("replay_test", "Promotion.DISABLED_FencesAStoppedPrimary*", "has acknowledged a write")


@pytest.mark.known_bug("CP3")
def test_partly_purged_nanoseconds_hide_a_write_before_the_first_repair():
    run_disabled_test("cql_test", "PartlyPurgedNanoseconds.DISABLED_*", "that the last replica hides")


@pytest.mark.known_bug("H1")
def test_continuous_backup_has_a_timed_out_write_that_spreads_as_a_file():
    run_disabled_test("archive_test", "ArchiveContinuity.DISABLED_HasAWriteThatSpreads*", "lacks a row")
