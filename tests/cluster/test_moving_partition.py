"""A replica is connected as soon as its partition ends, so the quorum may depend on it at once."""

import asyncio
import subprocess

import aiohttp
import psutil
import pytest
from aiohttp import web

from fleetgrad.server.connections import serve_routes
from fleetgrad.server.supervisor.tcp_reset import create_expiring_socket
from tests.cluster.harness import StorageCluster, wait_until
from tests.cluster.private_network import run_in_private_network
from tests.server.harness import JOB, await_condition, find_free_port

pytestmark = [pytest.mark.cluster, pytest.mark.fault]


def change_rule(rule):
    subprocess.run(["ip", "rule", *rule.split()], check=True)


@run_in_private_network
def test_partition_leaves_no_peer_connection_that_waits_for_a_retransmission(tmp_path):
    change_rule("add priority 100 lookup local")
    change_rule("delete priority 0")
    with StorageCluster(tmp_path / "cluster", JOB) as cluster:
        port = cluster.configs["replica-0"].address.etcd_peer_port

        def count_connections():
            connections = [c for c in psutil.net_connections("tcp") if c.status == psutil.CONN_ESTABLISHED]
            return sum(port in (connection.laddr.port, connection.raddr.port) for connection in connections)

        assert count_connections() > 0
        rules = [f"priority 10 ipproto tcp {selector} {port} blackhole" for selector in ("sport", "dport")]
        for rule in rules:
            change_rule(f"add {rule}")
        wait_until(lambda: count_connections() == 0, 30)
        for rule in rules:
            change_rule(f"delete {rule}")
        cluster.kill_replicas("replica-1")
        cluster.assert_recovered()


@run_in_private_network
def test_partition_ends_the_idle_connection_of_a_supervisor(tmp_path):
    """A supervisor probes etcd's peer ports, and its pool would keep those connections for up to 30 s."""
    change_rule("add priority 100 lookup local")
    change_rule("delete priority 0")
    port = find_free_port()

    def has_connection():
        return any(c.raddr and c.raddr.port == port for c in psutil.Process().net_connections("tcp"))

    async def handle_request(_):
        return web.Response()

    async def run_test():
        connector = aiohttp.TCPConnector(socket_factory=create_expiring_socket, keepalive_timeout=3600)
        async with (
            serve_routes("127.0.0.1", port, [web.get("/", handle_request)], None),
            aiohttp.ClientSession(connector=connector) as session,
        ):
            async with session.get(f"http://127.0.0.1:{port}/") as response:
                await response.read()
            assert has_connection()
            change_rule(f"add priority 10 ipproto tcp dport {port} blackhole")
            await await_condition(lambda: not has_connection())

    asyncio.run(run_test())
