"""Logins, roles and permissions, with the stock driver on a secure cluster."""

import contextlib
import socket
import ssl
import subprocess
import uuid
from pathlib import Path

import pytest
from cassandra import InvalidRequest, Unauthorized
from cassandra.cluster import NoHostAvailable
from cassandra.protocol import SyntaxException
from cassandra.query import BatchStatement

from tests.integration import cql_frames as frames
from tests.integration.conftest import open_session, run_checked_cluster
from tests.integration.test_recovery import replace_directory
from tools.support.local_cluster import kill_processes, wait_until

AUTHENTICATE, AUTH_RESPONSE, AUTH_SUCCESS = 3, 15, 16
BAD_CREDENTIALS = 0x0100
PASSWORD = "corrèct horse"
REPLICATION = "replication = {'class': 'SimpleStrategy', 'replication_factor': 1}"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_checked_cluster(
        tmp_path_factory.mktemp("cluster"), node_count=2, is_secure=True
    ) as secure_cluster:
        yield secure_cluster


@pytest.fixture(scope="module")
def admin(cluster):
    with open_session(cluster) as session:
        yield session


def create_role_and_keyspace(admin, name):
    admin.execute(f"CREATE ROLE {name} WITH PASSWORD = '{PASSWORD}' AND LOGIN = true")
    admin.execute(f"CREATE KEYSPACE {name} WITH {REPLICATION}")
    for table in ("t", "other"):
        admin.execute(f"CREATE TABLE {name}.{table} (k int PRIMARY KEY, v int)")


@pytest.fixture
def name(admin):
    """Of a role without permissions, and of a keyspace with the tables `t` and `other`."""
    new_name = f"test_{uuid.uuid4().hex}"
    create_role_and_keyspace(admin, new_name)
    yield new_name
    admin.execute(f"DROP KEYSPACE IF EXISTS {new_name}")
    admin.execute(f"DROP ROLE IF EXISTS {new_name}")


@pytest.fixture
def user(cluster, name):
    with open_session(cluster, name, PASSWORD) as session:
        wait_until(lambda: len(session.get_pools()) == 2, "the driver has connected to both nodes")
        session.set_keyspace(name)
        yield session


def expect_refusal(session, statement, message):
    for host in session.cluster.metadata.all_hosts():
        with pytest.raises(Unauthorized, match=message):
            session.execute(statement, host=host)


def expect_failed_login(cluster, role, password):
    with pytest.raises(NoHostAvailable, match="password is wrong"), open_session(cluster, role, password):
        pass


def list_grants(session, clauses):
    return [(row.role, row.resource, row.permission) for row in session.execute(f"LIST {clauses}")]


@contextlib.contextmanager
def open_raw_client(cluster, port):
    host = cluster.get_nodes()[0].host
    context = cluster.get_driver_options()["ssl_context"]
    with (
        context.wrap_socket(socket.create_connection((host, port), 60), server_hostname=host) as connection,
        connection.makefile("rb") as reader,
    ):
        yield frames.RawClient(connection, reader)


def encode_login(token):
    return frames.encode_frame(AUTH_RESPONSE, frames.encode_bytes(token.encode()))


@pytest.mark.parametrize("port", [9042, 19042])
def test_nothing_runs_before_a_login(cluster, port):
    password = cluster.get_driver_options()["auth_provider"].password
    query = "SELECT * FROM system.local"
    startup = frames.encode_startup(CQL_VERSION="3.0.0")
    login = encode_login(f"\0admin\0{password}")
    with open_raw_client(cluster, port) as client:
        client.expect_error(login, frames.PROTOCOL_ERROR, "Expected STARTUP")
        assert b"PasswordAuthenticator" in client.exchange_frame(startup, AUTHENTICATE)
        for token in [
            "",
            "\0admin\0",
            "\0admin\0admin",
            "\0cassandra\0cassandra",
            f"other\0admin\0{password}",
        ]:
            client.expect_error(encode_login(token), BAD_CREDENTIALS, "password")
        for frame in [
            frames.encode_query(query),
            frames.encode_frame(frames.PREPARE, frames.encode_bytes(query.encode())),
            frames.encode_frame(frames.EXECUTE, frames.encode_string(bytes(16)) + b"\0\1\0"),
            frames.encode_frame(frames.BATCH, b"\0\0\0\0\1\0"),
            frames.encode_frame(frames.REGISTER, b"\0\1" + frames.encode_string(b"SCHEMA_CHANGE")),
        ]:
            client.expect_error(frame, frames.PROTOCOL_ERROR, "has not logged in")
        client.expect_error(startup, frames.PROTOCOL_ERROR, "already started")
        client.exchange_frame(login, AUTH_SUCCESS)
        client.exchange_frame(frames.encode_query(query + " " * 5000))
        client.expect_error(login, frames.PROTOCOL_ERROR, "no login is expected")
    with open_raw_client(cluster, port) as client:
        client.expect_error(
            frames.encode_query(query + " " * 5000), frames.PROTOCOL_ERROR, "Before the login"
        )


