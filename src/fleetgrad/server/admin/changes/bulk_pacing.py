"""Pacing the consecutive entries of a large enrolment or revocation.

Such a writer can append faster than an archive follows. A gateway would then refuse devices, and no other
writer could win an index. So it stays near every archive, and leaves an index free once another writer has
lost one, which a failed append records in etcd.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable

from fleetgrad.server.archiver.client import ArchiverClient, ArchiveStatus
from fleetgrad.server.follower import POLL_SECONDS
from fleetgrad.storage.commit_log import CommitLog

YIELD_TIMEOUT_SECONDS = 2.0
"""A writer that lost an index may have given up."""
MAX_LAG_SECONDS = 0.6
"""From the start of an append until each archive has it. A gateway waits 1 s for a committed entry."""
MAX_LAG_ENTRY_COUNT = 7
PEER_TIMEOUT_SECONDS = 1.0
_REJOINING_LAG_ENTRY_COUNT = 24
"""A replica that lags more does not serve, so waiting would not help it."""


class ArchiveProgress:
    def __init__(self) -> None:
        self._samples = deque([(0.0, 0)], maxlen=MAX_LAG_ENTRY_COUNT + 1)
        """When each of the last heads was first observed."""
        self.is_stalled = False
        """Until the head next changes."""

    @property
    def head_index(self) -> int:
        return self._samples[-1][1]

    def observe_head(self, head_index: int, now: float) -> None:
        if not self.head_index:
            self._samples[0] = now, head_index
        elif head_index != self.head_index:
            self._samples.append((now, head_index))
            self.is_stalled = False

    def estimate_head(self, seconds: float, now: float) -> int:
        """Return the head that the archive reaches in `seconds`, at its rate during the last `seconds`."""
        earlier_indexes = [index for sample_time, index in self._samples if sample_time <= now - seconds]
        earlier_index = earlier_indexes[-1] if earlier_indexes else self._samples[0][1]
        return self.head_index + min(max(self.head_index - earlier_index, 0), MAX_LAG_ENTRY_COUNT)


class BulkWritePacer:
    def __init__(
        self,
        log: CommitLog,
        read_archived_index: Callable[[], int],
        list_peers: Callable[[], list[ArchiverClient]],
    ) -> None:
        self._log = log
        self._read_archived_index = read_archived_index
        self._list_peers = list_peers
        self._run_indexes = range(0)
        """The last consecutive entries of this process's bulk writes."""
        self._local_progress = ArchiveProgress()
        self._peer_progress: dict[str, ArchiveProgress] = {}
        self._peer_requests: dict[str, asyncio.Task[ArchiveStatus | None]] = {}

    def record_append(self, index: int) -> None:
        is_consecutive = index == self._run_indexes.stop
        self._run_indexes = range(self._run_indexes.start if is_consecutive else index, index + 1)

    def end_run(self) -> None:
        self._run_indexes = range(0)

    async def has_contender(self, head_index: int) -> bool:
        """Return whether another writer has lost to the run, which still includes `head_index`."""
        run_indexes = self._run_indexes
        return head_index in run_indexes and await self._log.read_lost_index() in run_indexes

    async def yield_index(self, index: int) -> None:
        """Wait, for a limited time, until another writer has `index`."""
        deadline = time.monotonic() + YIELD_TIMEOUT_SECONDS
        while await self._log.read_head() < index and time.monotonic() < deadline:
            await asyncio.sleep(2 * POLL_SECONDS)
        self.end_run()

    def _poll_peers(self, now: float) -> None:
        """Keep one request open to each peer, so that none waits for an unreachable one."""
        for url, request in list(self._peer_requests.items()):
            if request.done():
                del self._peer_requests[url]
                if status := request.result():
                    self._peer_progress.setdefault(url, ArchiveProgress()).observe_head(
                        status.head_index, now
                    )
                else:
                    self._peer_progress.pop(url, None)
        for peer in self._list_peers():
            if peer.url not in self._peer_requests:
                self._peer_requests[peer.url] = asyncio.create_task(peer.fetch_status())

    async def wait_for_archives(
        self,
        head_index: int,
        max_lag_seconds: float = MAX_LAG_SECONDS,
        is_obsolete: Callable[[], bool] = bool,
    ) -> None:
        """If the run includes `head_index`, wait until each archive will have it in `max_lag_seconds`."""
        deadline = time.monotonic() + PEER_TIMEOUT_SECONDS
        while head_index in self._run_indexes and not is_obsolete():
            self._poll_peers(now := time.monotonic())
            self._local_progress.observe_head(self._read_archived_index(), now)
            slow_peers = [
                progress
                for progress in self._peer_progress.values()
                if head_index - progress.head_index <= _REJOINING_LAG_ENTRY_COUNT
                and not progress.is_stalled
                and progress.estimate_head(max_lag_seconds, now) < head_index
            ]
            if self._local_progress.estimate_head(max_lag_seconds, now) < head_index:
                deadline = now + PEER_TIMEOUT_SECONDS
            elif not slow_peers or now > deadline:
                for progress in slow_peers:
                    progress.is_stalled = True
                return
            await asyncio.sleep(2 * POLL_SECONDS)
