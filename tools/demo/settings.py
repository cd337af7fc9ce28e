"""The size of the scenario."""

import os
from dataclasses import dataclass

MEBIBYTE = 2**20
INITIAL_NODE_COUNT = 6
ADDED_NODE_COUNT = 2
SHARD_COUNT = 2
REPLICATION_FACTOR = 3
KEYSPACE = "fleet"
# Together 96 replicas for each shard.
PAYLOAD_TABLET_COUNT = 256
POSITION_TABLET_COUNT = 128
PAYLOAD_BYTES = 2048
MIN_FILL_PERCENT = 88
MAX_FILL_PERCENT = 90


@dataclass(frozen=True)
class Scale:
    disk_capacity_bytes: int
    requests_per_second: int
    client_thread_count: int

    def get_upload_rate(self) -> int:
        """In bytes per second for each node."""
        return self.disk_capacity_bytes // 32

    def get_compaction_rate(self) -> int:
        """In bytes per second for each node."""
        return self.disk_capacity_bytes // 256


SCALES = {
    "small": Scale(disk_capacity_bytes=128 * MEBIBYTE, requests_per_second=2000, client_thread_count=1),
    "full": Scale(disk_capacity_bytes=512 * MEBIBYTE, requests_per_second=20_000, client_thread_count=2),
}


def choose_scale_name() -> str:
    return "full" if len(os.sched_getaffinity(0)) >= 16 else "small"
