"""Measures one variant of a scale model of the reference cluster. See docs/testing/bench.md."""

import argparse
import dataclasses
import json
import logging
import os
import shutil
import sys
import tempfile
from pathlib import Path

from tools.bench.model.cluster import MAX_NODE_COUNT, RACK_COUNT, Hardware
from tools.bench.model.degraded import measure_degraded_node
from tools.bench.model.scenario import Scenario, format_figures
from tools.bench.model.settings import VARIANTS, Variant
from tools.bench.model.writes import WRITE_MEASUREMENTS
from tools.bench.trial import Figures
from tools.demo.processes import raise_on_termination_signals
from tools.faults.isolation import is_isolated, run_isolated
from tools.support.local_cluster import BINARY, REPOSITORY

# A run counts only if no figure exceeds its limit.
LIMITS = {"failed": 0, "stalls": 0, "unreachable": 0, "differing": 0, "max_percent": 98}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tools.bench.model", description=__doc__)
    parser.add_argument("variant", choices=VARIANTS)
    parser.add_argument(
        "--binary", type=Path, default=BINARY, help="of the nodes; the load generator is this tree's"
    )
    parser.add_argument("--nodes", type=int, dest="node_count", help="initial nodes")
    parser.add_argument("--shards", type=int, default=1, help="of each node")
    parser.add_argument("--shard-mib", type=int, dest="shard_mebibytes", help="disk capacity of each shard")
    parser.add_argument("--load-fraction", type=float, help="multiplies the offered request rate")
    parser.add_argument("--outage-seconds", type=float, help="of the variant catch-up")
    parser.add_argument("--no-splits", dest="has_splits", action="store_false")
    parser.add_argument(
        "--probes", dest="has_probes", action="store_true", help="log the delays of the disk, links and CPUs"
    )
    parser.add_argument(
        "--no-verify",
        dest="has_verification",
        action="store_false",
        help="omit the read-back and the restore",
    )
    parser.add_argument(
        "--fill-cache", type=Path, metavar="DIRECTORY", help="keeps the filled cluster for later runs"
    )
    parser.add_argument(
        "--directory", type=Path, default=REPOSITORY / "build", help="parent of the temporary data directory"
    )
    parser.add_argument("--logs", type=Path, metavar="DIRECTORY", help="receives a copy of the nodes' logs")
    parser.add_argument("--json", type=Path, metavar="FILE", help="receives the figures")
    arguments = parser.parse_args()
    if not arguments.binary.is_file():
        parser.error(f"--binary must be a file, got {arguments.binary}")
    if arguments.node_count is not None and not RACK_COUNT <= arguments.node_count <= MAX_NODE_COUNT // 2:
        parser.error(
            f"--nodes must be from {RACK_COUNT} to {MAX_NODE_COUNT // 2}, got {arguments.node_count}"
        )
    sizes = (arguments.shards, arguments.shard_mebibytes, arguments.load_fraction, arguments.outage_seconds)
    if any(size is not None and size <= 0 for size in sizes):
        parser.error(
            f"--shards, --shard-mib, --load-fraction and --outage-seconds must be positive, got {sizes}"
        )
    return arguments


def measure_variant(arguments: argparse.Namespace) -> Figures:
    names = {field.name for field in dataclasses.fields(Variant)}
    overrides = {
        name: value for name, value in vars(arguments).items() if name in names and value is not None
    }
    variant = dataclasses.replace(VARIANTS[arguments.variant], **overrides)
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) <= variant.node_count * arguments.shards * (
        4 / 3 if variant.event in ("scale-out", "replace") else 1
    ):
        print(f"warning: the nodes and the load generator share {len(cpus)} CPUs", file=sys.stderr)
    hardware = Hardware(arguments.binary.resolve(), cpus, arguments.shards, variant.shard_mebibytes * 2**20)
    try:
        if variant.event in WRITE_MEASUREMENTS:
            return WRITE_MEASUREMENTS[variant.event](variant, hardware, arguments.directory)
        if variant.event in ("degraded", "catch-up"):
            return measure_degraded_node(variant, hardware, arguments.directory)
        return Scenario(variant, hardware, arguments.directory).run()
    finally:
        if arguments.logs:
            arguments.logs.mkdir(parents=True, exist_ok=True)
            for log_file in arguments.directory.glob("*/*.log"):
                shutil.copy(log_file, arguments.logs / f"{log_file.parent.name}-{log_file.name}")


def main() -> int:
    arguments = parse_arguments()
    if not is_isolated():
        raise_on_termination_signals()  # So that the data directory is deleted.
        arguments.directory.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(prefix="model-", dir=arguments.directory.resolve()) as directory:
            return run_isolated("tools.bench.model", [*sys.argv[1:], f"--directory={directory}"])
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s", datefmt="%X")
    figures = measure_variant(arguments)
    if arguments.json:
        arguments.json.write_text(json.dumps(figures) + "\n")
    violations = [name for name, limit in LIMITS.items() if figures.get(name, 0) > limit]
    print(
        f"{arguments.variant}: {format_figures(figures)}" + "".join(f" INVALID:{name}" for name in violations)
    )
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
