"""Updates costs.tsv, the measured usage from which jobs get their cores and order, from records of runs."""

import argparse
import csv
import functools
import math
import os
from collections.abc import Iterable
from pathlib import Path

from tools.ci.job import SLOTS_PER_CORE, Demand, Usage

COSTS_FILE = Path(__file__).with_name("costs.tsv")
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "tabletdb"
RECORD_DIRECTORY = CACHE_DIRECTORY / "records"
COLUMNS = ("name", "wall_seconds", "cpu_seconds", "memory_mebibytes")
# A shorter job gains nothing from a row. This also keeps a hit of ccache from replacing a compile time.
MIN_WALL_SECONDS = 5

# A test with several processes runs on this many cores, since its load comes in bursts.
SHARED_CORE_COUNT = 8
# It reserves this multiple of its mean load.
HEADROOM_FACTOR = 1.5
MIN_RESERVED_CORES = 1
DEFAULT_RESERVED_CORES = 2
# For a test that was measured only without sanitizers.
SANITIZER_WALL_FACTOR = 1.5
SANITIZER_CPU_FACTOR = 3
SANITIZER_MEMORY_FACTOR = 6


def read_costs(path: Path) -> dict[str, Usage]:
    """Reads the table, or the jobs of a record that passed and were long enough."""
    with path.open(newline="") as file:
        return {
            row["name"]: Usage(
                float(row["wall_seconds"]), float(row["cpu_seconds"]), int(row["memory_mebibytes"])
            )
            for row in csv.DictReader(file, delimiter="\t")
            if row.get("status", "passed") == "passed" and float(row["wall_seconds"]) >= MIN_WALL_SECONDS
        }


def update_costs(costs_file: Path, record_files: Iterable[Path]) -> None:
    costs = read_costs(costs_file) if costs_file.exists() else {}
    for record_file in record_files:
        costs |= read_costs(record_file)
    with costs_file.open("w", newline="") as file:
        writer = csv.writer(file, delimiter="\t", lineterminator="\n")
        writer.writerow(COLUMNS)
        for name, usage in sorted(costs.items()):
            writer.writerow(
                [name, round(usage.wall_seconds), round(usage.cpu_seconds), usage.memory_mebibytes]
            )


@functools.cache
def load_costs() -> dict[str, Usage]:
    return read_costs(COSTS_FILE)


def find_usage(name: str) -> Usage | None:
    costs = load_costs()
    if name not in costs and (usage := costs.get(f"release {name.partition(' ')[2]}")):
        return Usage(
            usage.wall_seconds * SANITIZER_WALL_FACTOR,
            usage.cpu_seconds * SANITIZER_CPU_FACTOR,
            usage.memory_mebibytes * SANITIZER_MEMORY_FACTOR,
        )
    return costs.get(name)


def estimate_exclusive_demand(name: str, core_count: int = 1, default_seconds: float = 5) -> Demand:
    """For a job that shares its cores with no other."""
    usage = find_usage(name) or Usage(default_seconds, memory_mebibytes=2048)
    return Demand(core_count, SLOTS_PER_CORE, usage.memory_mebibytes, usage.wall_seconds)


def estimate_shared_demand(name: str) -> Demand:
    """For a test with several processes or threads, which may wait most of the time."""
    if usage := find_usage(name):
        load = HEADROOM_FACTOR * usage.cpu_seconds / usage.wall_seconds
        reserved_cores = min(max(load, MIN_RESERVED_CORES), SHARED_CORE_COUNT)
    else:
        # The test is short or new. It starts early, in case it is long.
        usage = Usage(wall_seconds=30, memory_mebibytes=2048)
        reserved_cores = DEFAULT_RESERVED_CORES
    slot_count = math.ceil(reserved_cores * SLOTS_PER_CORE / SHARED_CORE_COUNT)
    return Demand(SHARED_CORE_COUNT, slot_count, usage.memory_mebibytes, usage.wall_seconds)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m tools.ci.costs", description=__doc__)
    parser.add_argument(
        "records", nargs="*", type=Path, help=f"a later one takes precedence [all in {RECORD_DIRECTORY}]"
    )
    if not (record_files := parser.parse_args().records or sorted(RECORD_DIRECTORY.glob("*.tsv"))):
        parser.error(f"{RECORD_DIRECTORY} has no record; run .ci/run first")
    update_costs(COSTS_FILE, record_files)


if __name__ == "__main__":
    main()
