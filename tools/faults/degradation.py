"""The faults that leave one node running, but slow. No request to another node may fail."""

import contextlib
import os
import threading
import time
import uuid
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.support.local_cluster import pause_processes

PAUSED_SECONDS = 0.042
RUNNING_SECONDS = 0.008
SLOW_DISK_OPERATIONS_PER_SECOND = 20
CPU_PERIOD_MICROSECONDS = 25_000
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


def _find_cgroup(controller: str) -> Path | None:
    """Returns this process's control group in that version 1 hierarchy, if it may create children."""
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        directory = CGROUP_ROOT / controllers / path.lstrip("/")
        if controller in controllers.split(",") and os.access(directory, os.W_OK):
            return directory
    return None


def can_throttle_disks() -> bool:
    return _find_cgroup("blkio") is not None


def _get_disk_number(directory: Path) -> str:
    """Returns MAJOR:MINOR of the whole disk, because a partition cannot be throttled."""
    number = directory.stat().st_dev
    device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve()
    return ((device.parent if (device / "partition").exists() else device) / "dev").read_text().strip()


@contextlib.contextmanager
def _limit_process(pid: int, controller: str, limits: Mapping[str, object]) -> Iterator[None]:
    """Keeps the process in a control group of its own. `limits` has the contents of the group's files."""
    parent = _find_cgroup(controller)
    if parent is None:
        raise RuntimeError(
            f"this fault needs write access to the {controller} control groups in {CGROUP_ROOT}"
        )
    group = parent / f"tabletdb-slow-{uuid.uuid4()}"
    group.mkdir()
    try:
        for name, limit in limits.items():
            (group / name).write_text(str(limit))
        with contextlib.suppress(ProcessLookupError):
            (group / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            (parent / "cgroup.procs").write_text(str(pid))
        group.rmdir()


def throttle_disk(pid: int, directory: Path) -> contextlib.AbstractContextManager[None]:
    """Limits the reads and writes of that process alone to the disk of `directory`."""
    limit = f"{_get_disk_number(directory)} {SLOW_DISK_OPERATIONS_PER_SECOND}"
    names = [f"blkio.throttle.{direction}_iops_device" for direction in ("read", "write")]
    return _limit_process(pid, "blkio", dict.fromkeys(names, limit))


def throttle_cpu(pid: int, cpu_count: float) -> contextlib.AbstractContextManager[None]:
    """Limits the CPU time of all threads of that process to `cpu_count` seconds in each second."""
    quota = round(cpu_count * CPU_PERIOD_MICROSECONDS)
    return _limit_process(
        pid, "cpu", {"cpu.cfs_period_us": CPU_PERIOD_MICROSECONDS, "cpu.cfs_quota_us": quota}
    )
