"""`HttpTransport` against a server that hangs, or frames its response as a proxy may."""

import contextlib
import http.client
import pickle
import socket
import subprocess
import sys
import threading
import time
from dataclasses import replace

import pytest

from fleetgrad.agent import http_client
from fleetgrad.agent.channel import Transmission
from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.agent.transports import HttpTransport
from fleetgrad.policy.basis import BlockBasis
from tests.agent.harness import SMALL_SPEC, World
from tests.agent.test_callbacks import limit_thread_starts, refuse_thread
from tests.c_client.harness import create_identity

REQUEST, REPLY = bytes(100), b"reply"
RESPONSES = {
    "length": b"HTTP/1.1 200 OK\r\nContent-Length: 7\r\n\r\n\5\0reply",
    "chunked": b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n3\r\n\5\0r\r\n4\r\neply\r\n0\r\n\r\n",
    "eof": b"HTTP/1.0 200 OK\r\n\r\n\5\0reply",
}
RESPONSES["interim"] = b"HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n" + RESPONSES["length"]
TIMEOUT_SECONDS = 30


@pytest.fixture
def server():
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(TIMEOUT_SECONDS)
        yield server


@pytest.fixture
def transport(server):
    host, port = server.getsockname()
    with contextlib.closing(HttpTransport([ReplicaAddress(host, port, port)])) as transport:
        transport.start_threads()
        yield transport


def start_exchange(transport, server):
    """Return the server's connection, after it has read the request."""
    transport.send_request(Transmission(0, REQUEST))
    connection = server.accept()[0]
    connection.settimeout(TIMEOUT_SECONDS)
    assert connection.recv(2000).endswith(REQUEST)
    return connection


def test_hung_connections_block_no_request_and_lose_no_late_reply_at_the_task_limit(
    transport, server, monkeypatch
):
    monkeypatch.setattr(threading.Thread, "start", refuse_thread)
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(start_exchange(transport, server)) for _ in range(20)]
        for connection in reversed(connections):
            connection.sendall(RESPONSES["length"])
            assert transport.receive_reply(TIMEOUT_SECONDS) == REPLY


@pytest.mark.parametrize("framing", RESPONSES)
def test_response_may_arrive_in_single_bytes(transport, server, framing):
    with start_exchange(transport, server) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for byte in RESPONSES[framing]:
            connection.sendall(bytes([byte]))
            time.sleep(0.001)
        if framing == "eof":
            connection.shutdown(socket.SHUT_WR)
        assert transport.receive_reply(TIMEOUT_SECONDS) == REPLY


def test_endless_response_closes_the_connection(transport, server):
    with start_exchange(transport, server) as connection, pytest.raises(ConnectionError):
        for _ in range(10_000):
            connection.sendall(b"HTTP/1.1 100 Continue\r\n\r\n" * 1000)


def test_timeout_closes_a_hung_connection(transport, server, monkeypatch):
    monkeypatch.setattr(http_client, "MAX_ROUND_TRIP_SECONDS", 0.05)
    transport.send_request(Transmission(0, REQUEST))
    with server.accept()[0] as connection:
        connection.settimeout(TIMEOUT_SECONDS)
        connection.recv(2000)  # the request, unless the timeout preceded it
        assert connection.recv(1) == b""


def test_close_cancels_a_hung_exchange(transport, server):
    with start_exchange(transport, server) as connection:
        transport.close()
        assert connection.recv(1) == b""


def test_runtime_that_is_entered_after_a_fork_sends_requests(server, tmp_path):
    program = """
import os, pickle, sys
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.policy.basis import BlockBasis
identity, state_directory = pickle.load(sys.stdin.buffer)
runtime = AgentRuntime(identity, state_directory, BlockBasis(identity.spec), transport="http")
if os.fork():
    os.wait()
else:
    with runtime:
        sys.stdin.buffer.read()
"""
    host, port = server.getsockname()
    identity = replace(create_identity(World(SMALL_SPEC)), replicas=(ReplicaAddress(host, port, port),))
    with subprocess.Popen([sys.executable, "-c", program], stdin=subprocess.PIPE, bufsize=0) as process:
        pickle.dump((identity, tmp_path), process.stdin)
        with server.accept()[0] as connection:
            connection.settimeout(TIMEOUT_SECONDS)
            assert connection.recv(2000).startswith(b"POST ")


def test_runtime_starts_the_http_thread_before_the_first_request(tmp_path, monkeypatch):
    monkeypatch.setattr(HttpTransport, "send_request", lambda *_: None)
    identity, threads = create_identity(World(SMALL_SPEC)), limit_thread_starts(monkeypatch, 2)
    with AgentRuntime(identity, tmp_path, BlockBasis(SMALL_SPEC), transport="http"):
        assert "agent HTTP" in [thread.name for thread in threads]


def test_body_shorter_than_its_content_length_is_an_error():
    with pytest.raises(http.client.IncompleteRead):
        http_client._ResponseBuffer(RESPONSES["length"][:-1], is_at_eof=True).parse_body()
