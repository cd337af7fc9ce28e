"""The used bytes of a node cover every block that its file system has allocated."""

import os

import pytest

from tests.integration.checked_table import CheckedTable
from tests.integration.conftest import rerun_isolated, run_checked_cluster
from tools.demo.disk_monitor import measure_directory
from tools.demo.settings import MEBIBYTE
from tools.faults.disks import BLOCK_BYTES, Disk, mount_tmpfs
from tools.support.local_cluster import wait_until

CAPACITY_BYTES = 32 * MEBIBYTE


def fragment_free_space(directory):
    """Leaves no run of more than three free blocks, so that a larger file needs an extent tree."""
    directory.mkdir()
    with pytest.raises(OSError, match="No space left"):
        for file_count in range(2**20):
            with (directory / str(file_count)).open("wb") as file:
                os.posix_fallocate(file.fileno(), 0, 3 * BLOCK_BYTES)
    for index in range(0, file_count, 2):
        (directory / str(index)).unlink()


def test_directories_and_extent_trees_count_as_used(request, tmp_path, connect):
    if rerun_isolated(request, tmp_path):
        return
    mount_tmpfs(tmp_path / "disks")
    disk = Disk(tmp_path / "disks" / "node1", 2 * CAPACITY_BYTES)
    fragment_free_space(disk.data_directory.with_name("fillers"))
    (tmp_path / "cluster").mkdir()
    (tmp_path / "cluster" / "node1").symlink_to(disk.data_directory)
    with run_checked_cluster(tmp_path / "cluster", disk_capacity=CAPACITY_BYTES) as cluster:
        assert CheckedTable(connect(cluster), "rows", 32).append_rows(2000) == []

        def is_every_block_counted():
            cluster.run("flush")  # A write can reach its third replica late, and then reserves space.
            (space,) = (node for node in cluster.run("space")["nodes"] if node["name"] == "node1")
            allocated_bytes, _ = measure_directory(disk.data_directory, cluster.get_nodes()[0].pid)
            return 0 <= space["used_bytes"] - allocated_bytes <= 4 * BLOCK_BYTES

        wait_until(is_every_block_counted, "used_bytes matches the allocated bytes")
