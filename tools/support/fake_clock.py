"""Gives one node of a local cluster a wall clock of its own, through libfaketime."""

import os
from pathlib import Path

from tools.support.local_cluster import LocalCluster


def find_faketime_library() -> Path:
    if path := os.environ.get("FAKETIME_LIBRARY"):
        return Path(path)
    for library in Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"):
        return library
    raise FileNotFoundError("libfaketimeMT.so.1 is missing: install libfaketime, or set FAKETIME_LIBRARY")


class FakeClock:
    def __init__(self, cluster: LocalCluster, node_name: str) -> None:
        self._cluster = cluster
        self._node_name = node_name
        self._offset_file = cluster.directory / f"{node_name}.clock"

    def restart_node(self, offset_seconds: float = 0) -> None:
        """Kills the node and starts it with this clock, which it keeps until it exits."""
        self._cluster.kill_nodes(self._node_name)
        self.set_offset(offset_seconds)
        environment = self._cluster.environment | {
            "LD_PRELOAD": str(find_faketime_library()),
            "FAKETIME_TIMESTAMP_FILE": str(self._offset_file),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
            "ASAN_OPTIONS": self._cluster.environment.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
        }
        LocalCluster(self._cluster.directory, environment, self._cluster.binary).restart_nodes(
            self._node_name
        )

    def set_offset(self, offset_seconds: float) -> None:
        """The node sees the offset within 2 s."""
        new_file = self._offset_file.with_suffix(".new")
        new_file.write_text(f"{offset_seconds:+f}\n")
        new_file.replace(self._offset_file)
