"""An open bug of a replacement that has the name and address of the dead node."""

import subprocess

import pytest

from tests.integration.test_memory_bounds import create_table
from tests.integration.test_recovery import replace_directory
from tests.known_bugs.promise import check_promise
from tests.known_bugs.test_full_replicas import VALUE_BYTES, insert_rows
from tools.support.local_cluster import build_server_command


@pytest.mark.known_bug("same-name-replacement-skips-space-check")
def test_replacement_with_the_same_name_is_refused_if_the_replicas_do_not_fit(start_cluster, connect):
    cluster = start_cluster(node_count=2, shard_count=1, disk_capacity="1GiB")
    session = connect(cluster)
    create_table(session, 2, "v blob")
    insert_rows(session, [(key, 0) for key in range(20 * 2**20 // VALUE_BYTES)])
    node = cluster.get_nodes()[1]
    command = build_server_command(node.read_settings() | {"disk-capacity": "16MiB", "replaces": node.name})
    cluster.kill_nodes(node.name)
    replace_directory(node.data_directory)
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as server:
        try:
            line = next(line for line in server.stderr if "serves CQL" in line or "would not fit" in line)
        finally:
            server.kill()
    check_promise("would not fit" in line, "a node of 16 MiB was accepted for 20 MiB of replicas")
