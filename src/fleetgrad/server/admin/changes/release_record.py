"""The release that each replica last reported. It outlasts a restart of either replica."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec

from fleetgrad import __version__
from fleetgrad.coordinator.entries import Rollback
from fleetgrad.errors import FleetgradError
from fleetgrad.server.admin import api
from fleetgrad.server.admin.changes.conflicts import is_stop
from fleetgrad.server.admin.changes.releases import MIN_RELEASES, check_releases
from fleetgrad.server.admin.documents import ClusterStatus
from fleetgrad.server.files import write_file_durably

_POLL_SECONDS = 1.0


class ReleaseRecord:
    def __init__(self, path: Path, collect_status: Callable[[], Awaitable[ClusterStatus]]) -> None:
        self._path = path
        self._collect_status = collect_status
        self._releases: dict[str, str] = {}
        with contextlib.suppress(OSError, ValueError):
            self._releases = msgspec.json.decode(path.read_bytes(), type=dict[str, str])

    async def _collect_releases(self) -> dict[str, str]:
        """Return each replica's release by its name, or an empty string if it does not answer."""
        releases = {replica.name: replica.release for replica in (await self._collect_status()).replicas}
        last_releases = {name: release or self._releases.get(name, "") for name, release in releases.items()}
        if last_releases != self._releases:
            self._releases = last_releases
            with contextlib.suppress(OSError):  # a full disk must not refuse a write
                write_file_durably(self._path, msgspec.json.encode(last_releases))
        return releases

    async def poll_releases(self) -> None:
        """Return once every replica has reported this release."""
        while set(self._releases.values()) != {__version__}:
            with contextlib.suppress(FleetgradError):
                await self._collect_releases()
            await asyncio.sleep(_POLL_SECONDS)

    async def check_rollback(self, body: Rollback) -> None:
        if body.omits_update:
            await self._collect_releases()
            check_releases(api.RollBackPolicy, self._releases, "0.7.0")

    async def check_request(self, request: api.WriteRequest) -> None:
        """Raise an error if a replica may be unable to read the entry. An absent one never blocks a stop."""
        if type(request) not in MIN_RELEASES:
            return
        check_releases(type(request), await self._collect_releases())
        if is_stop(request) or isinstance(request, api.CheckEnrolment):
            return
        check_releases(type(request), self._releases)
        for name, release in self._releases.items():
            if not release and MIN_RELEASES[type(request)] == __version__:
                raise api.UnavailableError(f"{name} has not reported its release; start or replace it")
