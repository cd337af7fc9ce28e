"""Fixtures that start real clusters. TABLETDB_BINARY selects the build."""

import contextlib
import shutil
import uuid

import pytest

from tests.verdicts import NestedTestError, read_failures
from tools.faults.isolation import is_isolated, run_isolated
from tools.faults.network import enable_loopback
from tools.support.local_cluster import BINARY, LocalCluster, open_driver_session


@contextlib.contextmanager
def run_checked_cluster(directory, environment=None, binary=BINARY, **options):
    """Fails the test if a node aborted or a sanitizer reported an error. Keeps only the logs."""
    with LocalCluster(directory, environment, binary) as cluster:
        yield cluster.start(**options)
    for node in cluster.get_nodes():
        shutil.rmtree(node.data_directory, ignore_errors=True)
    shutil.rmtree(directory / "etcd")
    assert cluster.find_crash_reports() == []


def rerun_isolated(request, tmp_path):
    """Runs the calling test in new namespaces and returns True. Inside them, returns False."""
    if is_isolated():
        enable_loopback()
        return False
    arguments = ["-qs", "--show-capture=no", "-p", "no:cacheprovider", f"--basetemp={tmp_path}/isolated"]
    report_file = tmp_path / "isolated.xml"
    arguments += ["-rN", f"--junitxml={report_file}", f"{request.path}::{request.node.name}"]
    if exit_code := run_isolated("pytest", arguments):
        raise NestedTestError(
            read_failures(report_file) or f"the isolated run ended with exit code {exit_code}"
        )
    return True


def open_session(cluster, *credentials):
    return open_driver_session(cluster.get_nodes(), **cluster.get_driver_options(*credentials))


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Three nodes, shared by the tests that do not change the topology."""
    with run_checked_cluster(tmp_path_factory.mktemp("cluster"), disk_capacity="2GiB") as shared_cluster:
        yield shared_cluster


@pytest.fixture(scope="session")
def session(cluster):
    """The stock driver with default settings."""
    with open_session(cluster) as shared_session:
        yield shared_session


@pytest.fixture
def keyspace(session):
    """The name of a new keyspace with RF 3, which is the session's current keyspace."""
    name = f"test_{uuid.uuid4().hex}"
    session.execute(
        f"CREATE KEYSPACE {name} WITH replication = {{'class': 'SimpleStrategy', 'replication_factor': 3}}"
    )
    session.set_keyspace(name)
    yield name
    session.set_keyspace("system")
    session.execute(f"DROP KEYSPACE IF EXISTS {name}")


@pytest.fixture
def start_cluster(tmp_path_factory):
    """start_cluster(node_count=, shard_count=, disk_capacity=, environment=) starts a private cluster."""
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(
            run_checked_cluster(tmp_path_factory.mktemp("cluster"), **options)
        )


@pytest.fixture
def connect():
    """connect(cluster[, role, password]) returns a driver session that is closed after the test."""
    with contextlib.ExitStack() as stack:
        yield lambda *arguments: stack.enter_context(open_session(*arguments))
