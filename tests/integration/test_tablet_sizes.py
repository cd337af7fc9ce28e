"""Runs every step of tools.bench.tablet_sizes on a small cluster."""

import json
import subprocess
import sys

from tools.support.local_cluster import REPOSITORY

VEHICLE_COUNT = 12
CHECKED_VEHICLE_COUNT = 4
ROWS_PER_VEHICLE = 90 * 400


def test_every_operation_is_measured_and_its_rows_are_checked(start_cluster, tmp_path):
    cluster = start_cluster()
    nodes = cluster.get_nodes()
    settings = nodes[0].read_settings()
    arguments = [
        *("--initial-hosts", *(node.host for node in nodes)),
        *("--host", f"{nodes[0].host.rpartition('.')[0]}.200"),
        *("--cql-port", nodes[0].cql_port, "--admin-port", nodes[0].admin_port),
        *("--directory", tmp_path, "--backup-location", tmp_path / "backup"),
        *("--vehicles", VEHICLE_COUNT, "--checked-vehicles", CHECKED_VEHICLE_COUNT),
        *("--rate", 50, "--steady-seconds", 1, "--"),
        *(f"--{name}={settings[name]}" for name in ("etcd", "shards", "disk-capacity", "cluster-name")),
    ]
    command = [sys.executable, "-m", "tools.bench.tablet_sizes", *map(str, arguments)]
    subprocess.run(command, cwd=REPOSITORY, env=cluster.environment, check=True, timeout=900)

    figures = json.loads((tmp_path / "figures.json").read_text())
    for step in ("verification", "restored-verification"):
        assert figures[step]["rows"] > CHECKED_VEHICLE_COUNT * ROWS_PER_VEHICLE
    assert figures["replacement"]["bytes"] >= figures["fill"]["bytes"] > 6 * VEHICLE_COUNT * ROWS_PER_VEHICLE
    assert figures["first-reads"]["disk_bytes_per_replica_read"] > 0
    for name in ("cpu_seconds", "resident_mib", "descriptors"):
        assert all(step[name] > 0 for step in figures.values())
