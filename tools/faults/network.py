"""Network partitions between loopback addresses. Clients, at 127.0.0.1, always reach every node."""

import contextlib
import re
from collections.abc import Collection, Iterator

from tools.faults.isolation import run_privileged


def enable_loopback() -> None:
    run_privileged("ip", "link", "set", "lo", "up")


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
    table = f"table ip faults {{ chain input {{ type filter hook input priority 0; {rules}}}; }}\n"
    run_privileged("nft", "--file", "-", standard_input=table)
    try:
        yield
        if not re.search("packets [1-9]", run_privileged("nft", "list", "table", "ip", "faults")):
            raise RuntimeError(f"the partition between {sources} and {destinations} dropped no packet")
    finally:
        run_privileged("nft", "delete", "table", "ip", "faults")
