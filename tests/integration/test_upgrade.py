"""A short rolling upgrade of real processes; `make soak-upgrade` has the long ones."""

from tests.verdicts import check_harness_passes
from tools.support.local_cluster import BINARY


def test_cluster_is_upgraded_rolled_back_and_finalized_under_crashes(tmp_path):
    options = [f"--old-binary={BINARY.with_name('tabletdb_previous')}", f"--new-binary={BINARY}"]
    options += ["--crashes", "--rate=100", f"--output-directory={tmp_path}"]
    check_harness_passes("tools.upgrade", options, timeout_seconds=1500)
    assert "2 operation restore ok" in (tmp_path / "verdict.txt").read_text()
