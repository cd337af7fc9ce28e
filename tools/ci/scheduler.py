"""Runs every job once, in the order of priority, as soon as its predecessors are complete and cores are free.

The first job that does not fit reserves the cores that will be free first. Later jobs use those only if they
are expected to end in time (backfilling), so that narrow jobs cannot starve a wide one.
"""

import bisect
import contextlib
import re
import shutil
import tempfile
import time
import traceback
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from multiprocessing.connection import wait
from pathlib import Path

from tools.ci.core_pool import Allocation, CorePool
from tools.ci.job import Job, Result
from tools.ci.report import Report
from tools.ci.supervisor import Supervisor, kill_orphans, sample_usage
from tools.demo import processes

SAMPLE_INTERVAL_SECONDS = 1


@dataclass(frozen=True)
class RunningJob:
    job: Job
    allocation: Allocation
    log_file: Path
    temporary_directory: Path
    cache_file: Path | None


class Scheduler:
    """Owns all children of the calling process."""

    def __init__(self, pool: CorePool, report: Report, log_directory: Path, cache_directory: Path) -> None:
        self._pool = pool
        self._report = report
        self._log_directory = log_directory
        self._cache_directory = cache_directory
        self._start_time = time.monotonic()
        self._started_count = 0
        self._waiting: list[Job] = []
        self._ready: list[Job] = []
        self._running: dict[Supervisor, RunningJob] = {}
        self._parents: dict[Job, Job | None] = {}
        # These two include the jobs that a job has generated, directly or not.
        self._unfinished_counts: Counter[Job] = Counter()
        self._failed: set[Job] = set()

    def run(self, jobs: Iterable[Job]) -> None:
        """Gives the report one result for each job, also after a termination signal."""
        processes.adopt_orphans()
        self._cache_directory.mkdir(parents=True, exist_ok=True)
        self._add_jobs(jobs, parent=None)
        error = "did not run, because its predecessors never completed"
        try:
            processes.raise_on_termination_signals()
            self._run_jobs()
        except processes.Terminated as termination:
            error = f"interrupted by signal {termination.signal_number}"
        finally:
            processes.ignore_termination_signals()
            processes.kill_descendants()
        for running in self._running.values():
            self._report.add_result(Result(running.job, error, log_file=running.log_file))
        if names := [job.name for job in self._ready + self._waiting]:
            remainder = Job(f"scheduler: {len(names)} jobs, such as {names[0]}", [])
            self._report.add_result(Result(remainder, error))
        elif any(self._unfinished_counts.values()) and not self._running:
            self._report.add_result(Result(Job("scheduler", []), error))

    def _run_jobs(self) -> None:
        sample_time = 0.0
        while True:
            while self._resolve_dependencies():
                pass
            self._start_jobs()
            if not self._running:
                return
            ended: Sequence[object] = []
            while not ended:
                ended = wait([supervisor.receiver for supervisor in self._running], SAMPLE_INTERVAL_SECONDS)
                if time.monotonic() >= sample_time:
                    sample_time = time.monotonic() + SAMPLE_INTERVAL_SECONDS
                    sample_usage(self._running)
                    running_jobs = [running.job for running in self._running.values()]
                    self._report.print_progress(running_jobs, len(self._ready) + len(self._waiting))
            for supervisor in [supervisor for supervisor in self._running if supervisor.receiver in ended]:
                self._finish_job(supervisor)

    def _add_jobs(self, jobs: Iterable[Job], parent: Job | None) -> None:
        for job in jobs:
            self._parents[job] = parent
            self._unfinished_counts.update(self._list_ancestors(job))
            self._waiting.append(job)

    def _list_ancestors(self, job: Job) -> list[Job]:
        """Includes the job."""
        parent = self._parents[job]
        return [job, *(self._list_ancestors(parent) if parent else [])]

    def _is_complete(self, job: Job) -> bool:
        return job in self._parents and self._unfinished_counts[job] == 0

    def _resolve_dependencies(self) -> bool:
        """Returns whether a job has stopped waiting."""
        jobs = [job for job in self._waiting if all(map(self._is_complete, [*job.requires, *job.after]))]
        resolved_jobs = set(jobs)
        self._waiting = [job for job in self._waiting if job not in resolved_jobs]
        for job in jobs:
            if failed_names := [required.name for required in job.requires if required in self._failed]:
                self._add_result(Result(job, f"did not run, because of a failure in {failed_names[0]}"))
            elif (cache_file := self._get_cache_file(job)) and cache_file.exists():
                self._add_result(Result(job, test_counts=Counter(passed=1)))
            else:
                bisect.insort(self._ready, job, key=lambda job: (-job.priority, -job.demand.expected_seconds))
        return bool(jobs)

    def _get_cache_file(self, job: Job) -> Path | None:
        return self._cache_directory / job.compute_cache_key() if job.compute_cache_key else None

    def _start_jobs(self) -> None:
        now = time.monotonic()
        reserved_time, reserved_cores = now, set[int]()
        unavailable_shapes = set()
        for job in list(self._ready):
            demand = job.demand
            if not self._pool.has_free_slot() or not self._pool.has_memory_for(demand):
                return
            ends_in_time = now + demand.expected_seconds < reserved_time
            if (shape := (demand.core_count, demand.slot_count, ends_in_time)) in unavailable_shapes:
                continue
            if allocation := self._pool.try_allocate(demand, now, () if ends_in_time else reserved_cores):
                self._start_job(job, allocation)
            else:
                unavailable_shapes.add(shape)
                if not reserved_cores:
                    reserved_time, reserved_cores = self._pool.predict_start(demand, now)

    def _start_job(self, job: Job, allocation: Allocation) -> None:
        self._started_count += 1
        file_name = re.sub(r"[^\w.]+", "-", job.name)[-100:]
        log_file = self._log_directory / f"{self._started_count}-{file_name}.log"
        log_file.touch()
        temporary_directory = Path(tempfile.mkdtemp(prefix="job-"))
        temporary_directory.chmod(0o1777)  # Some tests drop their privileges.
        running = RunningJob(job, allocation, log_file, temporary_directory, self._get_cache_file(job))
        self._running[Supervisor(job, allocation.cores, log_file, temporary_directory)] = running
        self._ready.remove(job)

    def _finish_job(self, supervisor: Supervisor) -> None:
        error, usage = supervisor.wait_for_result()
        running = self._running.pop(supervisor)
        job = running.job
        if error:
            kill_orphans(self._running)
        self._pool.release(running.allocation)
        test_counts = Counter(passed=int(not error))
        if job.count_tests:
            test_counts = job.count_tests(running.log_file.read_text(errors="replace"))
            if not error and (test_counts["failed"] or test_counts.total() != job.test_count):
                error = f"exit code 0, but of {job.test_count} tests it reported {dict(test_counts)}"
        if not error and job.generate_jobs:
            try:
                self._add_jobs(list(job.generate_jobs()), parent=job)
            except Exception as exception:
                error = f"could not generate its jobs: {exception!r}"
                running.log_file.write_text(traceback.format_exc())
        # The key differs if an input was edited while the job ran.
        if not error and running.cache_file and running.cache_file == self._get_cache_file(job):
            running.cache_file.touch()
        if error:
            with contextlib.suppress(OSError):
                running.temporary_directory.rmdir()
            if running.temporary_directory.exists():
                error += f"; its files are in {running.temporary_directory}"
        else:
            shutil.rmtree(running.temporary_directory, ignore_errors=True)
        start_seconds = supervisor.start_time - self._start_time
        cores = running.allocation.cores
        self._add_result(Result(job, error, usage, test_counts, start_seconds, cores, running.log_file))

    def _add_result(self, result: Result) -> None:
        ancestors = self._list_ancestors(result.job)
        self._unfinished_counts.subtract(ancestors)
        if result.error:
            self._failed.update(ancestors)
        self._report.add_result(result)
