"""The session keys of all enrolled devices, in one file that a replica's workers share.

Invariant: the table returns only what the X25519 exchange would. Each record has a tag over its keys and the
device's public key, keyed with the server's. So a record that is absent, torn, damaged or from another key
is derived again, and the file needs no lock, sync or repair.
"""

import asyncio
import contextlib
import hashlib
import hmac
import os
import time
from collections.abc import Callable
from pathlib import Path

from fleetgrad.coordinator.committed import AgentRecord
from fleetgrad.protocol.envelope import KEY_SIZE, EnvelopeError, SessionKeys, derive_public_key
from fleetgrad.server.pacing import read_scheduler_totals
from fleetgrad.storage.agent_store import AgentStore

_TAG_SIZE = 8
_RECORD_SIZE = 2 * KEY_SIZE + _TAG_SIZE
_CHUNK_SIZE = 32
"""This many derivations take about one time slice."""
_DERIVATION_SHARE = 0.25
"""Of a worker's time, while it has that to spare."""
_MAX_BUSY_SHARE = 0.7
"""Above the steady load of a large fleet, whose keys would otherwise still be missing in a storm."""
_PAUSE_SECONDS = 0.5


def _get_busy_seconds() -> float:
    """Include the wait for a core, so that an overloaded worker with a small share of one counts as busy."""
    return time.process_time() + read_scheduler_totals().run_queue_seconds


class KeyTable:
    def __init__(self, path: Path, server_private_key: bytes) -> None:
        path.parent.mkdir(0o700, parents=True, exist_ok=True)
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        self._server_keys = derive_public_key(server_private_key), server_private_key
        self._hasher = hashlib.blake2b(
            key=server_private_key, person=b"fleetgrad-keys", digest_size=_TAG_SIZE
        )

    def close(self) -> None:
        os.close(self._descriptor)

    def _compute_tag(self, record: AgentRecord, keys: bytes) -> bytes:
        hasher = self._hasher.copy()
        hasher.update(record.public_key + keys)
        return hasher.digest()

    def find_keys(self, record: AgentRecord) -> SessionKeys | None:
        try:
            data = os.pread(self._descriptor, _RECORD_SIZE, record.agent_index * _RECORD_SIZE)
        except OSError:
            return None
        keys, tag = data[: 2 * KEY_SIZE], data[2 * KEY_SIZE :]
        if not hmac.compare_digest(tag, self._compute_tag(record, keys)):
            return None
        return SessionKeys(keys[:KEY_SIZE], keys[KEY_SIZE:])

    def get_keys(self, record: AgentRecord) -> SessionKeys:
        """Raises EnvelopeError if the device's public key is unusable."""
        if (keys := self.find_keys(record)) is None:
            keys = SessionKeys.derive_for_server(*self._server_keys, record.public_key)
            data = keys.request_key + keys.reply_key
            with contextlib.suppress(OSError):  # on a full disk, each new session costs a derivation
                os.pwrite(
                    self._descriptor,
                    data + self._compute_tag(record, data),
                    record.agent_index * _RECORD_SIZE,
                )
        return keys


class KeyDeriver:
    """Fills the table after each enrolment. Each worker takes every `worker_count`-th chunk, in order."""

    def __init__(self, table: KeyTable, agents: AgentStore, worker_index: int, worker_count: int) -> None:
        self._table = table
        self._agents = agents
        self._stride = worker_count * _CHUNK_SIZE
        self._next_index = 1 + worker_index * _CHUNK_SIZE

    def derive_chunk(self) -> bool:
        """Return False if the next device is not enrolled yet."""
        end_index = self._next_index + _CHUNK_SIZE - (self._next_index - 1) % _CHUNK_SIZE
        records = self._agents.find_agents("agent_index", list(range(self._next_index, end_index)))
        for record in records.values():
            with contextlib.suppress(EnvelopeError):
                self._table.get_keys(record)
        self._next_index += len(records)
        if self._next_index == end_index:
            self._next_index += self._stride - _CHUNK_SIZE
        return bool(records)

    async def derive_keys(self, get_cpu_seconds: Callable[[], float] = _get_busy_seconds) -> None:
        """Requests have priority: this pauses while they take more than `_MAX_BUSY_SHARE` of the time."""
        while True:
            start_seconds = get_cpu_seconds()
            has_work = self.derive_chunk()
            pause_seconds = (get_cpu_seconds() - start_seconds) * (1 / _DERIVATION_SHARE - 1)
            pause_seconds = pause_seconds if has_work else _PAUSE_SECONDS
            while await _measure_busy_share(pause_seconds, get_cpu_seconds) > _MAX_BUSY_SHARE:
                pause_seconds = min(2 * pause_seconds + 0.01, _PAUSE_SECONDS)


async def _measure_busy_share(seconds: float, get_cpu_seconds: Callable[[], float]) -> float:
    start_seconds, start_time = get_cpu_seconds(), time.monotonic()
    await asyncio.sleep(seconds)
    return (get_cpu_seconds() - start_seconds) / max(time.monotonic() - start_time, 0.001)
