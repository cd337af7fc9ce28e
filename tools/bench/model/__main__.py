"""Measures variants of a scale model of the reference cluster. See docs/testing/bench.md."""

import argparse
import dataclasses
import itertools
import json
import logging
import os
import resource
import shutil
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from tools.bench.model.amplification import measure_amplification
from tools.bench.model.archive import GENERATOR_PROGRAM
from tools.bench.model.cluster import MAX_NODE_COUNT, RACK_COUNT, Hardware, create_links
from tools.bench.model.degraded import measure_degraded_node
from tools.bench.model.disk_check import measure_disk
from tools.bench.model.disks import DEVICE_PROGRAM, DISK_PROFILES, create_disks
from tools.bench.model.faults import FAULTS
from tools.bench.model.neighbors import measure_neighbor
from tools.bench.model.operations import OPERATIONS, measure_operation
from tools.bench.model.restore import measure_restore
from tools.bench.model.scenario import measure_scenario
from tools.bench.model.settings import VARIANTS, Variant
from tools.bench.model.soak import measure_soak
from tools.bench.model.targets import LIMITS, list_targets
from tools.bench.model.writes import WRITE_MEASUREMENTS
from tools.bench.targets import format_figures, format_targets
from tools.bench.trial import Figures
from tools.demo.processes import raise_on_termination_signals
from tools.faults.disks import mount_tmpfs
from tools.faults.isolation import is_isolated, run_isolated
from tools.support.local_cluster import BINARY, REPOSITORY

MAX_ERROR_LENGTH = 300  # In the summary. The log has the whole traceback.
# By Variant.event.
MEASUREMENTS: dict[str, Callable[[Variant, Hardware, Path], Figures]] = {
    "scale-out": measure_scenario,
    "replace": measure_scenario,
    "restore": measure_restore,
    "degraded": measure_degraded_node,
    "catch-up": measure_degraded_node,
    "backfill": measure_neighbor,
    "scan": measure_neighbor,
    "soak": measure_soak,
    "disk": measure_disk,
    "amplification": measure_amplification,
    **dict.fromkeys(OPERATIONS, measure_operation),
    **WRITE_MEASUREMENTS,
}


def parse_positive[Number: (int, float)](convert: Callable[[str], Number]) -> Callable[[str], Number]:
    def positive_number(text: str) -> Number:
        if (value := convert(text)) <= 0:
            raise argparse.ArgumentTypeError(f"must be positive, got {text}")
        return value

    return positive_number


def create_parser() -> argparse.ArgumentParser:
    """An option whose destination is a field of Variant overrides that field."""
    parser = argparse.ArgumentParser(prog="python -m tools.bench.model", description=__doc__)
    add, count, number = parser.add_argument, parse_positive(int), parse_positive(float)
    add("variants", nargs="+", choices=VARIANTS, help="each runs with each --disk, --fault and --schema")
    add("--disk", nargs="+", dest="disks", choices=["shared", "memory", *DISK_PROFILES])
    add("--fault", nargs="+", dest="faults", choices=["none", *FAULTS], help="of one node, in a scale-out")
    add("--schema", nargs="+", dest="schemas", choices=["positions", "untuned"], help="of a per-core variant")
    add("--rows", type=count, dest="row_count", help="of a per-core variant; a tenth of it if untuned")
    add("--future-row", dest="has_future_row", action="store_true", help="for the write amplification")
    add("--fill-seconds", type=number, help="the time allowed for generating and restoring small rows")
    add("--binary", type=Path, default=BINARY, help="of the nodes; the load generator is this tree's")
    add("--nodes", type=int, dest="node_count", help="initial nodes")
    add("--added-nodes", type=count, dest="added_node_count", help="default: a third of each rack")
    add("--shards", type=count, dest="shard_count", help="of each node")
    add("--shard-mib", type=count, dest="shard_mebibytes", help="disk capacity of each shard")
    add("--replicas-per-core", type=count, help="fewer replicas have larger files")
    add("--load-fraction", type=number, help="multiplies the offered request rate")
    add("--peak-fraction", type=number, help="offers this fraction of the measured peak")
    add("--retries", type=count, dest="retry_count", help="of each failed request")
    add("--seconds", type=number, help="of the soak, the backfill or the scan")
    add("--outage-seconds", type=number, help="of the variant catch-up")
    add("--no-splits", dest="has_splits", action="store_false")
    add("--probes", dest="has_probes", action="store_true", help="log the delays of the disk, links and CPUs")
    add("--no-verify", dest="has_verification", action="store_false", help="omit read-back and restore")
    add("--fill-cache", type=Path, metavar="DIRECTORY", help="keeps the filled cluster for later runs")
    add("--directory", type=Path, default=REPOSITORY / "build", help="parent of the temporary directory")
    add("--logs", type=Path, metavar="DIRECTORY", help="receives a copy of the nodes' logs")
    add("--json", type=Path, metavar="FILE", help="receives the figures or the error of each run")
    add("--run-index", type=int, help=argparse.SUPPRESS)
    return parser


def list_runs(arguments: argparse.Namespace) -> list[tuple[str, Variant]]:
    names = {field.name for field in dataclasses.fields(Variant)}
    overrides = {
        name: value for name, value in vars(arguments).items() if name in names and value is not None
    }
    runs = []
    for name in arguments.variants:
        default = VARIANTS[name]
        for disk, fault, schema in itertools.product(
            arguments.disks or [default.disk],
            arguments.faults or [default.fault],
            arguments.schemas or [default.schema],
        ):
            label = " ".join(
                word for word in (name, disk, fault, schema) if word not in (default.fault, default.schema)
            )
            runs.append(
                (label, dataclasses.replace(default, disk=disk, fault=fault, schema=schema, **overrides))
            )
    return runs


