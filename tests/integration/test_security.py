"""Certificates, TLS on every listener, the admin token, and the checks at the start of a node."""

import contextlib
import http.client
import http.server
import json
import shutil
import socket
import ssl
import subprocess
import threading
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from tests.integration.conftest import run_checked_cluster
from tests.integration.cql_frames import OPTIONS, SUPPORTED, encode_frame
from tools.support.local_cluster import BINARY, CommandError, wait_until

FOREIGN_HOST = "127.0.0.2"


def run_binary(*arguments):
    return subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=120)


def generate_secrets(directory, host):
    process = run_binary("secrets", "generate", "--directory", directory, "--hosts", host)
    assert process.returncode == 0, process.stderr
    return directory / f"node-{host}"


def create_tls_context(cluster, certificate_directory=None):
    context = cluster.get_driver_options()["ssl_context"]
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    if certificate_directory:
        context.load_cert_chain(certificate_directory / "tls.crt", certificate_directory / "tls.key")
    return context


def post_request(host, port, path, context=None, headers=None, body="{}"):
    if context:
        connection = http.client.HTTPSConnection(host, port, context=context, timeout=60)
    else:
        connection = http.client.HTTPConnection(host, port, timeout=60)
    with contextlib.closing(connection):
        connection.request("POST", path, body, headers or {})
        response = connection.getresponse()
        return response.status, response.read().decode()


def read_token(cluster):
    return (cluster.client_secrets / "admin.token").read_text().strip()


@pytest.fixture(scope="module")
def secure_cluster(tmp_path_factory):
    with run_checked_cluster(tmp_path_factory.mktemp("cluster"), node_count=2, is_secure=True) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def foreign_secrets(tmp_path_factory):
    """The directory of a node of another cluster."""
    return generate_secrets(tmp_path_factory.mktemp("foreign"), FOREIGN_HOST)


def test_secrets_are_private_unique_and_kept_by_a_later_run(tmp_path, foreign_secrets):
    def read_files(directory):
        return {path.name: path.read_text() for path in directory.iterdir()}

    first_node = generate_secrets(tmp_path, "10.0.0.1")
    client_files = read_files(tmp_path / "client")
    generate_secrets(tmp_path, "fd00::2")
    assert read_files(tmp_path / "client") == client_files
    assert not set(client_files.values()) & set(read_files(foreign_secrets.parent / "client").values())
    assert set(read_files(first_node)) == {
        "ca.crt",
        "tls.crt",
        "tls.key",
        "tls-rsa.crt",
        "tls-rsa.key",
        "admin.token",
        "superuser.hash",
    }
    assert {path.stat().st_mode & 0o077 for path in tmp_path.rglob("*")} == {0}

    shutil.rmtree(tmp_path / "authority")
    for arguments, message in [
        (("--hosts", "10.0.0.3"), "authority is missing"),
        (("--hosts", "10.0.0.256"), "not an IP address or a DNS name"),
        (("--etcd-hosts", "../etcd"), "not an IP address or a DNS name"),
    ]:
        assert message in run_binary("secrets", "generate", "--directory", tmp_path, *arguments).stderr


@pytest.mark.parametrize("name", ["admin.token", "superuser.password"])
def test_edited_secret_is_trimmed_or_refused(tmp_path, name):
    generate_secrets(tmp_path, "10.0.0.1")
    secret = "s" * 32
    (tmp_path / "authority" / name).write_text(f"\ufeff {secret}\r\n")
    generate_secrets(tmp_path, "10.0.0.1")
    assert (tmp_path / "client" / name).read_text() == f"{secret}\n"
    for content in (secret.encode("utf-16"), f"# Changed in May\n{secret}".encode()):
        (tmp_path / "authority" / name).write_bytes(content)
        process = run_binary("secrets", "generate", "--directory", tmp_path, "--hosts", "10.0.0.1")
        assert f"{name} must have one line of printable ASCII" in process.stderr


def test_server_refuses_unsafe_settings(tmp_path, foreign_secrets):
    def start_server(*flags, etcd="https://127.0.0.1:1"):
        """The capacity is too small, so a node that passes the checks exits before it opens a socket."""
        process = run_binary(
            "server",
            "--etcd",
            etcd,
            "--data-directory",
            tmp_path / "data",
            "--shards=1",
            "--disk-capacity=1",
            *flags,
        )
        assert process.returncode == 1
        return process.stderr

    assert "--insecure" in start_server("--host=192.0.2.1")
    assert "disk capacity" in start_server("--host=192.0.2.1", "--insecure")
    secrets = generate_secrets(tmp_path / "secrets", "192.0.2.1")
    flags = ("--host=192.0.2.1", "--secrets", secrets)
    assert "disk capacity" in start_server(*flags)
    assert (tmp_path / "data").stat().st_mode & 0o077 == 0
    assert "must use https" in start_server(*flags, etcd="http://127.0.0.1:1")
    message = start_server(etcd="http://root:hunter2@127.0.0.1:1")
    assert "must not contain credentials" in message
    assert "hunter2" not in message
    assert "IP address mismatch" in start_server("--host=192.0.2.2", "--secrets", secrets)
    (secrets / "admin.token").write_text("short")
    assert "at least 32 characters" in start_server(*flags)
    shutil.copy(foreign_secrets / "ca.crt", secrets)
    assert "unable to get local issuer certificate" in start_server(*flags)
    shutil.copy(foreign_secrets / "tls.key", secrets)
    assert "tls.key: key values mismatch" in start_server(*flags)
    (secrets / "tls.key").chmod(0o644)
    assert "chmod 600" in start_server(*flags)


