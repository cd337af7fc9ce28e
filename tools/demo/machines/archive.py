"""The 90 days of positions that fill the disks. Each client checks the rows of a part of the vehicles."""

import subprocess
from pathlib import Path

from tools.bench.model.archive import DAY_COUNT, ESTIMATED_ROW_BYTES, GENERATOR_PROGRAM, ROWS_PER_PARTITION
from tools.demo.machines.plan import PEAK_KEYSPACE, POSITIONS_TABLE, Plan

# With this target size over the mean, no tablet splits by itself, and the halves of a split do not merge.
TARGET_SIZE_FACTOR = 0.75


def generate_archive(plan: Plan) -> None:
    tablet_bytes = plan.archive_row_count * ESTIMATED_ROW_BYTES / plan.tablet_count
    _run_generator(
        plan,
        *(f"--location={location}" for location in plan.archive_locations),
        f"--vehicles={_count_client_vehicles(plan) * plan.client_count}",
        f"--tablet-depth={plan.tablet_count.bit_length() - 1}",
        f"--target-tablet-bytes={round(TARGET_SIZE_FACTOR * tablet_bytes)}",
        f"--threads={DAY_COUNT}",  # A thread waits for each of its uploads.
    )


def restore_archive(plan: Plan) -> None:
    plan.execute_statement(f"DROP KEYSPACE {PEAK_KEYSPACE}")
    plan.execute_statement(f"DROP TABLE {POSITIONS_TABLE}")
    plan.run_command("restore", plan.archive_locations[0], "--table", POSITIONS_TABLE)
    plan.wait_until_settled()


def write_archive_state(plan: Plan, client_index: int, path: Path) -> None:
    """Writes the state with which `tabletdb bench verify` reads that client's part after the expiry."""
    vehicle_count = _count_client_vehicles(plan)
    _run_generator(
        plan,
        f"--state={path}",
        f"--vehicles={vehicle_count}",
        f"--first-vehicle={client_index * vehicle_count}",
    )


def _count_client_vehicles(plan: Plan) -> int:
    return plan.archive_row_count // (DAY_COUNT * ROWS_PER_PARTITION * plan.client_count)


def _run_generator(plan: Plan, *arguments: str) -> None:
    common_arguments = ["--corrections", f"--days={DAY_COUNT}", f"--first-expiry={plan.expiry_time}"]
    subprocess.run([GENERATOR_PROGRAM, *common_arguments, *arguments], check=True)
