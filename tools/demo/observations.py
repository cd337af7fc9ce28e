"""What the scenario records. All times are Unix times."""

import re
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path, PurePath

from tools.demo import settings
from tools.demo.bench_process import Record
from tools.demo.disk_monitor import DiskHistory

UPLOAD_LINE = re.compile(r"time=(\S+) .*source=shard-(\d+) .*uploaded file (\w+) state=(\w+) bytes=(\d+)")
HANDOVER_LINE = re.compile(r"time=(\S+) .*source=shard-(\d+) .*handed over file (\w+)")


@dataclass(frozen=True)
class Upload:
    node: str
    file_id: str
    state: str  # As the node logged it: cleaned_up, compacted, urgent, moving or live.
    size_bytes: int
    end_time: float  # As the object store recorded it.
    shard: int = 0


@dataclass
class Observations:
    capacity_bytes: int  # Of each node.
    upload_rate: int  # The limit for each node, in bytes per second.
    initial_node_count: int = settings.INITIAL_NODE_COUNT
    final_node_count: int = settings.INITIAL_NODE_COUNT + settings.ADDED_NODE_COUNT
    copy_bandwidth: float = 0
    fill_percent: float = 0
    background_work_time: float = 0  # Just before the backup is started.
    scale_out_time: float = 0  # Just before the new nodes are started.
    settled_time: float = 0
    disk: DiskHistory = field(default_factory=DiskHistory)
    live_bytes: list[tuple[float, int]] = field(default_factory=list)  # Of the whole cluster, with the time.
    split_count: int = 0
    moves: list[Record] = field(default_factory=list)  # Those that began after scale_out_time.
    uploads: list[Upload] = field(default_factory=list)
    handover_times: dict[tuple[str, int, str], float] = field(default_factory=dict)
    aborts: list[str] = field(default_factory=list)
    faulted_nodes: list[str] = field(default_factory=list)
    # Output of `tabletdb bench`.
    windows: list[Record] = field(default_factory=list)
    load: Record = field(default_factory=dict)
    verification: Record = field(default_factory=dict)
    restore_verification: Record = field(default_factory=dict)


def list_uploads(log_files: dict[str, Path], object_times: dict[str, float]) -> list[Upload]:
    """Joins the nodes' logs with the store's objects, which map each key to the end of its upload."""
    end_times = {PurePath(key).stem: end_time for key, end_time in object_times.items()}
    uploads = []
    for node_name, log_file in log_files.items():
        for log_time, shard, file_id, state, size in UPLOAD_LINE.findall(
            log_file.read_text(errors="replace")
        ):
            # A node logs an upload after its end. The store keeps only the time of an object's last upload.
            end_time = min(end_times[file_id], datetime.fromisoformat(log_time).timestamp())
            uploads.append(Upload(node_name, file_id, state, int(size), end_time, int(shard)))
    return uploads


def find_handover_times(log_files: dict[str, Path]) -> dict[tuple[str, int, str], float]:
    """Maps a node, a shard and a file id to the time at which that shard last handed the file's pin over."""
    return {
        (node_name, int(shard), file_id): datetime.fromisoformat(log_time).timestamp()
        for node_name, log_file in log_files.items()
        for log_time, shard, file_id in HANDOVER_LINE.findall(log_file.read_text(errors="replace"))
    }
