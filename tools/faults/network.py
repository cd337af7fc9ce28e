"""Network partitions between loopback addresses. Clients, at 127.0.0.1, always reach every node."""

import contextlib
import re
from collections.abc import Collection, Iterator
from pathlib import Path

from tools.faults.isolation import run_privileged


def enable_loopback() -> None:
    run_privileged("ip", "link", "set", "lo", "up")


@contextlib.contextmanager
def apply_rules(rules: str) -> Iterator[None]:
    table = f"table ip faults {{ chain input {{ type filter hook input priority 0; {rules}}}; }}\n"
    run_privileged("nft", "--file", "-", standard_input=table)
    try:
        yield
        if not re.search("packets [1-9]", run_privileged("nft", "list", "table", "ip", "faults")):
            raise RuntimeError(f"no packet matched the rules {rules}")
    finally:
        run_privileged("nft", "delete", "table", "ip", "faults")


@contextlib.contextmanager
def drop_packets(
    sources: Collection[str], destinations: Collection[str], is_one_way: bool, loss_percent: int = 100
) -> Iterator[None]:
    directions = [(sources, destinations)] + ([] if is_one_way else [(destinations, sources)])
    selector = f"numgen random mod 100 < {loss_percent}" if loss_percent < 100 else ""
    rules = "".join(
        f"ip saddr {{ {', '.join(senders)} }} ip daddr {{ {', '.join(receivers)} }} {selector} counter drop; "
        for senders, receivers in directions
    )
    with apply_rules(rules):
        yield


def reject_connections(source: str, destinations: Collection[str]) -> contextlib.AbstractContextManager[None]:
    """Resets the connections that source opens. Those that it accepts, from ephemeral ports, still work."""
    first_ephemeral_port = Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0]
    return apply_rules(
        f"ip saddr {source} ip daddr {{ {', '.join(destinations)} }} tcp dport < {first_ephemeral_port}"
        " counter reject with tcp reset; "
    )
