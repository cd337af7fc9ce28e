"""A live client within its share, beside a second client that offers five times the cluster's capacity."""

import time
from pathlib import Path

from tools.bench.model.cluster import Hardware, use_network_namespace
from tools.bench.model.latency import (
    WARMUP_SECONDS,
    Period,
    compute_latency_figures,
    compute_success_rate,
    list_inner_windows,
)
from tools.bench.model.load import LIVE_MIX, REQUESTS_IN_FLIGHT_PER_CORE, ModelLoad
from tools.bench.model.settings import Variant
from tools.bench.model.writes import create_write_load, start_cluster
from tools.bench.trial import Figures
from tools.demo.bench_process import count_failed_requests

OVERLOAD_FACTOR = 5
NEIGHBOR_THREAD_COUNT = 2
BACKFILL_MIX: dict[str, object] = {
    "keyspace": "history",
    "routing": True,
    "round_robin": True,
    "read_fraction": 0,
    "payload_fraction": 0,
    "late_fraction": 0,
    "batch_rows": 30,
    "vehicles": 2000,
}
BACKFILL_CONNECTIONS_PER_NODE = 256
SCAN_PARTITION_COUNT = 8
SCANNED_BATCHES_PER_CORE = 50_000
NEIGHBOR_REQUESTS_IN_FLIGHT_PER_CORE = {"backfill": 64, "scan": 8}


def measure_neighbor(variant: Variant, hardware: Hardware, directory: Path) -> Figures:
    """Each client's peak is measured alone. `goodput` is the sum of their success rates over those peaks.

    The peaks fall as the data grows, so `final_goodput` is over those after the event.
    """
    assert variant.peak_fraction
    load = create_write_load(variant, hardware, directory)
    core_count = variant.node_count * hardware.shard_count
    neighbor = ModelLoad(directory / "neighbor.state", *load.table_options, variant.retry_count)
    mix = BACKFILL_MIX | {"threads": NEIGHBOR_THREAD_COUNT}
    with start_cluster(variant, hardware, directory) as cluster:
        if variant.event == "scan":
            request_count = SCANNED_BATCHES_PER_CORE * core_count
            with neighbor.start(
                cluster, requests=request_count, concurrency=16 * core_count, **mix
            ) as process:
                neighbor.finish(process)
            cluster.run("flush")
            mix["scan_partitions"] = SCAN_PARTITION_COUNT
        concurrency = core_count * NEIGHBOR_REQUESTS_IN_FLIGHT_PER_CORE[variant.event]
        capacity = neighbor.measure_peak(cluster, concurrency, **mix)
        peak = load.measure_peak(cluster, core_count * REQUESTS_IN_FLIGHT_PER_CORE, **LIVE_MIX)
        event_mix = dict(mix)
        if variant.event == "backfill":
            event_mix["connections"] = BACKFILL_CONNECTIONS_PER_NODE // NEIGHBOR_THREAD_COUNT
        with load.start(cluster, rate=variant.peak_fraction * peak, **LIVE_MIX) as live:
            live.wait_for_records("window", WARMUP_SECONDS)
            steady = Period(time.time(), time.time() + variant.seconds + 2)
            time.sleep(steady.end_time - time.time())
            with use_network_namespace(
                variant.node_count
            ):  # So that the two clients have different addresses.
                process = neighbor.start(cluster, rate=OVERLOAD_FACTOR * capacity, **event_mix)
            with process:
                process.wait_for_records("window")
                event = Period(time.time() - 1, time.time() - 1 + variant.seconds)
                time.sleep(event.end_time - time.time())
                process.process.terminate()
                summary = neighbor.finish(process)
            live.wait_for_records("window", 2)
            live.process.terminate()
            load.finish(live)
        final_capacity = neighbor.measure_peak(cluster, concurrency, **mix)
        final_peak = load.measure_peak(cluster, core_count * REQUESTS_IN_FLIGHT_PER_CORE, **LIVE_MIX)
        if variant.has_verification:
            load.verify(cluster)
            neighbor.verify(cluster, keyspace=mix["keyspace"])
    live_rate, neighbor_rate = (
        compute_success_rate(list_inner_windows(client.list_records("window"), event))
        for client in (live, process)
    )
    request_count = summary["writes"]["count"] + summary["reads"]["count"]
    sent_count = request_count - summary["unsent_count"] + summary["retry_count"]
    return {
        "peak": peak,
        "capacity": capacity,
        # Below OVERLOAD_FACTOR if the nodes stopped reading, or the load generator could not keep up.
        "sent_factor": sent_count / variant.seconds / capacity,
        "goodput": live_rate / peak + neighbor_rate / capacity,
        "final_goodput": live_rate / final_peak + neighbor_rate / final_capacity,
        "neighbor_goodput": neighbor_rate / capacity,
        "neighbor_failed": count_failed_requests(summary),
        **compute_latency_figures(live.list_records("window"), steady, event),
        **load.get_figures(),
    }
