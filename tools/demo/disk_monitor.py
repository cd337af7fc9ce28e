"""Measures the nodes' disk use from outside, through the file system and /proc."""

import bisect
import contextlib
import glob
import math
import os
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from tools.support.local_cluster import Node, is_process_running

STAT_BLOCK_BYTES = 512
DELETED_SUFFIX = " (deleted)"


@dataclass(frozen=True)
class DiskSample:
    time: float  # Unix time at the end of the measurement.
    used_bytes: dict[str, int]  # By node name.


@dataclass
class DiskHistory:
    samples: list[DiskSample] = field(default_factory=list)
    # For each node name and path below its data directory: the times of the samples in which the file
    # appeared and disappeared, alternately.
    file_changes: dict[tuple[str, str], list[float]] = field(default_factory=lambda: defaultdict(list))
    _present_files: set[tuple[str, str]] = field(default_factory=set)

    def add_sample(self, sample: DiskSample, files: set[tuple[str, str]]) -> None:
        for file in files ^ self._present_files:
            self.file_changes[file].append(sample.time)
        self._present_files = files
        self.samples.append(sample)

    def find_removal_time(self, node: str, path: str, start_time: float) -> float:
        """Returns the time of the first sample after `start_time` that lacks the file, or infinity."""
        index = bisect.bisect_right(self.samples, start_time, key=lambda sample: sample.time)
        changes = [*self.file_changes.get((node, path), []), math.inf]
        # The first of these scans can have begun before the file was created.
        for sample in self.samples[index : index + 2]:
            change_count = bisect.bisect_right(changes, sample.time)
            if change_count % 2 == 1:
                return changes[change_count]
        return self.samples[index].time if index < len(self.samples) else math.inf

    def measure_nodes(self, nodes: Iterable[Node]) -> None:
        used_bytes = {}
        files: set[tuple[str, str]] = set()
        for node in nodes:
            used_bytes[node.name], paths = measure_directory(node.data_directory, node.pid)
            files.update((node.name, path) for path in paths)
        self.add_sample(DiskSample(time.time(), used_bytes), files)


def get_sstable_path(shard: int, file_id: str) -> str:
    return f"shard-{shard}/data/{file_id}.sst"


def measure_directory(directory: Path, pid: int) -> tuple[int, list[str]]:
    """Returns the allocated bytes and the relative paths of everything below `directory`.

    This includes unlinked files that the process `pid` still has open. Hard links count once.
    """
    prefix = f"{directory.resolve()}/"
    blocks_by_inode = {}
    paths = []
    # In this order, a file that is unlinked meanwhile and stays open is found by at least one of the scans.
    for path, status in (*_scan_directory(prefix), *_scan_unlinked_files(pid, prefix)):
        blocks_by_inode[status.st_ino] = status.st_blocks
        paths.append(path[len(prefix) :])
    return sum(blocks_by_inode.values()) * STAT_BLOCK_BYTES, paths


def list_sstables(directory: Path, pid: int) -> set[str]:
    """Returns the SSTables among the paths of measure_directory(), without a stat of each."""
    prefix = f"{directory.resolve()}/"
    paths = {
        f"{subdirectory}/{name}"
        for subdirectory in glob.glob("shard-*/data", root_dir=directory)
        for name in os.listdir(prefix + subdirectory)
    }
    return paths | {path[len(prefix) :] for path, _ in _scan_unlinked_files(pid, prefix)}


def _scan_directory(directory: str) -> Iterator[tuple[str, os.stat_result]]:
    with contextlib.suppress(FileNotFoundError), os.scandir(directory) as entries:
        for entry in entries:
            try:
                yield entry.path, entry.stat(follow_symlinks=False)
            except FileNotFoundError:
                continue
            if entry.is_dir(follow_symlinks=False):
                yield from _scan_directory(entry.path)


def _scan_unlinked_files(pid: int, prefix: str) -> Iterator[tuple[str, os.stat_result]]:
    try:
        descriptors = [entry.path for entry in os.scandir(f"/proc/{pid}/fd")]
    except (FileNotFoundError, ProcessLookupError, PermissionError):
        if is_process_running(pid):
            raise
        return
    for descriptor in descriptors:
        try:
            target = os.readlink(descriptor)
            if target.startswith(prefix) and target.endswith(DELETED_SUFFIX):
                yield target.removesuffix(DELETED_SUFFIX), os.stat(descriptor)
        except (FileNotFoundError, ProcessLookupError):
            continue
