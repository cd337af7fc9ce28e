"""Reads the counters from which `timeline` tells what a machine was doing. All are cumulative."""

import contextlib
import json
import os
import socket
import subprocess
import time
import urllib.request
from pathlib import Path

from prometheus_client.parser import text_string_to_metric_families

from tools.demo.bench_process import Record

METRICS_TIMEOUT_SECONDS = 2
METRIC_PREFIXES = tuple(
    f"tabletdb_{name}"
    for name in (
        "cpu_throttle_seconds_total",
        "disk_held_bytes",
        "disk_io_bytes_total",
        "disk_wait_seconds_total",
        "missed_writes",
    )
)


class MachineCounters:
    def __init__(self, host: str, data_directory: Path, pid: int) -> None:
        addresses = subprocess.check_output(
            ["ip", "-json", "address", "show", "to", socket.gethostbyname(host)]
        )
        interface = next(entry["ifname"] for entry in json.loads(addresses) if entry)
        device = data_directory.stat().st_dev
        self._link_directory = Path("/sys/class/net", interface, "statistics")
        self._disk_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        self._pid = pid

    def read_counters(self) -> Record:
        return {
            **_read_cpu_seconds(),
            **{
                name: int((self._link_directory / name).read_text())
                for name in ("rx_bytes", "tx_bytes", "tx_packets")
            },
            # The time in which the device had any request; field 10 in the kernel's block/stat.rst.
            "disk_busy_seconds": int(self._disk_path.read_text().split()[9]) / 1000,
            "shard_seconds": self._read_shard_seconds(),
        }

    def _read_shard_seconds(self) -> dict[str, float]:
        """The time for which each shard has run or waited for a CPU."""
        seconds = {}
        for task in Path(f"/proc/{self._pid}/task").iterdir():
            with contextlib.suppress(OSError):  # The thread has ended.
                if (name := (task / "comm").read_text().strip()).startswith("shard-"):
                    seconds[name] = round(
                        sum(map(int, (task / "schedstat").read_text().split()[:2])) / 1e9, 3
                    )
        return seconds


def _read_cpu_seconds() -> dict[str, float]:
    """The means of all CPUs."""
    with Path("/proc/stat").open() as file:
        user, nice, system, _, _, irq, softirq, steal = map(int, file.readline().split()[1:9])
    ticks_per_second = os.sysconf("SC_CLK_TCK") * os.sysconf("SC_NPROCESSORS_ONLN")
    return {
        "busy_seconds": round((user + nice + system + irq + softirq) / ticks_per_second, 3),
        "stolen_seconds": round(steal / ticks_per_second, 3),
    }


def scrape_metrics(host: str, admin_port: int) -> list[Record]:
    """Returns one record, or none if the node does not answer. A key is `NAME` or `NAME:LABEL_VALUE`."""
    try:
        url = f"http://{host}:{admin_port}/metrics"
        with urllib.request.urlopen(url, timeout=METRICS_TIMEOUT_SECONDS) as response:
            lines = [
                line for line in response.read().decode().splitlines() if line.startswith(METRIC_PREFIXES)
            ]
    except OSError:
        return []
    record = {"time": time.time()}
    for family in text_string_to_metric_families("\n".join(lines)):
        for sample in family.samples:
            labels = [value for label, value in sample.labels.items() if label != "node"]
            record[":".join([sample.name.removeprefix("tabletdb_"), *labels])] = sample.value
    return [record]
