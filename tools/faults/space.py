"""Compares the nodes' disk use with their capacity, and their files with `tabletdb space`."""

import math
import re
from collections.abc import Iterator, Mapping
from pathlib import Path

from tools.demo.disk_monitor import STAT_BLOCK_BYTES, measure_directory
from tools.faults.disks import BLOCK_BYTES
from tools.faults.environment import Environment

MAX_USED_FRACTION = 0.98
TEMPORARY_HOLDERS = ("backup_bytes", "stream_bytes", "compaction_bytes", "reader_bytes", "deleting_bytes")
# The directories, the identity and the saved records of a node in the smallest cluster.
MAX_METADATA_BYTES = 2**20
EXPECTED_PATH = re.compile(
    r".*\.sst|identity|positions|records-[01]|shard-\d+(/data|/manifest-[01]|/log(/segment-\d+)?)?"
)


class DiskBoundChecker:
    def __init__(self, environment: Environment) -> None:
        self.peak_fraction = 0.0
        self._environment = environment

    def sample_disks(self) -> None:
        for name, disk in self._environment.disks.items():
            fraction = disk.measure_used_bytes() / disk.capacity_bytes
            if fraction > max(MAX_USED_FRACTION, self.peak_fraction):
                self._environment.report_violation("disk_bound", f"{name} is {fraction:.2%} full")
            self.peak_fraction = max(self.peak_fraction, fraction)


def find_space_errors(
    directory: Path, pid: int, space: Mapping[str, int], scale_factor: float = 1
) -> Iterator[str]:
    """Compares the data directory of an idle node with its entry in `tabletdb space`."""
    yield from (f"{holder} is {space[holder]}" for holder in TEMPORARY_HOLDERS if space[holder])
    used_bytes, paths = measure_directory(directory, pid)
    yield from (f"{path} is not expected" for path in paths if not EXPECTED_PATH.fullmatch(path))
    statuses = {}
    for path in (path for path in paths if path.endswith(".sst")):
        try:
            status = (directory / path).stat()
            statuses[status.st_ino] = status
        except FileNotFoundError:
            yield f"{path} is deleted but open"
    table_bytes = sum(math.ceil(status.st_size / BLOCK_BYTES) * BLOCK_BYTES for status in statuses.values())
    if table_bytes != space["live_bytes"]:
        yield f"its SSTables take {table_bytes} bytes, but live_bytes is {space['live_bytes']}"
    other_bytes = used_bytes - sum(status.st_blocks for status in statuses.values()) * STAT_BLOCK_BYTES
    if other_bytes > space["log_bytes"] + scale_factor * MAX_METADATA_BYTES:
        yield f"its other files take {other_bytes} bytes, but log_bytes is {space['log_bytes']}"


def check_orphan_files(environment: Environment) -> None:
    """Requires that the load has ended. Each node must be consistent once, as compactions can go on."""
    errors = {node.name: ["it does not answer"] for node in environment.list_nodes()}

    def are_all_consistent() -> bool:
        spaces = {
            space["name"]: space for space in environment.cluster.run("space")["nodes"] if space["is_up"]
        }
        for node in environment.list_nodes():
            if errors[node.name] and node.name in spaces:
                errors[node.name] = list(
                    find_space_errors(
                        node.data_directory,
                        node.pid,
                        spaces[node.name],
                        environment.settings.get_scale_factor(),
                    )
                )
        return not any(errors.values())

    try:
        environment.wait_for_progress(are_all_consistent, "no node has an orphan file")
    except TimeoutError:
        environment.report_violation("orphan_file", str(errors))
