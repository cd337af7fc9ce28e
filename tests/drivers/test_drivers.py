"""Each driver runs the fleet application, with its default settings, while a node joins and tablets move."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.drivers.applications import POSITIONS_PER_VEHICLE, VEHICLES_PER_DAY, run_application
from tests.integration.conftest import open_session
from tests.integration.test_client_drain import decommission_nodes, restart_nodes_in_turn
from tools.support.local_cluster import wait_until

# scylla-driver depends on the package lz4, and so compresses by default.
TABLET_AWARE_DRIVERS = ["python-scylla-lz4", "rust", "rust-lz4"]
OTHER_DRIVERS = ["python-apache", "python-apache-lz4", "java", "java-lz4", "go", "go-lz4", "node"]
MIN_MOVE_COUNT = 20
MIN_MEASURED_REQUEST_COUNT = 5000
# Drivers log some failures, such as unreadable schema tables, and continue. These messages are no failures.
EXPECTED_LOG_LINE = re.compile(
    "Downgrading core protocol version"
    "|but no load_balancing_policy"
    # Node.js gets UP before it has read the row of a new node, and first marks each new node as down.
    "|Received status change event but host was not found"
    r"|\.4:9042 considered as DOWN\. Reconnection delay 0ms"
    # The atexit handler of scylla-driver can stop the watcher that would cancel the timer of its event loop.
    "|Event loop thread could not be joined"
)


def count_requests(cluster, kind):
    return sum(node["clients"][f"{kind}_request_count"] for node in cluster.run("status")["nodes"])


def measure_owned_fraction(cluster, application):
    """Includes the requests from which the driver learns of the last moves."""
    initial_owned_count, initial_misrouted_count = (
        count_requests(cluster, kind) for kind in ("owned", "misrouted")
    )
    owned_count = misrouted_count = 0
    while owned_count + misrouted_count < MIN_MEASURED_REQUEST_COUNT:
        application.run_day()
        owned_count = count_requests(cluster, "owned") - initial_owned_count
        misrouted_count = count_requests(cluster, "misrouted") - initial_misrouted_count
        assert owned_count + misrouted_count > 0
    print(f"{owned_count} requests reached an owning shard and {misrouted_count} did not")
    return owned_count / (owned_count + misrouted_count)


@pytest.mark.parametrize("driver", TABLET_AWARE_DRIVERS + OTHER_DRIVERS)
def test_fleet_application(cluster, mover, driver, tmp_path):
    log_file = tmp_path / "application.log"
    with run_application(driver, cluster.get_nodes()[0].host, log_file) as application:
        application.create_schema()
        application.run_day()
        with mover.run_in_background() as moves:
            while mover.move_count < MIN_MOVE_COUNT and not moves.done():
                application.run_day()
            application.run_command("ALTER TABLE fleet.vehicles ADD owner text")
            application.run_day()
        if driver in TABLET_AWARE_DRIVERS:
            assert measure_owned_fraction(cluster, application) > 0.99
    assert [line for line in log_file.read_text().splitlines() if not EXPECTED_LOG_LINE.search(line)] == []
    assert (count_requests(cluster, "compressed") > 0) == driver.endswith("-lz4")
    with open_session(cluster) as session:
        vehicle_count = application.day_count * VEHICLES_PER_DAY
        assert session.execute("SELECT count(*) FROM fleet.vehicles").one() == (vehicle_count,)
        assert session.execute("SELECT sum(received) FROM fleet.message_counts").one() == (
            13 * vehicle_count,
        )
        position_count = vehicle_count * POSITIONS_PER_VEHICLE
        assert session.execute("SELECT count(*) FROM fleet.positions").one() == (position_count,)


@pytest.mark.parametrize("operation", [restart_nodes_in_turn, decommission_nodes])
@pytest.mark.parametrize("driver", ["java", "go"])
def test_no_request_fails_while_nodes_stop(cluster, driver, operation, tmp_path):
    """Neither driver repeats a request whose connection was lost."""
    cluster.run("balancer", "resume")
    cluster.add_nodes(1)
    with (
        run_application(driver, cluster.get_nodes()[0].host, tmp_path / "application.log") as application,
        ThreadPoolExecutor(1) as executor,
    ):
        application.create_schema()
        application.run_day()
        future = executor.submit(operation, cluster)
        while not future.done():
            application.run_day()
        future.result()


def test_rust_driver_that_sends_without_waiting_loses_no_request_in_a_rolling_restart(cluster, tmp_path):
    with (
        run_application("rust", cluster.get_nodes()[0].host, tmp_path / "application.log") as application,
        ThreadPoolExecutor(1) as executor,
    ):
        application.create_schema()
        application.run_command("stream")
        future = executor.submit(restart_nodes_in_turn, cluster)
        while not future.done():
            application.run_command("stream")
        future.result()

        def uses_every_node():
            application.run_command("stream")
            return all(node["clients"]["owned_request_count"] > 0 for node in cluster.run("status")["nodes"])

        # The driver refreshes its nodes only every 60 s, so an event must have announced their return.
        wait_until(uses_every_node, "the driver routes requests to every node again", 30)
