"""The faults that destroy data of one node.

Other faults go on while the cluster rebuilds that data, but a second fault of this kind would exceed what
three replicas tolerate. Each function returns a predicate that is true once the data is rebuilt.
"""

import contextlib
import os
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tools.faults.disks import Disk, copy_directory
from tools.faults.environment import Environment
from tools.faults.injection import Injector
from tools.support.local_cluster import pause_processes, wait_until

CORRUPT_FILE_COUNT = 6
IsRebuilt = Callable[[], bool]


def _list_replicas(listing: Any) -> list[dict[str, Any]]:
    return [replica for tablet in listing["tablets"] for replica in tablet["replicas"]]


def _are_all_replicas_voters(
    environment: Environment, lost_node: str = "", lost: frozenset[str] = frozenset()
) -> bool:
    """Also requires that `lost_node` has no replica with one of the incarnations in `lost`."""
    listing = environment.try_command("tablet", "list")
    return listing is not None and all(
        replica["role"] == "voter" and not (replica["node"] == lost_node and replica["incarnation"] in lost)
        for replica in _list_replicas(listing)
    )


def _change_stopped_disk(injector: Injector, change_disk: Callable[[Disk], None]) -> IsRebuilt:
    environment, name = injector.environment, injector.target_node.name
    with injector.kill_and_restart([injector.target_node]):
        # Otherwise that file would reveal every loss, and the evidence of etcd and the peers go untested.
        injector.target_node.delete_machine_memory()
        change_disk(environment.disks[name])
        injector.hold_fault()
        replicas = _list_replicas(environment.retry_command("tablet", "list"))
    lost = frozenset(replica["incarnation"] for replica in replicas)
    return lambda: _are_all_replicas_voters(environment, name, lost)


def roll_back_disk(injector: Injector) -> IsRebuilt:
    """Restores an image that was taken while the node ran."""
    image = injector.environment.scratch_directory / "image"
    with pause_processes([injector.target_node.pid]):
        copy_directory(injector.target_node.data_directory.resolve(), image)
    injector.hold_fault()
    is_rebuilt = _change_stopped_disk(injector, lambda disk: disk.replace_contents(image))
    shutil.rmtree(image)
    return is_rebuilt


def _list_used_log_files(data_directory: Path) -> list[Path]:
    paths = [*data_directory.glob("shard-*/log/*"), *data_directory.glob("shard-*/manifest-*")]
    return [path for path in sorted(paths) if any(path.read_bytes()[512:4096])]


def damage_log(injector: Injector) -> IsRebuilt:
    """Removes or truncates a used log segment or manifest slot, or zeroes its first sector."""

    def damage_file(disk: Disk) -> None:
        path = injector.random.choice(_list_used_log_files(disk.data_directory))
        kind = injector.random.choice(["removed", "truncated", "zeroed the header of"])
        if kind == "removed":
            path.unlink()
        else:
            path.write_bytes(b"" if kind == "truncated" else bytes(512) + path.read_bytes()[512:])
        injector.environment.print_event(f"{kind} {path}")

    node = injector.target_node  # It can have joined an instant ago.
    wait_until(lambda: _list_used_log_files(node.data_directory), f"{node.name} has used a log file")
    return _change_stopped_disk(injector, damage_file)


def corrupt_files(injector: Injector) -> IsRebuilt:
    """Inverts one byte in each of some new and some random SSTables. A major compaction reads them all."""
    environment, directory = injector.environment, injector.target_node.data_directory
    modification_times = {}
    for path in directory.rglob("*.sst"):
        with contextlib.suppress(FileNotFoundError):
            modification_times[path] = path.stat().st_mtime
    paths = sorted(modification_times, key=modification_times.__getitem__)
    count = min(CORRUPT_FILE_COUNT // 2, len(paths))
    names = set()
    for path in {*paths[-count:], *injector.random.sample(paths, count)}:
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            offset = int(injector.random.random() * path.stat().st_size)
            os.pwrite(
                file.fileno(), bytes(byte ^ 0xFF for byte in os.pread(file.fileno(), 1, offset)), offset
            )
            os.fsync(file.fileno())
            names.add(path.name)
            environment.print_event(f"inverted byte {offset} of {path.name}")
    injector.hold_fault()
    for command in (["flush"], ["compact", "--detach"]):
        environment.retry_command(*command)

    def is_rebuilt() -> bool:
        has_corrupt_file = any(path.name in names for path in directory.glob("shard-*/data/*.sst"))
        return not has_corrupt_file and _are_all_replicas_voters(environment)

    return is_rebuilt


DAMAGE_FAULTS: dict[str, Callable[[Injector], IsRebuilt]] = {
    "empty_disk": lambda injector: _change_stopped_disk(injector, lambda disk: disk.replace_contents(None)),
    "roll_back_disk": roll_back_disk,
    "damage_log": damage_log,
    "corrupt_files": corrupt_files,
}
