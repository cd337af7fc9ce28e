"""Adds 2 nodes to 6 nearly full ones under load, and checks every promise."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from tools.demo import processes, settings
from tools.demo.figures import Figures, compute_figures
from tools.demo.progress import Progress
from tools.demo.scenario import Scenario
from tools.demo.verdict import list_checks, report_checks
from tools.support.local_cluster import REPOSITORY, CommandError

# The backup, and the restored cluster with its staged files, in units of one node's capacity.
REQUIRED_SPACE_FACTOR = 14


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tools.demo", description=__doc__)
    parser.add_argument("--scale", choices=settings.SCALES, default=settings.choose_scale_name())
    parser.add_argument(
        "--directory", type=Path, default=REPOSITORY / "build", help="parent of the temporary data directory"
    )
    parser.add_argument("--json", type=Path, metavar="FILE", help="also write the figures to FILE")
    parser.add_argument("--secure", action="store_true", help="use TLS and authentication")
    return parser.parse_args()


def run_scenario(directory: Path, scale: settings.Scale, is_secure: bool) -> Figures:
    required_bytes = REQUIRED_SPACE_FACTOR * scale.disk_capacity_bytes
    if (free_bytes := shutil.disk_usage(directory).free) < required_bytes:
        raise OSError(
            f"{directory} has {free_bytes // 2**20} MiB free; {required_bytes // 2**20} MiB are needed"
        )
    scenario = Scenario(directory, scale, Progress(sys.stdout), is_secure)
    try:
        return compute_figures(scenario.run())
    finally:
        processes.ignore_termination_signals()
        scenario.request_thread_stop()
        processes.kill_descendants()
        scenario.join_threads()


def remove_all_but_logs(directory: Path) -> None:
    for parent, _, names in os.walk(directory, topdown=False):
        for name in names:
            # A node's commit log is deeper than the processes' logs.
            if not (name.endswith(".log") and Path(parent).parent == directory):
                os.unlink(Path(parent, name))
        if not os.listdir(parent):
            os.rmdir(parent)


def main() -> int:
    arguments = parse_arguments()
    processes.adopt_orphans()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix="demo-", dir=arguments.directory)).resolve()
    exit_code = 1
    try:
        processes.raise_on_termination_signals()
        figures = run_scenario(directory, settings.SCALES[arguments.scale], arguments.secure)
        exit_code = 0 if report_checks(figures, list_checks(figures), arguments.json) else 1
    except processes.Terminated as termination:
        exit_code = 128 + termination.signal_number
    except (CommandError, OSError, subprocess.TimeoutExpired) as error:
        print(f"FAILED: {error}", file=sys.stderr)
        (directory / "demo").mkdir()
        (directory / "demo" / "failure.log").write_text(traceback.format_exc())
    finally:
        processes.ignore_termination_signals()
        processes.kill_descendants()
        if exit_code == 1:
            remove_all_but_logs(directory)
        else:
            shutil.rmtree(directory)
        if directory.exists():
            print(f"The logs are in {directory}", file=sys.stderr)
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
