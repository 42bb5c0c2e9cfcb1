import asyncio
import contextlib
import socket
from pathlib import Path

import pytest

from fleetgrad.native.datagrams import pack_replies
from fleetgrad.protocol.messages import MAX_DATAGRAM_SIZE
from fleetgrad.server.gateway import http
from fleetgrad.server.gateway.http import HttpListener
from fleetgrad.server.gateway.udp import UdpListener
from tests.server.harness import await_condition, find_free_port, run_in_background

HOST = "127.0.0.1"


def format_request(body, extra_header=b""):
    return b"POST /v1/exchange HTTP/1.1\r\nHost: a\r\n%sContent-Length: %d\r\n\r\n%s" % (
        extra_header,
        len(body),
        body,
    )


class HttpServer:
    """Echoes a datagram twice, drops `drop`, and holds `hold`."""

    def __init__(self):
        self.port = find_free_port()
        self.held_senders = []
        self._writers = []

    def _receive(self, datagram, host, send, has_connection):
        assert (host, has_connection) == (HOST, True)
        if datagram == b"hold":
            self.held_senders.append(send)
        else:
            send([] if datagram == b"drop" else [datagram] * 2)

    @contextlib.asynccontextmanager
    async def run_transport(self, max_connection_count=10, idle_timeout_seconds=600):
        transport = HttpListener(self._receive, max_connection_count, idle_timeout_seconds)
        async with run_in_background(transport.serve_connections(HOST, self.port)):
            yield
            for writer in self._writers:
                writer.close()

    async def send_bytes(self, data):
        while True:
            with contextlib.suppress(ConnectionRefusedError):
                reader, writer = await asyncio.open_connection(HOST, self.port)
                self._writers.append(writer)
                writer.write(data)
                return reader


async def read_until_closed(reader):
    with contextlib.suppress(ConnectionResetError):
        return await asyncio.wait_for(reader.read(), 60)
    return b""


def test_http_response_has_only_the_required_header():
    async def run_test():
        server = HttpServer()
        async with server.run_transport():
            reader = await server.send_bytes(format_request(b"abc"))
            assert await reader.readuntil(b"\r\n\r\n") == b"HTTP/1.1 200 OK\r\nContent-Length: 10\r\n\r\n"
            assert await reader.readexactly(10) == b"\x03\x00abc" * 2

    asyncio.run(run_test())


@pytest.mark.parametrize(
    ("request_bytes", "expected_status"),
    [
        (format_request(b"drop"), 403),
        (format_request(bytes(MAX_DATAGRAM_SIZE)), 200),
        (format_request(bytes(MAX_DATAGRAM_SIZE + 2)), 413),
        (format_request(b"abc", b"X: " + b"x" * 2000 + b"\r\n"), 400),
        (format_request(b"abc", b"X: x\r\n" * 50), 400),
        (b"GET /v1/exchange HTTP/1.1\r\nHost: a\r\n\r\n", 405),
        (b"\x00\x01 not HTTP\r\n\r\n", 400),
    ],
    ids=["dropped", "full", "oversized", "long_header", "many_headers", "method", "not_http"],
)
def test_http_status(request_bytes, expected_status):
    async def run_test():
        server = HttpServer()
        async with server.run_transport():
            assert (
                int((await (await server.send_bytes(request_bytes)).readline()).split()[1]) == expected_status
            )

    asyncio.run(run_test())


def test_incomplete_requests_time_out_but_a_waiting_exchange_does_not():
    async def run_test():
        server = HttpServer()
        async with server.run_transport(idle_timeout_seconds=0.5):
            waiting_reader = await server.send_bytes(format_request(b"hold"))
            await await_condition(lambda: server.held_senders)
            readers = [await server.send_bytes(format_request(b"abc")[:size]) for size in (0, 10, -1)]
            assert [await read_until_closed(reader) for reader in readers] == [b""] * 3
            server.held_senders[0]([b"x"])
            assert await waiting_reader.readline() == b"HTTP/1.1 200 OK\r\n"

    asyncio.run(run_test())


def test_connection_limit_evicts_idle_connections_and_then_refuses():
    async def run_test():
        server = HttpServer()
        async with server.run_transport(max_connection_count=2):
            idle_reader = await server.send_bytes(b"POST")
            for held_count in (1, 2):
                await server.send_bytes(format_request(b"hold"))
                await await_condition(lambda count=held_count: len(server.held_senders) == count)
            assert await read_until_closed(idle_reader) == b""
            assert (await read_until_closed(await server.send_bytes(b""))).startswith(b"HTTP/1.1 503")

    asyncio.run(run_test())


def test_connection_limit_evicts_the_exchange_that_has_waited_longest(monkeypatch):
    """waiting-1 (0.8.0): requests that wait for their outcomes kept every stop from HTTP devices."""
    monkeypatch.setattr(http, "MIN_EVICTED_EXCHANGE_SECONDS", 0)

    async def run_test():
        server, held_readers = HttpServer(), []
        async with server.run_transport(max_connection_count=3):
            for held_count in (1, 2, 3):
                held_readers.append(await server.send_bytes(format_request(b"hold")))
                await await_condition(lambda count=held_count: len(server.held_senders) == count)
            slow_reader = await server.send_bytes(b"")
            assert await read_until_closed(held_readers[0]) == b""
            reader = await server.send_bytes(format_request(b"poll"))
            assert await reader.readline() == b"HTTP/1.1 200 OK\r\n"
            assert await read_until_closed(held_readers[1]) == b""
            assert not slow_reader.at_eof()
            for send_replies in server.held_senders:
                send_replies([b"x"])
            assert await held_readers[2].readline() == b"HTTP/1.1 200 OK\r\n"

    asyncio.run(run_test())


