"""Runs the fleet applications that the Makefile of this directory builds."""

import contextlib
import os
import select
import subprocess
from pathlib import Path

from tools.support.local_cluster import REPOSITORY

SOURCE_DIRECTORY = Path(__file__).parent
OUTPUT_DIRECTORY = REPOSITORY / "build/drivers"
COMMAND_TIMEOUT_SECONDS = 120
VEHICLES_PER_DAY = 20
POSITIONS_PER_VEHICLE = 15


def get_command_line(name, host):
    """`name` is a driver, with the suffix "-lz4" for compression."""
    arguments = [host, "lz4"] if name.endswith("-lz4") else [host]
    match name.removesuffix("-lz4"):
        case "python-apache" | "python-scylla":
            return [OUTPUT_DIRECTORY / name / "bin/python", "python/fleet.py", host]
        case "java":
            return ["java", "-classpath", OUTPUT_DIRECTORY / "java/*", "Fleet", *arguments]
        case "node":
            return ["node", "node/fleet.js", host]
        case "go":
            return [OUTPUT_DIRECTORY / "go/fleet", *arguments]
        case "rust":
            return [OUTPUT_DIRECTORY / "rust/debug/fleet", *arguments]
    raise ValueError(f"unknown driver {name}")


class Application:
    def __init__(self, process, log_file):
        self.process = process
        self.log_file = log_file
        self.day_count = 0

    def run_command(self, command):
        print(command, file=self.process.stdin, flush=True)
        is_readable, _, _ = select.select([self.process.stdout], [], [], COMMAND_TIMEOUT_SECONDS)
        answer = self.process.stdout.readline() if is_readable else "timeout"
        assert answer == "done\n", f"the command {command!r} failed:\n{self.log_file.read_text()}"

    def create_schema(self):
        for statement in (SOURCE_DIRECTORY / "schema.cql").read_text().split(";")[:-1]:
            self.run_command(" ".join(statement.split()))

    def run_day(self):
        self.day_count += 1
        self.run_command(self.day_count)


@contextlib.contextmanager
def run_application(name, host, log_file, **environment):
    """With FLEET_AUTHORITY and FLEET_PASSWORD, the application uses TLS and logs in as the role fleet."""
    with (
        log_file.open("w") as log,
        subprocess.Popen(
            get_command_line(name, host),
            cwd=SOURCE_DIRECTORY,
            env={**os.environ, "NODE_PATH": str(OUTPUT_DIRECTORY / "node/node_modules"), **environment},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=log,
            text=True,
        ) as process,
    ):
        try:
            yield Application(process, log_file)
            process.stdin.close()
            assert process.wait(COMMAND_TIMEOUT_SECONDS) == 0, log_file.read_text()
        finally:
            process.kill()
