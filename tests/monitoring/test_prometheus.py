"""promtool checks the metrics, the alert rules and the queries of the Grafana dashboard."""

import json
import re
import subprocess

import pytest
import yaml

from tests.integration.admin_http import send_request
from tools.demo.bench_process import BenchProcess
from tools.support.local_cluster import REPOSITORY, wait_until

ALERTS = REPOSITORY / "monitoring/alerts.yml"
RULES = [rule for group in yaml.safe_load(ALERTS.read_text())["groups"] for rule in group["rules"]]

# One sample each minute, in promtool's notation START+INCREMENTxCOUNT.
HEALTHY_SERIES = {
    'up{job="tabletdb"}': "1x90",
    "tabletdb_start_time_seconds": "1x80 2x9",
    "tabletdb_lost_replicas": "0x87 1x2",
    "tabletdb_disk_failing": "0x90",
    "tabletdb_disk_errors_total": "0x10 3x79",
    "tabletdb_metadata_frozen": "0x90",
    "tabletdb_request_failures_total": "0+1x90",
    "tabletdb_request_duration_seconds_count": "0+10000x90",
    "tabletdb_move_compaction_wait_max_seconds": "59x90",
    "tabletdb_move_cleanup_max_seconds": "299x90",
    "tabletdb_backup_release_max_seconds": "0x10 6x79",
    "tabletdb_backup_uploaded_bytes_total": "0+1x90",
    'tabletdb_disk_held_bytes{holder="backup"}': "100x90",
    'tabletdb_moves{direction="incoming"}': "0x90",
    "tabletdb_disk_capacity_bytes": "10000x90",
    "tabletdb_disk_write_limit_bytes": "9600x90",
    "tabletdb_disk_used_bytes": "5000+1x90",
    "tabletdb_backup_age_seconds": "100000x90",
    "tabletdb_backup_interval_seconds": "0x90",
    "tabletdb_continuous_backup_lag_seconds": "59x90",
    "tabletdb_continuous_backup_needs_base": "0x80 1x9",
    "tabletdb_repair_age_max_seconds": "86000x90",
    "tabletdb_clock_skew_seconds": "-0.09x90",
    "tabletdb_clock_uncertainty_seconds": "0.001x90",
    "tabletdb_clock_synchronized": "1x90",
    "tabletdb_certificate_expiry_time_seconds": "2600000x90",
    "tabletdb_replica_lag_seconds": "3500x90",
    "tabletdb_unavailable_tablets": "0x89 5",
    "tabletdb_standby_lag_seconds": "119x90",
}
FAULTY_SERIES = {
    "TabletdbCertificateExpiring": {"tabletdb_certificate_expiry_time_seconds": "2590000x90"},
    "TabletdbStandbyLags": {"tabletdb_standby_lag_seconds": "121x90"},
    "TabletdbReplicasBehind": {"tabletdb_replica_lag_seconds": "0+60x90"},
    "TabletdbQuorumLost": {"tabletdb_unavailable_tablets": "5x90"},
    "TabletdbBackupOld": {"tabletdb_backup_interval_seconds": "43200x90"},
    "TabletdbContinuousBackupLags": {"tabletdb_continuous_backup_lag_seconds": "61x90"},
    "TabletdbContinuousBackupHasNoBase": {"tabletdb_continuous_backup_needs_base": "1x90"},
    "TabletdbRepairOld": {"tabletdb_repair_age_max_seconds": "86000+60x90"},
    "TabletdbClockSkewed": {"tabletdb_clock_skew_seconds": "-0.2x90"},
    "TabletdbClusterTimeUnknown": {"tabletdb_clock_synchronized": "0x90"},
    "TabletdbReplicaLost": {"tabletdb_lost_replicas": "1x90"},
    "TabletdbDiskFailing": {"tabletdb_disk_failing": "1x90"},
    "TabletdbMetadataFrozen": {"tabletdb_metadata_frozen": "1x90"},
    "TabletdbRequestsFailing": {"tabletdb_request_failures_total": "0+20x90"},
    "TabletdbNodeDown": {'up{job="tabletdb"}': "0x90"},
    "TabletdbNodeRestarting": {"tabletdb_start_time_seconds": "1x80 2x4 3x4"},
    "TabletdbMoveWaitedForCompaction": {"tabletdb_move_compaction_wait_max_seconds": "61x90"},
    "TabletdbMovedSpaceNotFreed": {"tabletdb_move_cleanup_max_seconds": "301x90"},
    "TabletdbBackupReleaseSlow": {"tabletdb_backup_release_max_seconds": "0x85 6x4"},
    "TabletdbBackupHoldsSpace": {"tabletdb_backup_uploaded_bytes_total": "7x90"},
    "TabletdbDiskRunwayShort": {"tabletdb_disk_used_bytes": "5000+5x90"},
    "TabletdbDiskNearlyFull": {"tabletdb_disk_used_bytes": "8600x90"},
    # Another program has filled the file system.
    "TabletdbDiskFull": {"tabletdb_disk_write_limit_bytes": "9600x80 5100x9"},
}


