"""The package runs outside the checkout as an unprivileged user, also with its sample settings."""

import contextlib
import fcntl
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from tests.integration.conftest import run_checked_cluster
from tools.demo import bench_process
from tools.demo.bench_process import BenchProcess, count_failed_requests
from tools.demo.fill import fill_cluster
from tools.support.local_cluster import (
    BINARY,
    REPOSITORY,
    CommandError,
    LocalCluster,
    run_json_command,
    wait_until,
)

DROP_PRIVILEGES = "setpriv --reuid 65534 --regid 65534 --clear-groups" if os.getuid() == 0 else ""


@pytest.fixture(scope="session")
def archive(tmp_path_factory, worker_id):
    """Built once for all workers."""
    directory = tmp_path_factory.getbasetemp()
    path = (directory if worker_id == "master" else directory.parent) / "tabletdb.tar.gz"
    with path.open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if path.stat().st_size == 0:
            subprocess.run([REPOSITORY / "packaging/create_package.sh", BINARY, path], check=True)
    return path


@pytest.fixture
def installation(archive):
    """A directory with the package. Its scripts run-tabletdb and run-etcd start it without the toolchain."""
    # Other users cannot enter the directories of pytest.
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        directory.chmod(0o1777)
        subprocess.run(["tar", "-xzf", archive], cwd=directory, check=True)
        for program in ("tabletdb", "etcd"):
            command = f'{DROP_PRIVILEGES} env -i -C {name} PATH={name}/tabletdb/bin {program} "$@"'
            (directory / f"run-{program}").write_text(f"#!/bin/sh\nexec {command}\n")
            (directory / f"run-{program}").chmod(0o755)
        yield directory


def test_package_has_the_licenses_of_its_third_party_code(installation):
    texts = {path.stem: path.read_text() for path in (installation / "tabletdb/licenses").iterdir()}
    assert "Apache License" in texts["etcd"] and "Apache License" in texts["openssl"]
    assert "Boost Software License" in texts["libboost-headers"]
    assert (
        "RUNTIME LIBRARY EXCEPTION" in texts["libstdcxx"] and "GENERAL PUBLIC LICENSE" in texts["libstdcxx"]
    )


def run_installed_command(installation, command):
    return run_json_command([installation / "run-tabletdb", *command.split()], timeout_seconds=600)


def run_installed_bench(installation, arguments):
    """Fails on a failed request, a wrong answer or a missing row."""
    subprocess.run([installation / "run-tabletdb", "bench", *arguments.split(), "--state=state"], check=True)


@pytest.mark.skipif(
    BINARY.parents[1].name.endswith("san"),
    reason="only the release build is packaged; test_scale_out_demo.py runs this job under sanitizers",
)
def test_package_scales_out_a_full_cluster(installation, monkeypatch):
    libraries = subprocess.check_output(["ldd", installation / "tabletdb/bin/tabletdb"], text=True)
    assert "toolchain" not in libraries and "not found" not in libraries
    binary, state, capacity_bytes = installation / "run-tabletdb", installation / "state", 64 * 2**20
    monkeypatch.setattr(bench_process, "BINARY", binary)
    with run_checked_cluster(
        installation / "fleet", binary=binary, node_count=6, shard_count=1, disk_capacity=capacity_bytes
    ) as cluster:
        assert fill_cluster(cluster, capacity_bytes, state, thread_count=1) >= 88
        with BenchProcess(cluster, state=state, keyspace="fleet", rate=100, payload_fraction=0) as load:
            load.wait_for_records("window")
            cluster.run("backup", "pause")
            status = ("backup", "status", cluster.run("backup", "create", "store", "--detach")["id"])
            wait_until(lambda: cluster.run(*status)["state"] == "transferring", "the files are pinned")
            cluster.add_nodes(2)
            cluster.run("backup", "resume")
            cluster.run("wait")
            wait_until(lambda: cluster.run(*status)["state"] == "complete", "the backup is complete")
            assert count_failed_requests(load.stop()) == 0
            assert load.process.returncode == 0
        assert max(node["live_bytes"] for node in cluster.run("status")["nodes"]) < 0.75 * capacity_bytes
        run_installed_bench(installation, f"verify --hosts {cluster.get_nodes()[0].host} --keyspace fleet")


