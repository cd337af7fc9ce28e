"""Restores of etcd that raise its revision. A proxy switches to the restored member without an outage."""

import contextlib
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from urllib.parse import urlsplit
from urllib.request import urlopen

import pytest
from cassandra import ConsistencyLevel, DriverException
from cassandra.cluster import NoHostAvailable
from cassandra.policies import WhiteListRoundRobinPolicy
from cassandra.query import SimpleStatement

from tests.integration.conftest import rerun_isolated
from tests.integration.test_recovery import build_etcdctl_command
from tools.faults.network import apply_rules, drop_packets
from tools.support.local_cluster import (
    Node,
    build_server_command,
    open_driver_session,
    pause_processes,
    wait_until,
)

FREEZE_TIMEOUT_SECONDS = 60
CREATE_KEYSPACE = (
    "CREATE KEYSPACE IF NOT EXISTS ks"
    " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': %d}"
)


def build_driver_options(node: Node) -> dict:
    """The driver uses no other node, and does not wait for any."""
    return {
        "load_balancing_policy": WhiteListRoundRobinPolicy([node.host]),
        "max_schema_agreement_wait": 0,
        "schema_metadata_enabled": False,
    }


def execute_statements(node: Node, *statements: str) -> list:
    """Runs the idempotent statements on node at QUORUM until all succeed. Returns the rows of the last."""
    rows = []

    def try_statements() -> bool:
        with (
            contextlib.suppress(DriverException, NoHostAvailable),
            open_driver_session([node], **build_driver_options(node)) as session,
        ):
            for statement in statements:
                query = SimpleStatement(statement, consistency_level=ConsistencyLevel.QUORUM)
                rows[:] = session.execute(query)
            return True
        return False

    wait_until(try_statements, f"{node.name} has executed {statements[-1]}")
    return rows


