"""python -m tools.faults: runs the scenario in its own namespaces, then checks the history outside them."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path
from typing import NoReturn

from tools.faults.checker import report_verdict
from tools.faults.damage import DAMAGE_FAULTS
from tools.faults.environment import Environment, NodeExitError
from tools.faults.injection import FAULTS
from tools.faults.isolation import is_isolated, run_isolated
from tools.faults.network import enable_loopback
from tools.faults.scenario import Scenario
from tools.faults.settings import Settings, parse_settings

ERROR_KINDS = {NodeExitError: "abort", TimeoutError: "no_progress", subprocess.TimeoutExpired: "no_progress"}


def run_scenario(settings: Settings, output_directory: Path) -> NoReturn:
    enable_loopback()
    environment = Environment(settings, output_directory)
    try:
        Scenario(environment).run()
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


def main() -> int:
    settings = parse_settings(FAULTS, DAMAGE_FAULTS)
    if is_isolated() and settings.output_directory:
        run_scenario(settings, settings.output_directory)
    output_directory = (
        settings.output_directory or Path(tempfile.mkdtemp(prefix="tabletdb-faults-"))
    ).resolve()
    output_directory.mkdir(parents=True, exist_ok=True)
    if any(output_directory.iterdir()):
        sys.exit(f"--output-directory {output_directory} is not empty")
    print(f"The history and the logs are in {output_directory}", flush=True)
    exit_code = run_isolated("tools.faults", [*sys.argv[1:], f"--output-directory={output_directory}"])
    for etcd_directory in (path for path in output_directory.glob("cluster/etcd*") if path.is_dir()):
        shutil.rmtree(etcd_directory)
    return report_verdict(output_directory) or exit_code


if __name__ == "__main__":
    sys.exit(main())
