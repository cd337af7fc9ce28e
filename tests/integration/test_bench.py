"""`tabletdb bench` against a real cluster, with wrong answers planted through the stock driver."""

import signal

import pytest

from tools.demo.bench_process import BenchProcess
from tools.support.local_cluster import CommandError

FAILURE_EXIT_CODE = 1
WRONG_ANSWER_EXIT_CODE = 3
SMALL_DATA = {
    "vehicles": 20,
    "rows_per_partition": 50,
    "positions_options": "tablets = {'initial_count': 4}",
    "payloads_options": "tablets = {'initial_count': 4}",
}


@pytest.fixture
def start_bench(cluster, keyspace, tmp_path):
    defaults = {"keyspace": keyspace, "state": tmp_path / "state", "threads": 2}
    processes = []

    def start(*subcommand, **options):
        data = {} if subcommand else SMALL_DATA
        processes.append(BenchProcess(cluster, *subcommand, **(defaults | data | options)))
        return processes[-1]

    yield start
    for bench in processes:
        bench.__exit__()


def finish(bench, expected_exit_code=0):
    summary = bench.wait_for_summary()
    assert bench.process.returncode == expected_exit_code, summary
    return summary


def test_continues_from_state_and_reads_everything_back(start_bench, session):
    first = finish(start_bench(rate=500, duration=2))
    assert first["writes"]["count"] + first["reads"]["count"] == pytest.approx(1000, abs=2)
    second = finish(start_bench(requests=2000))
    row_count = first["writes"]["count"] + second["writes"]["count"]
    assert second["acknowledged_row_count"] == row_count
    assert finish(start_bench("verify"))["returned_row_count"] == row_count
    tables = ("positions", "sensor_payloads")
    assert sum(len(list(session.execute(f"SELECT ts FROM {table}"))) for table in tables) == row_count


def test_loads_with_disjoint_vehicles_share_tables(start_bench, tmp_path):
    other_state = tmp_path / "other.state"
    first = finish(start_bench(requests=500))
    second = finish(start_bench(requests=1000, state=other_state, first_vehicle=20, existing_tables=True))
    assert finish(start_bench("verify"))["returned_row_count"] == first["writes"]["count"]
    assert finish(start_bench("verify", state=other_state))["returned_row_count"] == second["writes"]["count"]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_ends_load_and_saves_state(start_bench, signal_number):
    bench = start_bench(rate=500)
    bench.wait_for_records("window")
    bench.process.send_signal(signal_number)
    write_count = finish(bench)["writes"]["count"]
    assert sum(window["writes"]["count"] for window in bench.list_records("window")) == write_count
    assert finish(start_bench("verify"))["returned_row_count"] == write_count > 0


@pytest.mark.parametrize(
    ("statement", "counter"),
    [
        ("DELETE FROM positions WHERE vehicle_id = 0 AND day = 20000 AND ts = %s", "missing_row_count"),
        (
            "UPDATE positions SET fuel = -1 WHERE vehicle_id = 0 AND day = 20000 AND ts = %s",
            "invalid_row_count",
        ),
    ],
)
def test_verify_detects_planted_error(start_bench, session, statement, counter):
    finish(start_bench(requests=1000))
    row = session.execute("SELECT ts FROM positions WHERE vehicle_id = 0 AND day = 20000 LIMIT 1").one()
    session.execute(statement, [row.ts])
    summary = finish(start_bench("verify"), WRONG_ANSWER_EXIT_CODE)
    assert summary[counter] == 1
    assert "vehicle_id=0, day=20000" in summary["first_wrong_answer"]


def test_checkpoint_requires_only_earlier_rows(start_bench, session, tmp_path):
    checkpoint = tmp_path / "checkpoint"
    bench = start_bench(rate=200, vehicles=1, payload_fraction=0, late_fraction=0, checkpoint=checkpoint)
    bench.wait_for_records("window")
    bench.save_checkpoint()
    bench.wait_for_records("window", 3)
    last_day = 20000 + (bench.stop()["acknowledged_row_count"] - 1) // SMALL_DATA["rows_per_partition"]
    session.execute(f"DELETE FROM positions WHERE vehicle_id = 0 AND day = {last_day}")
    finish(start_bench("verify"), WRONG_ANSWER_EXIT_CODE)
    finish(start_bench("verify", checkpoint=checkpoint))
    session.execute("DELETE FROM positions WHERE vehicle_id = 0 AND day = 20000")
    finish(start_bench("verify", checkpoint=checkpoint), WRONG_ANSWER_EXIT_CODE)


@pytest.mark.parametrize(("options", "exit_code"), [({}, FAILURE_EXIT_CODE), ({"allow_failures": True}, 0)])
def test_failed_requests_decide_exit_code(start_bench, session, options, exit_code):
    bench = start_bench(rate=200, read_fraction=0, **options)
    bench.wait_for_records("window")
    session.execute("DROP TABLE positions")
    bench.wait_for_records("window", 2)
    bench.process.terminate()
    assert finish(bench, exit_code)["writes"]["failed_count"] > 0


def test_refuses_data_that_it_cannot_check(start_bench, tmp_path):
    finish(start_bench(requests=10))
    with pytest.raises(CommandError, match="Pass the --state"):
        start_bench(requests=10, state=tmp_path / "other").wait_for_summary()
    (tmp_path / "state").write_text("text")
    with pytest.raises(CommandError, match="is not a valid state file"):
        start_bench("verify").wait_for_summary()


def test_routing_reaches_owning_shards(start_bench, cluster):
    def count_misrouted_requests(**options):
        before = sum(node["clients"]["misrouted_request_count"] for node in cluster.run("status")["nodes"])
        finish(start_bench(profile="reference", requests=2000, concurrency=2, **options))
        return (
            sum(node["clients"]["misrouted_request_count"] for node in cluster.run("status")["nodes"])
            - before
        )

    # Half of the shards own no replica of a tablet. Each of 2 threads learns each of 4 tablets once.
    assert count_misrouted_requests() < 100
    assert count_misrouted_requests(no_routing=True) > 500


def test_batches_and_overwrites_are_read_back(start_bench):
    options = {"profile": "reference", "full_precision": True}
    assert finish(start_bench(requests=40, batch_rows=30, **options))["acknowledged_row_count"] == 20 * 50
    assert (
        finish(start_bench(requests=200, overwrite_fraction=1, **options))["acknowledged_row_count"]
        == 20 * 50
    )
    assert finish(start_bench("verify"))["returned_row_count"] == 20 * 50
