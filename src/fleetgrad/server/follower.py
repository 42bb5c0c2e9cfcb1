"""Following the replica's archive from a process that does not write it."""

import asyncio
import time
from collections.abc import Callable
from pathlib import Path

from fleetgrad.coordinator.state import State
from fleetgrad.server.round_clock import RoundClock
from fleetgrad.storage.archive import open_replica_archive

POLL_SECONDS = 0.005


class ArchiveFollower:
    """A read-only archive and the round clock that follows from it. Use it from the event loop only."""

    def __init__(self, path: Path) -> None:
        self.archive = open_replica_archive(path)
        self.clock = RoundClock(self.archive.state, time.monotonic(), time.time())
        self.on_change: Callable[[], None] = lambda: None

    @property
    def state(self) -> State:
        return self.archive.state

    def refresh_state(self) -> None:
        if self.archive.refresh_state():
            self.clock.observe_state(self.state, time.monotonic(), time.time())
            self.on_change()

    async def poll_archive(self, interval_seconds: float = POLL_SECONDS) -> None:
        while True:
            self.refresh_state()
            await asyncio.sleep(interval_seconds)

    async def wait_for_index(self, index: int, timeout_seconds: float) -> bool:
        """Return whether the archive holds the entry at `index` within `timeout_seconds`."""
        deadline = time.monotonic() + timeout_seconds
        self.refresh_state()
        while self.archive.head_index < index and time.monotonic() < deadline:
            await asyncio.sleep(POLL_SECONDS / 2)
            self.refresh_state()
        return self.archive.head_index >= index
