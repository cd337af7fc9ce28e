"""Fills a cluster of three empty nodes with 90 days of positions, and times its operations under load."""

import argparse
import json
import subprocess
import sys
from pathlib import Path

from tools.bench.report import format_number
from tools.bench.tablet_sizes.cluster import MeasuredCluster
from tools.bench.tablet_sizes.scenario import STEPS, Figures, Scenario, Settings
from tools.demo import processes
from tools.support.local_cluster import CommandError


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tools.bench.tablet_sizes", description=__doc__)
    parser.add_argument("--initial-hosts", nargs=3, required=True, help="the last one is decommissioned")
    parser.add_argument("--host", required=True, help="of the node that this program runs")
    parser.add_argument("--cql-port", type=int, default=9042)
    parser.add_argument("--admin-port", type=int, default=9180)
    parser.add_argument("--directory", type=Path, required=True, help="for that node, and for figures.json")
    parser.add_argument("--backup-location", required=True, help="empty, and reachable from all nodes")
    parser.add_argument("--vehicles", type=int, default=56_000, help="each has 36,000 rows, or 0.29 MB")
    parser.add_argument(
        "--checked-vehicles", type=int, default=1400, help="those that clients write and read"
    )
    parser.add_argument("--tablet-depth", type=int, default=2, help="there are 2^depth tablets")
    parser.add_argument("--rate", type=int, default=13_900, help="requests per second; a tenth are reads")
    parser.add_argument("--steady-seconds", type=float, default=60)
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=list(STEPS), help="continues a run")
    parser.add_argument("server_arguments", nargs="+", help="of `tabletdb server`, after --")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.directory
    directory.mkdir(parents=True, exist_ok=True)
    results: dict[str, Figures] = {}

    def report_figures(name: str, figures: Figures) -> None:
        results[name] = figures
        print(name, *(f"{key}={format_number(value)}" for key, value in figures.items()), flush=True)
        (directory / "figures.json").write_text(json.dumps(results, indent=2) + "\n")

    cluster = MeasuredCluster(
        arguments.initial_hosts,
        arguments.host,
        arguments.cql_port,
        arguments.admin_port,
        directory,
        arguments.server_arguments,
    )
    settings = Settings(
        arguments.backup_location,
        arguments.vehicles,
        min(arguments.checked_vehicles, arguments.vehicles),
        arguments.tablet_depth,
        arguments.rate,
        arguments.steady_seconds,
    )
    scenario = Scenario(cluster, settings, report_figures)
    processes.raise_on_termination_signals()
    try:
        if (directory / "node").exists():
            cluster.start_local_node(rack=cluster.get_node_status(arguments.host)["rack"])
            cluster.run_command("wait")
        for step in arguments.steps:
            STEPS[step](scenario)
    except processes.Terminated as termination:
        return 128 + termination.signal_number
    except (CommandError, OSError, subprocess.SubprocessError) as error:
        print(f"FAILED: {error}", file=sys.stderr)
        return 1
    finally:
        cluster.kill_local_node()
    return int(any(figures.get("failed_requests") for figures in results.values()))


if __name__ == "__main__":
    sys.exit(main())
