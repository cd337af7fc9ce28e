"""The command line of a run."""

import argparse
import math
from collections.abc import Collection
from dataclasses import dataclass, field
from pathlib import Path

MEBIBYTE = 2**20
MIN_NODE_COUNT = 6
MAX_NODE_COUNT = 120
NODES_PER_THREAD = 16
# Moves fill a node to 92% at most, reservations included, so a scale-in cannot end at 90% under load.
ADDED_NODE_CAPACITY_FACTOR = 1.06
SHARD_COUNT = 2
ETCD_MEMBER_COUNT = 3
MAX_CLIENT_COUNT = 16
# How long a backup, a rebuild or the balancer may take before that counts as a hang.
PROGRESS_TIMEOUT_SECONDS = 300


@dataclass
class Settings:
    duration: float = 90
    seed: int = 1
    output_directory: Path | None = None
    faults: list[str] = field(default_factory=list)
    min_fault_interval: float = 10
    max_fault_interval: float = 20
    nodes: int = MIN_NODE_COUNT
    disk_mebibytes: int = 128
    replication_factor: int = 3
    clients: int = 4
    rate: float = 1200
    transaction_program: Path | None = None

    def get_capacity_bytes(self) -> int:
        return self.disk_mebibytes * MEBIBYTE

    def get_peak_node_count(self) -> int:
        return self.nodes + self.nodes // 3

    def get_scale_factor(self) -> float:
        """The size of the cluster relative to the smallest."""
        return self.nodes / MIN_NODE_COUNT

    def get_thread_count(self) -> int:
        """Of `tabletdb bench`, and of each node of a restored cluster."""
        return math.ceil(self.nodes / NODES_PER_THREAD)


def parse_settings(transient_names: Collection[str], damage_names: Collection[str]) -> Settings:
    fault_names = [*transient_names, *damage_names]
    parser = argparse.ArgumentParser(
        prog="python -m tools.faults", description="Checks a cluster of real processes under faults."
    )
    for flag, value_type, description in [
        ("--duration", float, "Seconds of faults"),
        ("--seed", int, "Selects the faults and the requests"),
        (
            "--output-directory",
            Path,
            "A new directory for the history and the logs; by default a temporary one",
        ),
        ("--min-fault-interval", float, "Seconds from the start of one fault to the start of the next"),
        ("--max-fault-interval", float, "The upper bound of that interval"),
        ("--nodes", int, "Initial number of nodes; a scale-out adds a third"),
        ("--disk-mebibytes", int, "Capacity of each node"),
        (
            "--replication-factor",
            int,
            "Of the checked tables, 1 or 3. With 1, no quorum hides a replica's error",
        ),
        ("--clients", int, "Number of client processes"),
        ("--rate", float, "Queries per second of all clients"),
        ("--transaction-program", Path, "The build of tools/transactions, whose clients then run too"),
    ]:
        default = getattr(Settings, flag.removeprefix("--").replace("-", "_"))
        parser.add_argument(flag, type=value_type, help=description + (f" [{default}]" if default else ""))
    parser.add_argument(
        "--faults", nargs="+", choices=fault_names, metavar="NAME", help="Of %(choices)s [all]"
    )
    given = {name: value for name, value in vars(parser.parse_args()).items() if value is not None}
    settings = Settings(**given)
    if not MIN_NODE_COUNT <= settings.nodes <= MAX_NODE_COUNT:
        parser.error(f"--nodes is {settings.nodes}, but must be from {MIN_NODE_COUNT} to {MAX_NODE_COUNT}")
    if not 1 <= settings.clients <= MAX_CLIENT_COUNT:
        parser.error(f"--clients is {settings.clients}, but must be from 1 to {MAX_CLIENT_COUNT}")
    for name in ("duration", "min_fault_interval", "max_fault_interval", "disk_mebibytes", "rate"):
        if getattr(settings, name) <= 0:
            parser.error(f"--{name.replace('_', '-')} is {getattr(settings, name)}, but must be positive")
    if settings.replication_factor not in (1, 3):
        parser.error(f"--replication-factor is {settings.replication_factor}, but must be 1 or 3")
    allowed_names = fault_names if settings.replication_factor == 3 else list(transient_names)
    if refused_names := set(settings.faults) - set(allowed_names):
        parser.error(f"--replication-factor 1 cannot survive the faults {sorted(refused_names)}")
    settings.faults = settings.faults or allowed_names
    return settings
