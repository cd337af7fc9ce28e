"""Addresses, names, limits and other settings of `tabletdb server` that depend on where a node runs."""

import contextlib
import json
import os
import shutil
import socket
import ssl
import subprocess
from pathlib import Path

import pytest
from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile
from cassandra.policies import DCAwareRoundRobinPolicy

from tests.integration.admin_http import send_request, sum_metric
from tests.integration.test_recovery import Table, list_running_node_ids
from tools.support.local_cluster import (
    BINARY,
    CommandError,
    build_server_command,
    pause_processes,
    wait_until,
)

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="mounts a file system")


class Server(subprocess.Popen):
    def __init__(self, settings, log_file, environment=None, prefix=()):
        self.log_file = log_file
        with log_file.open("w") as log:
            super().__init__(
                [*prefix, *build_server_command(settings)], stderr=log, env=os.environ | (environment or {})
            )

    def wait_for_log(self, text="serves CQL"):
        wait_until(lambda: self.poll() is not None or text in self.log_file.read_text(), f"it logs {text}")
        assert text in self.log_file.read_text()
        return self

    def stop(self):
        self.terminate()
        assert self.wait() in (0, 1), self.log_file.read_text()


@pytest.fixture
def start_server(start_cluster, tmp_path):
    """start_server(settings[, environment, prefix]) starts a node that `tabletdb cluster` does not manage."""
    with contextlib.ExitStack() as stack:

        def start(settings, environment=None, prefix=()):
            server = Server(
                settings, tmp_path / f"{len(list(tmp_path.glob('*.log')))}.log", environment, prefix
            )
            stack.callback(server.stop)
            return server

        yield start


def get_new_node_settings(cluster, number):
    node = cluster.get_nodes()[0]
    host = f"{node.host.rpartition('.')[0]}.{number}"
    directory = cluster.directory / f"node{number}"
    return node.read_settings() | {"name": directory.name, "host": host, "data-directory": directory}


def find_free_ports():
    names = ("cql-port", "shard-aware-port", "rpc-port", "admin-port")
    with contextlib.ExitStack() as stack:
        return {
            name: stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
            for name in names
        }


def start_empty_etcd(start_cluster):
    """Returns the settings of a first node."""
    cluster = start_cluster(node_count=1)
    settings = get_new_node_settings(cluster, 2)
    cluster.kill_nodes()
    subprocess.run(["etcdctl", "--endpoints", settings["etcd"], "del", "--prefix", "tabletdb/"], check=True)
    return settings


def test_drivers_connect_although_a_rack_name_is_not_utf8(start_cluster, start_server, connect):
    cluster = start_cluster(node_count=1)
    for number, encoding in ((2, "utf-8"), (3, "latin-1")):
        rack = {"rack": os.fsdecode("zürich".encode(encoding)), "accept-new-rack": "true"}
        start_server(get_new_node_settings(cluster, number) | rack)
    cluster.run("wait", "--nodes", 3, "--timeout", 60)
    racks = {row.rack for row in connect(cluster).execute("SELECT rack FROM system.peers")}
    assert len(racks) == 2 and racks < {"rack1", "zürich", r'"z\xfcrich"'}


def test_host_name_and_listen_address(start_cluster, start_server, connect):
    cluster = start_cluster(node_count=1, is_secure=True)
    settings = get_new_node_settings(cluster, 2) | find_free_ports()
    settings |= {"host": "localhost", "listen-address": "0.0.0.0"}
    start_server(settings | {"secrets": None}).wait_for_log("needs authentication")
    start_server(settings | {"listen-address": settings["source-host"]}).wait_for_log("do not reach").stop()
    start_server(settings).wait_for_log()
    Table(cluster, replication_factor=2)
    assert "localhost" in [node["host"] for node in cluster.run("status")["nodes"]]
    endpoints = [str(host.endpoint) for host in connect(cluster).cluster.metadata.all_hosts() if host.is_up]
    assert f"127.0.0.1:{settings['cql-port']}" in endpoints


