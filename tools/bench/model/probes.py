"""Measures each queue that a request passes, to locate a rise of the clients' p99."""

import contextlib
import functools
import mmap
import multiprocessing
import os
import socket
import struct
import time
from collections.abc import Callable, Iterator
from multiprocessing.connection import Connection
from pathlib import Path

from tools.bench.model.cluster import BRIDGE_HOST, CQL_PORT, get_host, use_network_namespace

PROBE_INTERVAL_SECONDS = 0.003
CONNECT_INTERVAL_SECONDS = 0.1
RECEIVE_TIMEOUT_SECONDS = 1
SO_TIMESTAMPNS = 35
CQL_OPTIONS_FRAME = struct.pack(">BBHBI", 4, 0, 0, 5, 0)

Probe = Callable[[], Iterator[float]]  # Yields one delay in seconds after another.
Sample = tuple[float, float]  # The wall time and the delay, in seconds.


def create_socket(node_index: int | None, kind: socket.SocketKind) -> socket.socket:
    """In the network namespace of the node, or of the clients if `node_index` is None."""
    if node_index is None:
        return socket.socket(type=kind)
    with use_network_namespace(node_index):
        return socket.socket(type=kind)


def probe_link(sender_index: int | None, receiver_index: int | None) -> Iterator[float]:
    """The one-way delay of a datagram. The kernel stamps its arrival."""
    sender = create_socket(sender_index, socket.SOCK_DGRAM)
    receiver = create_socket(receiver_index, socket.SOCK_DGRAM)
    receiver.bind((BRIDGE_HOST if receiver_index is None else get_host(receiver_index), 0))
    receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    receiver.settimeout(RECEIVE_TIMEOUT_SECONDS)
    sender.connect(receiver.getsockname())
    while True:
        sender.send(struct.pack("d", time.time()))
        try:
            payload, control_messages, _, _ = receiver.recvmsg(8, 64)
        except TimeoutError:
            yield RECEIVE_TIMEOUT_SECONDS
            continue
        seconds, nanoseconds = struct.unpack("qq", control_messages[0][2])
        yield seconds + nanoseconds / 1e9 - struct.unpack("d", payload)[0]


def probe_event_loop(node_index: int) -> Iterator[float]:
    """The round trip of a request that needs neither the node's link nor its disk."""
    while True:
        with (
            contextlib.suppress(ConnectionError),
            create_socket(node_index, socket.SOCK_STREAM) as connection,
        ):
            is_connected = connection.connect_ex((get_host(node_index), CQL_PORT)) == 0
            is_first_request = True  # It waits for the node's start.
            while is_connected:
                start_time = time.monotonic()
                connection.sendall(CQL_OPTIONS_FRAME)
                is_connected = bool(connection.recv(65536))
                yield 0 if is_first_request else time.monotonic() - start_time
                is_first_request = False
        time.sleep(CONNECT_INTERVAL_SECONDS)
        yield 0


def probe_disk(path: Path) -> Iterator[float]:
    """A durable write of one block, as in a commit log."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | os.O_DSYNC)
    block = mmap.mmap(-1, 4096)
    while True:
        start_time = time.monotonic()
        os.pwrite(descriptor, block, 0)
        yield time.monotonic() - start_time


def probe_client_cpus() -> Iterator[float]:
    """The delay with which a thread wakes up on the load generator's CPUs."""
    while True:
        start_time = time.monotonic()
        time.sleep(PROBE_INTERVAL_SECONDS)
        yield time.monotonic() - start_time - PROBE_INTERVAL_SECONDS


def run_probe(probe: Probe, parent: Connection) -> None:
    """Sends the samples to `parent` when that asks for them."""
    samples = []
    for delay in probe():
        samples.append((time.time(), delay))
        if parent.poll(PROBE_INTERVAL_SECONDS):
            break
    parent.send(samples)


class Probes:
    """Runs each probe in a process of its own, from construction until stop()."""

    def __init__(self, directory: Path, source_index: int, destination_index: int) -> None:
        probes: dict[str, Probe] = {
            "disk": functools.partial(probe_disk, directory / "probe"),
            "source_link": functools.partial(probe_link, source_index, None),
            "destination_link": functools.partial(probe_link, None, destination_index),
            "source_loop": functools.partial(probe_event_loop, source_index),
            "destination_loop": functools.partial(probe_event_loop, destination_index),
            "client_cpu": probe_client_cpus,
        }
        context = multiprocessing.get_context("spawn")
        self._connections = {}
        for name, probe in probes.items():
            self._connections[name], child = context.Pipe()
            with child:
                context.Process(target=run_probe, args=(probe, child), daemon=True).start()

    def stop(self) -> dict[str, list[Sample]]:
        for connection in self._connections.values():
            connection.send(None)
        return {name: connection.recv() for name, connection in self._connections.items()}


def compute_percentile_ms(
    samples: list[Sample], start_time: float, end_time: float, fraction: float
) -> float:
    delays = sorted(delay for sample_time, delay in samples if start_time <= sample_time <= end_time) or [0]
    return 1000 * delays[int(fraction * len(delays))]


def format_percentiles(samples: list[Sample], start_time: float, end_time: float) -> str:
    """Returns "p50/p99" of the interval, in milliseconds."""
    return "/".join(
        f"{compute_percentile_ms(samples, start_time, end_time, fraction):.2f}" for fraction in (0.5, 0.99)
    )
