"""Runs a scenario in its own namespaces, then checks the history outside them."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NoReturn

from tools.faults.checker import REQUIRED_COUNTS, report_verdict
from tools.faults.environment import Environment, NodeExitError
from tools.faults.isolation import is_isolated, run_isolated
from tools.faults.network import enable_loopback
from tools.faults.settings import Settings

ERROR_KINDS = {NodeExitError: "abort", TimeoutError: "no_progress", subprocess.TimeoutExpired: "no_progress"}


def _run_isolated_scenario(
    settings: Settings, output_directory: Path, run_scenario: Callable[[Environment], None]
) -> NoReturn:
    enable_loopback()
    environment = Environment(settings, output_directory)
    try:
        run_scenario(environment)
    except Exception as error:
        traceback.print_exc()
        environment.report_violation(ERROR_KINDS.get(type(error), "incomplete_run"), str(error))
        for command in ("status", "space", "tablet list", "tablet moves", "backup status"):
            report = environment.try_command(*command.split())
            (output_directory / f"{command.replace(' ', '-')}.json").write_text(json.dumps(report, indent=1))
    for report in environment.cluster.find_crash_reports():
        environment.report_violation("abort", report)
    # Does not wait for threads that a failed run has left. The kernel ends every other process.
    os._exit(0)


def run_harness(
    module: str,
    settings: Settings,
    run_scenario: Callable[[Environment], None],
    required_counts: Sequence[str] = REQUIRED_COUNTS,
) -> int:
    """For the main() of `module`, which this runs again in the namespaces. Returns the exit code."""
    if is_isolated() and settings.output_directory:
        _run_isolated_scenario(settings, settings.output_directory, run_scenario)
    output_directory = (
        settings.output_directory or Path(tempfile.mkdtemp(prefix="tabletdb-faults-"))
    ).resolve()
    output_directory.mkdir(parents=True, exist_ok=True)
    if any(output_directory.iterdir()):
        sys.exit(f"--output-directory {output_directory} is not empty")
    print(f"The history and the logs are in {output_directory}", flush=True)
    exit_code = run_isolated(module, [*sys.argv[1:], f"--output-directory={output_directory}"])
    for etcd_directory in (path for path in output_directory.glob("cluster/etcd*") if path.is_dir()):
        shutil.rmtree(etcd_directory)
    return report_verdict(output_directory, required_counts) or exit_code