@needs_root
def test_names_swap_addresses(start_cluster, start_server, tmp_path):
    cluster = start_cluster(is_secure=True)
    table = Table(cluster)
    nodes = cluster.get_nodes()
    names, addresses = [f"{node.name}.test" for node in nodes], [node.host for node in nodes]
    command = [BINARY, "secrets", "generate", "--directory", cluster.directory / "secrets"]
    subprocess.run(
        [*command, "--hosts", ",".join(names), "--alternative-names", ",".join(addresses)], check=True
    )
    settings = [
        node.read_settings() | {"host": name, "secrets": cluster.directory / f"secrets/node-{name}"}
        for node, name in zip(nodes, names, strict=True)
    ]
    prefix = [
        "unshare",
        "--mount",
        "sh",
        "-c",
        'mount --bind "$0" /etc/hosts && exec "$@"',
        tmp_path / "hosts",
    ]

    def set_addresses(*indexes):
        lines = [f"{addresses[index]} {name}\n" for index, name in zip(indexes, names, strict=True)]
        (tmp_path / "hosts").write_text("".join(lines))

    set_addresses(0, 1, 2)
    cluster.kill_nodes()
    servers = [start_server(entry, prefix=prefix).wait_for_log() for entry in settings]
    for server in servers[1:]:
        server.stop()
    set_addresses(0, 2, 1)
    servers[1:] = [start_server(entry, prefix=prefix).wait_for_log() for entry in settings[1:]]
    cluster.run("wait", "--timeout", 120)
    table.append_and_check_rows()

    # The name of a running node now points at a copy.
    with pause_processes([servers[2].pid]):
        shutil.copytree(nodes[2].data_directory, tmp_path / "copy")
    addresses.append(f"{addresses[0]}0")
    set_addresses(0, 2, 3)
    clone = start_server(settings[2] | {"data-directory": tmp_path / "copy"}, prefix=prefix)
    clone.wait_for_log("may be a copy")
    assert all(server.poll() is None for server in servers)


@pytest.mark.parametrize("is_secure", [False, True], ids=["plain", "tls"])
def test_killed_nodes_swap_addresses(start_cluster, start_server, is_secure):
    cluster = start_cluster(is_secure=is_secure)
    table = Table(cluster)
    ids = list_running_node_ids(cluster)
    _, second, third = cluster.get_nodes()
    settings = [second.read_settings() | {"host": third.host}, third.read_settings() | {"host": second.host}]
    if is_secure:
        hosts = f"{second.host},{third.host}"
        command = [BINARY, "secrets", "generate", "--directory", cluster.directory / "secrets"]
        subprocess.run([*command, "--hosts", hosts, "--alternative-names", hosts], check=True)
    cluster.kill_nodes(second.name, third.name)
    for server in [start_server(entry) for entry in settings]:
        server.wait_for_log()
    cluster.run("wait", "--timeout", 120)
    assert list_running_node_ids(cluster) == ids
    cluster.kill_nodes("node1")
    table.append_and_check_rows()


def test_clone_is_refused(start_cluster, start_server):
    cluster = start_cluster()
    table = Table(cluster)
    node = cluster.get_nodes()[0]
    settings = get_new_node_settings(cluster, 4)
    with pause_processes([node.pid]):
        shutil.copytree(node.data_directory, settings["data-directory"])
    table.append_and_check_rows()
    start_server(settings).wait_for_log("may be a copy of the directory of node node1")
    start_server(settings | {"name": None}).wait_for_log("node node1 is running")
    assert len(list_running_node_ids(cluster)) == 3


