"""Reads the nodes' Prometheus metrics."""

import urllib.request

from tools.support.local_cluster import Node

Metrics = dict[str, float]  # By name and labels, without the prefix and the label `node`.


def read_metrics(node: Node) -> Metrics:
    with urllib.request.urlopen(f"http://{node.host}:{node.admin_port}/metrics") as response:
        lines = response.read().decode().splitlines()
    metrics = {}
    for line in lines:
        if line.startswith("tabletdb_"):
            name, value = line.removeprefix("tabletdb_").rsplit(" ", 1)
            label = f'node="{node.name}"'
            metrics[name.replace(f"{label},", "").replace(f"{{{label}}}", "")] = float(value)
    return metrics


def sum_metric(nodes: list[Node], prefix: str) -> float:
    """Of the samples whose name and labels start with `prefix`."""
    return sum(
        value for node in nodes for name, value in read_metrics(node).items() if name.startswith(prefix)
    )
