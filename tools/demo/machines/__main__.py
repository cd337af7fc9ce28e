"""One step of the scale-out on separate machines. The operator starts each step on its machine."""

import argparse
import subprocess
import sys
from pathlib import Path

from tools.demo import processes
from tools.demo.machines.archive import generate_archive, restore_archive
from tools.demo.machines.client import Client, lock_client_state
from tools.demo.machines.driver import Driver, create_tables, restore_backup
from tools.demo.machines.merge import summarize_peak
from tools.demo.machines.node import run_node
from tools.demo.machines.plan import Plan
from tools.demo.machines.records import append_records
from tools.demo.machines.timeline import format_timeline
from tools.demo.progress import Progress
from tools.support.local_cluster import CommandError
from tools.support.minio_server import list_bucket_objects

CLIENT_STEPS = {
    "peak": (Client.offer_peak_load, "write without a rate limit for a short time"),
    "load": (Client.offer_load, "offer the load until SIGINT or SIGTERM"),
    "verify": (Client.verify_rows, "read back the rows of this client"),
    "verify-restored": (Client.verify_restored_rows, "read them from the restored cluster"),
}


def load_plan(path: str) -> Plan:
    try:
        return Plan.load(path)
    except (OSError, TypeError, ValueError) as error:
        raise argparse.ArgumentTypeError(f"{path}: {error}") from error


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tools.demo.machines", description=__doc__)
    parser.add_argument("--plan", type=load_plan, required=True, help="JSON file with addresses and sizes")
    parser.add_argument("--output-directory", type=Path, required=True)
    steps = parser.add_subparsers(dest="step", required=True)
    node = steps.add_parser("node", help="run and sample one server")
    node.add_argument("--host", required=True)
    node.add_argument("--data-directory", type=Path, required=True, help="on a file system of its own")
    node.add_argument("--capacity-bytes", type=int, help="a ballast file takes the rest of that file system")
    node.add_argument("server_arguments", nargs="*", help="of `tabletdb server`, after --")
    steps.add_parser("generate", help="write the archive of positions to archive_locations")
    steps.add_parser("create", help="create the tables")
    steps.add_parser("fill", help="restore the archive")
    for name, (_, description) in CLIENT_STEPS.items():
        client = steps.add_parser(name, help=description)
        client.add_argument("--client-index", type=int, required=True, help="from 0 to client_count - 1")
        client.add_argument("--state-directory", type=Path, required=True)
    steps.add_parser("drive", help="run the backup, splits and compaction around the scale-out")
    steps.add_parser("restore", help="restore the backup into an empty cluster on the same hosts")
    steps.add_parser("objects", help="record the upload times").add_argument("bucket_directory", type=Path)
    steps.add_parser("report", help="judge the files of all machines, below --output-directory")
    steps.add_parser("report-timeline", help="print where the time of that scale-out went")
    steps.add_parser("report-peak", help="print the rate of the `peak` steps below --output-directory")
    return parser.parse_args()


def run_step(arguments: argparse.Namespace) -> bool:
    plan, directory = arguments.plan, arguments.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    match arguments.step:
        case "node":
            run_node(
                arguments.host,
                plan.admin_port,
                arguments.data_directory,
                arguments.capacity_bytes,
                arguments.server_arguments,
                directory,
            )
        case "generate":
            generate_archive(plan)
        case "create":
            create_tables(plan)
        case "fill":
            restore_archive(plan)
        case "drive":
            Driver(plan, directory, Progress(sys.stdout)).run_scale_out()
        case "restore":
            restore_backup(plan)
        case "objects":
            append_records(directory / "objects.jsonl", list_bucket_objects(arguments.bucket_directory))
        case "report":
            # Only the machine that reports needs Matplotlib.
            from tools.demo.machines.report import report_run

            return report_run(plan, directory)
        case "report-timeline":
            print(format_timeline(plan, directory))
        case "report-peak":
            print(summarize_peak(directory))
        case name:
            index, state_directory = arguments.client_index, arguments.state_directory
            with lock_client_state(state_directory, index):
                CLIENT_STEPS[name][0](Client(plan, index, state_directory, directory))
    return True


def main() -> int:
    arguments = parse_arguments()
    processes.raise_on_termination_signals()
    try:
        return 0 if run_step(arguments) else 1
    except processes.Terminated as termination:
        return 128 + termination.signal_number
    except (CommandError, OSError, subprocess.SubprocessError) as error:
        print(f"FAILED: {error}", file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())
