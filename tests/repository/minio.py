"""A real MinIO on loopback. `python -m tests.repository.minio` installs it, for tests without a network."""

import asyncio
import contextlib
import os
import signal
import socket
import subprocess
import time

from obstore.exceptions import BaseError
from obstore.store import S3Store

from fleetgrad.parent_death import create_parent_death_hook
from fleetgrad.storage.etcd_binary import get_default_etcd_prefix, install_conda_package

BUCKET, REGION, ACCESS_KEY, SECRET_KEY = "fleetgrad", "us-east-1", "test-access-key", "test-secret-key"
START_TIMEOUT_SECONDS = 60


def install_minio():
    prefix = get_default_etcd_prefix().with_name("minio")
    asyncio.run(install_conda_package("minio-server >=2025", prefix))
    return prefix / "bin" / "minio"


class MinioServer:
    """Runs for the duration of a `with` block. `url` is an empty prefix, and clients need `environment`."""

    def __init__(self, directory):
        self.url = f"s3://{BUCKET}/repository"
        self._directory = directory
        (directory / "data" / BUCKET).mkdir(parents=True, exist_ok=True)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self._address = f"127.0.0.1:{listener.getsockname()[1]}"
        self.environment = {
            "AWS_ENDPOINT_URL": f"http://{self._address}",
            "AWS_REGION": REGION,
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
        }
        self.bucket = S3Store(
            BUCKET,
            endpoint=f"http://{self._address}",
            region=REGION,
            access_key_id=ACCESS_KEY,
            secret_access_key=SECRET_KEY,
            client_options={"allow_http": True},
            retry_config={"max_retries": 0},
        )

    def __enter__(self):
        self.start_process()
        return self

    def __exit__(self, *exception):
        self.kill_process()

    def start_process(self):
        environment = {
            "HOME": str(self._directory),
            "MINIO_ROOT_USER": ACCESS_KEY,
            "MINIO_ROOT_PASSWORD": SECRET_KEY,
            "MINIO_SITE_REGION": REGION,
            "MINIO_UPDATE": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "MINIO_BROWSER": "off",
        }
        command = [install_minio(), "server", "--quiet", "--address", self._address, self._directory / "data"]
        log_path = self._directory / "minio.log"
        with log_path.open("ab") as log:
            self._process = subprocess.Popen(
                command, env=environment, stdout=log, stderr=log, preexec_fn=create_parent_death_hook()
            )
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while time.monotonic() < deadline and self._process.poll() is None:
            with contextlib.suppress(BaseError, OSError):
                self.bucket.list_with_delimiter()
                return
            time.sleep(0.05)
        self.kill_process()
        raise RuntimeError(f"MinIO did not start: {log_path.read_text()}")

    def kill_process(self):
        self._process.kill()
        self._process.wait()

    @contextlib.contextmanager
    def suspend_process(self):
        """The kernel still accepts connections, so requests hang."""
        self._process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self._process.send_signal(signal.SIGCONT)


if __name__ == "__main__":
    install_minio()
    os._exit(0)  # a thread of py-rattler can abort a Python that exits just after an installation
