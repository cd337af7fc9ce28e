"""The commands that tell an operator when there will be room, what a move waits for, and who holds space."""

import os
import re
import signal
import subprocess
import time

import pytest

from tests.integration.admin_http import get_overview
from tests.integration.checked_table import CheckedTable, run_load
from tools.demo.disk_monitor import measure_directory
from tools.support.local_cluster import BINARY, CommandError, wait_until

MEBIBYTE = 2**20


def run_text_command(*arguments):
    return subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, check=False)


def create_flushed_table(cluster, session, row_count, tablet_count):
    table = CheckedTable(session, "rows", tablet_count)
    assert table.append_rows(row_count) == []
    cluster.run("flush")
    cluster.run("wait")
    return table


def sum_space(cluster, key):
    return sum(node[key] for node in cluster.run("space")["nodes"])


def test_plan_predicts_a_scale_out(start_cluster, connect):
    cluster = start_cluster(disk_capacity="128MiB")
    create_flushed_table(cluster, connect(cluster), row_count=12_000, tablet_count=256)
    cluster.run("throttle", "--stream", MEBIBYTE)
    plan = cluster.run("node", "plan", "--nodes", 1, "--bandwidth", "1.2GB/s")
    assert len(cluster.run("status")["nodes"]) == 3
    # The planner levels the disks, so the sources need not send equal amounts.
    sent_bytes = [node["sent_bytes"] for node in plan["nodes"]]
    assert sum(sent_bytes) == plan["moved_bytes"]
    assert plan["duration_seconds"] == pytest.approx(max(sent_bytes) / MEBIBYTE, rel=0.01)
    source_bytes = [node["resulting_bytes"] for node in plan["nodes"][:3]]
    assert max(source_bytes) <= sum(source_bytes) / 3 + 0.03 * 128 * MEBIBYTE
    assert "(new 1)" in run_text_command("node", "plan", "--directory", cluster.directory).stdout

    cluster.run("balancer", "pause")
    cluster.add_nodes(1)
    cluster.run("balancer", "resume")
    start_time = time.monotonic()
    wait = run_text_command("wait", "--timeout", "10m", "--directory", cluster.directory)
    duration_seconds = time.monotonic() - start_time
    assert wait.returncode == 0
    assert re.search(r"iB left to move, ETA \d", wait.stderr)
    nodes = cluster.run("status")["nodes"]
    print(plan["moved_bytes"], nodes[3]["live_bytes"], plan["duration_seconds"], duration_seconds)
    assert nodes[3]["live_bytes"] == pytest.approx(plan["moved_bytes"], rel=0.05)
    assert [node["used_bytes"] for node in nodes] == pytest.approx(
        [node["resulting_bytes"] for node in plan["nodes"]], abs=0.03 * 128 * MEBIBYTE
    )

    with pytest.raises(CommandError, match="nodes must be at most 1000"):
        cluster.run("node", "plan", "--nodes", 1001)
    cluster.kill_nodes("node2")
    plan = cluster.run("node", "plan")
    assert [node["name"] for node in plan["nodes"] if not node["is_up"]] == ["node2"]
    assert "node2 is down" in run_text_command("node", "plan", "--directory", cluster.directory).stdout
    assert [node["name"] for node in plan["nodes"] if node["sent_bytes"] + node["received_bytes"] == 0] == [
        "node2"
    ]


def test_wait_plan_and_forecast_count_the_space_that_a_backup_holds(start_cluster, connect, tmp_path):
    cluster = start_cluster(disk_capacity="128MiB")
    table = create_flushed_table(cluster, connect(cluster), row_count=3000, tablet_count=8)
    cluster.run("throttle", "--upload", 1024)
    backup_id = cluster.run("backup", "create", tmp_path, "--detach")["id"]
    wait_until(lambda: cluster.run("backup", "status", backup_id)["state"] != "preparing", "the capture")
    table.session.execute(f"DROP TABLE {table.name}")
    wait_until(lambda: sum_space(cluster, "backup_bytes") > 33 * MEBIBYTE, "only the backup holds the files")

    wait = run_text_command("wait", "--timeout", "3s", "--directory", cluster.directory)
    assert wait.returncode == 4
    assert "that only a backup holds" in wait.stderr
    for node in cluster.run("node", "plan", "--bandwidth", "1GB/s")["nodes"][:3]:
        assert node["resulting_bytes"] >= node["backup_bytes"] > 10 * MEBIBYTE
    for node in get_overview(cluster.get_nodes()[0])["nodes"]:
        assert node["forecast"]["backup_bytes"] > 5 * MEBIBYTE
        assert node["forecast"]["relief_seconds"] is None

    cluster.run("throttle", "--upload", 0)
    cluster.run("wait")
    assert sum_space(cluster, "backup_bytes") < 4 * MEBIBYTE


