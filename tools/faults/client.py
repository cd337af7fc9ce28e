"""Sends queries through the stock driver with its default settings, and records their outcomes."""

import contextlib
import logging
import multiprocessing
import threading
import time
from collections.abc import Callable, Iterator
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any

from cassandra import InvalidRequest
from cassandra.cluster import Cluster, NoHostAvailable
from cassandra.connection import ConnectionShutdown

from tools.faults.history import BACKDATED_WRITE, CONNECTION_REPLACED, Attempt, HistoryWriter, Read, Violation
from tools.faults.settings import Settings
from tools.faults.workload import Query, Workload, make_full_scans
from tools.support.local_cluster import wait_until

MAX_QUERIES_IN_FLIGHT = 2000
# Enough to draw every statement text, so that none is prepared during a fault.
PREPARATION_QUERY_COUNT = 20_000
DRAIN_TIMEOUT_SECONDS = 120


class RecordingSession:
    """Callbacks run in the driver's threads."""

    def __init__(self, session: Any) -> None:
        self._session = session
        self._statements: dict[str, Any] = {}

    def prepare_statement(self, text: str) -> Any:
        if text not in self._statements:
            self._statements[text] = self._session.prepare(text)
        return self._statements[text]

    def start_query(self, query: Query, on_done: Callable[[Query], object]) -> None:
        statement = self.prepare_statement(query.text).bind(query.parameters)
        statement.fetch_size = query.page_size
        record = query.record

        def request_page(paging_state: bytes | None) -> None:
            future = self._session.execute_async(statement, paging_state=paging_state)
            future.add_callbacks(handle_page, handle_error, (future,), errback_args=(future,))

        def handle_page(rows: Any, future: Any) -> None:
            record.failed_attempts += _list_failed_attempts(future, None)
            if isinstance(record, Read):
                record.rows += map(list, rows)
            if future.has_more_pages:
                request_page(future._paging_state)
            else:
                finish()

        def handle_error(error: Exception, future: Any) -> None:
            record.failed_attempts += _list_failed_attempts(future, error)
            record.error = type(error).__name__
            finish()

        def finish() -> None:
            # The driver can report both a timeout and a reply for one request.
            if finish_lock.acquire(blocking=False):
                record.end_time = time.time()
                on_done(query)

        finish_lock = threading.Lock()
        record.start_time = time.time()
        request_page(None)

    def run_query(self, query: Query) -> None:
        is_done = threading.Event()
        self.start_query(query, lambda _: is_done.set())
        if not is_done.wait(DRAIN_TIMEOUT_SECONDS):
            raise TimeoutError(f"'{query.text}' did not end within {DRAIN_TIMEOUT_SECONDS} s")


def record_full_scans(
    history: HistoryWriter, session: Any, backup_interval: tuple[float, float] | None = None
) -> None:
    recording_session = RecordingSession(session)
    for query in make_full_scans():
        recording_session.run_query(query)
        read = query.record
        assert isinstance(read, Read)
        if read.error:
            message = f"'{query.text}': {read.failed_attempts}"
            history.append(Violation(start_time=read.start_time, kind="failed_request", message=message))
        if backup_interval:
            read.restored_interval = [read.start_time, read.end_time]
            read.start_time, read.end_time = backup_interval
        history.append(read)


def _list_failed_attempts(future: Any, final_error: Exception | None) -> list[Attempt]:
    """The driver has no public record of the errors after which it retried."""
    errors = {host: error for host, error in dict(future._errors).items() if host in future.attempted_hosts}
    attempts = list(errors.items())
    if final_error is not None and not isinstance(final_error, NoHostAvailable):
        attempts.append((future._current_host, final_error))
    return [
        Attempt(host.address, _get_error_name(future.session, host, error), str(error)[:300])
        for host, error in attempts
    ]


def _get_error_name(session: Any, host: Any, error: Exception) -> str:
    """The driver has one connection to a node, and reconnects no sooner than 0.85 s after it is lost."""
    if isinstance(error, ConnectionShutdown) and session.get_pool_state().get(host, {}).get("open_count"):
        return CONNECTION_REPLACED
    if isinstance(error, InvalidRequest) and "could bring back" in str(error):
        return BACKDATED_WRITE
    return type(error).__name__


def run_client(
    index: int,
    seed: int,
    hosts: list[str],
    port: int,
    rate: float,
    directory: Path,
    ready: Event,
    stop: Event,
) -> None:
    """The body of a client process. Sends `rate` queries each second from setting `ready` until `stop`."""
    logging.basicConfig(filename=directory / f"client{index}.log", format="%(created).3f %(message)s")
    history = HistoryWriter(directory, f"client{index}")
    free_slots = threading.Semaphore(MAX_QUERIES_IN_FLIGHT)

    def record_query(query: Query) -> None:
        history.append(query.record)
        free_slots.release()

    with Cluster(hosts, port=port) as driver:
        session = RecordingSession(driver.connect())
        workload = Workload(seed, index)
        for text in {workload.draw_query().text for _ in range(PREPARATION_QUERY_COUNT)}:
            session.prepare_statement(text)
        ready.set()
        send_time = time.monotonic()
        while not stop.is_set():
            free_slots.acquire()
            session.start_query(workload.draw_query(), record_query)
            send_time = max(send_time + 1 / rate, time.monotonic() - 1)
            time.sleep(max(0, send_time - time.monotonic()))
        for _ in range(MAX_QUERIES_IN_FLIGHT):
            if not free_slots.acquire(timeout=DRAIN_TIMEOUT_SECONDS):
                raise TimeoutError(f"a query of client {index} did not end within {DRAIN_TIMEOUT_SECONDS} s")


@contextlib.contextmanager
def run_clients(
    settings: Settings, hosts: list[str], port: int, directory: Path, history: HistoryWriter
) -> Iterator[None]:
    context = multiprocessing.get_context("spawn")
    stop = context.Event()
    ready_events = [context.Event() for _ in range(settings.clients)]
    arguments = (settings.seed, hosts, port, settings.rate / settings.clients, directory)
    processes = [
        context.Process(target=run_client, args=(index, *arguments, ready, stop))
        for index, ready in enumerate(ready_events)
    ]
    try:
        for process in processes:
            process.start()
        wait_until(lambda: all(ready.is_set() for ready in ready_events), "every client has connected")
        yield
    finally:
        # The checker needs every write that was sent, also if the run has failed.
        stop.set()
        for process in processes:
            process.join()
            if process.exitcode != 0:
                message = f"a client exited with {process.exitcode}"
                history.append(Violation(start_time=time.time(), kind="incomplete_run", message=message))