def test_admin_api_requires_tls_and_the_token(secure_cluster, foreign_secrets):
    node = secure_cluster.get_nodes()[0]
    token = read_token(secure_cluster)
    request = (node.host, node.admin_port, "/v1/status")
    context = create_tls_context(secure_cluster)
    assert post_request(*request, context)[0] == 401
    for authorization in [
        "Bearer",
        f"Bearer {token[:-1]}",
        f"Bearer {token[:-1]}x",
        f"Bearer {token}0",
        token,
    ]:
        assert post_request(*request, context, {"Authorization": authorization})[0] == 401
    headers = {"Authorization": f"Bearer {token}"}
    assert post_request(*request, context, headers)[0] == 200
    assert post_request(*request, context, headers | {"Origin": "https://page.example"})[0] == 403
    status, body = post_request(*request, None, headers)
    assert status == 400 and "https://" in str(body) and node.name not in str(body)

    address = f"{node.host}:{node.admin_port}"
    secrets = ("--secrets", secure_cluster.client_secrets)
    assert run_binary("status", f"--admin=https://{address}", *secrets).returncode == 0
    for arguments, message in [
        ((f"--admin=https://{address}",), "pass --secrets"),
        ((f"--admin=https://{address}", "--secrets", foreign_secrets), "this cluster's client directory"),
        ((f"--admin=http://{address}",), "needs https://"),
        ((f"--admin=http://{address}", *secrets), "only over TLS"),
    ]:
        assert message in run_binary("status", *arguments).stderr


def test_admin_api_without_a_token_serves_only_its_own_pages(cluster):
    node = cluster.get_nodes()[0]
    rebound = f"page.example:{node.admin_port}"
    for headers, expected_status in [
        ({"Origin": f"http://{node.host}:{node.admin_port}"}, 200),
        ({"Host": "localhost:8000", "Origin": "http://localhost:8000"}, 200),
        ({"Origin": f"http://{node.host}:8000"}, 403),
        ({"Origin": "null"}, 403),
        ({"Host": rebound, "Origin": f"http://{rebound}"}, 403),
        ({"Host": "127.0.0.1.page.example"}, 403),
    ]:
        assert post_request(node.host, node.admin_port, "/v1/status", None, headers)[0] == expected_status


def test_rpc_port_and_etcd_require_a_certificate_of_the_cluster(secure_cluster, foreign_secrets):
    node = secure_cluster.get_nodes()[0]
    etcd = json.loads((secure_cluster.directory / "cluster.json").read_text())["etcd"]
    etcd_urls = [urlsplit(etcd[key]) for key in ("url", "peer_url")]

    def run_handshake(address, certificate_directory, version):
        context = create_tls_context(secure_cluster, certificate_directory)
        context.maximum_version = version
        with context.wrap_socket(socket.create_connection(address, 60), server_hostname=address[0]) as stream:
            if version == ssl.TLSVersion.TLSv1_3:  # The refusal follows the client's last message.
                stream.recv(1)

    for address in [(node.host, 7000), *((url.hostname, url.port) for url in etcd_urls)]:
        run_handshake(address, secure_cluster.directory / f"secrets/node-{node.host}", ssl.TLSVersion.TLSv1_2)
        for certificate_directory in (None, foreign_secrets):
            for version in (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3):
                with pytest.raises((ssl.SSLError, ConnectionError)):
                    run_handshake(address, certificate_directory, version)


@pytest.mark.parametrize("port", [9042, 19042])
def test_cql_ports_require_tls(secure_cluster, port):
    host = secure_cluster.get_nodes()[0].host
    expected_header = bytes([0x84, 0, 0, 1, SUPPORTED])
    # The first connection is silent during the second one's handshake, and must not delay it.
    with (
        socket.create_connection((host, port), 60) as plaintext,
        create_tls_context(secure_cluster).wrap_socket(
            socket.create_connection((host, port), 60), server_hostname=host
        ) as encrypted,
    ):
        encrypted.sendall(encode_frame(OPTIONS))
        with encrypted.makefile("rb") as reader:
            assert reader.read(5) == expected_header
            assert b"SCYLLA_SHARD_AWARE_PORT_SSL" in reader.read(int.from_bytes(reader.read(4)))
        with contextlib.suppress(ConnectionError):
            plaintext.sendall(encode_frame(OPTIONS))
            assert plaintext.recv(5) != expected_header