def test_plan_measures_the_rate_and_leaves_no_file(start_cluster, connect):
    cluster = start_cluster(disk_capacity="64MiB")
    table = create_flushed_table(cluster, connect(cluster), row_count=3000, tablet_count=32)
    wait_until(
        lambda: cluster.run("node", "plan", "--nodes", 2)["duration_seconds"] > 1, "a trial has streamed"
    )

    def has_only_live_files():
        file_bytes = sum(measure_directory(node.data_directory, node.pid)[0] for node in cluster.get_nodes())
        expected_bytes = sum_space(cluster, "live_bytes") + sum_space(cluster, "log_bytes")
        return sum_space(cluster, "stream_bytes") == 0 and file_bytes < expected_bytes + MEBIBYTE

    wait_until(has_only_live_files, "the files of the trial are deleted")
    table.verify_rows()

    cluster.run("throttle", "--stream", "1.5kB/s")
    plan = cluster.run("node", "plan")
    assert plan["duration_seconds"] == pytest.approx(max(node["sent_bytes"] for node in plan["nodes"]) / 1500)
    assert "stream limit 1.5 KiB/s" in run_text_command("status", "--directory", cluster.directory).stdout


def test_wait_counts_nodes_at_the_address_in_the_environment(cluster, monkeypatch):
    monkeypatch.setenv("TABLETDB_ADMIN", cluster.get_nodes()[0].host)
    process = run_text_command("wait", "--nodes", 4, "--timeout", "1s")
    assert process.returncode == 4
    assert "3 of 4 have joined" in process.stderr


def test_control_characters_in_names_are_escaped(start_cluster):
    cluster = start_cluster(node_count=2, shard_count=1)
    cluster.kill_nodes("node2")
    description = cluster.directory / "cluster.json"
    description.write_text(description.read_text().replace('"node2"', r'"Zo\u00eb\n\u001b[31m\u009b"'))
    cluster.restart_nodes()
    cluster.kill_nodes(cluster.get_nodes()[1].name)
    for command in ("status", "space", "node list", "node plan"):
        process = run_text_command(*command.split(), "--directory", cluster.directory)
        assert r"Zoë\n\x1b[31m\x9b" in process.stdout + process.stderr


def test_show_names_what_a_move_waits_for(start_cluster, connect):
    cluster = start_cluster(node_count=4)
    table = create_flushed_table(cluster, connect(cluster), row_count=2000, tablet_count=1)
    cluster.run("balancer", "pause")
    cluster.run("throttle", "--stream", "1KiB")
    tablet = cluster.run("tablet", "list", table.name)["tablets"][0]
    show = ("tablet", "show", table.name, tablet["range"])
    assert cluster.run(*show)["waiting_for"] == ""
    owners = [replica["node"] for replica in tablet["replicas"]]
    (destination,) = {node.name for node in cluster.get_nodes()} - set(owners)
    move = cluster.run("tablet", "move", *show[2:], "--from", owners[0], "--to", destination)
    wait_until(lambda: "throttle --stream" in cluster.run(*show)["waiting_for"], "the move streams")
    assert f"move_id: {move['id']}" in run_text_command(*show, "--directory", cluster.directory).stdout
    assert "1 streaming" in run_text_command("status", "--directory", cluster.directory).stdout
    assert run_text_command("wait", "--timeout", "1s", "--directory", cluster.directory).returncode == 4
    cluster.run("throttle", "--stream", 0)
    wait_until(lambda: cluster.run(*show)["waiting_for"] == "", "the move has ended")
    cluster.kill_nodes()
    assert run_text_command("status", "--directory", cluster.directory).returncode == 3


