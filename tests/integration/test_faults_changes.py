"""A short run of schema, role and replication changes under faults; see docs/testing/fault-testing.md."""

from tests.verdicts import check_harness_passes


def test_promises_hold_during_changes_and_a_restore_of_etcd(tmp_path):
    check_harness_passes("tools.faults.changes", [f"--output-directory={tmp_path}"], timeout_seconds=1500)
