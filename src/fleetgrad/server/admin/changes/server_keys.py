"""Serving the requests that read and change `State.keys`. No private key leaves the replicas."""

import asyncio
import os
import time
from collections.abc import Awaitable, Callable

import aiohttp

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.coordinator import keys as transitions
from fleetgrad.coordinator.entries import KeyChange, KeyGeneration, ServerKeys
from fleetgrad.coordinator.state import State
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import KEY_SIZE, derive_public_key
from fleetgrad.repository.keys import seal_secret
from fleetgrad.server.admin import api, documents
from fleetgrad.server.admin.queries.reader import ArchiveReader
from fleetgrad.server.archiver.client import ArchiverClient, KeyReadiness
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.server_keys import MissingKeyError, load_current_key, load_key, save_key

CommitWrite = Callable[[api.WriteRequest], Awaitable[documents.WriteResult]]


class KeyService:
    """The caller has brought `follower` to a confirmed head. Methods raise `MissingKeyError`."""

    def __init__(
        self,
        config: ReplicaConfig,
        session: aiohttp.ClientSession,
        follower: ArchiveFollower,
        reader: ArchiveReader,
    ) -> None:
        self._config = config
        self._session = session
        self._follower = follower
        self._reader = reader
        self._key_index, self._private_key = -1, b""

    def load_current_key(self) -> bytes:
        if (state := self._follower.state).key_index != self._key_index:
            self._key_index, self._private_key = state.key_index, load_current_key(self._config, state)
        return self._private_key

    def get_metrics_token(self) -> str:
        """Return an empty string while the replica lacks the current key."""
        try:
            return transitions.open_secrets(self._follower.state, self.load_current_key()).metrics_token
        except MissingKeyError:
            return ""

    async def _fetch_readiness(self, key: KeyGeneration) -> dict[str, KeyReadiness]:
        config = self._config.apply_membership(self._follower.state.membership)
        replicas = [replica for replica in config.replicas if replica.name in config.active_names]
        archivers = [ArchiverClient(self._session, r.format_url(r.archiver_port)) for r in replicas]
        results = await asyncio.gather(*(archiver.fetch_key_readiness(key.digest) for archiver in archivers))
        return {replica.name: result for replica, result in zip(replicas, results, strict=True)}

    async def get_status(self) -> documents.KeyStatus:
        if (keys := self._follower.state.keys) is None:
            return documents.KeyStatus(derive_public_key(self.load_current_key()).hex())
        return documents.KeyStatus(
            keys.current.public_key.hex(),
            keys.current.generation,
            keys.root_public_key.hex(),
            keys.fleet_id.hex(),
            bool(keys.signature),
            keys.proposed.public_key.hex() if keys.proposed else None,
            keys.proposed.generation if keys.proposed else None,
            {n: r.value for n, r in (await self._fetch_readiness(keys.proposed or keys.current)).items()},
        )

    async def change_keys(self, request: api.KeyRequest, commit_write: CommitWrite) -> documents.WriteResult:
        state = self._follower.state
        if state.log_format < 2:  # it rises a few seconds after the last replica's upgrade
            raise api.UnavailableError("a root key needs log_format=2; upgrade every replica first")
        change = await self._create_change(request, state)
        recovery_public_key = state.repository.recovery_public_key if state.repository else b""
        return await commit_write(api.CommitKeys(request.write_id, state.keys, recovery_public_key, change))

    async def _create_change(self, request: api.KeyRequest, state: State) -> KeyChange | None:
        keys, private_key = state.keys, load_current_key(self._config, state)
        if isinstance(request, api.SetRootKey):
            if keys and keys.root_public_key == request.root_public_key:
                return None
            if keys and not request.replaces_root:
                raise InputError(
                    f"the cluster already has root_public_key={keys.root_public_key.hex()}; --replace-root "
                    "changes it, but every device then needs the new one in its provisioning file"
                )
            return transitions.create_root_change(state, private_key, request.root_public_key)
        if keys is None:
            raise InputError("the cluster has no root key; run `fleetgrad keys init`")
        if isinstance(request, api.ProposeServerKey):
            generation = await self._reader.run_query(transitions.allocate_generation, keys, time.time())
            try:
                await asyncio.to_thread(save_key, self._config, new_key := os.urandom(KEY_SIZE))
            except OSError as error:
                raise api.UnavailableError(f"cannot save a new server key: {error}") from error
            return transitions.create_proposal(keys, max(generation, request.min_generation + 1), new_key)
        if isinstance(request, api.ReplaceServerKey):
            return await self._create_replacement(request, state, keys, private_key)
        return transitions.create_token_change(state, private_key)

    async def _create_replacement(
        self, request: api.ReplaceServerKey, state: State, keys: ServerKeys, old_key: bytes
    ) -> KeyChange | None:
        if (keys.current.generation, keys.signature) == (request.generation, request.signature):
            return None
        if keys.proposed is None or keys.proposed.generation != request.generation:
            raise InputError(
                f"another command has superseded the key of generation={request.generation}; "
                "read `fleetgrad keys show` before you repeat this one"
            )
        readiness = await self._fetch_readiness(keys.proposed)
        names = [name for name, value in readiness.items() if value.has_key]
        if 2 * len(names) <= len(readiness):
            raise api.UnavailableError(f"only replicas={names} have the new server key, and not a majority")
        new_key, link = load_key(self._config, keys.proposed), state.repository
        sealed_key = seal_secret(new_key, link.recovery_public_key) if link else b""
        return transitions.create_replacement(state, old_key, new_key, request.signature, sealed_key)
