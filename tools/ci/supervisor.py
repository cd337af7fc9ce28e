"""Runs one job below a process that adopts, measures and finally kills all of its descendants."""

import contextlib
import ctypes
import fcntl
import multiprocessing
import os
import resource
import signal
import socket
import struct
import subprocess
import time
from collections import defaultdict
from collections.abc import Collection, Sequence
from multiprocessing.connection import Connection
from pathlib import Path

from tools.ci.job import Job, Usage
from tools.demo import processes

PR_SET_PDEATHSIG = 1
SIOCSIFFLAGS = 0x8914
IFF_UP = 1
MEBIBYTE = 2**20


def enter_private_network() -> None:
    """The addresses and ports of a job then collide with no other's. Does nothing without the privilege."""
    try:
        os.unshare(os.CLONE_NEWNET)
    except PermissionError:
        return
    with socket.socket() as control_socket:
        fcntl.ioctl(control_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))


def run_command(job: Job, log_file: Path, temporary_directory: Path) -> str | None:
    """Returns the error, if any."""
    with log_file.open("ab") as log, job.output_file.open("wb") if job.output_file else log as output:
        process = subprocess.Popen(
            job.command,
            cwd=job.directory,
            env={**os.environ, "TMPDIR": str(temporary_directory), **job.environment},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=log,
        )
    while (child := os.wait())[0] != process.pid:
        pass  # An adopted process has ended.
    exit_code = os.waitstatus_to_exitcode(child[1])
    if exit_code < 0:
        return f"killed by signal {-exit_code} ({signal.strsignal(-exit_code)})"
    return f"exit code {exit_code}" if exit_code else None


def supervise_job(
    job: Job, cores: Sequence[int], log_file: Path, temporary_directory: Path, sender: Connection
) -> None:
    def raise_timeout(*_: object) -> None:
        raise TimeoutError(f"timed out after {job.timeout_seconds:g} s")

    try:
        os.setsid()
        processes.raise_on_termination_signals()
        ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGTERM, 0, 0, 0)
        processes.adopt_orphans()
        os.sched_setaffinity(0, cores)
        if job.has_private_network:
            enter_private_network()
        signal.signal(signal.SIGALRM, raise_timeout)
        signal.setitimer(signal.ITIMER_REAL, job.timeout_seconds)
        error = run_command(job, log_file, temporary_directory)
    except OSError as exception:
        error = str(exception)
    except processes.Terminated as termination:
        error = f"its supervisor received signal {termination.signal_number}"
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        processes.ignore_termination_signals()
        processes.kill_descendants()
    sender.send((error, resource.getrusage(resource.RUSAGE_CHILDREN)))


class Supervisor:
    """The scheduler's handle of a running job. `receiver` becomes readable when the job has ended."""

    def __init__(self, job: Job, cores: Sequence[int], log_file: Path, temporary_directory: Path) -> None:
        self.start_time = time.monotonic()
        self.receiver, sender = multiprocessing.Pipe(duplex=False)
        self._process = multiprocessing.get_context("fork").Process(
            target=supervise_job, args=(job, cores, log_file, temporary_directory, sender)
        )
        self._process.start()
        sender.close()
        assert self._process.pid is not None
        self.pid: int = self._process.pid
        self._cpu_seconds = 0.0
        self._memory_bytes = 0

    def add_sample(self, cpu_seconds: float, memory_bytes: int) -> None:
        self._cpu_seconds = max(self._cpu_seconds, cpu_seconds)
        self._memory_bytes = max(self._memory_bytes, memory_bytes)

    def wait_for_result(self) -> tuple[str | None, Usage]:
        self._process.join()
        with self.receiver:
            try:
                error, usage = self.receiver.recv()
            except EOFError:
                return f"its supervisor ended with exit code {self._process.exitcode}", Usage()
        return error, Usage(
            wall_seconds=time.monotonic() - self.start_time,
            cpu_seconds=max(self._cpu_seconds, usage.ru_utime + usage.ru_stime),
            memory_mebibytes=max(self._memory_bytes, usage.ru_maxrss * 1024) // MEBIBYTE,
            written_mebibytes=usage.ru_oublock * 512 // MEBIBYTE,
        )


def sample_usage(supervisors: Collection[Supervisor]) -> None:
    """getrusage() omits the processes that end with a PID namespace, and sums no memory."""
    children = defaultdict(list)
    statistics = {}
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError), open(f"/proc/{name}/stat", "rb") as stat_file:
            if fields := stat_file.read().rpartition(b")")[2].split():
                children[int(fields[1])].append(int(name))
                # utime, stime, cutime and cstime; rss.
                statistics[int(name)] = sum(map(int, fields[11:15])), int(fields[21])
    for supervisor in supervisors:
        pids = list(children[supervisor.pid])
        for pid in pids:
            pids += children[pid]
        tick_count = sum(statistics[pid][0] for pid in [supervisor.pid, *pids] if pid in statistics)
        page_count = sum(statistics[pid][1] for pid in pids)
        supervisor.add_sample(tick_count / os.sysconf("SC_CLK_TCK"), page_count * resource.getpagesize())


def kill_orphans(supervisors: Collection[Supervisor]) -> None:
    """Ends the processes of a killed supervisor. Requires adopt_orphans()."""
    supervisor_pids = {supervisor.pid for supervisor in supervisors}
    while orphans := set(processes.list_children(os.getpid())) - supervisor_pids:
        for pid in orphans:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)
