"""A replica's name may have IPv4 and IPv6 addresses, of which only some work."""

import contextlib
import errno
import os
import socket
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fleetgrad.agent import route
from fleetgrad.agent.channel import Transmission
from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.agent.transports import HttpTransport, UdpTransport
from fleetgrad.protocol.envelope import SessionKeys, derive_public_key, read_own_nonce

IPV4, IPV6 = "127.0.0.1", "::1"
KEYS = SessionKeys.derive_for_agent(bytes(range(32)), derive_public_key(bytes(range(1, 33))))


def get_family(host):
    return socket.AF_INET6 if ":" in host else socket.AF_INET


@pytest.fixture
def dns_records(monkeypatch):
    hosts = []

    def resolve_name(name, port, type):
        if not hosts:
            raise socket.gaierror("temporary failure")
        return [(get_family(host), type, 0, "", (host, port)) for host in hosts]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    return hosts


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(route, "time", clock)
    return clock


def create_reply(request):
    return KEYS.seal_reply(read_own_nonce(request), bytes(12), b"reply")


def serve_request(server):
    if server.type == socket.SOCK_DGRAM:
        request, address = server.recvfrom(2000)
        server.sendto(create_reply(request), address)
        return
    with server.accept()[0] as connection:
        reply = create_reply(connection.recv(2000).partition(b"\r\n\r\n")[2])
        body = len(reply).to_bytes(2, "little") + reply
        connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))


@pytest.mark.parametrize("is_first_address_silent", [False, True])
@pytest.mark.parametrize("hosts", [(IPV6, IPV4), (IPV4, IPV6)])
@pytest.mark.parametrize("transport_type", [UdpTransport, HttpTransport])
def test_first_request_finds_the_working_address_and_later_ones_use_only_that(
    dns_records, transport_type, hosts, is_first_address_silent
):
    dns_records += hosts
    kind = socket.SOCK_DGRAM if transport_type is UdpTransport else socket.SOCK_STREAM
    with contextlib.ExitStack() as stack:
        broken, server = (stack.enter_context(socket.socket(get_family(host), kind)) for host in hosts)
        server.bind((hosts[1], 0))
        server.settimeout(30)
        port = server.getsockname()[1]
        if is_first_address_silent:
            broken.bind((hosts[0], port))
        if kind == socket.SOCK_STREAM:
            for listener in (server, broken)[: 1 + is_first_address_silent]:
                listener.listen()
        transport = transport_type([ReplicaAddress("replica.test", port, port)])
        stack.callback(transport.close)
        duplicate_sizes = []
        for _ in range(2):
            request = KEYS.seal_request(1, os.urandom(12), b"request")
            transport.send_request(Transmission(0, request))
            serve_request(server)
            assert transport.receive_reply(30) == create_reply(request)
            duplicate_sizes.append(transport.take_retransmitted_bytes())
        assert duplicate_sizes[0] > len(request)
        assert duplicate_sizes[1] == 0


def choose_hosts(replica_route, nonce):
    return [endpoint.address[0] for endpoint in replica_route.choose_endpoints(nonce)]


def test_silence_tries_each_other_address_but_a_slow_link_does_not(dns_records, clock):
    dns_records += [IPV6, "::2", IPV4]
    replica_route = route.Route("replica.test", 1)
    assert choose_hosts(replica_route, b"first") == [IPV6, IPV4]
    clock.now += 100
    assert replica_route.record_reply(b"first", (IPV4, 1))
    assert replica_route.record_reply(b"first", (IPV6, 1))
    assert not replica_route.record_reply(b"first", ("::3", 1))
    for _ in range(3):
        assert choose_hosts(replica_route, b"unanswered") == [IPV4]
        clock.now += 100
    assert [choose_hosts(replica_route, b"probe") for _ in range(2)] == [[IPV4, IPV6], [IPV4, "::2"]]


def test_request_is_undelivered_only_if_both_copies_are(dns_records):
    dns_records += [IPV6, IPV4]
    replica_route = route.Route("replica.test", 1)
    replica_route.choose_endpoints(b"nonce")
    assert [replica_route.record_undelivered(b"nonce") for _ in range(2)] == [False, True]


def test_addresses_survive_a_dns_outage_and_follow_a_moved_replica(dns_records, clock):
    replica_route = route.Route("replica.test", 1)
    for hosts, expected_hosts in (([IPV4], [IPV4]), ([], [IPV4]), ([IPV6], [IPV6])):
        dns_records[:] = hosts
        assert choose_hosts(replica_route, b"nonce") == expected_hosts
        clock.now += 300


def test_replica_is_unroutable_only_while_the_kernel_has_no_route(dns_records, monkeypatch):
    dns_records.append(IPV4)
    replica_route = route.Route("replica", 7400)
    replica_route.choose_endpoints(b"nonce")
    with monkeypatch.context() as patch:
        patch.setattr(socket.socket, "connect", Mock(side_effect=OSError(errno.ENETUNREACH, "unreachable")))
        assert not replica_route.is_routable()
    assert replica_route.is_routable()


def test_name_is_unroutable_from_a_failed_lookup_until_it_resolves(dns_records, clock):
    replica_route = route.Route("replica", 7400)
    with pytest.raises(socket.gaierror):
        replica_route.choose_endpoints(b"nonce")
    assert not replica_route.is_routable()
    dns_records.append(IPV4)
    assert replica_route.is_routable()


def test_lookup_that_fails_after_a_round_trip_is_rarely_repeated(clock, monkeypatch):
    def fail_lookup(*arguments, **options):
        clock.now += 0.5
        raise socket.gaierror("unknown name")

    monkeypatch.setattr(socket, "getaddrinfo", lookup := Mock(side_effect=fail_lookup))
    replica_route = route.Route("replica", 7400)
    with pytest.raises(socket.gaierror):
        replica_route.choose_endpoints(b"nonce")
    while clock.now < 3600:
        clock.now += 0.5
        assert not replica_route.is_routable()
    assert lookup.call_count == 12
