"""t-core-2: the mirrors can still copy a stopping gateway's submissions."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

from fleetgrad.config.replica import ClusterLayout, load_replica_config
from fleetgrad.protocol.messages import Submission
from fleetgrad.server.gateway import __main__ as gateway
from fleetgrad.server.gateway import service
from tests.server.operator_harness import ArchiveCluster


def test_gateway_serves_its_peers_after_it_has_closed_the_devices_port(tmp_path, monkeypatch):
    cluster, events = ArchiveCluster(tmp_path, monkeypatch), []
    config = load_replica_config(ClusterLayout(cluster.directory).get_replica_config_path("replica-0"))
    config.archive_path.parent.mkdir(parents=True, exist_ok=True)
    config.archive_path.symlink_to(cluster.archive.path)

    async def run_test():
        is_serving, is_port_closed = asyncio.Event(), asyncio.Event()

        @contextlib.asynccontextmanager
        async def serve_routes(*arguments):
            try:
                yield
            finally:
                events.append("routes_closed")

        async def hold_submission(self):
            self._gateway.pending.add(1, Submission(1, 0, {0: b"a"}), b"digest", b"key", False)
            is_serving.set()
            await asyncio.Event().wait()

        listener = Mock(close=is_port_closed.set, serve_datagrams=AsyncMock(), serve_connections=AsyncMock())
        monkeypatch.setattr(gateway, "UdpListener", lambda *arguments: listener)
        monkeypatch.setattr(gateway, "HttpListener", lambda *arguments: listener)
        monkeypatch.setattr(gateway, "serve_internal_routes", serve_routes)
        monkeypatch.setattr(gateway, "send_heartbeats", AsyncMock())
        monkeypatch.setattr(service.GatewayService, "serve_batches", hold_submission)
        task = asyncio.create_task(gateway.serve_gateway(config, 0))
        await is_serving.wait()
        task.cancel()
        await is_port_closed.wait()
        task.cancel()  # a second SIGTERM
        await asyncio.sleep(0)
        events.append("poll")
        await asyncio.wait([task])
        assert task.cancelled()

    asyncio.run(run_test())
    assert events == ["poll", "routes_closed"]
