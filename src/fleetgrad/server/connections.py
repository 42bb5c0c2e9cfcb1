"""Mutual-TLS HTTP between the processes of a cluster."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import AsyncIterator, Iterable
from typing import Any, NoReturn, TypeVar

import aiohttp
import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from fleetgrad.config.replica import AdministratorConfig, ReplicaConfig, ReplicaEndpoints
from fleetgrad.server.listener import accept_connections
from fleetgrad.server.sockets import bind_socket
from fleetgrad.server.tls import create_client_context, create_internal_server_context
from fleetgrad.storage.commit_log import CommitLog
from fleetgrad.storage.etcd_client import EtcdClient
from fleetgrad.storage.etcd_gate import EtcdGate
from fleetgrad.storage.late_responses import wait_for_response

Document = TypeVar("Document")

BUSY_PROCESS_TIMEOUT_SECONDS = 1.5
"""For a probe whose failure an operator would see. It covers a TLS handshake on a loaded machine."""
_MAX_REQUEST_BYTES = 1 << 20


def create_session(
    config: ReplicaConfig | AdministratorConfig, socket_factory: aiohttp.SocketFactoryType | None = None
) -> aiohttp.ClientSession:
    """Return a session that presents the certificate of `config`. The caller closes it."""
    ssl_context = create_client_context(config)
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=ssl_context, limit=0, socket_factory=socket_factory)
    )


def create_local_etcd_client(config: ReplicaConfig, session: aiohttp.ClientSession) -> EtcdClient:
    """Return a client that answers only while the supervisor has verified this replica's member."""
    url = config.format_local_url(config.address.etcd_client_port)
    return EtcdClient(session, url, EtcdGate(config.etcd_gate_path))


def create_etcd_client(replica: ReplicaEndpoints, session: aiohttp.ClientSession) -> EtcdClient:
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

    async def read_body() -> bytes:
        async with session.get(url, raise_for_status=True) as response:
            return await response.read()

    try:
        return msgspec.msgpack.decode(await wait_for_response(read_body, timeout_seconds), type=schema)
    except (aiohttp.ClientError, OSError, msgspec.DecodeError):
        return None


def create_document_response(document: object) -> web.Response:
    return web.Response(body=msgspec.msgpack.encode(document), content_type="application/vnd.msgpack")


@contextlib.asynccontextmanager
async def serve_routes(
    host: str,
    port: int,
    routes: Iterable[web.RouteDef],
    ssl_context: ssl.SSLContext | None,
    max_request_bytes: int = _MAX_REQUEST_BYTES,
) -> AsyncIterator[None]:
    """Serve `routes` for the duration of the context. No handler outlives it.

    If the port can no longer accept connections, the context's body ends with that error.

    aiohttp's cleanup does not cancel a handler whose client has disconnected. That handler would go on to use
    what the caller closes next, such as its client session.
    """
    handler_tasks: set[asyncio.Task[Any] | None] = set()

    @web.middleware
    async def track_handler(request: web.Request, handler: Handler) -> web.StreamResponse:
        handler_tasks.add(task := asyncio.current_task())
        try:
            return await handler(request)
        finally:
            handler_tasks.discard(task)

    application = web.Application(middlewares=[track_handler], client_max_size=max_request_bytes)
    application.add_routes(routes)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        assert runner.server is not None
        with bind_socket(host, port) as listener:
            listener.listen(socket.SOMAXCONN)
            accept_task = asyncio.create_task(accept_connections(listener, runner.server, ssl_context))
            owner_task = asyncio.current_task()

            def cancel_owner(task: asyncio.Task[NoReturn]) -> None:
                if owner_task and not task.cancelled():
                    owner_task.cancel()

            accept_task.add_done_callback(cancel_owner)
            try:
                yield
            finally:
                accept_task.remove_done_callback(cancel_owner)
                accept_task.cancel()
                await asyncio.wait([accept_task])
                if not accept_task.cancelled():
                    accept_task.result()
    finally:
        try:
            await runner.cleanup()
        finally:  # Ctrl-C sends SIGINT, and the supervisor's SIGTERM then cancels the cleanup
            if cancelled_tasks := [task for task in handler_tasks if task and task.cancel()]:
                await asyncio.wait(cancelled_tasks)


def serve_internal_routes(
    config: ReplicaConfig, port: int, routes: Iterable[web.RouteDef]
) -> contextlib.AbstractAsyncContextManager[None]:
    """Serve `routes` to replicas for the duration of the context."""
    return serve_routes(config.listen_host, port, routes, create_internal_server_context(config))