class ProxiedNode:
    """Restarts a node behind its own TCP proxy for etcd."""

    def __init__(self, cluster, node, stack: contextlib.ExitStack):
        self.node = node
        self.stack = stack
        self.connections: list[socket.socket] = []
        self.lock = threading.Lock()
        self.on_data = lambda data: None
        self.set_target(cluster.get_etcd_members()[0]["url"])
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        stack.callback(listener.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self.accept_connections, args=[listener], daemon=True).start()
        proxy_url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        self.command = build_server_command(node.read_settings() | {"etcd": proxy_url})
        cluster.kill_nodes(node.name)
        self.start_process()

    def start_process(self) -> None:
        """Returns once the new process serves. Its registration is then in etcd, unless that is frozen."""
        log_offset = self.node.log_file.stat().st_size
        with self.node.log_file.open("a") as log:
            self.process = self.stack.enter_context(subprocess.Popen(self.command, stderr=log))
        self.stack.callback(self.process.kill)
        # An open port proves nothing: io_uring keeps the listener of a killed process for tens of
        # milliseconds after its exit, and a booting node opens each port briefly to check it.
        wait_until(
            lambda: b"serves CQL" in self.node.log_file.read_bytes()[log_offset:], "the node has started"
        )

    def set_target(self, url: str | None) -> None:
        """Closes all connections. With None, the proxy also closes each new one."""
        with self.lock:
            self.target = urlsplit(url) if url else None
            while self.connections:
                with contextlib.suppress(OSError):
                    self.connections.pop().shutdown(socket.SHUT_RDWR)

    def accept_connections(self, listener: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                client, _ = listener.accept()
                with self.lock:
                    if self.target is None:
                        client.close()
                        continue
                    server = socket.create_connection((self.target.hostname, self.target.port))
                    self.connections.append(client)
                for pair in ((client, server), (server, client)):
                    threading.Thread(target=self.forward_data, args=pair, daemon=True).start()

    def forward_data(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                self.on_data(data)
                destination.sendall(data)
        with source, contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def create_keyspace(self) -> None:
        policy = WhiteListRoundRobinPolicy([self.node.host])
        with open_driver_session(
            [self.node], load_balancing_policy=policy, max_schema_agreement_wait=0
        ) as session:
            session.execute(
                "CREATE KEYSPACE lost WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}"
            )

    def wait_until_frozen(self, reason_pattern: str) -> None:
        """A freeze for another reason means that the test has not reached its scenario."""
        wait_until(self.find_freeze_message, "the metadata is frozen", FREEZE_TIMEOUT_SECONDS)
        assert re.search(reason_pattern, self.find_freeze_message())

    def find_freeze_message(self) -> str:
        lines = self.node.log_file.read_text().splitlines()
        return next((line for line in lines if "the metadata is frozen until" in line), "")


def start_proxies(cluster, stack: contextlib.ExitStack) -> list[ProxiedNode]:
    """Of two nodes, only the first is a quorum by itself."""
    return [ProxiedNode(cluster, node, stack) for node in cluster.get_nodes()]


@pytest.fixture
def stack(start_cluster):
    """Closes before the clusters stop."""
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


def start_etcd_copy(cluster, stack: contextlib.ExitStack, is_snapshot: bool) -> str:
    """Returns the URL of a second etcd with the present records and a revision that is higher by 300."""
    (etcd,) = cluster.get_etcd_members()
    etcdctl = build_etcdctl_command(cluster)
    directory = cluster.directory / "etcd-copy"
    if is_snapshot:
        raise_revision(etcd["url"], 100)  # Far above the Raft index of a restored etcd.
        snapshot = cluster.directory / "snapshot"
        subprocess.run([*etcdctl, "snapshot", "save", snapshot], check=True)
        subprocess.run([*etcdctl, "snapshot", "restore", snapshot, "--data-dir", directory], check=True)
    else:
        with pause_processes([etcd["pid"]]):
            shutil.copytree(etcd["data_directory"], directory)
    # The address belongs to this cluster alone, and the ports are not ephemeral.
    host, port = cluster.get_nodes()[0].host, 12379
    url = f"http://{host}:{port}"
    command = [
        etcdctl[0].removesuffix("ctl"),
        f"--data-dir={directory}",
        f"--listen-client-urls={url}",
        f"--advertise-client-urls={url}",
        f"--listen-peer-urls=http://{host}:{port + 1}",
    ]
    stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
    wait_until(
        lambda: subprocess.run([etcdctl[0], "--endpoints", url, "get", "key"]).returncode == 0,
        "the copy of etcd serves",
    )
    raise_revision(url, 300)
    return url


def raise_revision(url: str, put_count: int) -> None:
    for _ in range(put_count):
        urlopen(f"{url}/v3/kv/put", b'{"key": "eA=="}', timeout=30).close()


def test_restore_between_two_polls_freezes_the_metadata(start_cluster, stack):
    cluster = start_cluster(node_count=1, shard_count=1)
    node = ProxiedNode(cluster, cluster.get_nodes()[0], stack)
    restored_url = start_etcd_copy(cluster, stack, is_snapshot=True)
    node.create_keyspace()
    node.set_target(restored_url)
    node.wait_until_frozen("keyspace lost")


@pytest.mark.parametrize("is_restarted", [False, True], ids=["running", "restarted"])
def test_restore_is_not_accepted_if_a_peer_knows_a_lost_change(start_cluster, stack, is_restarted):
    cluster = start_cluster(node_count=2, shard_count=1)
    peer, stale_node = start_proxies(cluster, stack)
    restored_url = start_etcd_copy(cluster, stack, is_snapshot=True)
    stale_node.set_target(None)
    peer.create_keyspace()
    peer.set_target(None)
    if is_restarted:
        stale_node.process.kill()
        stale_node.process.wait()
    stale_node.set_target(restored_url)
    if is_restarted:
        stale_node.start_process()
    # A start also freezes if the peer answers too late.
    stale_node.wait_until_frozen("keyspace lost|did not answer" if is_restarted else "keyspace lost")


def test_pause_during_the_restore_check_causes_a_comparison(start_cluster, stack):
    cluster = start_cluster(node_count=1, shard_count=1)
    node = ProxiedNode(cluster, cluster.get_nodes()[0], stack)
    restored_url = start_etcd_copy(cluster, stack, is_snapshot=False)  # The Raft index shows no restore.
    node.create_keyspace()
    is_paused = threading.Event()

    def pause_at_status_request(data: bytes) -> None:
        if b"maintenance/status" in data and not is_paused.is_set():
            node.process.send_signal(signal.SIGSTOP)
            is_paused.set()

    node.on_data = pause_at_status_request
    assert is_paused.wait(60)
    node.set_target(restored_url)
    time.sleep(3.5)  # Longer than max_poll_gap.
    node.process.send_signal(signal.SIGCONT)
    node.wait_until_frozen("keyspace lost")


def test_start_freezes_if_the_records_of_the_peers_time_out(request, tmp_path, start_cluster, stack):
    if rerun_isolated(request, tmp_path):
        return
    cluster = start_cluster(node_count=2, shard_count=1)
    peer, stale_node = start_proxies(cluster, stack)
    create_table = f"CREATE TABLE IF NOT EXISTS ks.t (k int PRIMARY KEY) WITH comment = '{'x' * 4000}'"
    execute_statements(peer.node, CREATE_KEYSPACE % 2, create_table)
    stale_node.process.terminate()
    stale_node.process.wait()
    restored_url = start_etcd_copy(cluster, stack, is_snapshot=True)
    execute_statements(peer.node, "CREATE TYPE IF NOT EXISTS ks.point (x int)")
    peer.set_target(None)
    stale_node.set_target(restored_url)
    # The peer's status is below this packet length. Its records, with the comment, are above it.
    with apply_rules(
        f"ip saddr {peer.node.host} ip daddr {stale_node.node.host} counter meta length > 4000 drop; "
    ):
        stale_node.start_process()
    stale_node.wait_until_frozen("restored from a snapshot")


def test_isolated_node_does_not_fork_a_record_of_its_peer(request, tmp_path, start_cluster, stack):
    if rerun_isolated(request, tmp_path):
        return
    cluster = start_cluster(node_count=2, shard_count=1)
    execute_statements(cluster.get_nodes()[0], CREATE_KEYSPACE % 2)
    peer, stale_node = start_proxies(cluster, stack)
    restored_url = start_etcd_copy(cluster, stack, is_snapshot=True)
    stale_node.set_target(None)
    with drop_packets([stale_node.node.host], [peer.node.host], is_one_way=False):
        execute_statements(peer.node, "CREATE TYPE IF NOT EXISTS ks.point (x int)")
        peer.set_target(None)
        stale_node.set_target(restored_url)
        with (
            open_driver_session([stale_node.node], **build_driver_options(stale_node.node)) as session,
            pytest.raises(NoHostAvailable, match="needs most nodes"),
        ):
            session.execute("CREATE TYPE ks.other (name text)", timeout=FREEZE_TIMEOUT_SECONDS)
    stale_node.wait_until_frozen("etcd lacks version 2 of the record of keyspace ks")
