"""A request to a closed port is retried at another replica without waiting for its timeout."""

import asyncio
import random
import select
import socket
import threading
from dataclasses import replace

import pytest
import uvloop

from fleetgrad.agent.channel import Transmission
from fleetgrad.agent.controller import Agent
from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.agent.transports import HttpTransport, UdpTransport
from fleetgrad.agent.undelivered import Undelivered
from fleetgrad.simulation.sockets import open_shared_transport
from tests.agent.harness import HOUR, SMALL_SPEC, Controller, World
from tests.agent.test_callbacks import refuse_thread

REQUESTS = [bytes([index]) * 100 for index in range(3)]


@pytest.fixture
def closed_replica():
    """Both ports are bound but refuse: UDP is connected to itself, and TCP does not listen."""
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket, socket.socket() as tcp_socket:
        udp_socket.bind(("127.0.0.1", 0))
        udp_socket.connect(udp_socket.getsockname())
        tcp_socket.bind(("127.0.0.1", 0))
        yield ReplicaAddress("127.0.0.1", udp_socket.getsockname()[1], tcp_socket.getsockname()[1])


def report_closed_ports(world, controller, closed_indexes):
    """Return requests to `closed_indexes` to the controller, as ICMP does."""
    deliver_request = world.deliver_request

    def report_failure(datagram):
        controller._run_step(controller.agent.handle_undelivered, datagram[:520], controller.get_clock_time())

    def deliver_or_report(index, datagram, *arguments):
        if index in closed_indexes:
            world.schedule_event(world.now + controller.delay_seconds, report_failure, datagram)
        else:
            deliver_request(index, datagram, *arguments)

    world.deliver_request = deliver_or_report


@pytest.mark.parametrize("transport_type", [UdpTransport, HttpTransport])
def test_transport_reports_every_request_to_a_closed_port(closed_replica, transport_type):
    transport = transport_type([closed_replica])
    for request in REQUESTS:
        transport.send_request(Transmission(0, request))
    assert {transport.receive_reply(30) for _ in REQUESTS} == set(map(Undelivered, REQUESTS))
    assert transport.receive_reply(0) is None
    transport.close()


def test_http_request_is_sent_at_the_task_limit_while_another_replica_hangs(closed_replica, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as server:
        transport = HttpTransport(
            [replace(closed_replica, http_port=server.getsockname()[1]), closed_replica]
        )
        transport.start_threads()
        monkeypatch.setattr(threading.Thread, "start", refuse_thread)
        transport.send_request(Transmission(0, REQUESTS[0]))
        transport.send_request(Transmission(1, REQUESTS[1]))
        assert transport.receive_reply(30) == Undelivered(REQUESTS[1])
        transport.close()


def test_queued_error_does_not_fail_a_request_to_another_replica(closed_replica):
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 0))
        server.settimeout(30)
        transport = UdpTransport([closed_replica, replace(closed_replica, udp_port=server.getsockname()[1])])
        transport.send_request(Transmission(0, REQUESTS[0]))
        transport.send_request(Transmission(1, REQUESTS[1]))
        assert server.recv(1000) == REQUESTS[1]
        transport.close()


def test_queued_error_does_not_fail_a_request_to_the_restarted_replica():
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 0))
        server.settimeout(5)
        server.connect(server.getsockname())
        transport = UdpTransport([ReplicaAddress(*server.getsockname(), http_port=1)])
        transport.send_request(Transmission(0, REQUESTS[0]))
        (udp_socket,) = transport._sockets.values()
        assert select.select([udp_socket], [], [], 30)[0]
        server.connect(("127.0.0.1", udp_socket.getsockname()[1]))
        transport.send_request(Transmission(0, REQUESTS[1]))
        assert server.recv(1000) == REQUESTS[1]
        assert [transport.receive_reply(0) for _ in range(2)] == [Undelivered(REQUESTS[0]), None]
        transport.close()


