"""A simulated device's request goes to the address that the device chose."""

import asyncio
import socket
from unittest.mock import Mock

import pytest
import uvloop

from fleetgrad.agent.channel import Transmission
from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.simulation.live_worker import LiveWorker
from fleetgrad.simulation.sockets import open_shared_transport


@pytest.mark.parametrize("added_index", [0, 1])
def test_request_reaches_a_replica_that_was_not_provisioned(added_index):
    async def receive_request(provisioned, added, server):
        member = Mock()
        member.agent.identity.name, member.agent.replicas = "device", [provisioned]
        member.agent.replicas.insert(added_index, added)
        async with open_shared_transport("udp", [provisioned], 1) as transport, asyncio.timeout(30):
            LiveWorker._transmit(Mock(_transport=transport), member, Transmission(added_index, bytes(80)), 0)
            return await asyncio.get_running_loop().sock_recv(server, 100)

    with socket.socket(type=socket.SOCK_DGRAM) as old_server, socket.socket(type=socket.SOCK_DGRAM) as server:
        for udp_socket in (old_server, server):
            udp_socket.bind(("127.0.0.1", 0))
            udp_socket.setblocking(False)
        addresses = [ReplicaAddress(*s.getsockname(), 1) for s in (old_server, server)]
        assert uvloop.run(receive_request(*addresses, server)) == bytes(80)
