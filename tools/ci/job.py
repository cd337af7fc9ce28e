"""The unit of scheduling: one command, with the cores that it needs and the jobs that precede it."""

from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
SLOTS_PER_CORE = 16


@dataclass(frozen=True)
class Usage:
    """Of a job and all its descendant processes."""

    wall_seconds: float = 0
    cpu_seconds: float = 0
    memory_mebibytes: int = 0
    written_mebibytes: int = 0


@dataclass(frozen=True)
class Demand:
    """A job is pinned to core_count cores, and reserves slot_count slots on each of them."""

    core_count: int = 1
    slot_count: int = SLOTS_PER_CORE
    memory_mebibytes: int = 0
    expected_seconds: float = 5


@dataclass(eq=False)
class Job:
    """A job is complete once it and all jobs that it has generated have ended. It passes if they all pass."""

    # Unique. Its first word is the suite.
    name: str
    command: Sequence[str | Path]
    demand: Demand = field(default_factory=Demand)
    directory: Path = REPOSITORY
    environment: Mapping[str, str] = field(default_factory=dict)
    timeout_seconds: float = 1800
    # These must pass before this job starts.
    requires: Sequence["Job"] = ()
    # These must be complete before this job starts, but may fail.
    after: Sequence["Job"] = ()
    # Among ready jobs, a higher priority starts first, and then a longer expected time.
    priority: int = 0
    has_private_network: bool = False
    # Receives the standard output, which otherwise goes to the log.
    output_file: Path | None = None
    # Called once the command has passed.
    generate_jobs: Callable[[], Sequence["Job"]] | None = None
    # Returns a digest of all inputs. The job does not run if it has passed with that digest before.
    compute_cache_key: Callable[[], str] | None = None
    # Counts the "passed", "skipped" and "failed" tests in the log. By default a job is one test.
    count_tests: Callable[[str], Counter[str]] | None = None
    test_count: int = 1


@dataclass(frozen=True)
class Result:
    job: Job
    # None if the job passed.
    error: str | None = None
    usage: Usage = field(default_factory=Usage)
    test_counts: Counter[str] = field(default_factory=Counter)
    start_seconds: float = 0
    # Empty if the command did not run.
    cores: Sequence[int] = ()
    log_file: Path | None = None
