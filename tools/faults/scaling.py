"""Alternates between adding nodes to the full cluster and decommissioning as many."""

import re
import time
from datetime import datetime

from tools.faults.environment import Environment
from tools.faults.history import Fault
from tools.faults.settings import PROGRESS_TIMEOUT_SECONDS
from tools.support.local_cluster import CommandError, Node

MAX_IMBALANCE_FRACTION = 0.03


def _list_drain_times(node: Node) -> list[float]:
    times = re.findall(r'time=(\S+) .*message="closing the client connections', node.log_file.read_text())
    return [datetime.fromisoformat(text).timestamp() for text in times]


class Scaler:
    """The main thread calls advance() between faults. Other threads call the watch_ methods."""

    def __init__(self, environment: Environment) -> None:
        self.peak_move_count = 0
        self.peak_added_replica_count = 0
        self._initial_names = set(environment.disks)
        self._environment = environment
        self._step: tuple[str, float] | None = None
        self._last_member_times: dict[str, float] = {}
        self._removed_names: set[str] = set()

    def advance(self) -> None:
        if not self.poll_step():
            return
        environment = self._environment
        start_time = time.time()
        settings = environment.settings
        node_count = len(environment.disks)
        if node_count > settings.nodes and self._start_decommissions(node_count - settings.nodes):
            self._step = "scale_in", start_time
        elif node_count < settings.get_peak_node_count():
            environment.print_event(f"scale_out starts at {max(self._measure_used_fractions()):.1%}")
            environment.add_nodes(settings.get_peak_node_count() - node_count)
            self._step = "scale_out", start_time

    def _start_decommissions(self, node_count: int) -> bool:
        """Chooses the oldest nodes. Returns false if the data would not fit without even one of them."""
        environment = self._environment
        for name in [name for name in environment.disks if name != environment.damaged_node_name][
            :node_count
        ]:
            environment.leaving_node_names = environment.leaving_node_names | {name}
            try:
                environment.cluster.run("node", "decommission", name, "--detach")
                environment.print_event(f"scale_in of {name} starts")
            except CommandError as error:
                if "cannot leave" not in str(error):
                    environment.retry_command("node", "decommission", name, "--detach")
                    continue
                environment.print_event(str(error).strip())
                environment.record_operation("node decommission", time.time(), error)
                environment.leaving_node_names = environment.leaving_node_names - {name}
        return bool(environment.leaving_node_names)

    def poll_step(self) -> bool:
        """Returns true if no scale-out or scale-in is in progress."""
        if self._step is None:
            return True
        environment = self._environment
        name, start_time = self._step
        for node_name in environment.leaving_node_names & self._removed_names:
            environment.remove_disk(node_name)
        if self._is_balanced() if name == "scale_out" else not environment.leaving_node_names:
            environment.print_event(f"{name} took at most {time.time() - start_time:.0f} s")
            environment.record_operation(name, start_time)
            self._step = None
        elif time.time() > start_time + PROGRESS_TIMEOUT_SECONDS:
            raise TimeoutError(f"{name} has not ended after {PROGRESS_TIMEOUT_SECONDS} s")
        return self._step is None

    def _measure_used_fractions(self) -> list[float]:
        return [disk.measure_used_bytes() / disk.capacity_bytes for disk in self._environment.disks.values()]

    def _is_balanced(self) -> bool:
        fractions = self._measure_used_fractions()
        return max(fractions) - sum(fractions) / len(fractions) <= MAX_IMBALANCE_FRACTION

    def watch_moves(self) -> None:
        if status := self._environment.try_command("status"):
            self.peak_move_count = max(self.peak_move_count, status["moving_tablet_count"])
            added_nodes = [node for node in status["nodes"] if node["name"] not in self._initial_names]
            replica_count = sum(node["replica_count"] for node in added_nodes)
            self.peak_added_replica_count = max(self.peak_added_replica_count, replica_count)

    def watch_leaving_nodes(self) -> None:
        """A decommissioned node closes its connections and stops. Requests to it may then fail."""
        environment = self._environment
        names = environment.leaving_node_names - self._removed_names
        poll_time = time.time()
        if not names or not (status := environment.try_command("status")):
            return
        members = {node["name"] for node in status["nodes"] if node["state"] != "removed"}
        for node in (node for node in environment.list_nodes() if node.name in names):
            start_time = self._last_member_times.setdefault(node.name, poll_time)
            if node.name in members and node.is_running():
                self._last_member_times[node.name] = poll_time
            elif node.name not in members and not node.is_running():
                start_time = min([start_time, *_list_drain_times(node)])
                environment.history.append(
                    Fault(
                        start_time=start_time,
                        end_time=time.time(),
                        name="decommission",
                        hosts=[node.host],
                        is_drain=True,
                    )
                )
                self._removed_names = self._removed_names | {node.name}
