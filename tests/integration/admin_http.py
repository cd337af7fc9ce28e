"""Calls the admin port of a node, and prepares clusters for the monitoring tests."""

import contextlib
import http.client
import json

from prometheus_client.parser import text_string_to_metric_families

from tests.integration.checked_table import CheckedTable
from tools.support.local_cluster import wait_until

# Has no "/", because a node's name is also that of its log file.
MARKUP = '<img src=x id="injected">\\"} 1\nlevel=error \'&amp;'


def get_url(node, path="/", scheme="http"):
    return f"{scheme}://{node.host}:{node.admin_port}{path}"


def send_request(node, path, arguments=None, headers=None, tls_context=None):
    """Returns the status and the body. Sends a POST if there are arguments, otherwise a GET."""
    if tls_context:
        connection = http.client.HTTPSConnection(node.host, node.admin_port, timeout=300, context=tls_context)
    else:
        connection = http.client.HTTPConnection(node.host, node.admin_port, timeout=300)
    method, body = ("GET", None) if arguments is None else ("POST", json.dumps(arguments))
    with contextlib.closing(connection):
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return response.status, response.read().decode()


def get_overview(node, **arguments):
    status, body = send_request(node, "/v1/overview", arguments)
    assert status == 200, body
    return json.loads(body)


def list_samples(node, **request_options):
    status, text = send_request(node, "/metrics", **request_options)
    assert status == 200, text
    return [sample for family in text_string_to_metric_families(text) for sample in family.samples]


def sum_metric(nodes, name, **labels):
    values = [
        sample.value
        for node in nodes
        for sample in list_samples(node)
        if sample.name == f"tabletdb_{name}" and labels.items() <= sample.labels.items()
    ]
    assert values, f"no sample of {name} has the labels {labels}"
    return sum(values)


def create_flushed_table(cluster, session, row_count):
    table = CheckedTable(session, "rows", tablet_count=16)
    assert table.append_rows(row_count) == []
    cluster.run("flush")
    return table


def rename_node(cluster, index, name):
    """Restarts the node under the name, and returns it."""
    cluster.kill_nodes(cluster.get_nodes()[index].name)
    path = cluster.directory / "cluster.json"
    description = json.loads(path.read_text())
    description["nodes"][index]["name"] = name
    path.write_text(json.dumps(description))
    cluster.restart_nodes()
    return cluster.get_nodes()[index]


def start_stalled_backup(cluster, table, directory):
    """Returns when the backup alone holds files."""
    cluster.run("throttle", "--upload", 1024)
    job = cluster.run("backup", "create", directory, "--detach")
    wait_until(
        lambda: cluster.run("backup", "status", job["id"])["state"] == "transferring",
        "the backup has pinned its files",
    )
    assert table.overwrite_rows(200) == []
    cluster.run("flush")
    cluster.run("compact")
