"""Measures tabletdb beside Apache Cassandra, and checks every answer. See docs/testing/bench.md."""

import argparse
import contextlib
import itertools
import json
import os
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from tools.bench import breadth_cases, elasticity_cases, soak_case, throughput_cases
from tools.bench.cassandra_system import CassandraSystem
from tools.bench.model_cases import MODEL_CASES
from tools.bench.report import Report, format_number
from tools.bench.resources import CpuLayout
from tools.bench.system import System
from tools.bench.tabletdb_system import TabletdbSystem
from tools.bench.trial import Figures, Settings, Trial, UnsupportedError
from tools.demo import processes
from tools.support.local_cluster import BINARY, REPOSITORY

Case = Callable[[Trial], Figures]
# The selected cases of a group run in this order on one cluster.
CASE_GROUPS: list[dict[str, Case]] = [
    *({name: case} for name, case in MODEL_CASES.items()),
    {
        "writes": throughput_cases.measure_writes,
        "scale-out": elasticity_cases.measure_scale_out,
        "scale-out-latency": elasticity_cases.measure_scale_out_latency,
    },
    {"kill": elasticity_cases.measure_kill},
    {"pause": elasticity_cases.measure_pause},
    {"size": throughput_cases.measure_size, "reads": throughput_cases.measure_reads},
    {"relief": elasticity_cases.measure_relief},
    {"rebuild": elasticity_cases.measure_rebuild},
    {"write-variants": breadth_cases.measure_write_variants},
    {"large-writes": breadth_cases.measure_large_writes},
    {"queries": breadth_cases.measure_queries},
    {"large-data": breadth_cases.measure_large_data},
    {"operations": breadth_cases.measure_operations},
    {"soak": soak_case.measure_soak},
]
DEFAULT_CASES = ["writes", "scale-out", "scale-out-latency", "kill", "pause", "size", "reads", "relief"]
MODEL_CPU_COUNT = 32


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m tools.bench", description=__doc__)
    cases = [case for group in CASE_GROUPS for case in group]
    default_cases = ["model-relief"] * (len(os.sched_getaffinity(0)) >= MODEL_CPU_COUNT) + DEFAULT_CASES
    parser.add_argument("--only", nargs="+", choices=cases, default=default_cases, help="the cases to run")
    parser.add_argument(
        "--systems",
        nargs="+",
        choices=("tabletdb", "tls", "baseline", "cassandra"),
        default=["tabletdb", "cassandra"],
        help="`tls` is tabletdb with TLS and authentication",
    )
    parser.add_argument(
        "--baseline-binary", type=Path, help="the server of the system `baseline`, with etcd beside it"
    )
    parser.add_argument("--scale", type=float, default=1, help="multiplies row counts and durations")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--peak-seconds", type=float, default=120, help="time limit of a run at full load")
    parser.add_argument(
        "--include",
        type=Path,
        metavar="FILE",
        help="takes the systems not in --systems from an earlier --json",
    )
    parser.add_argument(
        "--load-option",
        action="append",
        default=[],
        metavar="NAME=VALUE",
        help="replaces an option of `tabletdb bench` in every load",
    )
    parser.add_argument(
        "--directory",
        type=Path,
        default=REPOSITORY / "build",
        help="parent of the temporary data directories",
    )
    parser.add_argument("--json", type=Path, metavar="FILE", default=REPOSITORY / "build/bench.json")
    parser.add_argument("--no-pinning", action="store_true", help="let every process use every CPU")
    return parser


def parse_arguments() -> argparse.Namespace:
    parser = create_parser()
    arguments = parser.parse_args()
    if arguments.include and not arguments.include.is_file():
        parser.error(f"--include must be a file, got {arguments.include}")
    if arguments.scale <= 0 or arguments.repeats < 1:
        parser.error(f"--scale and --repeats must be positive, got {arguments.scale} and {arguments.repeats}")
    if ("baseline" in arguments.systems) != (arguments.baseline_binary is not None):
        parser.error("--baseline-binary and the system `baseline` in --systems require each other")
    if not all("=" in option for option in arguments.load_option):
        parser.error(f"--load-option takes NAME=VALUE, got {arguments.load_option}")
    return arguments


