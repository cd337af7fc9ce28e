"""Writes an archive with the directories of a killed cluster, a backup, and the rows that each must hold."""

import argparse
import contextlib
import json
import shutil
import tarfile
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from cassandra.cluster import Session

from tools.format_fixture.features import FeatureWriter
from tools.format_fixture.rows import KEYSPACE, RowWriter
from tools.format_fixture.transactions import TransactionWriter
from tools.support.local_cluster import LocalCluster, open_driver_session, wait_until

# Stands for the cluster's directory in the archive's cluster.json.
DIRECTORY_PLACEHOLDER = "$DIRECTORY"
SCHEDULED_TABLE = f"{KEYSPACE}.cargo"


def write_contents(cluster: LocalCluster, session: Session, directory: Path) -> None:
    """Leaves compacted and flushed files, a merged tablet, an unfinished split, and rows only in the log."""
    has_version_4 = cluster.run("status")["cluster"]["format"]["active_version"] >= 4
    writers: list[RowWriter | TransactionWriter] = [RowWriter(session)]
    if has_version_4:
        writers.append(TransactionWriter(session))
    features = FeatureWriter(cluster, session)

    def write_round() -> None:
        for writer in writers:
            writer.write_round()

    def save_rows(name: str) -> None:
        tables = {table: rows for writer in writers for table, rows in writer.get_rows().items()}
        (directory / name).write_text(json.dumps(tables | features.rows))

    write_round()
    session.execute("UPDATE cargo SET dropped = 1 WHERE k = 0 AND c = 1")
    cluster.run("flush")
    cluster.run("compact")
    session.execute("ALTER TABLE cargo DROP dropped")
    cluster.run("tablet", "merge", f"{KEYSPACE}.cargo", "2-0")
    cluster.run("wait")
    cluster.run("compaction", "pause")
    location = directory / "continuous-backup"
    with run_continuous_backup(cluster, location) if has_version_4 else contextlib.nullcontext():
        features.write_rows()
        write_round()
        with features.repeat_logged_batch():
            cluster.run("backup", "create", directory / "backup")
    save_rows("backup-rows.json")
    set_backup_schedule(cluster, directory / "scheduled-backup")
    features.move_tablet()
    cluster.run("tablet", "split", f"{KEYSPACE}.positions", "1-0")
    write_round()
    features.kill_nodes_during_logged_batch()
    save_rows("cluster-rows.json")


@contextlib.contextmanager
def run_continuous_backup(cluster: LocalCluster, location: Path) -> Iterator[None]:
    """Its base backup precedes the body, so only its segments and checkpoints have those changes."""

    def get_progress(name: str) -> float:
        return cluster.run("backup", "continuous", "status")["stream"]["progress"][name] or 0

    location.mkdir()
    cluster.run("backup", "continuous", "enable", location)
    wait_until(lambda: get_progress("earliest_restore_time"), "the base backup is complete")
    yield
    end_time = time.time()
    wait_until(lambda: get_progress("watermark_time") > end_time, "the watermark has passed the last write")
    cluster.run("backup", "continuous", "disable")


def set_backup_schedule(cluster: LocalCluster, location: Path) -> None:
    """Takes one backup of SCHEDULED_TABLE. The next is due after the longest interval."""
    location.mkdir()
    options = ("--every", "3650d", "--keep", 2, "--table", SCHEDULED_TABLE)
    cluster.run("backup", "schedule", "set", location, *options)
    wait_until(
        lambda: cluster.run("backup", "schedule", "show")["schedule"]["last_complete_backup"],
        "the scheduled backup is complete",
    )
    wait_until(
        lambda: [job["state"] for job in cluster.run("backup", "status")["deletions"]] == ["complete"],
        "the retention has ended",
    )


def make_relocatable(cluster_directory: Path) -> None:
    path = cluster_directory / "cluster.json"
    description = json.loads(path.read_text().replace(str(cluster_directory), DIRECTORY_PLACEHOLDER))
    for process in (description["etcd"], *description["etcd_members"], *description["nodes"]):
        process["pid"] = 0
    path.write_text(json.dumps(description))
    for log_file in cluster_directory.glob("*.log"):
        log_file.unlink()
    shutil.rmtree(cluster_directory / "secrets")  # Certificates expire, so the test generates new ones.


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path, help="the .tar.xz file to create; it must not exist")
    archive_path = parser.parse_args().archive
    if archive_path.exists():
        parser.error(f"{archive_path} exists")
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "backup").mkdir()
        with LocalCluster(directory / "cluster") as cluster:
            cluster.start(disk_capacity="256MiB", is_secure=True)
            with open_driver_session(cluster.get_nodes(), **cluster.get_driver_options()) as session:
                write_contents(cluster, session, directory)
        make_relocatable(cluster.directory)
        with tarfile.open(archive_path, "x:xz", preset=9) as archive:
            archive.add(directory, ".")


if __name__ == "__main__":
    main()
