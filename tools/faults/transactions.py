"""Runs the clients of tools/transactions, whose histories Porcupine checks."""

import contextlib
import subprocess
from collections.abc import Iterator

from tools.faults.environment import Environment
from tools.faults.settings import PROGRESS_TIMEOUT_SECONDS

KEYSPACE = "transactions"


@contextlib.contextmanager
def check_transactions(environment: Environment) -> Iterator[None]:
    """Does nothing without the setting `transaction_program`."""
    if environment.settings.transaction_program is None:
        yield
        return
    command = [
        str(environment.settings.transaction_program),
        *(node.host for node in environment.list_nodes()),
    ]
    log_file = environment.output_directory / "transactions.log"
    with (
        log_file.open("w") as log,
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log) as process,
    ):
        try:
            environment.wait_for_progress(log_file.read_text, "the transaction clients have started")
            yield
            process.communicate(timeout=PROGRESS_TIMEOUT_SECONDS)
        finally:
            process.kill()
    verdict = log_file.read_text().splitlines()[-1]
    if process.returncode != 0:
        environment.report_violation("linearizability", f"{verdict}; see {log_file}")
    environment.print_event(verdict)
