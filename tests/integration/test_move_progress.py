"""Neither another node's failure nor a long compaction delays a move."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.policies import WhiteListRoundRobinPolicy

from tests.integration.checked_table import CheckedTable, run_load
from tools.demo.disk_monitor import get_sstable_path
from tools.support.local_cluster import pause_processes, wait_until

TABLET_COUNT = 64
ROW_COUNT = 4000
STALLED_RATE = 1024
FINAL_STAGES = ("done", "aborted")


def list_moves(cluster):
    return cluster.run("tablet", "moves")["moves"]


def get_node_counts(cluster, name):
    return {node["name"]: node[name] for node in cluster.run("status")["nodes"] if node["is_up"]}


def find_leader(cluster):
    """Requires that only one election has been won."""
    (leader,) = (node for node in cluster.get_nodes() if "is the cluster leader" in node.log_file.read_text())
    return leader


@contextlib.contextmanager
def keep_node_down(cluster, node, fault):
    if fault == "pause":
        with pause_processes([node.pid]):
            yield
    else:
        cluster.kill_nodes(node.name)
        yield
        cluster.restart_nodes(node.name)


@pytest.mark.parametrize("role", ["leader", "follower"])
@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_moves_complete_while_another_node_is_down(start_cluster, fault, role):
    cluster = start_cluster(node_count=4)
    leader = find_leader(cluster)
    target_node = leader if role == "leader" else next(node for node in cluster.get_nodes() if node != leader)
    hosts = [node.host for node in cluster.get_nodes() if node != target_node]
    profiles = {EXEC_PROFILE_DEFAULT: ExecutionProfile(WhiteListRoundRobinPolicy(hosts))}
    with Cluster(hosts, port=target_node.cql_port, execution_profiles=profiles) as driver:
        # More moves than can run at once, so that some must start while the target node is down.
        table = CheckedTable(driver.connect(), "rows", 4 * TABLET_COUNT)
        assert table.append_rows(ROW_COUNT) == []
        cluster.run("flush")
        cluster.run("wait", "--timeout", 60)
        earlier_ids = {move["id"] for move in list_moves(cluster)}
        cluster.run("throttle", "--stream", STALLED_RATE)
        cluster.add_nodes(2)

        def list_other_moves():
            return [
                move
                for move in list_moves(cluster)
                if move["id"] not in earlier_ids
                and target_node.name not in (move["source"], move["destination"])
            ]

        def has_stalled_moves():
            sources = {move["source"] for move in list_moves(cluster) if move["stage"] == "streaming"}
            return target_node.name in sources and len(sources) > 1

        def is_balanced():
            counts = get_node_counts(cluster, "replica_count").values()
            return max(counts) - min(counts) <= 32 and all(
                move["stage"] in FINAL_STAGES for move in list_other_moves()
            )

        wait_until(has_stalled_moves, "the target node and other nodes stream")
        with run_load(lambda: table.overwrite_rows(4), 0.05) as errors:
            with keep_node_down(cluster, target_node, fault):
                start_time = time.monotonic()
                running_ids = {move["id"] for move in list_other_moves()}
                cluster.run("throttle", "--stream", 0)
                wait_until(is_balanced, "the running nodes are balanced")
                moves = list_other_moves()
                print(f"{len(moves)} moves in {time.monotonic() - start_time:.1f} s")
                assert [move["abort_reason"] for move in moves if move["stage"] == "aborted"] == []
                assert running_ids < {move["id"] for move in moves}
                table.verify_rows()
            cluster.run("wait", "--timeout", 120)
        assert errors == []
        table.verify_rows()


def test_moves_cancel_throttled_compactions_which_are_redone(start_cluster, connect):
    cluster = start_cluster()
    table = CheckedTable(connect(cluster), "rows", TABLET_COUNT)
    assert table.append_rows(ROW_COUNT) == []
    cluster.run("flush")
    compacted_bytes = max(get_node_counts(cluster, "live_bytes").values())
    cluster.run("throttle", "--compaction", STALLED_RATE)
    assert table.overwrite_rows(ROW_COUNT) == []
    cluster.run("flush")
    # Each shard runs four of these at once, so each one takes longer than 20 minutes.
    assert 2 * compacted_bytes / TABLET_COUNT / (STALLED_RATE / 8) > 20 * 60
    cluster.run("compact", "--detach")
    cluster.add_nodes(3)
    cluster.run("wait", "--timeout", 120)

    moves = list_moves(cluster)
    max_wait_seconds = max(move["compaction_wait_seconds"] for move in moves)
    max_cleanup_seconds = max(move["end_time"] - move["commit_time"] for move in moves)
    overlap_count = sum(move["overlapped_major_compaction"] for move in moves)
    print(
        f"{len(moves)} moves, {overlap_count} cancelled a compaction; longest wait {max_wait_seconds:.4f} s,"
        f" longest time from commit to deletion {max_cleanup_seconds:.3f} s"
    )
    assert {move["stage"] for move in moves} == {"done"}
    assert overlap_count > 0
    assert max_wait_seconds < 0.25
    assert max_cleanup_seconds < 2
    directories = {node.name: node.data_directory for node in cluster.get_nodes()}
    dropped_paths = [
        directories[move["source"]] / get_sstable_path(move["source_shard"], file)
        for move in moves
        for file in move["dropped_files"]
    ]
    assert dropped_paths and not any(path.exists() for path in dropped_paths)

    assert sum(get_node_counts(cluster, "pending_major_compaction_count").values()) == 3 * TABLET_COUNT
    cluster.run("throttle", "--compaction", 0)
    wait_until(
        lambda: not any(get_node_counts(cluster, "pending_major_compaction_count").values()),
        "the major compactions have ended",
    )
    assert sum(get_node_counts(cluster, "live_bytes").values()) < 3 * compacted_bytes * 1.01
    table.verify_rows()


def test_compact_command_outlasts_a_restart(start_cluster, connect):
    cluster = start_cluster()
    table = CheckedTable(connect(cluster), "rows", 4)
    assert table.append_rows(500) == []
    cluster.run("flush")
    compacted_bytes = max(get_node_counts(cluster, "live_bytes").values())
    assert table.overwrite_rows(500) == []
    cluster.run("flush")
    cluster.run("throttle", "--compaction", STALLED_RATE)
    with ThreadPoolExecutor(1) as executor:
        command = executor.submit(cluster.run, "compact")
        wait_until(
            lambda: all(get_node_counts(cluster, "running_compaction_count").values()), "all nodes compact"
        )
        cluster.kill_nodes("node3")
        cluster.restart_nodes("node3")
        cluster.run("throttle", "--compaction", 0)
        command.result()
    assert max(get_node_counts(cluster, "live_bytes").values()) < compacted_bytes * 1.05


def count_open_sstables(node):
    open_count = 0
    for descriptor in Path(f"/proc/{node.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            open_count += descriptor.readlink().suffix == ".sst"
    return open_count


def test_destination_of_many_files_keeps_few_descriptors(start_cluster, connect):
    """R32: each time window has its own file."""
    window_count = 600
    cluster = start_cluster(node_count=2)
    cluster.run("balancer", "pause")
    session = connect(cluster)
    session.execute(
        "CREATE KEYSPACE store WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}"
    )
    session.execute(
        "CREATE TABLE store.windows (key int PRIMARY KEY) WITH tablets = {'initial_count': 1}"
        " AND compaction = {'class': 'TimeWindowCompactionStrategy',"
        " 'compaction_window_unit': 'MINUTES', 'compaction_window_size': 1}"
    )
    insert = session.prepare("INSERT INTO store.windows (key) VALUES (?) USING TIMESTAMP ?")
    # A flush writes up to 5 windows to separate files.
    for first_key in range(0, window_count, 5):
        keys = range(first_key, first_key + 5)
        execute_concurrent_with_args(session, insert, [(key, (key + 1) * 60_000_000) for key in keys])
        cluster.run("flush", "store.windows")
    (tablet,) = cluster.run("tablet", "list", "store.windows")["tablets"]
    source, destination = sorted(
        cluster.get_nodes(), key=lambda node: node.name != tablet["replicas"][0]["node"]
    )
    cluster.run(
        "throttle", "--stream", sum(path.stat().st_size for path in source.data_directory.rglob("*.sst")) // 3
    )
    cluster.run(
        "tablet", "move", "store.windows", tablet["range"], "--from", source.name, "--to", destination.name
    )

    with run_load(lambda: [count_open_sstables(destination)], 0.002) as open_counts:
        wait_until(lambda: [move["stage"] for move in list_moves(cluster)] == ["done"], "the move is done")
    print(f"at most {max(open_counts)} open SSTables")
    assert len(list(destination.data_directory.rglob("*.sst"))) >= window_count
    # 16 files are written at a time, and a listing of the descriptors is not atomic.
    assert max(open_counts) <= 8 * 16
    assert session.execute("SELECT count(*) FROM store.windows").one()[0] == window_count
