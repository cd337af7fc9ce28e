"""Compares `tabletdb node plan` with the scale-outs that follow it."""

import argparse
import contextlib
import tempfile
import time
from pathlib import Path

from tools.demo import settings
from tools.demo.bench_process import BenchProcess
from tools.demo.fill import fill_cluster
from tools.support.local_cluster import LocalCluster

WARMUP_WINDOW_COUNT = 4
# Leaves space for the load, so that the added nodes can leave again after each run.
FILL_PERCENT = 75


def compare_plan(cluster: LocalCluster, added_node_count: int) -> str:
    """The real duration is from the start of the first move to the end of the last."""
    plan = cluster.run("node", "plan", "--nodes", added_node_count)
    start_time = time.time()
    cluster.add_nodes(added_node_count)
    cluster.run("wait")
    moves = [
        move
        for move in cluster.run("tablet", "moves")["moves"]
        if move["start_time"] > start_time
        and move["source"] != move["destination"]
        and move["stage"] == "done"
    ]
    moved_bytes = sum(move["sent_bytes"] for move in moves)
    seconds = max(move["end_time"] for move in moves) - min(move["start_time"] for move in moves)
    return (
        f"{moved_bytes / 2**20:.0f} MiB in {seconds:.1f} s; planned over real: bytes"
        f" {plan['moved_bytes'] / moved_bytes:.3f}, duration {plan['duration_seconds'] / seconds:.2f}"
    )


def remove_added_nodes(cluster: LocalCluster, added_node_count: int) -> None:
    for node in cluster.get_nodes()[-added_node_count:]:
        cluster.run("node", "decommission", node.name, "--detach")
    cluster.run("wait")
    cluster.run("flush")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=6, help="a third as many are added [%(default)s]")
    parser.add_argument("--capacity-mib", type=int, default=2048, help="of each node [%(default)s]")
    parser.add_argument(
        "--rates", type=int, nargs="+", default=[0, 20_000] * 3, help="requests/s of each run [%(default)s]"
    )
    arguments = parser.parse_args()
    capacity_bytes = arguments.capacity_mib * 2**20
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name) / "cluster") as cluster:
        state = Path(name) / "state"
        cluster.start(arguments.nodes, disk_capacity=capacity_bytes)
        fill_cluster(cluster, capacity_bytes, state, thread_count=3, min_percent=FILL_PERCENT)
        for rate in arguments.rates:
            with contextlib.ExitStack() as stack:
                if rate:
                    options = {"keyspace": settings.KEYSPACE, "threads": 2, "payload_fraction": 0.02}
                    load = stack.enter_context(BenchProcess(cluster, state=state, rate=rate, **options))
                    load.wait_for_records("window", WARMUP_WINDOW_COUNT)
                    stack.callback(load.stop)
                print(f"{rate} requests/s: {compare_plan(cluster, arguments.nodes // 3)}", flush=True)
            remove_added_nodes(cluster, arguments.nodes // 3)


if __name__ == "__main__":
    main()