def create_system(name: str, directory: Path, layout: CpuLayout, arguments: argparse.Namespace) -> System:
    if name == "cassandra":
        return CassandraSystem(directory, layout)
    binary = arguments.baseline_binary if name == "baseline" else BINARY
    return TabletdbSystem(directory, layout, binary, is_secure=name == "tls")


def run_cases(trial: Trial, cases: dict[str, Case], system_name: str) -> dict[str, Figures]:
    """Returns the figures of the cases that apply to the system, once every row has been read back."""
    results = {}
    for case, measure in cases.items():
        start_time = time.monotonic()
        trial.failed_request_count = 0
        with contextlib.suppress(UnsupportedError):
            results[case] = measure(trial) | {"failed_request_count": trial.failed_request_count}
            text = " ".join(f"{name}={format_number(value)}" for name, value in results[case].items())
            print(f"{case} on {system_name} ({time.monotonic() - start_time:.0f} s): {text}", file=sys.stderr)
    if trial.has_unverified_writes:
        trial.verify()
    return results


def run_trial(
    report: Report, cases: dict[str, Case], system_name: str, layout: CpuLayout, arguments: argparse.Namespace
) -> None:
    pairs = (option.split("=", 1) for option in arguments.load_option)
    load_options = {name.replace("-", "_"): value for name, value in pairs}
    settings = Settings(arguments.scale, arguments.peak_seconds, load_options)
    with tempfile.TemporaryDirectory(prefix="bench-", dir=arguments.directory) as directory:
        system = create_system(system_name, Path(directory).resolve(), layout, arguments)
        trial = Trial(system, settings, report.find_median("writes.peak_per_second", system_name))
        try:
            results = run_cases(trial, cases, system_name)
        finally:
            system.kill()
    for case, figures in results.items():
        report.add_figures(case, system_name, figures)


def run_trials(report: Report, layout: CpuLayout, arguments: argparse.Namespace) -> None:
    """Alternates the systems, so that a change of the machine's speed affects all of them."""
    for group, _, system_name in itertools.product(CASE_GROUPS, range(arguments.repeats), arguments.systems):
        if cases := {case: measure for case, measure in group.items() if case in arguments.only}:
            try:
                run_trial(report, cases, system_name, layout, arguments)
            except Exception as error:  # The other trials still run.
                report.errors.append(f"{', '.join(cases)} on {system_name}: {type(error).__name__}: {error}")
                print(report.errors[-1], file=sys.stderr)


def main() -> int:
    arguments = parse_arguments()
    layout = CpuLayout.from_affinity(is_pinned=not arguments.no_pinning)
    if layout.is_shared():
        print(f"warning: the nodes and the load generator share {len(layout.cpus)} CPUs", file=sys.stderr)
    os.sched_setaffinity(0, layout.get_client_cpus())
    for directory in (arguments.directory, arguments.json.parent):
        directory.mkdir(parents=True, exist_ok=True)
    processes.adopt_orphans()
    report = Report()
    if arguments.include:
        earlier = json.loads(arguments.include.read_text())
        if earlier["scale"] != arguments.scale:
            sys.exit(f"--include has scale={earlier['scale']}, which differs from --scale={arguments.scale}")
        report.include_summary(earlier, excluded_systems=arguments.systems)
    try:
        processes.raise_on_termination_signals()
        run_trials(report, layout, arguments)
    except processes.Terminated as termination:
        report.errors.append(f"interrupted by signal {termination.signal_number}")
    finally:
        processes.ignore_termination_signals()
        processes.kill_descendants()
    settings = {
        name: getattr(arguments, name) for name in ("scale", "repeats", "peak_seconds", "load_option")
    }
    settings["cpus"] = layout.cpus
    arguments.json.write_text(json.dumps(settings | report.summarize(), indent=2) + "\n")
    print(report.format_table())
    return 1 if report.errors else 0


if __name__ == "__main__":
    sys.exit(main())
