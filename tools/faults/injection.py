"""The faults. Each function injects one, holds it, and ends it."""

import contextlib
import random
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from typing import Any
from urllib.parse import urlsplit

from tools.faults.degradation import can_throttle_disks, starve_process, throttle_disk
from tools.faults.disks import copy_directory
from tools.faults.environment import Environment
from tools.faults.network import drop_packets
from tools.support.fake_clock import FakeClock
from tools.support.local_cluster import Node, build_server_command, kill_processes, pause_processes

MIN_HOLD_SECONDS = 1
MAX_HOLD_SECONDS = 12
CLOCK_OFFSETS_SECONDS = [0.05, 20, 2 * 86400, 400 * 86400]
LOSS_PERCENTS = (2, 10, 30)


class Injector:
    def __init__(
        self, environment: Environment, generator: random.Random, name: str, max_seconds: float
    ) -> None:
        self.environment = environment
        self.random = generator
        self.nodes = [node for node in environment.list_nodes() if node.is_running()]
        self.random.shuffle(self.nodes)
        self.target_node = self.nodes[0]
        self._name = name
        self._hold_seconds = generator.uniform(MIN_HOLD_SECONDS, min(MAX_HOLD_SECONDS, max_seconds))

    def record_fault(self, nodes: list[Node]) -> contextlib.AbstractContextManager[None]:
        return self.environment.record_fault(self._name, nodes)

    def hold_fault(self) -> None:
        time.sleep(self._hold_seconds)

    @contextlib.contextmanager
    def kill_and_restart(self, nodes: list[Node]) -> Iterator[None]:
        self.environment.kill_nodes(nodes)
        yield
        self.environment.restart_nodes(nodes)

    def choose_etcd_members(self) -> list[dict[str, Any]]:
        members = self.environment.cluster.get_etcd_members()
        return self.random.sample(members, self.random.randint(1, len(members)))

    def list_etcd_hosts(self) -> list[str]:
        return [
            str(urlsplit(member["url"]).hostname) for member in self.environment.cluster.get_etcd_members()
        ]


def _kill_nodes(injector: Injector, nodes: list[Node], is_power_loss: bool) -> None:
    with injector.record_fault(nodes), injector.kill_and_restart(nodes):
        if is_power_loss:
            for node in nodes:
                injector.environment.disks[node.name].drop_unsynced_writes()
                node.delete_machine_memory()
        injector.hold_fault()


def pause_node(injector: Injector) -> None:
    with injector.record_fault([injector.target_node]), pause_processes([injector.target_node.pid]):
        injector.hold_fault()


def pause_etcd(injector: Injector) -> None:
    with (
        injector.record_fault([]),
        pause_processes([member["pid"] for member in injector.choose_etcd_members()]),
    ):
        injector.hold_fault()


def kill_etcd(injector: Injector) -> None:
    pids = [member["pid"] for member in injector.choose_etcd_members()]
    with injector.record_fault([]):
        kill_processes(pids)
        injector.hold_fault()
        injector.environment.restart_nodes([injector.target_node])


def _partition_nodes(injector: Injector, node_count: int) -> None:
    """Separates `node_count` nodes from the others, from etcd, or from both, in one direction or in both."""
    nodes, others = injector.nodes[:node_count], [node.host for node in injector.nodes[node_count:]]
    etcd_hosts = injector.list_etcd_hosts()
    sides = [[node.host for node in nodes], injector.random.choice([others, others + etcd_hosts, etcd_hosts])]
    injector.random.shuffle(sides)
    is_one_way = injector.random.random() < 0.3
    with injector.record_fault(nodes), drop_packets(sides[0], sides[1], is_one_way):
        injector.environment.print_event(f"dropping {sides[0]} {'->' if is_one_way else '<->'} {sides[1]}")
        injector.hold_fault()


def fill_disk(injector: Injector) -> None:
    disk = injector.environment.disks[injector.target_node.name]
    with injector.record_fault([injector.target_node]), disk.fill_free_space():
        injector.hold_fault()


def step_clock(injector: Injector) -> None:
    """The node starts with a wrong clock, which then steps. Only the restart may fail requests."""
    node = next(node for node in injector.nodes if node.name not in injector.environment.leaving_node_names)
    clock = FakeClock(injector.environment.cluster, node.name)
    sign = injector.random.choice([1, -1])
    with injector.record_fault([node]):
        clock.restart_node(sign * injector.random.choice(CLOCK_OFFSETS_SECONDS))
    with injector.record_fault([]):
        injector.hold_fault()
        clock.set_offset(-sign * injector.random.choice(CLOCK_OFFSETS_SECONDS))
        injector.hold_fault()
        clock.set_offset(0)


def starve_node(injector: Injector) -> None:
    with injector.record_fault([injector.target_node]), starve_process(injector.target_node.pid):
        injector.hold_fault()


def slow_down_disk(injector: Injector) -> None:
    node = injector.target_node
    with injector.record_fault([node]), throttle_disk(node.pid, node.data_directory):
        injector.hold_fault()


def lose_packets(injector: Injector) -> None:
    others = [node.host for node in injector.nodes[1:]] + injector.list_etcd_hosts()
    loss_percent = injector.random.choice(LOSS_PERCENTS)
    with (
        injector.record_fault([injector.target_node]),
        drop_packets([injector.target_node.host], others, False, loss_percent),
    ):
        injector.environment.print_event(f"dropping {loss_percent}% of the packets")
        injector.hold_fault()


def clone_disk(injector: Injector) -> None:
    """Starts a copy of a node's directory at another address, while the node runs or is paused."""
    environment, node = injector.environment, injector.target_node
    image = environment.scratch_directory / "clone"
    host = f"{node.host.rpartition('.')[0]}.250"
    settings = node.read_settings() | {"data-directory": str(image), "host": host, "source-host": host}
    settings["name"] = injector.random.choice([node.name, "clone"])
    with injector.record_fault([node]), contextlib.ExitStack() as pause:
        pause.enter_context(pause_processes([node.pid]))
        copy_directory(node.data_directory.resolve(), image)
        if injector.random.random() < 0.5:
            pause.close()
        with subprocess.Popen(build_server_command(settings), stderr=subprocess.PIPE, text=True) as clone:
            injector.hold_fault()
            clone.kill()
            log = clone.communicate()[1]
    shutil.rmtree(image)
    environment.print_event(f"the clone logged: {log.strip()[-400:]}")
    if "serves CQL" in log or "replaced node" in log:
        environment.report_violation("clone_accepted", f"a copy of {node.name} has joined the cluster")


FAULTS: dict[str, Callable[[Injector], None]] = {
    "kill_node": lambda injector: _kill_nodes(injector, [injector.target_node], is_power_loss=False),
    "kill_all": lambda injector: _kill_nodes(injector, injector.nodes, is_power_loss=False),
    "power_loss_node": lambda injector: _kill_nodes(injector, [injector.target_node], is_power_loss=True),
    "power_loss_all": lambda injector: _kill_nodes(injector, injector.nodes, is_power_loss=True),
    "pause_node": pause_node,
    "pause_etcd": pause_etcd,
    "kill_etcd": kill_etcd,
    "partition_node": lambda injector: _partition_nodes(injector, 1),
    "partition_half": lambda injector: _partition_nodes(injector, len(injector.nodes) // 2),
    "clone_disk": clone_disk,
    "fill_disk": fill_disk,
    "step_clock": step_clock,
    "starve_cpu": starve_node,
    "lossy_link": lose_packets,
    **({"slow_disk": slow_down_disk} if can_throttle_disks() else {}),
}