def test_datacenter_name(start_cluster, start_server, tmp_path):
    source = start_cluster(node_count=1)
    with Cluster([source.get_nodes()[0].host]) as driver:
        session = driver.connect()
        session.execute(
            "CREATE KEYSPACE old WITH replication = {'class': 'NetworkTopologyStrategy', 'datacenter1': 1}"
        )
        session.execute("CREATE TABLE old.rows (key int PRIMARY KEY)")
    source.run("backup", "create", tmp_path / "backups")
    settings = start_empty_etcd(start_cluster)
    start_server(settings | {"datacenter": "eu-west"}).wait_for_log().stop()
    start_server(settings | {"datacenter": "us-east"}).wait_for_log("datacenter of the cluster is 'eu-west'")
    start_server(settings).wait_for_log()
    subprocess.run([BINARY, "restore", tmp_path / "backups", "--admin", settings["host"]], check=True)
    profiles = {EXEC_PROFILE_DEFAULT: ExecutionProfile(DCAwareRoundRobinPolicy("eu-west"))}
    with Cluster([settings["host"]], execution_profiles=profiles) as driver:
        session = driver.connect()
        statement = "CREATE KEYSPACE fleet WITH replication = {'class': 'NetworkTopologyStrategy', %s: 1}"
        with pytest.raises(Exception, match="the only one is 'eu-west'"):
            session.execute(statement, ["datacenter1"])
        session.execute(statement, ["eu-west"])
        for name in ("fleet", "old"):
            assert driver.metadata.keyspaces[name].replication_strategy.dc_replication_factors == {
                "eu-west": 1
            }


def test_new_node_replaces_a_dead_one(start_cluster, start_server):
    cluster = start_cluster()
    table = Table(cluster)
    settings = get_new_node_settings(cluster, 4) | {"replaces": "node3"}
    start_server(settings).wait_for_log("node node3 is running")
    cluster.kill_nodes("node3")
    start_server(settings | {"replaces": "node9"}).wait_for_log("no node has that name")
    start_server(settings | {"rack": "rack2"}).wait_for_log("whose rack is 'rack1'")
    start_server(settings).wait_for_log().stop()
    start_server(settings).wait_for_log()
    cluster.run("wait", "--timeout", 120)
    assert sorted(node["name"] for node in cluster.run("status")["nodes"]) == ["node1", "node2", "node4"]
    cluster.kill_nodes("node2")
    table.append_and_check_rows()


def test_fourth_rack_is_announced_before_the_node_joins(start_cluster, start_server):
    cluster = start_cluster(node_count=1)
    for number in (2, 3):
        start_server(get_new_node_settings(cluster, number) | {"rack": f"rack{number}"}).wait_for_log()
    Table(cluster)
    assert cluster.run("node", "plan", "--rack", "rack1", "--bandwidth", "1GB/s")["warning"] == ""
    assert "4 racks" in cluster.run("node", "plan", "--rack", "Rack1", "--bandwidth", "1GB/s")["warning"]
    settings = get_new_node_settings(cluster, 4) | {"rack": "Rack1"}
    start_server(settings).wait_for_log("rack 'Rack1' is new; the cluster has rack1, rack2, rack3").stop()
    assert len(cluster.run("status")["nodes"]) == 3
    server = start_server(settings | {"accept-new-rack": "true"}).wait_for_log()
    assert "is new" not in server.log_file.read_text()


def test_proxy_variables_do_not_apply_to_etcd_or_commands(start_cluster, start_server):
    settings = start_empty_etcd(start_cluster)
    # Loopback addresses in their usual notation never take a proxy.
    address, port = settings["etcd"].removeprefix("http://").split(":")
    settings |= {"etcd": f"http://[::ffff:{address}]:{port}", "source-host": None}
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        url = f"http://127.0.0.1:{proxy.getsockname()[1]}"
        environment = {"http_proxy": url, "all_proxy": url, "no_proxy": "", "NO_PROXY": ""}
        start_server(settings, environment).wait_for_log()
        subprocess.run(
            [BINARY, "status", "--admin", settings["host"]], env=environment, check=True, timeout=60
        )
        proxy.setblocking(False)
        with pytest.raises(BlockingIOError):
            proxy.accept()


