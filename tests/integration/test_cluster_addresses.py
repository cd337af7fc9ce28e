"""`cluster up` chooses loopback addresses that nothing else uses."""

import contextlib
import socket
import subprocess

from tests.integration.conftest import rerun_isolated, run_checked_cluster


def listen_on_all_prefixes(second_octet: int) -> subprocess.Popen:
    """Returns the process that holds the sockets, since one process may not open enough for all octets."""
    with contextlib.ExitStack() as stack:
        addresses = [(f"127.{second_octet}.{octet}.254", 20000 + octet) for octet in range(256)]
        listeners = [stack.enter_context(socket.create_server(address)) for address in addresses]
        return subprocess.Popen(["sleep", "infinity"], pass_fds=[listener.fileno() for listener in listeners])


def test_new_cluster_avoids_address_prefixes_in_use(request, tmp_path):
    if rerun_isolated(request, tmp_path):
        return
    with contextlib.ExitStack() as stack:
        for second_octet in range(2, 255):
            stack.callback(listen_on_all_prefixes(second_octet).kill)
        with run_checked_cluster(tmp_path / "cluster", node_count=1, shard_count=1) as cluster:
            assert cluster.get_nodes()[0].host.startswith("127.1.")
