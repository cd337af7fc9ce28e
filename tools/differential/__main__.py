"""Starts Cassandra and a tabletdb cluster, and compares their answers to generated statements."""

import argparse
import contextlib
import functools
import signal
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import Executor, ProcessPoolExecutor
from pathlib import Path

from tools.differential.case import STATEMENTS_PER_CASE, generate_case, generate_transaction_case
from tools.differential.report import find_coverage_gaps, format_failure, print_statistics
from tools.differential.runner import Failure, Servers, Statistics, reduce_failure, run_case
from tools.differential.steps import Step, format_step, load_steps, save_steps
from tools.support.cassandra_server import CQL_PORT, CassandraServer
from tools.support.local_cluster import REPOSITORY, LocalCluster

NODE_COUNT = 4
CASSANDRA_OVERRIDES = {
    # The default storage format rejects a TTL that ends after 2038.
    "storage_compatibility_mode": "NONE",
    # On a loaded machine, the first requests to a new JVM exceed the default timeouts.
    **{f"{kind}request_timeout": "30s" for kind in ("", "read_", "range_", "write_")},
}
# These make Cassandra's schema changes fast, at the cost of their durability.
CASSANDRA_JVM_OPTIONS = ("-Dcassandra.unsafesystem=true", "-Dcassandra.test.flush_local_schema_changes=false")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--statements", type=int, default=10_000, help="the minimum number to compare")
    parser.add_argument(
        "--transaction-statements",
        type=int,
        default=2000,
        help="further ones, in cases with conditions and counters",
    )
    parser.add_argument("--jobs", type=int, default=4, help="the number of cases that run at once")
    parser.add_argument("--replay", type=Path, help="runs the saved case in this file instead")
    parser.add_argument(
        "--reductions", type=int, default=4, help="the number of distinct mismatches to reduce"
    )
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY / "build/differential")
    parser.add_argument(
        "--cassandra-host", help="the address of a running tools.support.cassandra_server to use"
    )
    return parser.parse_args()


@contextlib.contextmanager
def start_servers(cassandra_host: str | None) -> Iterator[Servers]:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="differential-")))
        if cassandra_host is None:
            server = CassandraServer(
                directory / "cassandra", overrides=CASSANDRA_OVERRIDES, jvm_options=CASSANDRA_JVM_OPTIONS
            )
            cassandra_host = stack.enter_context(server).host
        cluster = stack.enter_context(LocalCluster(directory / "tabletdb"))
        cluster.start(NODE_COUNT, shard_count=2, disk_capacity="2GiB")
        # The cases issue the moves and merges, and the balancer would compete for the tablets.
        cluster.run("balancer", "pause")
        try:
            yield Servers((cassandra_host, CQL_PORT), cluster.directory)
        finally:
            if crash_reports := cluster.find_crash_reports():
                sys.exit("\n".join(["A node crashed:", *crash_reports]))


def run_generated_case(
    servers: Servers, generate_steps: Callable[[int, int], list[Step]], seed: int, case_index: int
) -> tuple[Statistics, list[Failure]]:
    return run_case(servers, generate_steps(seed, case_index))


def report_failures(
    executor: Executor, servers: Servers, failures: list[Failure], arguments: argparse.Namespace
) -> None:
    groups: dict[str, list[Failure]] = defaultdict(list)
    for failure in failures:
        groups[failure.mismatch.signature].append(failure)
    sorted_groups = sorted(groups.values(), key=len, reverse=True)
    examples = [
        min(group, key=lambda failure: len(format_step(failure.steps[-1]))) for group in sorted_groups
    ]
    reduced = executor.map(functools.partial(reduce_failure, servers), examples[: arguments.reductions])
    examples[: arguments.reductions] = reduced
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for index, (group, example) in enumerate(zip(sorted_groups, examples, strict=True)):
        path = arguments.output_directory / f"seed-{arguments.seed}-mismatch-{index}.jsonl"
        save_steps(path, example.steps)
        print(f"\nMISMATCH, {len(group)} times: {example.mismatch.signature}")
        print(format_failure(example), f"  Replay: python -m tools.differential --replay {path}", sep="\n")


def run_generated_cases(servers: Servers, arguments: argparse.Namespace) -> bool:
    start_time = time.monotonic()
    statistics = Statistics()
    failures: list[Failure] = []
    case_count = 0
    # A worker must die on SIGTERM; it would report the SystemExit of the inherited handler as a result.
    with ProcessPoolExecutor(
        arguments.jobs, initializer=signal.signal, initargs=(signal.SIGTERM, signal.SIG_DFL)
    ) as executor:
        for generate_steps, statement_count in (
            (generate_case, arguments.statements),
            (generate_transaction_case, arguments.transaction_statements),
        ):
            end_count = statistics.requests["all"] + statement_count
            while not failures and (missing_count := end_count - statistics.requests["all"]) > 0:
                indexes = range(case_count, case_count + -(-missing_count // STATEMENTS_PER_CASE))
                case_count += len(indexes)
                run = functools.partial(run_generated_case, servers, generate_steps, arguments.seed)
                for case_statistics, case_failures in executor.map(run, indexes):
                    statistics.merge(case_statistics)
                    failures += case_failures
        elapsed_seconds = time.monotonic() - start_time
        print_statistics(statistics)
        report_failures(executor, servers, failures, arguments)
    gaps = find_coverage_gaps(statistics)
    for gap in gaps:
        print(f"COVERAGE GAP: {gap}")
    print(
        f"Seed {arguments.seed}: {statistics.requests['all']} statements in {case_count} cases, "
        f"{elapsed_seconds:.0f} s, {len(failures)} mismatches"
    )
    return not failures and not gaps


def replay_case(servers: Servers, path: Path) -> bool:
    _, failures = run_case(servers, load_steps(path))
    for failure in failures:
        print(format_failure(failure), end="\n\n")
    print(f"{path}: {len(failures)} mismatches")
    return not failures


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with start_servers(arguments.cassandra_host) as servers:
        if arguments.replay:
            return 0 if replay_case(servers, arguments.replay) else 1
        return 0 if run_generated_cases(servers, arguments) else 1


if __name__ == "__main__":
    sys.exit(main())
