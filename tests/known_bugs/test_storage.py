"""Open bugs of storage and of the read path."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cassandra import ReadFailure, Unavailable, WriteTimeout

from tests.integration.test_block_salvage import count_lost_rows
from tests.integration.test_huge_row import write_huge_row
from tests.integration.test_memory_bounds import create_table, write_rows
from tests.known_bugs.promise import check_promise
from tools.faults.network import drop_packets
from tools.local_cluster import CommandError, wait_until


@pytest.mark.known_bug("N19", is_race=True)
def test_row_that_moves_across_2_mebibytes_of_tombstones_is_found(start_cluster, connect):
    cluster = start_cluster(node_count=1, shard_count=1)
    session = connect(cluster)
    create_table(session, 1, "v int")
    session.execute("CREATE TABLE k.queue (p int, c text, PRIMARY KEY (p, c))")
    delete = "DELETE FROM k.queue WHERE p = 0 AND c = ?"
    write_rows(session, delete, [[f"m{index:02000}"] for index in range(1100)])
    insert = "INSERT INTO k.queue (p, c) VALUES (0, ?)"
    batch = session.prepare(f"BEGIN UNLOGGED BATCH {delete}; {insert}; APPLY BATCH")
    keys = ["a", "z"]
    session.execute(batch, keys)
    for _ in range(200):
        reads = [session.execute_async("SELECT c FROM k.queue WHERE p = 0 LIMIT 1") for _ in range(4)]
        for _ in range(11):
            keys.reverse()
            session.execute(batch, keys)
        check_promise(all(list(read.result()) for read in reads), "a read found the partition empty")


@pytest.mark.known_bug("N18", is_race=True)
def test_count_of_a_partition_of_2_mebibytes_sees_whole_batches(start_cluster, connect):
    session = connect(start_cluster(node_count=1, shard_count=1))
    create_table(session, 1, "v blob")
    batch = session.prepare(
        "BEGIN UNLOGGED BATCH DELETE FROM k.t USING TIMESTAMP ? WHERE p = 0;"
        " UPDATE k.t USING TIMESTAMP ? SET v = ? WHERE p = 0 AND c IN ?; APPLY BATCH"
    )

    def write_version(version):
        keys = range(version % 2 * 2000, version % 2 * 2000 + 2000)
        session.execute(batch, [2 * version, 2 * version + 1, bytes(1000), keys])

    write_version(0)
    counts = set()
    with ThreadPoolExecutor(1) as executor:
        for version in range(1, 100):
            write = executor.submit(write_version, version)
            while not write.done():
                counts.add(session.execute("SELECT count(*) FROM k.t WHERE p = 0 USING TIMEOUT 2m").one()[0])
            write.result()
            check_promise(counts <= {2000}, f"the counts were {counts}")


@pytest.mark.known_bug("slice-read-repair-tears-batch", is_race=True)
def test_read_of_one_row_does_not_spread_half_of_an_update(start_cluster, connect):
    cluster = start_cluster(shard_count=1)
    create_table(connect(cluster), 3, "v int")
    cluster.run("balancer", "pause")  # The fourth node only coordinates.
    cluster.add_nodes(1)
    session = connect(cluster)
    wait_until(lambda: len(session.get_pool_state()) == 4, "the driver has connected to every node")
    addresses = [node.host for node in cluster.get_nodes()]
    hosts = [session.cluster.metadata.get_host(address) for address in addresses]
    update = "UPDATE k.t SET v = %s WHERE p = 0 AND c IN (0, 1)"
    session.execute(update, [0], host=hosts[3])
    for version in range(1, 9):
        with drop_packets(addresses[3:], addresses[1:3], is_one_way=False):
            write = session.execute_async(update, [version], host=hosts[3])
            for _ in range(20):
                session.execute("SELECT v FROM k.t WHERE p = 0 AND c = 0", host=hosts[0])
            results = [
                set(session.execute("SELECT v FROM k.t WHERE p = 0", host=host)) for host in hosts[1:3]
            ]
        check_promise(all(len(values) == 1 for values in results), f"the reads returned {results}")
        with contextlib.suppress(Unavailable, WriteTimeout):
            write.result()


@pytest.mark.known_bug("N38")
def test_one_element_of_a_huge_collection_is_readable(start_cluster, connect):
    session = connect(start_cluster(node_count=1, shard_count=1, disk_capacity="32GiB"))
    write_huge_row(session)
    try:
        session.execute("SELECT m[0] FROM k.t WHERE p = 0 USING TIMEOUT 2m")
    except ReadFailure as error:
        check_promise(False, str(error))


@pytest.mark.known_bug("N38")
def test_keys_of_a_table_with_a_huge_set_are_readable(start_cluster, connect):
    session = connect(start_cluster(node_count=1, shard_count=1, disk_capacity="32GiB"))
    create_table(session, 1, "s set<blob>")
    update = session.prepare("UPDATE k.t USING TIMEOUT 2m SET s = s + ? WHERE p = 0 AND c = 0")
    for index in range(1, 131):
        session.execute(update, [{bytes([index]) * 2**20}])
    try:
        session.execute("SELECT p FROM k.t USING TIMEOUT 2m")
    except ReadFailure as error:
        check_promise(False, str(error))


@pytest.mark.known_bug("K24")
def test_accepted_loss_of_a_footer_keeps_the_blocks(start_cluster, connect):
    cluster = start_cluster(node_count=1, shard_count=1)
    lost_count = count_lost_rows(cluster, connect(cluster), partition_count=1, damage_offset=-10)
    check_promise(lost_count == 0, f"{lost_count} rows of intact blocks were discarded")


@pytest.mark.known_bug("K23")
def test_small_log_survives_the_destruction_of_the_next_sector_to_write(start_cluster, connect):
    cluster = start_cluster(node_count=1, shard_count=1)
    session = connect(cluster)
    create_table(session, 1, "v blob")
    value = os.urandom(16) + b"end"
    session.execute("INSERT INTO k.t (p, c, v) VALUES (0, 0, %s)", [value])
    cluster.kill_nodes("node1")
    segments = cluster.get_nodes()[0].data_directory.rglob("segment-*")
    (path,) = (path for path in segments if value in path.read_bytes())
    with path.open("r+b") as file:
        file.seek(len(file.read().rstrip(b"\0")) // 4096 * 4096)
        file.write(b"x" * 4096)
    try:
        cluster.restart_nodes("node1")
    except CommandError as error:
        check_promise("damaged" not in str(error), str(error))
        raise
    check_promise(connect(cluster).execute("SELECT v FROM k.t").all(), "the acknowledged row is lost")


@pytest.mark.known_bug("K51")
def test_detached_compaction_survives_a_restart(start_cluster, connect):
    cluster = start_cluster(node_count=1, shard_count=1)
    session = connect(cluster)
    create_table(session, 1, "v blob")
    write_rows(session, "INSERT INTO k.t (p, c, v) VALUES (0, 0, ?)", [[os.urandom(2**20)]])
    cluster.run("flush")
    cluster.run("throttle", "--compaction", 1024)
    cluster.run("compact", "k.t", "--detach")

    def count_pending_compactions():
        return cluster.run("status")["nodes"][0]["pending_major_compaction_count"]

    assert count_pending_compactions() == 1
    cluster.kill_nodes("node1")
    cluster.restart_nodes("node1")
    check_promise(count_pending_compactions() == 1, "the restart has dropped the accepted compaction")


@pytest.mark.known_bug("expiry-drops-deletion")
def test_cell_deletion_outlives_a_later_expired_value(start_cluster, connect):
    cluster = start_cluster(node_count=1, shard_count=1)
    session = connect(cluster)
    create_table(session, 1, "v int")
    session.execute("CREATE TABLE k.expiring (p int PRIMARY KEY, v int) WITH default_time_to_live = 5")
    first_write = f"UPDATE k.expiring USING TIMESTAMP {time.time_ns() // 1000} SET v = 1 WHERE p = 0"
    session.execute(first_write)
    session.execute("DELETE v FROM k.expiring WHERE p = 0")
    session.execute("UPDATE k.expiring SET v = 2 WHERE p = 0")
    time.sleep(15)  # The TTL and the lifetime bound pass.
    cluster.run("flush")
    cluster.run("compact")
    session.execute(first_write)
    check_promise(not session.execute("SELECT v FROM k.expiring").all(), "the deleted value has returned")
