"""Checks that requests fail only where a fault allows it, and that every client keeps being served."""

from collections.abc import Iterator, Sequence

from tools.faults.consistency import ROUNDING_SECONDS
from tools.faults.history import BACKDATED_WRITE, CONNECTION_REPLACED, Fault, Request, Violation, Write
from tools.faults.schema import GC_GRACE_SECONDS

# A node counts as down for this long after its fault has ended.
RECOVERY_SECONDS = 3
MAX_SERVICE_GAP_SECONDS = 60


def may_be_backdated(request: Request) -> bool:
    """True if `request` is a write of a value whose timestamp had become older than gc_grace_seconds."""
    return (
        isinstance(request, Write)
        and not request.is_deletion
        and request.end_time - request.timestamp / 1e6 > GC_GRACE_SECONDS - ROUNDING_SECONDS
    )


def check_failures(request: Request, faults: Sequence[Fault]) -> Iterator[Violation]:
    """With at most one node down, only attempts that were sent to it may fail, even if a retry succeeds.

    Attempts that were sent to a draining node may fail too, but it does not count as a second node.
    """
    if not request.failed_attempts:
        return
    active_faults = [
        fault
        for fault in faults
        if fault.start_time <= request.end_time and request.start_time <= fault.end_time + RECOVERY_SECONDS
    ]
    down_hosts = {host for fault in active_faults for host in fault.hosts}
    draining_hosts = {host for fault in active_faults if fault.is_drain for host in fault.hosts}
    if len(down_hosts - draining_hosts) > 1:
        return
    was_sent_to_down_host = any(attempt.host in down_hosts for attempt in request.failed_attempts)
    for attempt in request.failed_attempts:
        if attempt.error == CONNECTION_REPLACED:
            continue
        if attempt.error == BACKDATED_WRITE and may_be_backdated(request):
            continue
        # The driver's timeout covers all attempts, so an earlier one can have used it up.
        if attempt.host not in down_hosts and not (
            was_sent_to_down_host and attempt.error == "OperationTimedOut"
        ):
            yield Violation(
                start_time=request.start_time,
                kind="failed_request",
                message=f"{type(request).__name__} in [{request.start_time:.3f}, {request.end_time:.3f}] of"
                f" partitions {request.partitions[:3]} with down_hosts={sorted(down_hosts)}: {attempt}",
            )


class ServiceGapChecker:
    """Finds long intervals in which a client sent requests of one type and none succeeded."""

    def __init__(self) -> None:
        self._gap_start_times: dict[tuple[int, str], float] = {}

    def check_request(self, request: Request) -> Iterator[Violation]:
        """Requires the requests of each type in the order of their start times."""
        key = request.client, type(request).__name__
        if request.error is None:
            self._gap_start_times.pop(key, None)
            return
        start_time = self._gap_start_times.setdefault(key, request.start_time)
        if request.start_time - start_time > MAX_SERVICE_GAP_SECONDS:
            del self._gap_start_times[key]
            message = f"no {key[1]} of client {key[0]} succeeded for {MAX_SERVICE_GAP_SECONDS} s"
            yield Violation(start_time=start_time, kind="no_progress", message=message)
