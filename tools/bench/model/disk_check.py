"""Measures a private disk without a node, to show how far it differs from its profile."""

import itertools
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.bench.model.cluster import Hardware
from tools.bench.model.probes import probe_disk
from tools.bench.model.settings import Variant
from tools.bench.trial import Figures

PHASE_SECONDS = 2
PROBE_INTERVAL_SECONDS = 0.002
BULK_BYTES = 128 * 1024
BLOCK_BYTES = 4096
BULK_WRITER_COUNT = 16


def write_repeatedly(path: Path, size: int, interval_seconds: float) -> float:
    """Returns the writes for each second."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    block = mmap.mmap(-1, size)
    start_time = time.monotonic()
    count = 0
    while (seconds := time.monotonic() - start_time) < PHASE_SECONDS:
        time.sleep(max(0, count * interval_seconds - seconds))
        os.pwrite(descriptor, block, 0)
        count += 1
    os.close(descriptor)
    return count / seconds


def measure_phase(
    directory: Path, name: str, writer_count: int, size: int, interval_seconds: float
) -> Figures:
    """The latency of a durable write of one block, beside `writer_count` other writers."""
    delays = []
    with ThreadPoolExecutor(BULK_WRITER_COUNT) as pool:
        futures = [
            pool.submit(write_repeatedly, directory / f"bulk{index}", size, interval_seconds)
            for index in range(writer_count)
        ]
        end_time = time.monotonic() + PHASE_SECONDS
        for delay in itertools.takewhile(
            lambda _: time.monotonic() < end_time, probe_disk(directory / "log")
        ):
            delays.append(1000 * delay)
            time.sleep(PROBE_INTERVAL_SECONDS)
    delays.sort()
    rate = sum(future.result() for future in futures)
    return {
        f"{name}_p50_ms": delays[len(delays) // 2],
        f"{name}_p99_ms": delays[len(delays) * 99 // 100],
        f"{name}_iops": rate + len(delays) / PHASE_SECONDS,
        f"{name}_mb_s": rate * size / 1e6,
    }


def measure_disk(_variant: Variant, hardware: Hardware, _directory: Path) -> Figures:
    directory = hardware.disks[0].mount_point
    interval_seconds = BULK_BYTES / hardware.get_node_disk_profile().bytes_per_second
    os.sched_setaffinity(0, hardware.cpus[: max(1, len(hardware.cpus) // 2)])
    return (
        measure_phase(directory, "idle", 0, BULK_BYTES, 0)
        | measure_phase(directory, "paced", 1, BULK_BYTES, interval_seconds / 0.7)
        | measure_phase(directory, "bulk", BULK_WRITER_COUNT, BULK_BYTES, 0)
        | measure_phase(directory, "blocks", BULK_WRITER_COUNT, BLOCK_BYTES, 0)
    )
