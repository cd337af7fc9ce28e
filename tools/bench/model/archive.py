"""Fills the disks with 90 days of positions, of which the first expires during the scale-out."""

import logging
import shutil
import subprocess
import time
from pathlib import Path

from tools.bench.model.cluster import ModelCluster, use_cpus
from tools.bench.model.latency import Period
from tools.bench.model.load import ModelLoad
from tools.bench.model.settings import Variant
from tools.bench.system import REPLICATION_FACTOR
from tools.bench.trial import KEYSPACE, Figures
from tools.support.local_cluster import BINARY

GENERATOR_PROGRAM = BINARY.with_name("position_backup")
DAY_COUNT = 90
ROWS_PER_PARTITION = 400
FIRST_LIVE_VEHICLE = 100_000_000
ESTIMATED_ROW_BYTES = 8.6
BLOB_FRACTION = 0.02  # Blobs make up for the error of that estimate.
# The time of the expiry is written into the rows, so it must be chosen before the fill. These are slow rates.
GENERATED_ROWS_PER_CORE_SECOND = 2.5e6
RESTORED_BYTES_PER_CORE_SECOND = 15e6
FIXED_FILL_SECONDS = 15
LOAD_SECONDS = 45  # At least the time from the start of the load until the middle of the event.


class PositionArchive:
    def __init__(self, directory: Path, tablet_count: int) -> None:
        self._location = directory / "archive"
        self._state = directory / "archive.state"
        self._tablet_count = tablet_count
        self._expiry_time = 0
        self._level = 0.0

    def fill_disks(self, cluster: ModelCluster, load: ModelLoad, variant: Variant) -> None:
        """Also creates the state of `load`, whose vehicles are not in the archive."""
        hardware = cluster.hardware
        shard_bytes = (variant.fill_fraction - BLOB_FRACTION) * hardware.shard_bytes
        core_count = len(cluster.nodes) * hardware.shard_count
        row_count = shard_bytes * core_count / REPLICATION_FACTOR / ESTIMATED_ROW_BYTES
        fill_seconds = variant.fill_seconds or (
            FIXED_FILL_SECONDS
            + row_count / GENERATED_ROWS_PER_CORE_SECOND / len(hardware.cpus)
            + shard_bytes / RESTORED_BYTES_PER_CORE_SECOND
        )
        self._expiry_time = round(time.time() + fill_seconds + LOAD_SECONDS)
        logging.info("generating %.0f million rows, with %.0f s for the fill", row_count / 1e6, fill_seconds)
        # Under the default target size, larger tablets would split.
        has_large_tablets = variant.replicas_per_core < Variant.replicas_per_core
        self._generate_backup(
            hardware.cpus,
            max(1, round(row_count / DAY_COUNT / ROWS_PER_PARTITION)),
            hardware.shard_bytes // variant.replicas_per_core if has_large_tablets else 0,
        )
        with load.start(cluster, requests=0, first_vehicle=FIRST_LIVE_VEHICLE) as process:
            load.finish(process)
        cluster.execute(f"DROP TABLE {KEYSPACE}.positions")
        logging.info("restoring the rows")
        cluster.run("restore", self._location, "--table", f"{KEYSPACE}.positions")
        shutil.rmtree(self._location)
        if variant.has_distinct_files:
            logging.info("compacting the rows")
            cluster.run("compact", f"{KEYSPACE}.positions")
        self._level = cluster.count_live_bytes() / core_count / hardware.shard_bytes
        load.fill_disks(cluster, variant.fill_fraction)

    def get_expiring_level(self) -> float:
        return self._level / DAY_COUNT

    def sleep_until_expiry(self, lead_seconds: float) -> None:
        seconds = self._expiry_time - lead_seconds - time.time()
        logging.info("waiting %.0f s for the expiry; see --fill-seconds", seconds)
        time.sleep(max(0, seconds))

    def summarize(self, event: Period) -> Figures:
        is_expiry_in_event = event.start_time < self._expiry_time < event.end_time
        return {"positions_percent": 100 * self._level, "missed_expiry": int(not is_expiry_in_event)}

    def verify(self, cluster: ModelCluster, load: ModelLoad) -> Figures:
        """Every remaining row must be returned, and no deleted or expired one."""
        time.sleep(max(0, self._expiry_time + 1 - time.time()))
        start_time = time.monotonic()
        summary = load.verify(cluster, state=self._state, routing=True, concurrency=16 * len(cluster.nodes))
        return {
            "verified_million_rows": summary["returned_row_count"] / 1e6,
            "verification_seconds": time.monotonic() - start_time,
        }

    def _generate_backup(self, cpus: list[int], vehicle_count: int, target_tablet_bytes: int) -> None:
        options = {
            "location": self._location,
            "state": self._state,
            "vehicles": vehicle_count,
            "days": DAY_COUNT,
            "tablet-depth": self._tablet_count.bit_length() - 1,
            "target-tablet-bytes": target_tablet_bytes,
            "first-expiry": self._expiry_time,
            "threads": len(cpus),
        }
        arguments = [f"--{name}={value}" for name, value in options.items()]
        with use_cpus(cpus):
            subprocess.run([GENERATOR_PROGRAM, "--corrections", *arguments], check=True)
