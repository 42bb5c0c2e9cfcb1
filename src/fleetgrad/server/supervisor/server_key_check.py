"""Verifying a replica's copy of the server key before its etcd member starts, and so before it serves."""

import asyncio
import os
from collections.abc import Sequence

import aiohttp
import msgspec

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.server import tls
from fleetgrad.server.admin import api
from fleetgrad.server.admin.documents import ServerKey
from fleetgrad.server.supervisor.reports import ReplicaReport

_REQUEST_TIMEOUT_SECONDS = 5.0


class ServerKeyCheck:
    """Create it before any child process starts: it limits them to the key that it verifies."""

    def __init__(self, config: ReplicaConfig, session: aiohttp.ClientSession, storage_only: bool) -> None:
        self._config, self._session, self._storage_only = config, session, storage_only
        self._error, self._public_key, self.digest = "", b"", ""
        try:
            private_key = tls.load_server_private_key(config)
        except InputError as error:
            self._error = str(error)
        else:
            self._public_key = derive_public_key(private_key)
            self.digest = os.environ[tls.SERVER_KEY_DIGEST_VARIABLE] = tls.hash_server_key(private_key)

    async def find_fault(self, peers: Sequence[ReplicaReport]) -> str:
        """Return why the replica must not serve with its key, or an empty string.

        Without `config.server_key_digest`, more replicas must have this key than have another.
        """
        fault = self._error
        if not (fault or self._config.server_key_digest):
            results = await asyncio.gather(*map(self._compare_key, peers))
            names = [peer.name for peer, is_equal in zip(peers, results, strict=True) if is_equal is False]
            if len(names) > results.count(True):
                path = self._config.credentials_path / tls.SERVER_KEY_FILE
                fault = f"the server key in {path} differs from that of replicas={names}"
        if self._storage_only or not fault:
            return ""
        return f"{fault}; replace the damaged file with an intact replica's or a backup's, and restart"

    async def _compare_key(self, peer: ReplicaReport) -> bool | None:
        """Return None if the peer's key is unknown. Before release 0.7.0, only its admin API tells."""
        if peer.server_key_digest:
            return peer.server_key_digest == self.digest
        if not peer.has_quorum:
            return None
        address = next(address for address in self._config.peers if address.name == peer.name)
        url = address.format_url(address.admin_port) + api.ADMIN_PATH
        body = msgspec.msgpack.encode(api.GetServerKey(False))
        try:
            async with (
                asyncio.timeout(_REQUEST_TIMEOUT_SECONDS),
                self._session.post(url, data=body, raise_for_status=True) as response,
            ):
                key = msgspec.msgpack.decode(await response.read(), type=ServerKey)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError):
            return None
        return key.public_key == self._public_key
