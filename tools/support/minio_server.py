"""A private MinIO server, by default on loopback, for the demo and the tests."""

import os
import secrets
import socket
import subprocess
import time
import weakref
from http.client import HTTPConnection, HTTPException
from pathlib import Path

from tools.support.server_process import ServerProcess

HOST = "127.0.0.1"
BUCKET = "backups"
START_TIMEOUT_SECONDS = 60


def list_bucket_objects(bucket_directory: Path) -> dict[str, float]:
    """Maps the key of each complete object to the Unix time at which its upload ended.

    MinIO stores an object as a directory, into which it moves xl.meta as the last step of an upload.
    """
    return {
        str(path.parent.relative_to(bucket_directory)): path.stat().st_mtime
        for path in bucket_directory.rglob("xl.meta")
    }


class MinioServer(ServerProcess):
    """Serves one empty bucket with random credentials while it is entered as a context manager.

    Data and minio.log are kept below `directory`. A restart keeps the data and the port.
    """

    def __init__(self, directory: Path, host: str = HOST) -> None:
        self.directory = directory
        self.host = host
        self.bucket_directory = directory / "data" / BUCKET
        self.log_path = directory / "minio.log"
        self.access_key_id = secrets.token_hex(10)
        self.secret_access_key = secrets.token_hex(20)
        # The kernel assigns the port to no other socket while this one is open, but MinIO can listen on it.
        port_reservation = socket.socket()
        weakref.finalize(self, port_reservation.close)
        port_reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        port_reservation.bind((host, 0))
        self.port: int = port_reservation.getsockname()[1]
        self._process: subprocess.Popen[bytes] | None = None

    def get_client_environment(self) -> dict[str, str]:
        """Returns the variables from which a node takes its S3 credentials."""
        return {"AWS_ACCESS_KEY_ID": self.access_key_id, "AWS_SECRET_ACCESS_KEY": self.secret_access_key}

    def get_location(self, prefix: str) -> str:
        """Returns the backup location of `prefix` in the bucket."""
        return f"s3://{BUCKET}/{prefix}?endpoint=http://{self.host}:{self.port}&region=us-east-1"

    def list_objects(self) -> dict[str, float]:
        return list_bucket_objects(self.bucket_directory)

    def get_pid(self) -> int:
        """Requires that the server is running."""
        assert self._process is not None
        return self._process.pid

    def start(self) -> None:
        # On a single drive, MinIO serves each top-level directory as a bucket.
        self.bucket_directory.mkdir(parents=True, exist_ok=True)
        environment = {
            "PATH": os.environ["PATH"],
            "HOME": str(self.directory),
            "MINIO_ROOT_USER": self.access_key_id,
            "MINIO_ROOT_PASSWORD": self.secret_access_key,
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
        }
        with self.log_path.open("ab") as log:
            self._process = subprocess.Popen(
                ["minio", "server", "--address", f"{self.host}:{self.port}", self.bucket_directory.parent],
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not self._is_ready():
            if self._process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"MinIO did not start on port {self.port}:\n{self.log_path.read_text()}")
            time.sleep(0.05)

    def stop(self) -> None:
        if self._process is not None:
            self._process.kill()
            self._process.wait()
            self._process = None

    def _is_ready(self) -> bool:
        connection = HTTPConnection(self.host, self.port, timeout=5)
        try:
            connection.request("GET", "/minio/health/cluster")
            return connection.getresponse().status == 200
        except (OSError, HTTPException):
            return False
        finally:
            connection.close()