@needs_root
@pytest.mark.parametrize(
    ("files", "shard_count", "memory_mebibytes"),
    [
        pytest.param(
            {"cpu.max": "max 100000", "memory.max": "max"}, len(os.sched_getaffinity(0)), 512, id="unlimited"
        ),
        ({"cpu.max": "150000 100000"}, 1, 512),
        ({"memory.max": 600 << 20}, 1, 300),
        (
            {"cpu.cfs_quota_us": 50000, "cpu.cfs_period_us": 100000, "memory.limit_in_bytes": 800 << 20},
            1,
            400,
        ),
    ],
)
def test_defaults_respect_cgroup_limits(tmp_path, files, shard_count, memory_mebibytes):
    _, controllers, path = Path("/proc/self/cgroup").read_text().splitlines()[0].split(":", 2)
    directory = tmp_path / controllers / path.lstrip("/")
    directory.mkdir(parents=True, exist_ok=True)
    for name, value in files.items():
        (directory / name).write_text(f"{value}\n")
    check = build_server_command({"etcd": "http://127.0.0.1:1", "data-directory": tmp_path, "check": "true"})
    script = 'mount --bind "$0" /sys/fs/cgroup && exec "$@" --json'
    settings = json.loads(
        subprocess.check_output(["unshare", "--mount", "sh", "-c", script, tmp_path, *check])
    )
    assert (settings["shard_count"], settings["shard_memory_bytes"]) == (shard_count, memory_mebibytes << 20)


def test_certificate_expiry_and_failed_handshakes_are_reported(start_cluster):
    cluster = start_cluster(node_count=1, is_secure=True)
    node = cluster.get_nodes()[0]
    headers = {"Authorization": f"Bearer {(cluster.client_secrets / 'admin.token').read_text().strip()}"}
    context = cluster.get_driver_options()["ssl_context"]
    with context.wrap_socket(
        socket.create_connection((node.host, node.cql_port)), server_hostname=node.host
    ) as tls:
        expiry_time = ssl.cert_time_to_seconds(tls.getpeercert()["notAfter"])
    metrics = send_request(node, "/metrics", headers=headers, tls_context=context)[1]
    assert f'tabletdb_certificate_expiry_time_seconds{{node="node1"}} {expiry_time}\n' in metrics
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.set_ciphers("DHE-RSA-AES128-SHA")
    with pytest.raises(ssl.SSLError):
        context.wrap_socket(socket.create_connection((node.host, node.cql_port)), server_hostname=node.host)
    wait_until(lambda: "no shared cipher" in node.log_file.read_text(), "the node logs the cause")


@needs_root
def test_unwritable_disk_is_reported_without_any_load(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    directory = cluster.directory / "node2"
    directory.mkdir()
    subprocess.run(["mkfs.ext4", "-q", tmp_path / "image", "128M"], check=True)
    subprocess.run(["mount", "-o", "loop", tmp_path / "image", directory], check=True)
    try:
        cluster.run("cluster", "add", "--nodes", 1, "--disk-capacity", "64MiB")
        node = cluster.get_nodes()[1]
        assert send_request(node, "/readyz")[0] == 200
        subprocess.run(["chattr", "-R", "+i", directory], check=True)
        wait_until(lambda: send_request(node, "/readyz")[0] == 503, "the node is not ready")
        assert sum_metric(cluster.get_nodes(), "disk_failing") == 1
        failures = {entry["name"]: entry["disk_failure"] for entry in cluster.run("status")["nodes"]}
        assert failures["node1"] == "" and "not permitted" in failures["node2"]
        with pytest.raises(CommandError, match="the failing disk of node2"):
            cluster.run("wait", "--timeout", 3)
        subprocess.run(["chattr", "-R", "-i", directory], check=True)
        cluster.run("wait", "--timeout", 120)
        assert send_request(node, "/readyz")[0] == 200
    finally:
        cluster.stop()
        subprocess.run(["umount", "--lazy", directory], check=True)