def test_node_does_not_call_a_peer_with_a_certificate_for_another_host(start_cluster):
    cluster = start_cluster(node_count=2, shard_count=1, is_secure=True)
    caller, peer = cluster.get_nodes()
    cluster.kill_nodes(peer.name)
    for directory, alert in [
        (cluster.directory / f"secrets/node-{caller.host}", "ALERT_BAD_CERTIFICATE"),
        (generate_secrets(cluster.directory / "foreign", peer.host), "ALERT_UNKNOWN_CA"),
    ]:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
        with socket.create_server((peer.host, 7000)) as listener:
            listener.settimeout(1)

            def is_refused(context=context, alert=alert, listener=listener):
                status = threading.Thread(target=cluster.run, args=["status"])
                status.start()
                try:
                    context.wrap_socket(listener.accept()[0], server_side=True).close()
                except OSError as error:
                    return alert in str(error)
                finally:
                    status.join()
                pytest.fail("the node accepted the certificate")

            wait_until(is_refused, "the node refuses the certificate")


def test_secure_cluster_scales_out_with_large_values(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, etcd_member_count=3, is_secure=True)
    target = ("--hosts", cluster.get_nodes()[0].host, "--state", tmp_path / "state", "--timeout=60")
    assert "no node" in run_binary("bench", *target, "--requests=1").stderr.lower()
    target += ("--secrets", cluster.client_secrets, "--threads=1", "--concurrency=8", "--routing")
    replication = "--replication={'class': 'SimpleStrategy', 'replication_factor': 1}"
    tablets = "--payloads-options=tablets = {'initial_count': 8}"
    sizes = ("--requests=300", "--payload-fraction=0.5", "--payload-bytes=300000")
    load = run_binary("bench", *target, replication, tablets, *sizes)
    assert load.returncode == 0, load.stderr
    cluster.add_nodes(1)
    cluster.run("wait", "--timeout", 300)
    replicas = [
        tablet["replicas"][0] for tablet in cluster.run("tablet", "list", "fleet.sensor_payloads")["tablets"]
    ]
    assert {replica["node"] for replica in replicas} == {"node1", "node2"}
    verification = run_binary("bench", "verify", *target)
    assert verification.returncode == 0, verification.stderr


def test_secrets_stay_out_of_logs_arguments_and_reports(secure_cluster):
    texts = [json.dumps(secure_cluster.run(*command)) for command in (["status"], ["balancer", "resume"])]
    texts.append((secure_cluster.directory / "cluster.json").read_text())
    for node in secure_cluster.get_nodes():
        texts += [node.log_file.read_text(), Path(f"/proc/{node.pid}/cmdline").read_text()]
    password = secure_cluster.get_driver_options()["auth_provider"].password
    for secret in (read_token(secure_cluster), password, "scrypt", "PRIVATE KEY"):
        assert secret not in "".join(texts)


def test_s3_credentials_come_from_a_profile_and_are_renewed(start_cluster, tmp_path):
    (tmp_path / ".aws").mkdir()
    (tmp_path / ".aws/config").write_text("[profile backup.eu]\nregion = eu-north-1\n")
    (tmp_path / ".aws/credentials").write_text(
        "# Comment\n[default]\naws_access_key_id = OTHER\naws_secret_access_key = other\n[backup.eu]\n"
        "aws_access_key_id = PROFILEKEY\naws_secret_access_key = profile/secret\n"
        "aws_session_token = session==\n"
    )
    requests = []

    class RefusingHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            requests.append(self.headers)
            self.send_error(403)

    unset = ("ACCESS_KEY_ID", "REGION", "DEFAULT_REGION", "CONFIG_FILE", "SHARED_CREDENTIALS_FILE")
    environment = {f"AWS_{name}": "" for name in unset} | {"HOME": str(tmp_path), "AWS_PROFILE": "backup.eu"}
    cluster = start_cluster(node_count=1, environment=environment)
    with http.server.HTTPServer(("127.0.0.1", 0), RefusingHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        location = f"s3://bucket?endpoint=http://127.0.0.1:{server.server_port}"
        with pytest.raises(CommandError, match="403") as error:
            cluster.run("backup", "list", location)

        def is_renewed():
            with pytest.raises(CommandError, match="403"):
                cluster.run("backup", "list", f"{location}&region=eu-west-1")
            return "Credential=RENEWED/" in requests[-1]["Authorization"]

        (tmp_path / ".aws/credentials").write_text(
            "[backup.eu]\naws_access_key_id = RENEWED\naws_secret_access_key = s\naws_session_token = next\n"
        )
        wait_until(is_renewed, "the node signs with the renewed credentials")
        assert requests[-1]["x-amz-security-token"] == "next"
        assert "/eu-west-1/s3/" in requests[-1]["Authorization"]
        server.shutdown()
    assert requests[0]["x-amz-security-token"] == "session=="
    for signed_field in ("Credential=PROFILEKEY/", "/eu-north-1/s3/", "x-amz-security-token"):
        assert signed_field in requests[0]["Authorization"]
    for secret in ("profile/secret", "session=="):
        assert secret not in str(error.value) + cluster.get_nodes()[0].log_file.read_text()