STATEMENTS = [
    ("SELECT * FROM t", "SELECT", "t"),
    ("INSERT INTO t (k, v) VALUES (1, 1)", "MODIFY", "TABLE t"),
    ("UPDATE t SET v = 1 WHERE k = 1", "MODIFY", "KEYSPACE {name}"),
    ("DELETE FROM t WHERE k = 1", "MODIFY", "ALL KEYSPACES"),
    ("TRUNCATE t", "MODIFY", "t"),
    ("ALTER TABLE t ADD w int", "ALTER", "t"),
    ("ALTER TABLE t WITH comment = 'c'", "ALTER", "t"),
    ("CREATE TYPE point (x int)", "CREATE", "KEYSPACE {name}"),
    ("ALTER TYPE point ADD y int", "ALTER", "KEYSPACE {name}"),
    ("DROP TYPE point", "DROP", "KEYSPACE {name}"),
    ("DROP TABLE t", "DROP", "KEYSPACE {name}"),
    ("CREATE TABLE own (k int PRIMARY KEY)", "CREATE", "KEYSPACE {name}"),
    ("CREATE KEYSPACE IF NOT EXISTS {name} WITH {replication}", "CREATE", "ALL KEYSPACES"),
    ("ALTER KEYSPACE {name} WITH durable_writes = true", "ALTER", "KEYSPACE {name}"),
    ("DROP KEYSPACE {name}", "DROP", "ALL KEYSPACES"),
]


def test_each_statement_needs_exactly_its_permission(admin, user, name):
    admin.set_keyspace(name)
    for template, permission, resource_template in STATEMENTS:
        statement = template.format(name=name, replication=REPLICATION)
        resource = resource_template.format(name=name)
        admin.execute(f"GRANT ALL PERMISSIONS ON {resource} TO {name}")
        admin.execute(f"REVOKE {permission} ON {resource} FROM {name}")
        expect_refusal(user, statement, f"no {permission} permission")
        admin.execute(f"REVOKE ALL ON {resource} FROM {name}")
        admin.execute(f"GRANT {permission} PERMISSION ON {resource} TO {name}")
        user.execute(statement)
        admin.execute(f"REVOKE ALL ON {resource} FROM {name}")
    admin.set_keyspace("system")


def test_revocation_applies_to_prepared_statements_and_batches_of_open_connections(admin, user, name):
    inserts = [f"INSERT INTO {table} (k, v) VALUES (1, 1)" for table in ("t", "other")]
    statements = [
        user.prepare("SELECT * FROM other"),
        user.prepare(inserts[1]),
        user.prepare("INSERT INTO other (k, v) VALUES (?, 1)").bind([1]),
        user.prepare(f"BEGIN BATCH {';'.join(inserts)} APPLY BATCH"),
        BatchStatement().add(inserts[0]).add(inserts[1]),
        BatchStatement().add(user.prepare(inserts[0])).add(user.prepare(inserts[1])),
        admin.prepare(f"SELECT k FROM {name}.other"),
    ]
    for table in ("t", "other"):
        admin.execute(f"GRANT SELECT, MODIFY ON {name}.{table} TO {name}")
    for statement in statements:
        user.execute(statement)
    user.execute("TRUNCATE t")
    admin.execute(f"REVOKE ALL ON {name}.other FROM {name}")
    for statement in statements:
        expect_refusal(user, statement, f"permission on <table {name}.other>")
    assert user.execute("SELECT * FROM t").all() == []


