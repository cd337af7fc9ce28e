"""Temporary S3 credentials, from mocks of the instance metadata service and of STS on loopback addresses."""

import contextlib
import datetime
import http.server
import json
import os
import ssl
import threading
from urllib.parse import parse_qs

import pytest

from tests.integration.test_security import generate_secrets
from tools.support.cassandra_server import generate_loopback_address
from tools.support.local_cluster import CommandError, wait_until


class AwsHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def send_body(self, body, status=200):
        self.server.paths.append(self.path)
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body.encode())

    def issue_credentials(self):
        """The first credentials expire so soon that they must be renewed."""
        self.server.issued_count += 1
        lifetime = datetime.timedelta(seconds=12 if self.server.issued_count == 1 else 3600)
        return {
            "AccessKeyId": f"KEY{self.server.issued_count}",
            "SecretAccessKey": "secret",
            "Expiration": f"{datetime.datetime.now(datetime.UTC) + lifetime:%Y-%m-%dT%H:%M:%SZ}",
        }

    def do_PUT(self):
        self.send_body("metadata-token")

    def do_GET(self):
        if self.path.startswith("/bucket"):
            self.server.signed_headers.append(self.headers)
            self.send_body("", 403)
        elif self.headers["x-aws-ec2-metadata-token"] != "metadata-token":
            self.send_body("", 401)
        elif self.path.endswith("/backup-role"):
            self.send_body(json.dumps(self.issue_credentials() | {"Code": "Success", "Token": "session"}))
        else:
            self.send_body("backup-role")

    def do_POST(self):
        form = parse_qs(self.rfile.read(int(self.headers["Content-Length"])).decode())
        assert (form["WebIdentityToken"], form["RoleArn"]) == (["identity-token"], ["backup-role"])
        fields = self.issue_credentials() | {"SessionToken": "session"}
        body = "".join(f"<{name}>{value}</{name}>" for name, value in fields.items())
        for name in ("Credentials", "AssumeRoleWithWebIdentityResult", "AssumeRoleWithWebIdentityResponse"):
            body = f"<{name}>{body}</{name}>"
        self.send_body(body)


@contextlib.contextmanager
def run_mock(address, secrets=None):
    with http.server.ThreadingHTTPServer(address, AwsHandler) as server:
        server.paths, server.signed_headers, server.issued_count = [], [], 0
        if secrets:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(secrets / "tls.crt", secrets / "tls.key")
            server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def mock(monkeypatch, tmp_path):
    for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("HOME", str(tmp_path))
    with run_mock(("127.0.0.1", 0)) as server:
        yield server


def assert_lazy_fetch_and_renewal(cluster, store, issuer):
    def get_signature():
        with pytest.raises(CommandError, match="403"):
            cluster.run("backup", "list", f"s3://bucket?endpoint=http://127.0.0.1:{store.server_port}")
        return store.signed_headers[-1]["Authorization"]

    cluster.run("wait")
    assert issuer.paths == []
    assert "Credential=KEY1/" in get_signature()
    wait_until(lambda: "Credential=KEY2/" in get_signature(), "the credentials are renewed")
    assert {headers["x-amz-security-token"] for headers in store.signed_headers} == {"session"}
    assert issuer.issued_count == 2


def test_instance_role(start_cluster, mock):
    environment = {
        "AWS_EC2_METADATA_SERVICE_ENDPOINT": f"http://127.0.0.1:{mock.server_port}",
        "AWS_EC2_METADATA_DISABLED": "false",
    }
    assert_lazy_fetch_and_renewal(start_cluster(node_count=1, environment=environment), mock, mock)


@pytest.mark.skipif(os.geteuid() != 0, reason="the library calls STS only on port 443")
def test_web_identity(start_cluster, mock, tmp_path):
    host = generate_loopback_address()
    secrets = generate_secrets(tmp_path / "secrets", host)
    (tmp_path / "token").write_text("identity-token")
    environment = {
        "AWS_ENDPOINT_URL_STS": host,
        "AWS_CA_BUNDLE": str(secrets / "ca.crt"),
        "AWS_REGION": "eu-north-1",
        "AWS_ROLE_ARN": "backup-role",
        "AWS_WEB_IDENTITY_TOKEN_FILE": str(tmp_path / "token"),
    }
    with run_mock((host, 443), secrets) as issuer:
        assert_lazy_fetch_and_renewal(start_cluster(node_count=1, environment=environment), mock, issuer)
