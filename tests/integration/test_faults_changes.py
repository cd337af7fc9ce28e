"""A short run of schema, role and replication changes under faults; see docs/testing/fault-testing.md."""

import subprocess
import sys

from tools.local_cluster import REPOSITORY


def test_promises_hold_during_changes_and_a_restore_of_etcd(tmp_path):
    command = [sys.executable, "-m", "tools.faults.changes", f"--output-directory={tmp_path}"]
    assert subprocess.run(command, cwd=REPOSITORY, timeout=1500).returncode == 0