def test_open_connection_ends_with_its_role(cluster, admin, user, name):
    admin.execute(f"GRANT SELECT ON KEYSPACE {name} TO {name}")
    admin.execute(f"ALTER ROLE {name} WITH LOGIN = false")
    expect_refusal(user, "SELECT * FROM t", "may no longer log in")
    expect_failed_login(cluster, name, PASSWORD)
    admin.execute(f"DROP ROLE {name}")
    admin.execute(f"CREATE ROLE {name} WITH PASSWORD = 'new' AND LOGIN = true AND SUPERUSER = true")
    expect_refusal(user, "SELECT * FROM t", "was dropped")
    expect_failed_login(cluster, name, PASSWORD)


def test_role_cannot_raise_its_own_permissions(cluster, admin, user, name, connect):
    admin.execute(f"GRANT SELECT, AUTHORIZE ON {name}.t TO {name}")
    admin.execute(f"GRANT SELECT ON {name}.other TO {name}")
    for statement, message in [
        ("CREATE ROLE intruder", "Only a superuser"),
        (f"ALTER ROLE {name} WITH PASSWORD = 'new' AND SUPERUSER = true", "Only a superuser"),
        ("ALTER ROLE admin WITH PASSWORD = 'new'", "Only a superuser"),
        ("DROP ROLE admin", "Only a superuser"),
        (f"GRANT admin TO {name}", "Only a superuser"),
        (f"GRANT MODIFY ON t TO {name}", "no MODIFY permission"),
        ("GRANT SELECT ON other TO admin", "no AUTHORIZE permission"),
        ("LIST ROLES OF admin", "only itself"),
        ("LIST ALL OF admin", "only itself"),
    ]:
        expect_refusal(user, statement, message)
    user.execute("GRANT SELECT ON t TO admin")
    user.execute(f"ALTER ROLE {name} WITH PASSWORD = 'new'")
    expect_failed_login(cluster, name, PASSWORD)
    assert connect(cluster, name, "new").execute("LIST ROLES").all() == [(name, False, True, {}, "ALL")]


def test_permissions_are_inherited_and_listed(admin, user, name):
    group, reader = f"{name}_group", f"{name}_reader"
    for statement in [
        f"CREATE ROLE '{group}'",
        f'CREATE ROLE "{reader}"',
        f"CREATE ROLE IF NOT EXISTS {reader} WITH SUPERUSER = true",
        f"GRANT SELECT ON KEYSPACE {name} TO {reader}",
        f"GRANT MODIFY ON {name}.t TO {name}",
        f"GRANT {reader} TO {group}",
        f"GRANT {group} TO {name}",
    ]:
        admin.execute(statement)
    user.execute("SELECT * FROM t")
    assert [row.role for row in user.execute("LIST ROLES")] == [name, group, reader]
    assert [row.role for row in admin.execute(f"LIST ROLES OF {name} NORECURSIVE")] == [name, group]
    own, inherited = (name, f"<table {name}.t>", "MODIFY"), (reader, f"<keyspace {name}>", "SELECT")
    assert list_grants(user, "ALL PERMISSIONS") == [own, inherited]
    assert list_grants(admin, f"SELECT OF {name}") == [inherited]
    assert list_grants(admin, f"ALL ON {name}.other") == [inherited]
    assert list_grants(admin, f"ALL ON {name}.t NORECURSIVE") == [own]
    with pytest.raises(InvalidRequest, match="cycle"):
        admin.execute(f"GRANT {name} TO {reader}")
    admin.execute(f"REVOKE {reader} FROM {group}")
    expect_refusal(user, "SELECT * FROM t", "no SELECT")
    admin.execute(f"DROP ROLE {group}")
    admin.execute(f"CREATE ROLE {group} WITH SUPERUSER = true")
    expect_refusal(user, "SELECT * FROM t", "no SELECT")


def test_creator_gets_permissions_and_a_drop_revokes_them(admin, user, name):
    admin.execute(f"GRANT CREATE ON KEYSPACE {name} TO {name}")
    user.execute("CREATE TABLE IF NOT EXISTS t (k int PRIMARY KEY)")
    expect_refusal(user, "SELECT * FROM t", "no SELECT")
    user.execute("CREATE TABLE own (k int PRIMARY KEY)")
    user.execute("SELECT * FROM own")
    user.execute("DROP TABLE own")
    assert list_grants(user, "ALL") == [(name, f"<keyspace {name}>", "CREATE")]
    admin.execute(f"DROP KEYSPACE {name}")
    assert list_grants(user, "ALL") == []