def write_settings(directory, file_name, prefix, index):
    """Adapts a sample file to the host `prefix` + `index`, as docs/guide/install.md describes."""
    lines = (directory / "tabletdb/etc" / file_name).read_text().splitlines()
    text = "\n".join(line if "10.0.0.3" in line else line.replace("0.0.1", f"0.0.{index}") for line in lines)
    text = re.sub(r"/etc/tabletdb/(\w+)-secrets", rf"secrets/\1-10.0.0.{index}", text)
    path = directory / f"{index}-{file_name}"
    path.write_text(text.replace("10.0.0.", prefix).replace("/var/lib/", f"data{index}-"))
    path.chmod(0o644)
    return path


def test_deployment_sequence_of_the_manual(installation):
    prefix = f"127.0.{1 + os.getpid() % 255}."
    hosts = ",".join(f"{prefix}{index}" for index in (1, 2, 3))
    client_options = f"--hosts {prefix}1 --secrets secrets/client"

    def run_command(command):
        return run_installed_command(installation, f"{command} --admin {prefix}1 --secrets secrets/client")

    def start_server(program, *arguments):
        process = stack.enter_context(subprocess.Popen([installation / f"run-{program}", *arguments]))
        stack.callback(process.kill)
        return process

    def start_node(index):
        settings = write_settings(installation, "tabletdb.yaml", prefix, index)
        assert run_installed_command(installation, f"server --config {settings} --check")["is_secure"]
        return start_server(
            "tabletdb", "server", "--config", settings, "--shards=1", "--disk-capacity=256MiB"
        )

    def try_create_cluster():
        with contextlib.suppress(CommandError):
            return run_installed_command(installation, "server --config 1-tabletdb.yaml --create-cluster")
        return None

    def count_replicas():
        return {node["name"]: node["replica_count"] for node in run_command("status")["nodes"]}

    generate = "secrets generate --directory secrets --hosts"
    run_installed_command(installation, f"{generate} {hosts} --etcd-hosts {hosts}")
    with contextlib.ExitStack() as stack:
        nodes = [start_node(index) for index in (1, 2, 3)]
        for index in (1, 2, 3):
            start_server("etcd", "--config-file", write_settings(installation, "etcd.yaml", prefix, index))
        wait_until(try_create_cluster, "etcd has a leader and holds the cluster")
        run_command("wait --nodes 3 --timeout 5m")
        run_installed_bench(
            installation, f"{client_options} --keyspace fleet --requests 2000 --concurrency 8"
        )
        run_command("backup create store")

        run_installed_command(installation, f"{generate} {prefix}4,{prefix}5")
        start_node(4)
        run_command("wait --nodes 4")
        assert count_replicas()[f"{prefix}4"] > 0

        nodes[1].kill()
        nodes[1].wait()
        start_node(5)
        wait_until(lambda: sum(node["is_up"] for node in run_command("status")["nodes"]) == 4, "node 5 runs")
        run_command(f"node replace {prefix}2 --with {prefix}5")
        assert list(count_replicas()) == [f"{prefix}{index}" for index in (1, 3, 4, 5)]
        run_command("restore store --target-keyspace restored")
        for keyspace in ("fleet", "restored"):
            run_installed_bench(installation, f"verify {client_options} --keyspace {keyspace}")


def test_readme_commands_run(tmp_path):
    readme = (REPOSITORY / "README.md").read_text().replace("/tmp/fleet", str(tmp_path))
    *commands, last_command = re.findall(r"^build/release/bin/tabletdb ([^#\n]+)", readme, re.MULTILINE)
    (program,) = re.findall(r"```python\n(.*?)```", readme, re.DOTALL)
    assert len(commands) >= 3
    with LocalCluster(tmp_path) as cluster:
        for command in commands:
            subprocess.run([BINARY, *command.split()], check=True)
        subprocess.run(
            [sys.executable, "-c", f"address = '{cluster.get_nodes()[0].host}'\n{program}"], check=True
        )
        subprocess.run([BINARY, *last_command.split()], check=True)
