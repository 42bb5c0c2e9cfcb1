"""The S3 store against a mock on loopback that is slow, throttles or fails. All bug IDs are of 0.8.0."""

import socket
import struct
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from fleetgrad.repository import s3_store
from fleetgrad.repository.errors import UnreachableRepositoryError
from fleetgrad.repository.stores import open_store

SECRET = "secret-of-the-test"


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.serve_request(self)

    do_PUT = do_HEAD = do_GET  # noqa: N815

    def send_status(self, status, body=b"", length=None):
        self.send_response(status)
        self.send_header("Content-Length", str(length or len(body)))
        self.send_header("ETag", '"1"')
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def read_body(self):
        return self.rfile.read(int(self.headers.get("Content-Length", 0)))

    def log_message(self, *arguments):
        pass


@pytest.fixture
def server(monkeypatch):
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("AWS_REGION", "us-east-1")
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "test")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("is_checked", [True, False], ids=["named", "panic"])
@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("AWS_ACCESS_KEY_ID", "test\n"),
        ("AWS_ENDPOINT_URL", '"http://127.0.0.1:9"'),
        ("AWS_ENDPOINT_URL", "127.0.0.1:9"),
    ],
)
def test_malformed_variable_only_makes_the_store_unreachable(server, monkeypatch, name, value, is_checked):
    """outside-1."""
    monkeypatch.setenv(name, value)
    if not is_checked:
        monkeypatch.setattr(s3_store, "_VARIABLE_PATTERNS", {})
    store = open_store("s3://bucket/prefix")
    for method in (
        store.read_object,
        store.has_object,
        store.list_names,
        lambda k: store.create_object(k, b""),
    ):
        with pytest.raises(UnreachableRepositoryError, match=name if is_checked else "unreachable"):
            method("key")


def test_two_seconds_of_throttling_are_retried(server):
    """outside-3."""
    end_time = time.monotonic() + 2
    server.serve_request = lambda r: r.send_status(
        *((503,) if time.monotonic() < end_time else (200, b"data"))
    )
    assert open_store("s3://bucket").read_object("key") == b"data"


def test_download_has_a_timeout_only_without_progress(server, monkeypatch):
    """outside-4."""
    monkeypatch.setattr(s3_store, "_STALL_SECONDS", 2.0)
    monkeypatch.setattr(s3_store, "_RETRY_COUNT", 0)

    def serve_request(request):
        request.send_status(200, length=50)
        for _ in range(50):
            time.sleep(0.1 if request.path.endswith("slow") else 4)
            request.wfile.write(b"x")

    server.serve_request, store = serve_request, open_store("s3://bucket")
    assert store.read_object("slow") == b"x" * 50
    with pytest.raises(UnreachableRepositoryError, match="TimedOut"):
        store.read_object("stalled")


def test_slow_upload_finishes_while_the_store_answers(server, monkeypatch):
    """outside-5."""
    monkeypatch.setattr(s3_store, "_STALL_SECONDS", 2.0)
    bodies = []

    def serve_request(request):
        if request.command == "PUT":
            bodies.append(request.read_body())
            time.sleep(2.5)
        request.send_status(200 if request.command == "PUT" else 404)

    server.serve_request = serve_request
    assert open_store("s3://bucket").create_object("key", bytes(100_000))
    assert bodies[-1] == bytes(100_000)


def test_write_has_a_checksum_and_is_repeated_after_a_concurrent_one_fails(server):
    """outside-12 and outside-13."""
    statuses = [200, 409]

    def serve_request(request):
        request.read_body()
        has_checksum = "x-amz-checksum-sha256" in request.headers
        request.send_status(404 if request.command != "PUT" else statuses.pop() if has_checksum else 400)

    server.serve_request = serve_request
    assert open_store("s3://bucket").create_object("key", b"data")


@pytest.mark.parametrize("is_stored", [False, True])
def test_write_is_repeated_unless_it_preceded_the_loss_of_its_connection(server, is_stored):
    put_count = 0

    def serve_request(request):
        nonlocal put_count
        put_count += request.command == "PUT"
        request.read_body()
        if request.command == "PUT" and put_count == 1:
            request.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            request.rfile.close()
            request.connection.close()
        else:
            request.send_status(200 if request.command == "PUT" or is_stored else 404)

    server.serve_request = serve_request
    assert open_store("s3://bucket").create_object("key", b"data") != is_stored
    assert put_count == 2 - is_stored


def test_error_has_its_cause_and_no_secret(server, monkeypatch):
    """outside-11 and outside-13."""
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://user:password@127.0.0.1:{server.server_port}")
    monkeypatch.setattr(s3_store, "_RETRY_COUNT", 0)
    server.serve_request = lambda r: r.send_status(400, f"<Code>ExpiredToken</Code>{SECRET}".encode())
    with pytest.raises(UnreachableRepositoryError, match="ExpiredToken") as caught:
        open_store("s3://bucket").has_object("key")
    assert "password" not in str(caught.value) and SECRET not in str(caught.value)
    server.shutdown()
    server.server_close()
    with pytest.raises(UnreachableRepositoryError, match="Connection refused"):
        open_store("s3://bucket").has_object("key")
