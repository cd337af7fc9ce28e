"""A private disk for each node: ext4 on a loop device over benchmarks/model_disk."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from tools.faults.isolation import run_privileged
from tools.support.local_cluster import BINARY

DEVICE_PROGRAM = BINARY.with_name("model_disk")
# For the inode tables and the journal, and to observe a node that exceeds its capacity.
OVERHEAD_FRACTION = 0.04
OVERHEAD_BYTES = 96 * 2**20
MAX_MEMORY_FRACTION = 0.75
FORMAT_OPTIONS = "-q -m 0 -b 4096 -i 16384 -J size=32 -E nodiscard,assume_storage_prezeroed=1"


@dataclass(frozen=True)
class DiskProfile:
    """Reads and writes share both rates."""

    bytes_per_second: float
    operations_per_second: float
    latency_seconds: float

    def scale_rates(self, factor: float) -> Self:
        return type(self)(
            factor * self.bytes_per_second, factor * self.operations_per_second, self.latency_seconds
        )


UNLIMITED = DiskProfile(1e15, 1e15, 0)
# For each core. The latency of an NVMe drive is that of the loop device and FUSE.
DISK_PROFILES = {
    "nvme": DiskProfile(250e6, 32_000, 0),
    "cloud": DiskProfile(125e6, 3000, 0.0005),
    "nvme-array": DiskProfile(800e6, 100_000, 0),
}


class ModelDisk:
    """Has no limits at first. It lasts as long as the namespaces of run_isolated()."""

    def __init__(self, mount_point: Path, size: int) -> None:
        self.mount_point = mount_point
        self._image = mount_point.with_suffix(".image")
        self._image.touch()
        self.process = subprocess.Popen(
            [DEVICE_PROGRAM, self._image, str(size)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
        )
        self._initial_free_bytes = 0

    def wait_for_reply(self) -> None:
        assert self.process.stdout is not None
        if not self.process.stdout.readline():
            raise RuntimeError(f"{DEVICE_PROGRAM} exited with {self.process.wait()}")

    def mount_file_system(self) -> None:
        device = run_privileged("losetup", "--find", "--show", "--direct-io=on", self._image).strip()
        try:
            run_privileged("mkfs.ext4", *FORMAT_OPTIONS.split(), device)
            self.mount_point.mkdir()
            run_privileged("mount", "-o", "noatime", device, self.mount_point)
        finally:
            run_privileged("losetup", "--detach", device)  # The kernel defers this until the unmount.
        self._initial_free_bytes = self._get_free_bytes()

    def set_limits(self, profile: DiskProfile) -> None:
        assert self.process.stdin is not None
        line = f"{profile.bytes_per_second} {profile.operations_per_second} {profile.latency_seconds}\n"
        self.process.stdin.write(line.encode())
        self.wait_for_reply()

    def measure_used_bytes(self) -> int:
        return self._initial_free_bytes - self._get_free_bytes()

    def _get_free_bytes(self) -> int:
        status = os.statvfs(self.mount_point)
        return status.f_bfree * status.f_frsize


def read_available_memory_bytes() -> int:
    fields = dict(line.split(":") for line in Path("/proc/meminfo").read_text().splitlines())
    return 1024 * int(fields["MemAvailable"].split()[0])


def create_disks(directory: Path, count: int, capacity_bytes: int, cpus: list[int]) -> list[ModelDisk]:
    """The devices run on `cpus`, ahead of every ordinary process. May be called only once."""
    size = (round(capacity_bytes * (1 + OVERHEAD_FRACTION)) + OVERHEAD_BYTES) // 2**20 * 2**20
    if count * size > MAX_MEMORY_FRACTION * (available_bytes := read_available_memory_bytes()):
        raise MemoryError(
            f"{count} disks of {size >> 20} MiB do not fit in {MAX_MEMORY_FRACTION:.0%} of the available"
            f" {available_bytes >> 20} MiB of memory; lower --shard-mib or --nodes"
        )
    disks = [ModelDisk(directory / f"disk{index}", size) for index in range(count)]
    # Each device copies the mounts when it starts, so all must have started before the first ext4 is mounted.
    for disk in disks:
        disk.wait_for_reply()
    with ThreadPoolExecutor(count) as pool:
        list(pool.map(ModelDisk.mount_file_system, disks))
    for disk in disks:
        os.sched_setaffinity(disk.process.pid, cpus)
        os.sched_setscheduler(disk.process.pid, os.SCHED_FIFO, os.sched_param(1))
    return disks
