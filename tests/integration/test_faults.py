"""A short black-box fault run; see docs/testing/fault-testing.md."""

from tests.verdicts import check_harness_passes
from tools.faults.isolation import run_isolated


def test_promises_hold_under_faults(tmp_path):
    options = ["--duration=90", "--min-fault-interval=6", "--max-fault-interval=9", "--disk-mebibytes=64"]
    options += ["--clients=2", "--rate=400", f"--output-directory={tmp_path}"]
    check_harness_passes("tools.faults", options, timeout_seconds=1500)
    assert "rows restored" in (tmp_path / "verdict.txt").read_text()


def test_orphaned_processes_are_reaped():
    statement = """
import os, subprocess, time
pid = int(subprocess.check_output(["sh", "-c", "sleep 0.1 & echo $!"]))
deadline = time.monotonic() + 60
while os.path.exists(f"/proc/{pid}"):
    assert time.monotonic() < deadline, f"process {pid} was not reaped"
    time.sleep(0.05)
"""
    assert run_isolated("timeit", ["--number=1", "--repeat=1", statement]) == 0
