"""Forces flushes, compactions, splits, merges and moves on the tables of one keyspace.

A split, merge or move runs while the following statements do. It is counted once its effect is visible.
"""

from collections import Counter
from collections.abc import Callable
from random import Random
from typing import Any

from tools.differential.steps import Maintenance
from tools.support.local_cluster import CommandError, LocalCluster, wait_until

type Tablet = dict[str, Any]


def get_parent_range(tablet: Tablet) -> str:
    depth, index = map(int, tablet["range"].split("-"))
    return f"{depth - 1}-{index // 2}"


def is_busy(tablet: Tablet) -> bool:
    return bool(tablet["is_splitting"] or tablet["is_merging"] or tablet["destination"])


class MaintenanceRunner:
    def __init__(self, cluster: LocalCluster, keyspace: str) -> None:
        self.completed_counts: Counter[str] = Counter()
        self._cluster = cluster
        self._keyspace = keyspace
        # The running command, its table, and a predicate on that table's tablets that shows its effect.
        self._pending: tuple[str, str, Callable[[list[Tablet]], bool]] | None = None

    def run_step(self, step: Maintenance) -> None:
        table = f"{self._keyspace}.{step.table}"
        try:
            if step.command in ("flush", "compact"):
                self._cluster.run(step.command, table)
                self.completed_counts[step.command] += 1
            else:
                self.wait_for_pending_command()
                self._start_tablet_command(step.command, table, Random(step.seed))
        except CommandError:
            self.completed_counts[f"rejected {step.command}"] += 1

    def wait_for_pending_command(self) -> None:
        if self._pending is None:
            return
        (command, table, has_effect), self._pending = self._pending, None
        wait_until(
            lambda: not any(map(is_busy, self._list_tablets(table))), f"the {command} of {table} has ended"
        )
        self.completed_counts[command] += has_effect(self._list_tablets(table))

    def _list_tablets(self, table: str) -> list[Tablet]:
        return list(self._cluster.run("tablet", "list", table)["tablets"])

    def _start_tablet_command(self, command: str, table: str, random: Random) -> None:
        tablets = self._list_tablets(table)
        parents = Counter(map(get_parent_range, tablets))
        siblings = [tablet for tablet in tablets if parents[get_parent_range(tablet)] == 2]
        if command == "merge" and not siblings:
            command = "split"
        tablet = random.choice(siblings if command == "merge" else tablets)
        if command != "move":
            self._cluster.run("tablet", command, table, tablet["range"])
            expected_count = len(tablets) + (1 if command == "split" else -1)
            self._pending = command, table, lambda current: len(current) == expected_count
            return
        holders = sorted(replica["node"] for replica in tablet["replicas"])
        destination = random.choice(
            [node.name for node in self._cluster.get_nodes() if node.name not in holders]
        )
        self._cluster.run(
            "tablet", "move", table, tablet["range"], "--from", random.choice(holders), "--to", destination
        )

        def has_moved(current: list[Tablet]) -> bool:
            replicas = [
                replica
                for item in current
                if item["range"] == tablet["range"]
                for replica in item["replicas"]
            ]
            return any(replica["node"] == destination for replica in replicas)

        self._pending = command, table, has_moved
