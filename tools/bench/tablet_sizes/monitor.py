"""Samples the metrics of the nodes during one operation."""

import contextlib
import re
from collections import Counter
from http.client import HTTPConnection, HTTPException

from tools.demo.processes import PeriodicThread
from tools.demo.settings import MEBIBYTE

SAMPLE_INTERVAL_SECONDS = 1
SCRAPE_TIMEOUT_SECONDS = 5
SAMPLE_PATTERN = re.compile(r'^tabletdb_(\w+)\{node="[^"]*",?(.*)\} (\S+)$', re.MULTILINE)
STALL_BUCKET_PATTERN = re.compile(r'event_loop_stall_seconds_bucket clock="(.*)",le="(.*)"')


def scrape_metrics(host: str, admin_port: int) -> dict[str, float]:
    """The keys are "NAME" or "NAME LABELS", without the label `node`. Empty if the node does not answer."""
    with contextlib.closing(HTTPConnection(host, admin_port, timeout=SCRAPE_TIMEOUT_SECONDS)) as connection:
        try:
            connection.request("GET", "/metrics")
            text = connection.getresponse().read().decode()
        except (OSError, HTTPException):
            return {}
    return {f"{name} {labels}".strip(): float(value) for name, labels, value in SAMPLE_PATTERN.findall(text)}


class MetricsMonitor:
    """Sums the counters' increases over all nodes, also across restarts, and keeps the gauges' peaks."""

    def __init__(self, hosts: list[str], admin_port: int) -> None:
        self.increases: Counter[str] = Counter()
        self._peaks: dict[str, float] = {}
        self._admin_port = admin_port
        self._samples = {host: scrape_metrics(host, admin_port) for host in hosts}
        self._sampler = PeriodicThread(self._sample_nodes, SAMPLE_INTERVAL_SECONDS)

    def stop(self) -> dict[str, float]:
        """Returns the CPU time of all nodes, and the other figures of the worst one."""
        self._sampler.stop()
        self._sample_nodes()
        return {
            "cpu_seconds": self.increases["process_cpu_seconds_total"],
            "resident_mib": self._peaks["process_resident_bytes"] / MEBIBYTE,
            "descriptors": self._peaks["process_descriptors"],
            **self._summarize_stalls("wall"),
            **self._summarize_stalls("cpu"),
        }

    def _sample_nodes(self) -> None:
        for host, previous in self._samples.items():
            if sample := scrape_metrics(host, self._admin_port):
                is_same_process = previous.get("start_time_seconds") == sample["start_time_seconds"]
                self.increases.update(sample)
                self.increases.subtract(previous if is_same_process else {})
                self._peaks |= {name: max(value, self._peaks.get(name, 0)) for name, value in sample.items()}
                self._samples[host] = sample

    def _summarize_stalls(self, clock: str) -> dict[str, float]:
        """The longest stall is given as the upper bound of the highest bucket with a stall."""
        total_count = self.increases[f'event_loop_stall_seconds_count clock="{clock}"']
        longer_counts = {
            1000 * float(match[2]): total_count - count
            for name, count in self.increases.items()
            if (match := STALL_BUCKET_PATTERN.fullmatch(name)) and match[1] == clock
        }
        return {
            f"{clock}_stall_ms": min(
                bound for bound, count in longer_counts.items() if count == 0 and bound >= 2
            ),
            f"{clock}_stalls_over_12_ms": max(count for bound, count in longer_counts.items() if bound >= 12),
        }
