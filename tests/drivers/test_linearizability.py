"""gocql clients of registers and counters under faults; see docs/internals/paxos.md."""

from tests.drivers.applications import OUTPUT_DIRECTORY
from tests.verdicts import check_harness_passes


def test_porcupine_accepts_the_histories_of_a_scale_out_with_faults(tmp_path):
    arguments = [str(OUTPUT_DIRECTORY / "go/transactions"), f"--output-directory={tmp_path}"]
    check_harness_passes("tools.faults.linearizability", arguments, timeout_seconds=900)
