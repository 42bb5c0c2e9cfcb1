"""Following the replica's archive from a process that does not write it."""

import time
from collections.abc import Callable
from pathlib import Path

from fleetgrad.coordinator.state import State
from fleetgrad.server.pacing import wait_for_next_poll
from fleetgrad.server.round_clock import RoundClock
from fleetgrad.storage.archive import open_replica_archive

POLL_SECONDS = 0.005


def _read_oscillator() -> float:
    """NTP slews `time.monotonic` by up to 10% to correct a wrong clock, but never this one."""
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)


class ArchiveFollower:
    """A read-only archive and the round clock that follows from it. Use it from the event loop only."""

    def __init__(self, path: Path) -> None:
        self.archive = open_replica_archive(path)
        self.clock = RoundClock(self.archive.state, time.monotonic(), time.time())
        self._round_observation = self.state.round_index, _read_oscillator()
        self.on_change: Callable[[], None] = lambda: None
        self.version_time: float | None = None
        """The monotonic time at which this process observed a change to `state.version`."""

    @property
    def state(self) -> State:
        return self.archive.state

    def refresh_state(self) -> None:
        version = self.state.version
        if self.archive.refresh_state():
            if self.state.version != version:
                self.version_time = time.monotonic()
            self.clock.observe_state(self.state, time.monotonic(), time.time())
            if self.state.round_index != self._round_observation[0]:
                self._round_observation = self.state.round_index, _read_oscillator()
            self.on_change()

    def measure_open_seconds(self, round_index: int) -> float:
        """Return for how long this process has seen `round_index` as the open round."""
        observed_index, observation_time = self._round_observation
        return _read_oscillator() - observation_time if observed_index == round_index else 0.0

    async def poll_archive(self, interval_seconds: float = POLL_SECONDS) -> None:
        while True:
            self.refresh_state()
            await wait_for_next_poll(interval_seconds)

    async def wait_for_index(self, index: int, timeout_seconds: float) -> bool:
        """Return whether the archive holds the entry at `index` within `timeout_seconds`."""
        deadline = time.monotonic() + timeout_seconds
        self.refresh_state()
        while self.archive.head_index < index and time.monotonic() < deadline:
            await wait_for_next_poll(POLL_SECONDS / 2)
            self.refresh_state()
        return self.archive.head_index >= index
