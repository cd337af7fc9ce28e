"""Measures how fast this machine copies files durably, which bounds how fast tablets can move."""

import os
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FILE_BYTES = 4 * 2**20
STREAM_COUNT = 16
RUN_COUNT = 3


def measure_copy_bandwidth(parent_directory: Path, total_bytes: int) -> float:
    """Returns bytes per second in the fastest run. The source is cached, as the nodes' files are."""
    file_count = max(total_bytes // FILE_BYTES, STREAM_COUNT)
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
        source = Path(directory, "source")
        source.write_bytes(os.urandom(FILE_BYTES))
        destinations = [Path(directory, str(index)) for index in range(file_count)]
        fastest_seconds = min(_time_copies(source, destinations) for _ in range(RUN_COUNT))
    return file_count * FILE_BYTES / fastest_seconds


def _time_copies(source: Path, destinations: list[Path]) -> float:
    def copy_file(destination: Path) -> None:
        shutil.copyfile(source, destination)
        with destination.open("rb") as file:
            os.fdatasync(file.fileno())

    start_time = time.monotonic()
    with ThreadPoolExecutor(STREAM_COUNT) as executor:
        list(executor.map(copy_file, destinations))
    elapsed_seconds = time.monotonic() - start_time
    for destination in destinations:
        destination.unlink()
    return elapsed_seconds