def find_usage_error(variant: Variant, arguments: argparse.Namespace) -> str | None:
    is_shared = variant.disk not in DISK_PROFILES
    if not arguments.binary.is_file():
        return f"--binary must be a file, got {arguments.binary}"
    if arguments.node_count is not None and not RACK_COUNT <= variant.node_count < MAX_NODE_COUNT:
        return f"--nodes must be from {RACK_COUNT} to {MAX_NODE_COUNT - 1}, got {variant.node_count}"
    if variant.count_nodes() >= MAX_NODE_COUNT:
        return f"--nodes and --added-nodes must be below {MAX_NODE_COUNT} together"
    if variant.fault != "none" and variant.event != "scale-out":
        return f"--fault needs a scale-out, got the event {variant.event}"
    if variant.schema != "positions" and variant.event not in (*OPERATIONS, "amplification"):
        return f"--schema needs a per-core variant, got the event {variant.event}"
    if variant.has_small_rows and not GENERATOR_PROGRAM.is_file():
        return f"small rows need {GENERATOR_PROGRAM} from `make build TARGET=position_backup`"
    if is_shared and (variant.fault == "slow-disk" or variant.event == "disk"):
        return "--fault slow-disk and the variant disk need a private --disk"
    if not is_shared and variant.event == "degraded":
        return "the variant degraded creates its own disk, and needs --disk shared"
    if not is_shared and (os.geteuid() != 0 or not DEVICE_PROGRAM.is_file()):
        return f"--disk {variant.disk} needs root, and {DEVICE_PROGRAM} from `make build TARGET=model_disk`"
    return None


def create_hardware(variant: Variant, arguments: argparse.Namespace) -> Hardware:
    cpus = sorted(os.sched_getaffinity(0))
    node_count = variant.count_nodes()
    if len(cpus) <= node_count * variant.shard_count:
        print(f"warning: the nodes and the load generator share {len(cpus)} CPUs", file=sys.stderr)
    hardware = Hardware(
        arguments.binary.resolve(),
        cpus,
        variant.shard_count,
        variant.shard_mebibytes * 2**20,
        variant.link_bytes_per_second_per_core,
        has_node_mounts=variant.disk == "memory" and variant.has_small_rows,
        # With several nodes on each CPU, etcd would get too little of a shared one.
        reserved_cpu_count=len(cpus) // 4 if node_count * variant.shard_count > 2 * len(cpus) else 0,
    )
    create_links(node_count + 1)  # The last one is for a second client.
    if variant.disk != "shared":
        mount_tmpfs(arguments.directory)  # For etcd, the object store and the logs.
    if variant.disk in DISK_PROFILES:
        device_cpus = hardware.get_client_cpus(node_count)
        disks = create_disks(arguments.directory, node_count, hardware.get_node_bytes(), device_cpus)
        hardware = dataclasses.replace(hardware, disk_profile=DISK_PROFILES[variant.disk], disks=disks)
        hardware.limit_disks()
    return hardware


def measure_variant(variant: Variant, arguments: argparse.Namespace) -> Figures:
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    try:
        return MEASUREMENTS[variant.event](variant, create_hardware(variant, arguments), arguments.directory)
    finally:
        if arguments.logs:
            arguments.logs.mkdir(parents=True, exist_ok=True)
            for log_file in arguments.directory.glob("*/*.log"):
                shutil.copy(log_file, arguments.logs / f"{log_file.parent.name}-{log_file.name}")


def run_in_namespaces(run_index: int, parent_directory: Path) -> Figures | str:
    """Returns the error message of a run that has failed."""
    with (
        tempfile.TemporaryDirectory(prefix="model-", dir=parent_directory.resolve()) as directory,
        tempfile.NamedTemporaryFile(dir="/dev/shm") as result_file,  # The run can fill the disk.
    ):
        options = [f"--directory={directory}", f"--json={result_file.name}", f"--run-index={run_index}"]
        exit_code = run_isolated("tools.bench.model", [*sys.argv[1:], *options])
        result: Figures | str = json.loads(result_file.read() or f'"the run exited with {exit_code}"')
        return result


def main() -> int:
    parser = create_parser()
    arguments = parser.parse_args()
    runs = list_runs(arguments)
    for _, variant in runs:
        if error := find_usage_error(variant, arguments):
            parser.error(error)
    if is_isolated():
        logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s", datefmt="%X")
        try:
            arguments.json.write_text(json.dumps(measure_variant(runs[arguments.run_index][1], arguments)))
        except Exception as error:
            arguments.json.write_text(json.dumps(f"{type(error).__name__}: {error}"[:MAX_ERROR_LENGTH]))
            raise
        return 0
    raise_on_termination_signals()  # So that the data directory is deleted.
    arguments.directory.mkdir(parents=True, exist_ok=True)
    results, summaries, is_valid = [], [], True
    for index, (label, variant) in enumerate(runs):
        results.append(figures := run_in_namespaces(index, arguments.directory))
        if isinstance(figures, str):
            violations, text = ["error"], figures
        else:
            print(f"{label}: {format_figures(figures)}", flush=True)
            violations = [name for name, limit in LIMITS.items() if figures.get(name, 0) > limit]
            text = format_targets(figures, list_targets(variant))
        summaries.append(f"{label}: {text}" + "".join(f" INVALID:{name}" for name in violations))
        is_valid &= not violations
    if arguments.json:
        arguments.json.write_text("".join(json.dumps(figures) + "\n" for figures in results))
    print("Against the targets (1.00x is the target, and ! a miss):", *summaries, sep="\n")
    return 0 if is_valid else 1


if __name__ == "__main__":
    sys.exit(main())