def run_promtool(*arguments, input_text=None):
    process = subprocess.run(["promtool", *arguments], input=input_text, capture_output=True, text=True)
    assert process.returncode == 0, process.stdout + process.stderr


def assert_firing_alerts(directory, changed_series, alerts):
    series = HEALTHY_SERIES | changed_series
    query = {
        "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "90m",
        "exp_samples": [{"labels": f'{{alertname="{alert}"}}', "value": 1} for alert in alerts],
    }
    test = {
        "interval": "1m",
        "input_series": [{"series": name, "values": values} for name, values in series.items()],
        "promql_expr_test": [query],
    }
    (directory / "test.yml").write_text(json.dumps({"rule_files": [str(ALERTS)], "tests": [test]}))
    run_promtool("test", "rules", directory / "test.yml")


def test_metrics_follow_the_conventions(cluster):
    status, text = send_request(cluster.get_nodes()[0], "/metrics")
    assert status == 200
    run_promtool("check", "metrics", input_text=text)


def test_every_promise_has_an_alert():
    assert {rule["labels"].get("promise") for rule in RULES} >= {f"P{number}" for number in range(1, 7)}


@pytest.mark.parametrize("alert", [rule["alert"] for rule in RULES])
def test_fault_fires_only_its_alert(tmp_path, alert):
    assert_firing_alerts(tmp_path, FAULTY_SERIES[alert], [alert])


def test_cluster_without_a_backup_fires_the_backup_alert(tmp_path):
    assert_firing_alerts(tmp_path, {"tabletdb_backup_age_seconds": "Inf " * 91}, ["TabletdbBackupOld"])


def test_growth_by_incoming_moves_fires_no_alert(tmp_path):
    series = {"tabletdb_disk_used_bytes": "0+80x90", 'tabletdb_moves{direction="incoming"}': "8x90"}
    assert_firing_alerts(tmp_path, series, [])


def test_every_grafana_query_has_data_with_the_settings_of_the_manual(start_cluster, tmp_path):
    cluster = start_cluster(is_secure=True)
    host = cluster.get_nodes()[0].host
    settings = re.search(
        r"```yaml\n(.*?)```", (REPOSITORY / "docs/reference/metrics.md").read_text(), re.DOTALL
    )[1]
    settings = settings.replace("10.0.0.", host.removesuffix("1")).replace(
        "monitoring/alerts.yml", str(ALERTS)
    )
    (cluster.directory / "prometheus.yml").write_text(settings + "global: {scrape_interval: 2s}\n")
    panels = json.loads((REPOSITORY / "monitoring/grafana.json").read_text())["panels"]

    def has_data(expression):
        expression = expression.replace("$__rate_interval", "1m").replace("$node", ".*")
        command = ["promtool", "query", "instant", f"http://{host}:9090", expression]
        return "=>" in subprocess.run(command, capture_output=True, text=True, check=False).stdout

    command = [
        "prometheus",
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=metrics",
        f"--web.listen-address={host}:9090",
    ]
    with (
        BenchProcess(cluster, state=tmp_path / "state", rate=200) as load,
        subprocess.Popen(command, cwd=cluster.directory) as prometheus,
    ):
        try:
            load.wait_for_records("window")
            cluster.run("flush")
            cluster.run("throttle", "--stream", 1)  # Keeps the moves in flight.
            cluster.add_nodes(1)
            for expression in (target["expr"] for panel in panels for target in panel["targets"]):
                wait_until(lambda expression=expression: has_data(expression), f"{expression} has data")
        finally:
            prometheus.kill()
