"""Upgrades a cluster of real processes under load, rolls it back halfway, upgrades it again and finalizes."""

import argparse
import sys
from pathlib import Path

from tools.faults.harness import run_harness
from tools.faults.settings import Settings
from tools.upgrade.scenario import UpgradeScenario

# A move needs a node without a replica, and half of the nodes must leave both binaries in every quorum.
MIN_NODE_COUNT = 4


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tools.upgrade", description=__doc__)
    parser.add_argument("--old-binary", type=Path, required=True, help="Creates the cluster")
    parser.add_argument("--new-binary", type=Path, required=True, help="Supports a newer format version")
    parser.add_argument("--crashes", action="store_true", help="Cut a node's power in each stage")
    parser.add_argument("--nodes", type=int, default=MIN_NODE_COUNT, help="Number of nodes [%(default)s]")
    parser.add_argument("--rate", type=float, default=400, help="Queries per second [%(default)s]")
    parser.add_argument("--seed", type=int, default=1, help="Selects the crashes and the requests [1]")
    parser.add_argument(
        "--output-directory", type=Path, help="For the history and the logs [a temporary one]"
    )
    arguments = parser.parse_args()
    for binary in (arguments.old_binary, arguments.new_binary):
        if not binary.is_file():
            parser.error(f"the binary {binary} does not exist")
    if arguments.nodes < MIN_NODE_COUNT:
        parser.error(f"--nodes is {arguments.nodes}, but must be at least {MIN_NODE_COUNT}")
    if arguments.rate <= 0:
        parser.error(f"--rate is {arguments.rate}, but must be positive")
    settings = Settings(
        seed=arguments.seed,
        output_directory=arguments.output_directory,
        nodes=arguments.nodes,
        disk_mebibytes=64,
        clients=2,
        rate=arguments.rate,
    )
    binaries = (arguments.old_binary.resolve(), arguments.new_binary.resolve())
    return run_harness(
        "tools.upgrade",
        settings,
        lambda environment: UpgradeScenario(environment, *binaries, has_crashes=arguments.crashes).run(),
    )


if __name__ == "__main__":
    sys.exit(main())
