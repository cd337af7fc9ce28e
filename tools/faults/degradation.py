"""The faults that leave one node running, but slow. No request to another node may fail."""

import contextlib
import os
import threading
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.support.local_cluster import pause_processes

PAUSED_SECONDS = 0.042
RUNNING_SECONDS = 0.008
SLOW_DISK_OPERATIONS_PER_SECOND = 20
CGROUP_ROOT = Path("/sys/fs/cgroup")


@contextlib.contextmanager
def starve_process(pid: int) -> Iterator[None]:
    """Lets the process run for a sixth of the time, in pauses too short for failure detection."""
    is_stopping = threading.Event()

    def pause_repeatedly() -> None:
        with contextlib.suppress(ProcessLookupError):  # A decommissioned node exits by itself.
            while not is_stopping.wait(RUNNING_SECONDS):
                with pause_processes([pid]):
                    time.sleep(PAUSED_SECONDS)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(pause_repeatedly)
        try:
            yield
        finally:
            is_stopping.set()
            future.result()


def _find_io_cgroup() -> Path | None:
    """Returns this process's control group in the version 1 blkio hierarchy, if it may create children."""
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        directory = CGROUP_ROOT / controllers / path.lstrip("/")
        if controllers == "blkio" and os.access(directory, os.W_OK):
            return directory
    return None


def can_throttle_disks() -> bool:
    return _find_io_cgroup() is not None


def _get_disk_number(directory: Path) -> str:
    """Returns MAJOR:MINOR of the whole disk, because a partition cannot be throttled."""
    number = directory.stat().st_dev
    device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve()
    return ((device.parent if (device / "partition").exists() else device) / "dev").read_text().strip()


@contextlib.contextmanager
def throttle_disk(pid: int, directory: Path) -> Iterator[None]:
    """Limits the reads and writes of that process alone to the disk of `directory`."""
    parent = _find_io_cgroup()
    if parent is None:
        raise RuntimeError(f"a slow disk needs write access to the blkio control groups in {CGROUP_ROOT}")
    group = parent / f"tabletdb-slow-disk-{uuid.uuid4()}"
    group.mkdir()
    try:
        for direction in ("read", "write"):
            limit = f"{_get_disk_number(directory)} {SLOW_DISK_OPERATIONS_PER_SECOND}"
            (group / f"blkio.throttle.{direction}_iops_device").write_text(limit)
        with contextlib.suppress(ProcessLookupError):
            (group / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            (parent / "cgroup.procs").write_text(str(pid))
        group.rmdir()