def test_space_names_the_backup_that_is_paused(start_cluster, connect, tmp_path):
    cluster = start_cluster()
    table = create_flushed_table(cluster, connect(cluster), row_count=5000, tablet_count=8)
    live_bytes = sum_space(cluster, "live_bytes")
    cluster.run("backup", "pause")
    cluster.run("compaction", "pause")
    assert "compaction is paused" in run_text_command("status", "--directory", cluster.directory).stdout
    backup_id = cluster.run("backup", "create", tmp_path, "--detach")["id"]
    wait_until(
        lambda: cluster.run("backup", "status", backup_id)["state"] == "transferring", "files are pinned"
    )
    assert table.overwrite_rows(500) == []
    cluster.run("compact", "--detach")
    time.sleep(2)
    assert cluster.run("backup", "status", backup_id)["transferred_bytes"] == 0
    assert cluster.run("space")["backups"] == []
    with subprocess.Popen(
        [BINARY, "compact", "--directory", cluster.directory], stderr=subprocess.PIPE
    ) as process:
        progress = process.stderr.readline()
        process.kill()
    assert b"left to compact; compaction is paused" in progress

    cluster.run("compaction", "resume")
    cluster.run("compact")
    space = cluster.run("space")
    assert {entry["backup"] for entry in space["backups"]} == {backup_id}
    held_bytes = sum(entry["held_bytes"] for entry in space["backups"])
    assert held_bytes == sum_space(cluster, "backup_bytes") > live_bytes / 2

    def is_space_attributed():
        holders = ("live", "log", "backup", "stream", "compaction", "reader", "deleting")
        totals = [
            sum(node[f"{holder}_bytes"] for holder in holders) for node in cluster.run("space")["nodes"]
        ]
        measured_totals = [
            measure_directory(node.data_directory, node.pid)[0] for node in cluster.get_nodes()
        ]
        print(totals, measured_totals)
        return totals == pytest.approx(measured_totals, rel=0.01)

    wait_until(is_space_attributed, "the holders add up to the data directories")
    cluster.run("backup", "resume")
    wait_until(lambda: cluster.run("backup", "status", backup_id)["state"] == "complete", "the backup ends")
    wait_until(lambda: cluster.run("space")["backups"] == [], "the files are released")


def test_rolling_restart_fails_no_request(start_cluster, connect):
    cluster = start_cluster()
    session = connect(cluster)
    table = CheckedTable(session, "rows", tablet_count=16)
    assert table.append_rows(1000) == []
    with run_load(lambda: table.overwrite_rows(200), interval_seconds=0) as errors:
        for node in cluster.get_nodes():
            os.kill(node.pid, signal.SIGTERM)
            wait_until(lambda node=node: not node.is_running(), "the node has stopped")
            assert "the node has stopped" in node.log_file.read_text()
            cluster.restart_nodes(node.name)
            hosts = session.cluster.metadata.all_hosts()
            wait_until(lambda hosts=hosts: all(host.is_up for host in hosts), "the driver has reconnected")
    assert errors == []
    table.verify_rows()


def list_commands(path=()):
    """Yields the path and the help text of each command that has no subcommand."""
    text = run_text_command(*path, "--help").stdout
    names = re.findall(r"^  ([a-z][\w-]*) ", text.partition("SUBCOMMANDS:")[2], re.MULTILINE)
    if not names:
        yield path, text
    for name in names:
        yield from list_commands((*path, name))


def test_each_command_has_an_example_with_its_own_options():
    commands = dict(list_commands())
    assert len(commands) > 40
    for path, text in commands.items():
        usage, _, example = text.partition(f"Example: tabletdb {' '.join(path)} ")
        assert example, path
        assert [option for option in re.findall(r"--[\w-]+", example) if option not in usage] == []
        # The values are parsed before an unknown option is refused, so nothing runs.
        assert "not expected: --end" in run_text_command(*path, *example.split(), "--end").stderr, path
