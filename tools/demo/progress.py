"""Live progress: bars that are redrawn on a terminal, and periodic lines otherwise. Thread-safe."""

import shutil
import threading
import time
from typing import TextIO

from tools.demo.bench_process import Record, count_failed_requests

BAR_WIDTH = 25
LINE_INTERVAL_SECONDS = 2


class Progress:
    def __init__(self, output: TextIO) -> None:
        self._output = output
        self._start_time = time.monotonic()
        self._last_line_time = 0.0
        self._panel_line_count = 0
        self._lock = threading.Lock()

    def print_step(self, text: str) -> None:
        self._replace_panel([f"{self._format_time()} {text}"], is_permanent=True)

    def show_cluster(self, status: Record, used_percent: dict[str, float], window: Record | None) -> None:
        summary = f"{status['moving_tablet_count']} moving, {status['splitting_tablet_count']} splitting"
        if window is not None:
            summary += f"; {_format_window(window)}"
        if self._output.isatty():
            lines = [_format_node(node, used_percent.get(node["name"], 0)) for node in status["nodes"]]
            lines.append(f"{self._format_time()} {status['tablet_count']} tablets, {summary}")
            column_count = shutil.get_terminal_size().columns
            self._replace_panel([line[: column_count - 1] for line in lines], is_permanent=False)
        elif time.monotonic() - self._last_line_time >= LINE_INTERVAL_SECONDS:
            self._last_line_time = time.monotonic()
            disks = " ".join(f"{percent:.0f}" for percent in used_percent.values())
            self.print_step(f"  disks {disks} %; {summary}")

    def _format_time(self) -> str:
        return f"[{time.monotonic() - self._start_time:5.1f} s]"

    def _replace_panel(self, lines: list[str], is_permanent: bool) -> None:
        with self._lock:
            erase_panel = f"\x1b[{self._panel_line_count}F\x1b[J" if self._panel_line_count else ""
            print(erase_panel + "\n".join(lines), file=self._output, flush=True)
            self._panel_line_count = 0 if is_permanent else len(lines)


def _format_node(node: Record, used_percent: float) -> str:
    bar = ("#" * round(used_percent / 100 * BAR_WIDTH)).ljust(BAR_WIDTH, ".")
    line = f"  {node['name']} [{bar}] {used_percent:4.1f}%"
    if not node["is_up"]:
        return f"{line} down"
    return (
        f"{line} {node['replica_count']:3} replicas {node['outgoing_move_count']:2} out"
        f" {node['incoming_move_count']:2} in {node['running_compaction_count']} compactions"
    )


def _format_window(window: Record) -> str:
    writes, reads = window["writes"], window["reads"]
    return (
        f"{(writes['count'] + reads['count']) / window['duration_seconds']:.0f} requests/s,"
        f" p99 write {writes['p99_ms']:.1f} read {reads['p99_ms']:.1f} ms,"
        f" {count_failed_requests(window)} failed"
    )
