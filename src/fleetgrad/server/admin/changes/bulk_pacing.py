"""Pacing the consecutive entries of a large enrolment or revocation.

Such a writer appends faster than another replica's archive follows, so no other writer could ever win an
index. A failed append therefore records its index in etcd, and the bulk writer then leaves the next one free.
"""

import asyncio
import time
from collections.abc import Callable

from fleetgrad.server.archiver.client import ArchiverClient, ArchiveStatus
from fleetgrad.server.follower import POLL_SECONDS
from fleetgrad.storage.commit_log import CommitLog

YIELD_TIMEOUT_SECONDS = 2.0
"""A writer that lost an index may have given up."""
_IGNORED_LAG_FACTOR = 3
"""A replica that lags this many times the limit is rejoining or stuck, so waiting would not help it."""
_PEER_TIMEOUT_SECONDS = 1.0


class BulkWritePacer:
    def __init__(self, log: CommitLog, list_peers: Callable[[], list[ArchiverClient]]) -> None:
        self._log = log
        self._list_peers = list_peers
        self._run_indexes = range(0)
        """The last consecutive entries of this process's bulk writes."""
        self._peer_indexes: dict[str, int] = {}
        self._peer_requests: dict[str, asyncio.Task[ArchiveStatus | None]] = {}

    def record_append(self, index: int) -> None:
        is_consecutive = self._run_indexes.start < index <= self._run_indexes.stop
        self._run_indexes = range(self._run_indexes.start if is_consecutive else index, index + 1)

    async def has_contender(self, head_index: int) -> bool:
        """Return whether another writer has lost to the run, which still includes `head_index`."""
        run_indexes = self._run_indexes
        return head_index in run_indexes and await self._log.read_lost_index() in run_indexes

    async def yield_index(self, index: int) -> None:
        """Wait, for a limited time, until another writer has `index`."""
        deadline = time.monotonic() + YIELD_TIMEOUT_SECONDS
        while await self._log.read_head() < index and time.monotonic() < deadline:
            await asyncio.sleep(2 * POLL_SECONDS)
        self._run_indexes = range(0)

    def _poll_peers(self) -> None:
        """Keep one request open to each peer, so that none waits for an unreachable one."""
        for url, request in list(self._peer_requests.items()):
            if request.done():
                del self._peer_requests[url]
                if status := request.result():
                    self._peer_indexes[url] = status.head_index
                else:
                    self._peer_indexes.pop(url, None)
        peers = {peer.url: peer for peer in self._list_peers()}
        self._peer_indexes = {url: index for url, index in self._peer_indexes.items() if url in peers}
        for url in peers.keys() - self._peer_requests.keys():
            self._peer_requests[url] = asyncio.create_task(peers[url].fetch_status())

    async def wait_for_peers(self, head_index: int, max_lag: int) -> None:
        """Wait, for a limited time, until the archives that follow the log are within `max_lag` entries."""
        deadline = time.monotonic() + _PEER_TIMEOUT_SECONDS
        while head_index in self._run_indexes and time.monotonic() < deadline:
            self._poll_peers()
            lags = (head_index - index for index in self._peer_indexes.values())
            if not any(max_lag < lag <= _IGNORED_LAG_FACTOR * max_lag for lag in lags):
                return
            await asyncio.sleep(4 * POLL_SECONDS)
