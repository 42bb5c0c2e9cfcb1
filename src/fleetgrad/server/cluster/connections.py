"""Mutual-TLS HTTP between the processes of a cluster."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterable
from typing import TypeVar

import aiohttp
import msgspec
from aiohttp import web

from fleetgrad.config.replica import AdministratorConfig, ReplicaAddress, ReplicaConfig
from fleetgrad.errors import FleetgradError
from fleetgrad.server.cluster.tls import create_client_context, create_internal_server_context
from fleetgrad.storage.commit_log import CommitLog
from fleetgrad.storage.etcd_client import EtcdClient
from fleetgrad.storage.etcd_gate import EtcdGate

Document = TypeVar("Document")


def create_session(config: ReplicaConfig | AdministratorConfig) -> aiohttp.ClientSession:
    """Return a session that presents the certificate of `config`. The caller closes it."""
    return aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=create_client_context(config), limit=0))


def create_local_etcd_client(config: ReplicaConfig, session: aiohttp.ClientSession) -> EtcdClient:
    """Return a client that answers only while the supervisor vouches for this replica's member."""
    url = config.format_local_url(config.address.etcd_client_port)
    return EtcdClient(session, url, EtcdGate(config.etcd_gate_path))


def create_etcd_client(replica: ReplicaAddress, session: aiohttp.ClientSession) -> EtcdClient:
    """Return a client for managing any member. Its answers are unverified."""
    return EtcdClient(session, replica.format_url(replica.etcd_client_port))


@contextlib.asynccontextmanager
async def open_commit_log(config: ReplicaConfig) -> AsyncIterator[CommitLog]:
    """Connect to the commit log through this replica's etcd member, which need not be running yet."""
    async with create_session(config) as session:
        yield CommitLog(create_local_etcd_client(config, session))


async def fetch_document(
    session: aiohttp.ClientSession, url: str, schema: type[Document], timeout_seconds: float
) -> Document | None:
    """Return the MessagePack document at `url`, or None if the process gives no valid answer in time."""
    try:
        # aiohttp's own timeout turns a simultaneous cancellation into a timeout, which callers retry.
        async with asyncio.timeout(timeout_seconds), session.get(url, raise_for_status=True) as response:
            return msgspec.msgpack.decode(await response.read(), type=schema)
    except (aiohttp.ClientError, OSError, msgspec.DecodeError):
        return None


def create_document_response(document: object) -> web.Response:
    return web.Response(body=msgspec.msgpack.encode(document), content_type="application/vnd.msgpack")


@contextlib.asynccontextmanager
async def serve_internal_routes(
    config: ReplicaConfig, port: int, routes: Iterable[web.RouteDef]
) -> AsyncIterator[None]:
    """Serve `routes` to replicas for the duration of the context."""
    application = web.Application()
    application.add_routes(routes)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        site = web.TCPSite(
            runner, config.listen_host, port, ssl_context=create_internal_server_context(config)
        )
        try:
            await site.start()
        except OSError as error:
            raise FleetgradError(f"cannot listen on {config.listen_host} port={port}: {error}") from error
        yield
    finally:
        await runner.cleanup()
