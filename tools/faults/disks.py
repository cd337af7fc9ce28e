"""One small file system for each node: ext4 on a loop device for root, and tmpfs for other users."""

import contextlib
import errno
import fcntl
import os
import shutil
import struct
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

from tools.faults.isolation import is_machine_root, run_privileged
from tools.faults.settings import MEBIBYTE
from tools.support.local_cluster import wait_until

# The journal, the inode tables, and space to observe a node that exceeds its capacity.
OVERHEAD_BYTES = 32 * MEBIBYTE
BLOCK_BYTES = 4096
# From fs/ext4/ext4.h.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def mount_tmpfs(directory: Path, size: int | str = "100%") -> None:
    directory.mkdir(parents=True, exist_ok=True)
    run_privileged("mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", directory)


def has_loop_devices() -> bool:
    return is_machine_root() and Path("/dev/loop-control").exists()


class Disk:
    """measure_used_bytes() may be called from any thread."""

    def __init__(self, mount_point: Path, capacity_bytes: int) -> None:
        self.data_directory = mount_point / "data"
        self.capacity_bytes = capacity_bytes
        self._mount_point = mount_point
        self._image = mount_point.with_suffix(".ext4")
        self._filler = mount_point / "filler"
        self._lock = threading.Lock()
        size = capacity_bytes + OVERHEAD_BYTES
        if has_loop_devices():
            mount_point.mkdir()
            options = f"-q -m 0 -b {BLOCK_BYTES} -J size=8 -N {size // 8192}".split()
            self._image.touch()
            os.truncate(self._image, size)
            run_privileged("mkfs.ext4", *options, self._image)
            self._mount_image()
        else:
            mount_tmpfs(mount_point, size)
        self.data_directory.mkdir()
        self._sync()
        self._initial_free_bytes = self._get_free_bytes()

    def _mount_image(self) -> None:
        run_privileged("mount", "-o", "loop", self._image, self._mount_point)

    def _get_free_bytes(self) -> int:
        status = os.statvfs(self._mount_point)
        return status.f_bfree * status.f_frsize

    def measure_used_bytes(self) -> int:
        """Returns 0 while a fault has filled or unmounted the file system, and after remove()."""
        if not self._lock.acquire(blocking=False):
            return 0
        try:
            return self._initial_free_bytes - self._get_free_bytes()
        finally:
            self._lock.release()

    @contextlib.contextmanager
    def fill_free_space(self) -> Iterator[None]:
        with self._lock:
            with self._filler.open("wb", buffering=0) as filler:
                try:
                    os.posix_fallocate(filler.fileno(), 0, max(1, self._get_free_bytes() - OVERHEAD_BYTES))
                    filler.seek(0, os.SEEK_END)
                    while True:
                        filler.write(bytes(MEBIBYTE))
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
            try:
                yield
            finally:
                self._filler.unlink()
                self._sync()

    def _sync(self) -> None:
        subprocess.run(["sync", "--file-system", self._mount_point], check=True)

    def drop_unsynced_writes(self) -> None:
        """Has the effect of a power loss; on tmpfs it has none. Requires that the node has been killed."""
        if has_loop_devices():
            with self._lock:
                descriptor = os.open(self._mount_point, os.O_RDONLY)
                fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
                os.close(descriptor)
                self._unmount()
                self._mount_image()

    def _unmount(self) -> None:
        """The kernel closes the files of a killed process's io_uring asynchronously."""

        def try_unmount() -> bool:
            with contextlib.suppress(subprocess.CalledProcessError):
                run_privileged("umount", "--quiet", self._mount_point)
            return not self._mount_point.is_mount()

        wait_until(try_unmount, f"{self._mount_point} is unmounted")

    def replace_contents(self, source_directory: Path | None) -> None:
        """Empties the data directory, then copies `source_directory` into it."""
        with self._lock:
            shutil.rmtree(self.data_directory)
            self.data_directory.mkdir()
            if source_directory is not None:
                copy_directory(source_directory, self.data_directory)
            self._sync()

    def remove(self) -> None:
        self._lock.acquire()
        self._unmount()
        self._image.unlink(missing_ok=True)


def copy_directory(source: Path, destination: Path) -> None:
    """Keeps hard links. Skips a file that is deleted meanwhile."""
    subprocess.run(["cp", "--archive", "--sparse=never", "--no-target-directory", source, destination])
