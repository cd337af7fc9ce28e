"""Tablet changes on a node whose file system has no space for their records."""

import contextlib
import random
from functools import partial

import pytest

from tests.integration.test_commands import create_rows
from tests.integration.test_unsaved_moves import (
    list_tablets,
    merge_first_tablets,
    run_full_node,
    wait_for_cleanup,
)
from tests.known_bugs.promise import check_promise
from tools.support.local_cluster import wait_until

TTL_SECONDS = 40


def create_expiring_rows(session, replication_factor, tablet_count):
    create_rows(session, replication_factor=replication_factor)
    session.execute("DROP TABLE fleet.trucks")
    session.execute(
        f"CREATE TABLE fleet.trucks (k int PRIMARY KEY, v blob) WITH default_time_to_live = {TTL_SECONDS}"
        f" AND gc_grace_seconds = 1 AND tablets = {{'initial_count': {tablet_count}}}"
    )
    for key in range(200):
        session.execute(
            "INSERT INTO fleet.trucks (k, v) VALUES (%s, %s)", (key, random.Random(key).randbytes(4000))
        )


def check_expired_files_dropped(cluster):
    def list_sstables():
        return list(cluster.get_nodes()[0].data_directory.rglob("*.sst"))

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not list_sstables(), "the expired files are dropped", TTL_SECONDS + 25)
    check_promise(not list_sstables(), "SSTables remain 25 s after their rows have expired")


def check_backup_prepared(cluster, location):
    location.mkdir()
    backup_id = cluster.run("backup", "create", location, "--detach")["id"]

    def get_state():
        return cluster.run("backup", "status", backup_id)["state"]

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: get_state() != "preparing", "the backup has its captures", 20)
    check_promise(get_state() != "preparing", "the backup is still preparing after 20 s")


@pytest.mark.known_bug("unsaved-merge-blocks-move", is_race=True)
def test_a_merge_across_the_shards_of_a_full_node_ends(tmp_path, connect):
    with run_full_node(tmp_path, connect, shard_count=2) as (cluster, _):
        merge_first_tablets(cluster)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not list_tablets(cluster)[0]["is_merging"], "the merge has ended", 5)
        check_promise(not list_tablets(cluster)[0]["is_merging"], "the merge keeps the tablet from moving")


@pytest.mark.known_bug("unsaved-merge-blocks-backup", is_race=True)
def test_an_unsaved_merge_does_not_block_a_backup(tmp_path, connect):
    with run_full_node(tmp_path, connect, shard_count=1) as (cluster, _):
        merge_first_tablets(cluster)
        check_backup_prepared(cluster, tmp_path / "backups")


@pytest.mark.known_bug("unsaved-merge-keeps-expired-files", is_race=True)
def test_expired_files_of_an_unsaved_merge_are_dropped_after_a_restart(tmp_path, connect):
    with run_full_node(tmp_path, connect, 1, create_data=partial(create_expiring_rows, tablet_count=16)) as (
        cluster,
        _,
    ):
        for tablet in list_tablets(cluster)[::2]:
            cluster.run("tablet", "merge", "fleet.trucks", tablet["range"])
        wait_for_cleanup(cluster)
        cluster.stop()
        cluster.restart_nodes()
        check_expired_files_dropped(cluster)


@pytest.mark.known_bug("full-disk-keeps-expired-files", is_race=True)
def test_expired_files_of_few_tablets_are_dropped(tmp_path, connect):
    with run_full_node(tmp_path, connect, 1, create_data=partial(create_expiring_rows, tablet_count=4)) as (
        cluster,
        _,
    ):
        check_expired_files_dropped(cluster)
