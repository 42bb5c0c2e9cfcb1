"""Copying the current and the proposed server key between replicas, and preparing the proposed one.

Only a certificate of the replica authority can connect to the archiver's port.
"""

import asyncio
import contextlib
import logging
import subprocess
from pathlib import Path

from aiohttp import web

from fleetgrad.coordinator.entries import KeyGeneration, ServerKeys
from fleetgrad.coordinator.keys import hash_server_key
from fleetgrad.errors import InputError
from fleetgrad.parent_death import create_parent_death_hook
from fleetgrad.server.archiver.client import KEY_READINESS_PATH, SERVER_KEY_PATH, KeyReadiness
from fleetgrad.server.archiver.service import Archiver
from fleetgrad.server.connections import create_document_response
from fleetgrad.server.pacing import wait_for_next_poll
from fleetgrad.server.server_keys import find_key, get_key_table_path, save_key
from fleetgrad.server.supervisor.processes import build_module_command
from fleetgrad.server.tls import load_server_private_key

_POLL_SECONDS = 0.2
_RETRY_SECONDS = 1.0

logger = logging.getLogger(__name__)


class KeyCopier:
    def __init__(self, archiver: Archiver, config_path: Path) -> None:
        self._archiver = archiver
        self._config_path = config_path
        self._prepared_key: KeyGeneration | None = None

    @property
    def _keys(self) -> ServerKeys | None:
        return self._archiver.state.keys if self._archiver.state else None

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get(SERVER_KEY_PATH + "/{digest:[0-9a-f]{32}}", self._handle_key),
            web.get(KEY_READINESS_PATH + "/{digest:[0-9a-f]{32}}", self._handle_readiness),
        ]

    async def _find_key(self, digest: str) -> bytes | None:
        try:
            return await asyncio.to_thread(find_key, self._archiver.config, digest)
        except InputError:
            return None

    async def _has_first_key(self) -> bool:
        """A storage-only replica may lack the key of its credentials. It then gets no later one either."""
        try:
            return bool(await asyncio.to_thread(load_server_private_key, self._archiver.config))
        except InputError:
            return False

    async def _handle_key(self, request: web.Request) -> web.Response:
        if (private_key := await self._find_key(request.match_info["digest"])) is None:
            raise web.HTTPNotFound
        return create_document_response(private_key)

    async def _handle_readiness(self, request: web.Request) -> web.Response:
        digest, keys = request.match_info["digest"], self._keys
        if await self._find_key(digest) is None:
            return create_document_response(KeyReadiness.MISSING)
        is_ready = digest in (key.digest for key in (self._prepared_key, keys and keys.current) if key)
        return create_document_response(KeyReadiness.READY if is_ready else KeyReadiness.PREPARING)

    async def _copy_key(self, key: KeyGeneration) -> bool:
        """Return whether the key is on this replica's disk."""
        if await self._find_key(key.digest):
            return True
        requests = [asyncio.create_task(peer.fetch_server_key(key.digest)) for peer in self._archiver.peers]
        try:
            for request in asyncio.as_completed(requests):
                if (private_key := await request) and hash_server_key(private_key) == key.digest:
                    await asyncio.to_thread(save_key, self._archiver.config, private_key)
                    logger.info("copied the server key of generation=%d from a peer", key.generation)
                    return True
        except OSError as error:
            logger.error("cannot save the server key of generation=%d: %s", key.generation, error)
        finally:
            for request in requests:
                request.cancel()
        return False

    async def _prepare_key(self, keys: ServerKeys) -> None:
        """A failure only leaves the derivations to the gateways. Any change of `keys` ends the work."""
        processes: list[subprocess.Popen[bytes]] = []
        try:
            for index in range(self._archiver.config.gateway_worker_count):
                arguments = "--config", str(self._config_path), "--worker-index", str(index)
                command = build_module_command("fleetgrad.server.gateway.key_preparation", *arguments)
                processes.append(subprocess.Popen(command, preexec_fn=create_parent_death_hook()))
            while self._keys == keys and any(process.poll() is None for process in processes):
                await asyncio.sleep(_POLL_SECONDS)
        except OSError as error:
            logger.error("cannot derive the session keys in advance: %s", error)
        finally:
            for process in processes:
                process.kill()
                await asyncio.to_thread(process.wait)
        if self._keys == keys:
            self._prepared_key = keys.proposed

    def _delete_other_tables(self, keys: ServerKeys) -> None:
        config = self._archiver.config
        paths = {get_key_table_path(config, key) for key in (keys.current, keys.proposed) if key}
        with contextlib.suppress(OSError):
            for path in set(config.devices_path.glob(f"{config.session_keys_path.name}*")) - paths:
                path.unlink()

    async def copy_keys(self) -> None:
        """It reads the files again in every iteration, so a damaged one is also replaced."""
        while True:
            if (keys := self._keys) and await self._has_first_key():
                await asyncio.to_thread(self._delete_other_tables, keys)
                has_current_key = await self._copy_key(keys.current)
                if (
                    has_current_key
                    and keys.proposed
                    and await self._copy_key(keys.proposed)
                    and keys.proposed != self._prepared_key
                ):
                    await self._prepare_key(keys)
            for _ in range(round(_RETRY_SECONDS / _POLL_SECONDS)):
                if self._keys == keys:
                    await wait_for_next_poll(_POLL_SECONDS)
