"""One request sees each batch whole, also if it reads its partition in several rounds."""

from concurrent.futures import ThreadPoolExecutor

from tests.integration.test_memory_bounds import create_table, write_rows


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
        assert all(list(read.result()) for read in reads), "a read found the partition empty"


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
            assert counts <= {2000}, f"the counts were {counts}"
