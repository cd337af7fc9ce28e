"""Runs one server, and samples its file system and its process from outside."""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

from tools.demo.bench_process import Record
from tools.demo.disk_monitor import list_sstables
from tools.demo.machines.counters import MachineCounters, scrape_metrics
from tools.demo.machines.records import append_records
from tools.demo.processes import PeriodicThread
from tools.support.local_cluster import BINARY, CommandError

SAMPLE_INTERVAL_SECONDS = 0.5
METRICS_INTERVAL_SECONDS = 1


def run_node(
    host: str,
    admin_port: int,
    data_directory: Path,
    capacity_bytes: int | None,
    server_arguments: list[str],
    output_directory: Path,
) -> None:
    """Runs until a signal arrives or the server exits. A restart appends to the same files."""
    samples_path = output_directory / f"node-{host}.jsonl"
    data_directory.mkdir(parents=True, exist_ok=True)
    command = [str(BINARY), "server", "--insecure", f"--host={host}", f"--data-directory={data_directory}"]
    if capacity_bytes is not None:
        _allocate_ballast(data_directory, capacity_bytes)
        command.append(f"--disk-capacity={capacity_bytes}")
    with (
        (output_directory / f"node-{host}.log").open("a") as log,
        subprocess.Popen(command + server_arguments, stdout=log, stderr=log) as server,
    ):
        metrics_path = output_directory / f"metrics-{host}.jsonl"
        scraper = PeriodicThread(
            lambda: append_records(metrics_path, *scrape_metrics(host, admin_port)), METRICS_INTERVAL_SECONDS
        )
        try:
            counters = MachineCounters(host, data_directory, server.pid)
            previous_files: set[str] | None = None
            while server.poll() is None:
                files = list_sstables(data_directory, server.pid)
                changes = (
                    {"files": list(files)}
                    if previous_files is None
                    else {"changed_files": list(files ^ previous_files)}
                )
                resources = _measure_resources(data_directory, capacity_bytes, server.pid)
                append_records(samples_path, changes | resources | counters.read_counters())
                previous_files = files
                with contextlib.suppress(subprocess.TimeoutExpired):
                    server.wait(SAMPLE_INTERVAL_SECONDS)
        finally:
            server.terminate()
            scraper.stop()
    message = f"{host} has exited with {server.returncode}"
    append_records(samples_path, {"abort": message})
    raise CommandError(message)


def _allocate_ballast(data_directory: Path, capacity_bytes: int) -> None:
    """Leaves `capacity_bytes` free on the file system, unless an earlier start has done so."""
    path = data_directory.with_name(f"{data_directory.name}.ballast")
    if path.exists():
        return
    free_bytes = shutil.disk_usage(data_directory).free
    if free_bytes <= capacity_bytes:
        raise CommandError(f"--capacity-bytes is {capacity_bytes}, but only {free_bytes} bytes are free")
    with path.open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, free_bytes - capacity_bytes)
        os.fsync(file)


def _measure_resources(data_directory: Path, capacity_bytes: int | None, pid: int) -> Record:
    usage = shutil.disk_usage(data_directory)
    # The first of these is field 3 in proc_pid_stat(5).
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return {
        "time": time.time(),
        "capacity_bytes": capacity_bytes or usage.total,
        "used_bytes": capacity_bytes - usage.free if capacity_bytes else usage.used,
        "cpu_seconds": (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
        "resident_bytes": int(fields[21]) * os.sysconf("SC_PAGE_SIZE"),
    }
