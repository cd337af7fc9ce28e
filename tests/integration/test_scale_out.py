"""A scale-out of a nearly full cluster survives kill -9 of every node."""

from tools.demo import settings
from tools.demo.bench_process import BenchProcess, count_failed_requests, run_bench
from tools.demo.disk_monitor import measure_directory
from tools.demo.figures import RELIEF_TOLERANCE_POINTS
from tools.demo.fill import fill_cluster
from tools.demo.settings import MEBIBYTE
from tools.support.local_cluster import wait_until

CAPACITY_BYTES = 128 * MEBIBYTE
SLOW_STREAM_RATE = MEBIBYTE
STALLED_STREAM_RATE = 1024


def list_moves(cluster, stage):
    return [move for move in cluster.run("tablet", "moves")["moves"] if move["stage"] == stage]


def wait_for_progress(cluster, load):
    """Waits until writes are acknowledged and more moves have completed."""
    done_count = len(list_moves(cluster, "done"))
    wait_until(lambda: len(list_moves(cluster, "done")) >= done_count + 6, "6 more moves are done")
    load.wait_for_records("window")
    wait_until(lambda: is_writing(load.list_records("window")[-1]), "writes are acknowledged")


def is_writing(window):
    return window["writes"]["count"] > 0 and count_failed_requests(window) == 0


def has_stalled_move(cluster):
    """Such a move needs more than a minute at STALLED_STREAM_RATE."""
    return any(
        move["sent_bytes"] > 0 and move["total_bytes"] - move["sent_bytes"] > 256 * STALLED_STREAM_RATE
        for move in list_moves(cluster, "streaming")
    )


def measure_orphan_bytes(cluster):
    """For each node, the bytes in its SSTable directories that belong to no live file."""
    live_bytes = {node["name"]: node["live_bytes"] for node in cluster.run("space")["nodes"]}
    return {
        node.name: sum(
            measure_directory(path, node.pid)[0] for path in node.data_directory.glob("shard-*/data")
        )
        - live_bytes[node.name]
        for node in cluster.get_nodes()
    }


def test_kill_of_every_node_during_scale_out(start_cluster, tmp_path):
    cluster = start_cluster(node_count=settings.INITIAL_NODE_COUNT, disk_capacity=CAPACITY_BYTES)
    state = tmp_path / "state"
    assert fill_cluster(cluster, CAPACITY_BYTES, state, thread_count=1) >= settings.MIN_FILL_PERCENT
    cluster.run("throttle", "--stream", SLOW_STREAM_RATE)

    with BenchProcess(cluster, state=state, rate=500, payload_fraction=0.01, allow_failures=True) as load:
        cluster.add_nodes(settings.ADDED_NODE_COUNT)

        # The first kill certainly interrupts streams.
        wait_for_progress(cluster, load)
        cluster.run("throttle", "--stream", STALLED_STREAM_RATE)
        load.wait_for_records("window")
        assert has_stalled_move(cluster)
        cluster.kill_nodes()
        cluster.restart_nodes()

        # The second one meets moves in any stage.
        cluster.run("throttle", "--stream", SLOW_STREAM_RATE)
        wait_for_progress(cluster, load)
        assert cluster.run("status")["moving_tablet_count"] > 0
        cluster.kill_nodes()
        cluster.restart_nodes()

        cluster.run("throttle", "--stream", 0)
        cluster.run("wait", "--timeout", 180)
        summary = load.stop()
    assert summary["first_wrong_answer"] == ""
    assert count_failed_requests(summary) > 0

    verification = run_bench(cluster, "verify", state=state)
    assert (verification["first_wrong_answer"], verification["first_failure"]) == ("", "")
    assert verification["returned_row_count"] >= summary["acknowledged_row_count"] > 0

    cluster.run("flush")
    cluster.run("wait", "--timeout", 60)
    status = cluster.run("status")
    assert sum(node["replica_count"] for node in status["nodes"]) == 3 * status["tablet_count"]
    live_percent = [100 * node["live_bytes"] / CAPACITY_BYTES for node in status["nodes"]]
    assert len(live_percent) == 8
    assert max(live_percent) - min(live_percent) <= 2 * RELIEF_TOLERANCE_POINTS
    wait_until(lambda: not any(measure_orphan_bytes(cluster).values()), "no orphan file is left", 30)
