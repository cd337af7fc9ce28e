"""Changes the schema, roles and the replication factor of a cluster under faults, and restores its etcd."""

import argparse
import contextlib
import itertools
import os
import random
import shutil
import sys
import tempfile
import time
import traceback
from pathlib import Path
from typing import Any

from tools.demo.processes import PeriodicThread
from tools.faults import sequential_clients
from tools.faults.isolation import is_isolated, run_isolated
from tools.faults.network import drop_packets, enable_loopback
from tools.faults.sequential_clients import KEYSPACE, PASSWORD, ROLE, SequentialClient, ViolationError
from tools.faults.settings import PROGRESS_TIMEOUT_SECONDS
from tools.faults.truncation import REQUEST_ERRORS
from tools.support.local_cluster import (
    LocalCluster,
    Node,
    kill_processes,
    open_driver_session,
    pause_processes,
    wait_until,
)

NODE_COUNT = 4
REPLICATION_FACTORS = (4, 3, 2, 3)
FAULT_SECONDS = 3
ROUND_INTERVAL_SECONDS = 0.02


def kill_node(cluster: LocalCluster, node: Node) -> None:
    cluster.kill_nodes(node.name)
    time.sleep(FAULT_SECONDS)
    cluster.restart_nodes(node.name)


def pause_node(_cluster: LocalCluster, node: Node) -> None:
    with pause_processes([node.pid]):
        time.sleep(FAULT_SECONDS)


def partition_node(cluster: LocalCluster, node: Node) -> None:
    other_hosts = {other.host for other in cluster.get_nodes()} - {node.host}
    with drop_packets([node.host], other_hosts, is_one_way=False):
        time.sleep(FAULT_SECONDS)


def restore_etcd(cluster: LocalCluster, node: Node) -> None:
    """The image lacks at least the restart of `node`."""
    (etcd,) = cluster.get_etcd_members()
    image = cluster.directory / "etcd-image"
    with pause_processes([etcd["pid"]]):
        shutil.copytree(etcd["data_directory"], image)
    kill_node(cluster, node)
    kill_processes([etcd["pid"]])
    shutil.rmtree(etcd["data_directory"])
    image.rename(etcd["data_directory"])
    cluster.restart_nodes(node.name)
    wait_until(lambda: cluster.run("status")["metadata_freeze_reason"], "the metadata is frozen")
    time.sleep(FAULT_SECONDS)
    cluster.run("metadata", "rebuild")


FAULTS = (kill_node, pause_node, partition_node, restore_etcd)


def set_replication_factor(session: Any, factor: int) -> None:
    def try_alter_keyspace() -> bool:
        with contextlib.suppress(*REQUEST_ERRORS):
            session.execute(f"ALTER KEYSPACE {KEYSPACE} WITH {sequential_clients.format_replication(factor)}")
            return True
        return False

    wait_until(try_alter_keyspace, f"the replication factor is {factor}", PROGRESS_TIMEOUT_SECONDS)


def run_final_check(client: SequentialClient) -> None:
    initial_count = client.check_count

    def try_check_answer() -> bool:
        client.run_round()
        return client.check_count > initial_count

    wait_until(try_check_answer, f"{type(client).__name__} is served", PROGRESS_TIMEOUT_SECONDS)
    print(f"{type(client).__name__} checked {client.check_count} answers")


def run_changes(cluster: LocalCluster, fault_count: int, seed: int) -> None:
    nodes = cluster.get_nodes()
    stack = contextlib.ExitStack()  # Stays open after a failure, because threads may still use the sessions.
    session = stack.enter_context(open_driver_session(nodes, **cluster.get_driver_options()))
    for statement in sequential_clients.list_create_statements():
        session.execute(statement, timeout=PROGRESS_TIMEOUT_SECONDS)
    role_session = stack.enter_context(
        open_driver_session(nodes, **cluster.get_driver_options(ROLE, PASSWORD))
    )
    clients = [
        sequential_clients.PartitionReplacer(session, seed),
        sequential_clients.ColumnChanger(session, seed),
        sequential_clients.PermissionChanger(session, role_session, seed),
        sequential_clients.FloorOneWriter(session, seed),
    ]
    threads = [PeriodicThread(client.run_round, ROUND_INTERVAL_SECONDS) for client in clients]
    generator = random.Random(seed)
    faults = itertools.chain.from_iterable(generator.sample(FAULTS, len(FAULTS)) for _ in itertools.count())
    for fault, factor in zip(itertools.islice(faults, fault_count), itertools.cycle(REPLICATION_FACTORS)):
        time.sleep(FAULT_SECONDS)
        set_replication_factor(session, factor)
        node = generator.choice(cluster.get_nodes())
        print(f"{time.time():.3f} replication factor {factor}, {fault.__name__} {node.name}", flush=True)
        fault(cluster, node)
        for thread in threads:
            thread.raise_if_failed()
    for thread in threads:
        thread.stop()
    cluster.run("wait", "--timeout", PROGRESS_TIMEOUT_SECONDS)
    for client in clients:
        run_final_check(client)
    stack.close()
    cluster.stop()
    if reports := cluster.find_crash_reports():
        raise ViolationError(f"nodes have aborted: {reports}")


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tools.faults.changes", description=__doc__)
    parser.add_argument("--fault-count", type=int, default=len(FAULTS), help="Number of faults [%(default)s]")
    parser.add_argument("--seed", type=int, default=1, help="Selects the faults and the requests [1]")
    parser.add_argument("--output-directory", type=Path, help="For the cluster; by default a temporary one")
    arguments = parser.parse_args()
    if arguments.fault_count < 1:
        parser.error(f"--fault-count is {arguments.fault_count}, but must be positive")
    directory = (arguments.output_directory or Path(tempfile.mkdtemp(prefix="tabletdb-changes-"))).resolve()
    if not is_isolated():
        print(f"The logs are in {directory}", flush=True)
        exit_code = run_isolated("tools.faults.changes", [*sys.argv[1:], f"--output-directory={directory}"])
        for path in directory.glob("cluster/*/"):
            shutil.rmtree(path)
        print("FAIL" if exit_code else "PASS")
        return exit_code
    enable_loopback()
    try:
        cluster = LocalCluster(directory / "cluster").start(NODE_COUNT, shard_count=1, is_secure=True)
        run_changes(cluster, arguments.fault_count, arguments.seed)
    except Exception as error:
        frame = traceback.extract_tb(error.__traceback__)[-1]
        print(f"FAIL: {error!r}\n{frame.filename}:{frame.lineno}: {frame.line}", flush=True)
        traceback.print_exc()
        os._exit(1)  # Does not wait for the clients' threads. The kernel ends every other process.
    return 0


if __name__ == "__main__":
    sys.exit(main())