@pytest.mark.parametrize("kind", ["udp", "http"])
def test_shared_transport_reports_every_request_to_a_closed_port(closed_replica, kind):
    async def collect_failures():
        failures = asyncio.Queue()
        async with open_shared_transport(kind, [closed_replica], 1) as transport, asyncio.timeout(30):
            for request in REQUESTS:
                transport.send("device", Transmission(0, request), failures.put_nowait)
            return {await failures.get() for _ in REQUESTS}

    assert uvloop.run(collect_failures()) == set(map(Undelivered, REQUESTS))


def test_shared_transport_keeps_reading_a_socket_after_its_icmp_errors(closed_replica):
    """An error that reached libuv's own socket handle crashed the process."""

    async def send_requests():
        failures = asyncio.Queue()
        async with open_shared_transport("udp", [closed_replica], 1) as shared, asyncio.timeout(30):
            shared.send("device", Transmission(0, REQUESTS[0]), failures.put_nowait)
            (udp_socket,) = (s for transport in shared._transports for s in transport._sockets.values())
            for _ in range(4):
                assert await failures.get() == Undelivered(REQUESTS[0])
                udp_socket.sendto(REQUESTS[0], (closed_replica.host, closed_replica.udp_port))

    uvloop.run(send_requests())


def test_retry_after_a_closed_port_takes_one_more_round_trip():
    world = World(SMALL_SPEC)
    controller = Controller(world, delay_seconds=0.01, jitter=0)
    world.run_for(HOUR)
    report_closed_ports(world, controller, {controller.agent._channel.link.replica_index})
    request_count, reply_count = len(controller.requests), len(controller.replies)
    world.run_until(lambda: len(controller.replies) > reply_count, HOUR)
    seconds = controller.replies[reply_count][0] - controller.requests[request_count][0]
    assert seconds == pytest.approx(0.04, abs=0.001)


def test_agent_backs_off_while_every_port_is_closed_and_then_recovers():
    world = World(SMALL_SPEC)
    controller = Controller(world, delay_seconds=0.01)
    world.run_for(HOUR)
    closed_indexes, request_count = {0, 1, 2}, len(controller.requests)
    report_closed_ports(world, controller, closed_indexes)
    world.run_for(HOUR)
    assert len(controller.requests) - request_count < 40
    closed_indexes.clear()
    applied_count = controller.count_applied()
    world.run_until(lambda: controller.count_applied() > applied_count, HOUR)


def test_forged_report_moves_the_agent_once_and_loses_no_reply():
    world = World(SMALL_SPEC)
    agent = Agent(Controller(world).identity, 0.0, rng=random.Random(0))
    link, start_time = agent._channel.link, max(agent.next_poll_time, 0.0)
    ((replica_index, request),) = agent.poll(start_time)
    metered_bytes, next_index = agent.get_metered_bytes(start_time), link.get_next_replica_index()
    for unrelated in (b"", request[:20], request[:9] + bytes(100)):
        agent.handle_undelivered(unrelated, start_time)
    assert (link.replica_index, agent.get_metered_bytes(start_time)) == (replica_index, metered_bytes)
    for _ in range(2):
        agent.handle_undelivered(request, start_time)
        assert link.replica_index == next_index
    assert agent.get_metered_bytes(start_time) > metered_bytes
    replies = []
    world.deliver_request(replica_index, request, "address", replies.extend)
    agent.receive(replies[0], start_time + 1)
    assert agent.policy.version == world.version


def test_undelivered_requests_do_not_lengthen_the_timeout_of_a_new_agent():
    agent, now = Controller(World(SMALL_SPEC)).agent, 1e7
    for failure_count in range(5):
        now = max(now, agent.next_poll_time)
        (transmission,) = agent.poll(now)
        if failure_count < 4:
            agent.handle_undelivered(transmission.datagram, now)
    assert agent.next_poll_time - now == pytest.approx(4)
