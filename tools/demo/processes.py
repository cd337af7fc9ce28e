"""Makes sure that no process outlives the demo, and runs periodic work in threads."""

import contextlib
import ctypes
import os
import signal
import threading
import time
from collections.abc import Callable
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
TERMINATION_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


class Terminated(BaseException):
    def __init__(self, signal_number: int) -> None:
        self.signal_number = signal_number


def ignore_termination_signals() -> None:
    # Unlike SIG_IGN, a handler is not inherited by programs that are started later.
    for signal_number in TERMINATION_SIGNALS:
        signal.signal(signal_number, lambda *_: None)


def raise_on_termination_signals() -> None:
    """The first signal raises Terminated in the main thread. Later ones cannot interrupt the cleanup."""

    def handle_signal(signal_number: int, _frame: object) -> None:
        ignore_termination_signals()
        raise Terminated(signal_number)

    for signal_number in TERMINATION_SIGNALS:
        signal.signal(signal_number, handle_signal)


def adopt_orphans() -> None:
    """Makes this process the parent of every descendant whose own parent exits, such as a node."""
    if ctypes.CDLL(None, use_errno=True).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) != 0:
        raise OSError(ctypes.get_errno(), "prctl(PR_SET_CHILD_SUBREAPER) failed")


def list_children(parent_pid: int) -> list[int]:
    children = []
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if int(Path("/proc", name, "stat").read_text().rpartition(")")[2].split()[1]) == parent_pid:
                children.append(int(name))
    return children


def kill_descendants() -> None:
    """Requires adopt_orphans()."""
    while children := list_children(os.getpid()):
        for pid in children:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        for pid in children:
            with contextlib.suppress(ChildProcessError):
                os.waitpid(pid, 0)


class PeriodicThread(threading.Thread):
    """Calls `function` every `interval_seconds` from construction until request_stop() or an exception."""

    def __init__(self, function: Callable[[], object], interval_seconds: float) -> None:
        super().__init__(daemon=True)
        self._function = function
        self._interval_seconds = interval_seconds
        self._stop_requested = threading.Event()
        self._error: Exception | None = None
        self.start()

    def run(self) -> None:
        delay_seconds = 0.0
        try:
            while not self._stop_requested.wait(delay_seconds):
                start_time = time.monotonic()
                self._function()
                delay_seconds = max(0, start_time + self._interval_seconds - time.monotonic())
        except Exception as error:
            self._error = error

    def raise_if_failed(self) -> None:
        if self._error is not None:
            raise self._error

    def request_stop(self) -> None:
        self._stop_requested.set()

    def stop(self) -> None:
        self.request_stop()
        self.join()
        self.raise_if_failed()