async def serve_udp(host, port, create_replies):
    async def receive(datagrams, routes, hosts):
        listener.transmit_replies(pack_replies(list(map(create_replies, datagrams, hosts.tolist()))), routes)

    with contextlib.closing(UdpListener(host, port)) as listener:
        await listener.serve_datagrams(receive)


def test_udp_replies_to_the_sender_and_keeps_an_oversized_datagram_oversized():
    def receive(datagram, host):
        return [b"%r %s" % (len(datagram) > MAX_DATAGRAM_SIZE, host)]

    async def run_test():
        port, loop = find_free_port(socket.SOCK_DGRAM), asyncio.get_running_loop()
        async with run_in_background(serve_udp(HOST, port, receive)):
            await asyncio.sleep(0)  # the server binds in its first step
            with socket.socket(type=socket.SOCK_DGRAM) as client:
                client.setblocking(False)
                for size, expected_reply in ((MAX_DATAGRAM_SIZE, b"False"), (9000, b"True")):
                    client.sendto(bytes(size), (HOST, port))
                    assert await loop.sock_recv(client, 100) == expected_reply + b" 127.0.0.1"

    asyncio.run(run_test())


def test_other_tasks_run_between_full_batches(monkeypatch):
    monkeypatch.setattr("fleetgrad.server.gateway.udp.MAX_BATCH_SIZE", 1)
    events = []

    def receive(datagram, host):
        events.append("datagram")
        asyncio.get_running_loop().call_soon(events.append, "other task")
        return []

    async def run_test():
        port = find_free_port(socket.SOCK_DGRAM)
        async with run_in_background(serve_udp(HOST, port, receive)):
            await asyncio.sleep(0)  # the server binds in its first step
            with socket.socket(type=socket.SOCK_DGRAM) as client:
                for _ in range(5):
                    client.sendto(b"request", (HOST, port))
            await await_condition(lambda: len(events) == 10)
        assert events == ["datagram", "other task"] * 5

    asyncio.run(run_test())


@pytest.mark.parametrize("listen_host", ["0.0.0.0", "::"])
def test_udp_reply_leaves_from_the_address_that_the_request_reached(listen_host):
    async def run_test():
        port, loop = find_free_port(socket.SOCK_DGRAM), asyncio.get_running_loop()
        async with run_in_background(serve_udp(listen_host, port, lambda data, _: [data])):
            await asyncio.sleep(0)  # the server binds in its first step
            with socket.socket(type=socket.SOCK_DGRAM) as client:
                client.bind((HOST, 0))
                client.setblocking(False)
                for host in ("127.0.0.2", HOST, "127.0.0.3"):
                    client.sendto(b"request", (host, port))
                    reply = await asyncio.wait_for(loop.sock_recvfrom(client, 100), 60)
                    assert reply == (b"request", (host, port))

    asyncio.run(run_test())


@pytest.mark.skipif(
    not Path("/proc/net/if_inet6").exists() or not Path("/proc/net/if_inet6").read_text(),
    reason="no IPv6 address",
)
@pytest.mark.parametrize("listen_host", ["0.0.0.0", "::"])
def test_wildcard_host_serves_both_families_and_reports_unmapped_addresses(listen_host):
    def send_client_host(datagram, host):
        return [host]

    async def run_test():
        port, loop = find_free_port(socket.SOCK_DGRAM), asyncio.get_running_loop()
        async with run_in_background(serve_udp(listen_host, port, send_client_host)):
            await asyncio.sleep(0)
            for family, host in ((socket.AF_INET, HOST), (socket.AF_INET6, "::1")):
                with socket.socket(family, socket.SOCK_DGRAM) as client:
                    client.setblocking(False)
                    client.sendto(b"request", (host, port))
                    assert await asyncio.wait_for(loop.sock_recv(client, 100), 60) == host.encode()

    asyncio.run(run_test())


@pytest.mark.parametrize(("datagram_count", "is_left"), [(1, True), (100, False)])
def test_udp_listener_leaves_only_a_few_datagrams_for_a_scheduled_read(datagram_count, is_left):
    received, checks = [], []

    async def receive(datagrams, routes, hosts):
        received.extend(datagrams)

    def is_read_scheduled():
        checks.append(True)
        return True

    async def run_test():
        port = find_free_port(socket.SOCK_DGRAM)
        with (
            contextlib.closing(UdpListener(HOST, port)) as listener,
            socket.socket(type=socket.SOCK_DGRAM) as client,
        ):
            for _ in range(datagram_count):
                client.sendto(bytes(1200), (HOST, port))
            async with run_in_background(listener.serve_datagrams(receive, is_read_scheduled)):
                await await_condition(lambda: received or len(checks) >= 3)
            left_count = len(listener.read_datagrams()[0])
        assert (len(received), left_count) == ((0, datagram_count) if is_left else (datagram_count, 0))

    asyncio.run(run_test())
