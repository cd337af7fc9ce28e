"""The faults of nodes during a scale-out."""

import contextlib
import dataclasses
import time
from collections.abc import Callable, Iterator, Mapping

from tools.bench.model.cluster import ModelCluster
from tools.faults.degradation import starve_process, throttle_cpu
from tools.support.local_cluster import pause_processes

DEGRADED_NODE_INDEX = 1  # The slow source, or the node with the fault.
FAULT_SECONDS = 8
SLOW_DISK_FRACTION = 0.1  # Of both rates.
SLOW_DISK_LATENCY_SECONDS = 0.02


@contextlib.contextmanager
def kill_and_restart(cluster: ModelCluster) -> Iterator[None]:
    cluster.kill_process(cluster.nodes[DEGRADED_NODE_INDEX].name)
    yield
    cluster.restart_node(DEGRADED_NODE_INDEX)


@contextlib.contextmanager
def slow_down_disk(cluster: ModelCluster) -> Iterator[None]:
    disk, profile = cluster.hardware.disks[DEGRADED_NODE_INDEX], cluster.hardware.get_node_disk_profile()
    disk.set_limits(
        dataclasses.replace(
            profile.scale_rates(SLOW_DISK_FRACTION), latency_seconds=SLOW_DISK_LATENCY_SECONDS
        )
    )
    yield
    disk.set_limits(profile)


FAULTS: dict[str, Callable[[ModelCluster], contextlib.AbstractContextManager[None]]] = {
    "killed": kill_and_restart,
    "paused": lambda cluster: pause_processes([cluster.nodes[DEGRADED_NODE_INDEX].pid]),
    "slow-cpu": lambda cluster: starve_process(cluster.nodes[DEGRADED_NODE_INDEX].pid),
    "slow-disk": slow_down_disk,
}


def inject_fault(name: str, cluster: ModelCluster, delay_seconds: float) -> None:
    time.sleep(delay_seconds)
    with FAULTS[name](cluster):
        time.sleep(FAULT_SECONDS)


@contextlib.contextmanager
def throttle_nodes(cluster: ModelCluster, cpu_fractions: Mapping[int, float]) -> Iterator[None]:
    """`cpu_fractions` is by node index, and relative to an initial node's share of the nodes' CPUs."""
    hardware = cluster.hardware
    cpus = {cpu for index in range(len(cluster.nodes)) for cpu in hardware.get_node_cpus(index)}
    with contextlib.ExitStack() as stack:
        for index, fraction in cpu_fractions.items():
            cpu_count = fraction * len(cpus) / len(cluster.nodes)
            stack.enter_context(throttle_cpu(cluster.nodes[index].pid, cpu_count))
        yield
