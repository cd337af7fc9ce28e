"""A cluster whose tablets move while the fleet applications run."""

import contextlib
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.integration.conftest import run_checked_cluster
from tools.support.local_cluster import wait_until

SHARD_COUNT = 2


class TabletMover:
    """Adds a node, splits a tablet of each table, and moves random replicas to other nodes and shards."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.random = random.Random(1)
        self.move_count = 0
        self.is_stopping = threading.Event()

    @contextlib.contextmanager
    def run_in_background(self):
        """Yields a future that ends early only on a failure. On exit no move is in flight."""
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(self.move_tablets)
            try:
                yield future
            finally:
                self.is_stopping.set()
                future.result()

    def list_tablets(self):
        return self.cluster.run("tablet", "list", "fleet")["tablets"]

    def move_tablets(self):
        self.cluster.add_nodes(1)
        for table, tablet in {tablet["table"]: tablet for tablet in self.list_tablets()}.items():
            self.cluster.run("tablet", "split", table, tablet["range"])
        while not self.is_stopping.is_set():
            idle_tablets = [
                tablet
                for tablet in self.list_tablets()
                if not (tablet["is_splitting"] or tablet["is_merging"] or tablet["destination"])
            ]
            self.move_replica(self.random.choice(idle_tablets))

    def move_replica(self, tablet):
        source = self.random.choice(tablet["replicas"])
        other_nodes = {node.name for node in self.cluster.get_nodes()}
        other_nodes -= {replica["node"] for replica in tablet["replicas"]}
        destination = self.random.choice([source["node"], *sorted(other_nodes)])
        shard = (source["shard"] + 1) % SHARD_COUNT
        route = ("--from", source["node"], "--to", destination, "--shard", shard)
        move_id = self.cluster.run("tablet", "move", tablet["table"], tablet["range"], *route)["id"]

        def get_stage():
            moves = self.cluster.run("tablet", "moves")["moves"]
            return next((move["stage"] for move in moves if move["id"] == move_id), None)

        wait_until(lambda: get_stage() in ("done", "aborted"), f"move {move_id} has ended")
        assert get_stage() == "done"
        self.move_count += 1


@pytest.fixture
def cluster(tmp_path):
    """Only a TabletMover moves tablets."""
    with run_checked_cluster(tmp_path / "cluster", shard_count=SHARD_COUNT) as started_cluster:
        started_cluster.run("balancer", "pause")
        yield started_cluster


@pytest.fixture
def mover(cluster):
    return TabletMover(cluster)