@pytest.mark.parametrize(
    ("statement", "message"),
    [
        ("CREATE ROLE admin", "already exists"),
        ("ALTER ROLE missing WITH LOGIN = true", "does not exist"),
        ("GRANT missing TO admin", "does not exist"),
        ("GRANT SELECT ON KEYSPACE missing TO admin", "does not exist"),
        ("LIST ROLES OF missing", "does not exist"),
        ("DROP ROLE admin", "its own role"),
        ("ALTER ROLE admin WITH SUPERUSER = false", "no superuser"),
        ("ALTER ROLE admin WITH LOGIN = false", "no superuser"),
        ("GRANT CREATE ON system.local TO admin", "does not apply"),
        ("GRANT ALTER ON ALL ROLES TO admin", "Unsupported"),
        ("CREATE USER r WITH PASSWORD 'hunter2'", "use roles"),
        ("CREATE ROLE r WITH PASSWORD = ''", "1 to 1024 bytes"),
        ("CREATE ROLE r WITH PASSWORD 'hunter2'", "expected WITH"),
        ("CREATE ROLE r WITH PASSWORD = hunter2", "expected WITH"),
        ("CREATE ROLE r 'hunter2'", "expected WITH"),
    ],
)
def test_error_names_its_cause_and_no_password(admin, statement, message):
    with pytest.raises((InvalidRequest, SyntaxException), match=message) as error:
        admin.execute(statement)
    assert "hunter2" not in str(error.value)


def test_passwords_are_neither_stored_nor_logged(cluster, user, name):
    expect_failed_login(cluster, PASSWORD, PASSWORD)
    expect_failed_login(cluster, name, PASSWORD + "!")
    log_files = [node.log_file for node in cluster.get_nodes()]
    wait_until(lambda: rf"login as role \"{name}\"" in log_files[0].read_text(), "the failure is logged")
    etcd_log = b"".join(path.read_bytes() for path in (cluster.directory / "etcd").rglob("*.wal"))
    assert b"scrypt-1$" in etcd_log
    assert PASSWORD.encode() not in etcd_log + b"".join(path.read_bytes() for path in log_files)


def test_roles_work_without_etcd_and_survive_its_rebuild(start_cluster):
    cluster = start_cluster(node_count=2, is_secure=True)
    with open_session(cluster) as admin:
        create_role_and_keyspace(admin, "fleet")
        admin.execute("GRANT SELECT ON fleet.t TO fleet")
        admin.execute("ALTER ROLE admin WITH PASSWORD = 'changed'")

    def check_roles():
        expect_failed_login(cluster, "admin", None)
        with open_session(cluster, "fleet", PASSWORD) as user:
            user.execute("SELECT * FROM fleet.t")
            with pytest.raises(Unauthorized):
                user.execute("SELECT * FROM fleet.other")

    (etcd,) = cluster.get_etcd_members()
    kill_processes([etcd["pid"]])
    check_roles()
    cluster.stop()
    replace_directory(etcd["data_directory"], None)
    cluster.restart_nodes()
    check_roles()
    wait_until(lambda: cluster.run("status")["metadata_freeze_reason"], "the metadata is frozen")
    assert cluster.run("metadata", "rebuild")["was_frozen"]
    with open_session(cluster, "admin", "changed") as admin:
        admin.execute("GRANT MODIFY ON fleet.t TO fleet")
        assert [grant[2] for grant in list_grants(admin, "ALL OF fleet")] == ["SELECT", "MODIFY"]


def test_lost_superuser_password_is_reset_from_the_secrets(start_cluster):
    cluster = start_cluster(node_count=1, is_secure=True)
    with open_session(cluster) as admin:
        admin.execute("ALTER ROLE admin WITH PASSWORD = 'lost'")
    (node,) = cluster.get_nodes()
    command = Path(f"/proc/{node.pid}/cmdline").read_text().split("\0")[:-1]
    cluster.kill_nodes()
    with (
        node.log_file.open("a") as log,
        subprocess.Popen([*command, "--reset-superuser"], stdout=log, stderr=log) as server,
    ):
        try:
            wait_until(lambda: is_listening(node), "the node has started")
            expect_failed_login(cluster, "admin", "lost")
            with open_session(cluster) as admin:
                assert admin.execute("LIST ROLES").one().super
        finally:
            server.terminate()


def is_listening(node):
    with contextlib.suppress(OSError):
        return bool(ssl.get_server_certificate((node.host, node.admin_port), timeout=5))
    return False
