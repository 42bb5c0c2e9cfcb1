"""Refusing a write that a replica with an earlier release would misread.

The record of each replica's last reported release outlasts a restart of either replica.
"""

import asyncio
import contextlib
import re
from collections.abc import Awaitable, Callable, Mapping
from pathlib import Path

import msgspec

from fleetgrad import __version__
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.server.admin import api
from fleetgrad.server.admin.changes.barriers import find_barrier_subject
from fleetgrad.server.admin.documents import ClusterStatus
from fleetgrad.server.files import write_file_durably

_POLL_SECONDS = 1.0
_SAME_RELEASE_REQUESTS = (api.AddJobPart, api.UpdateJob, api.UpgradeLogFormat)
"""A replica drops the job settings that it does not know, and any release may add some."""


def _parse_release(release: str) -> list[int]:
    """Return the major and minor numbers. A patch release changes no format."""
    return [int(number) for number in re.findall(r"\d+", release)[:2]]


def check_releases(releases: Mapping[str, str]) -> None:
    """Raise InputError if a replica precedes this release. An empty value in `releases` means unknown."""
    for name, release in releases.items():
        if release and _parse_release(release) < _parse_release(__version__):
            raise InputError(
                f"{name} runs release {release}, and this command needs {__version__}; "
                "upgrade every replica first"
            )


class ReleaseRecord:
    def __init__(self, path: Path, collect_status: Callable[[], Awaitable[ClusterStatus]]) -> None:
        self._path = path
        self._collect_status = collect_status
        self._releases: dict[str, str] = {}
        with contextlib.suppress(OSError, ValueError):
            self._releases = msgspec.json.decode(path.read_bytes(), type=dict[str, str])

    async def _collect_releases(self) -> None:
        releases = {replica.name: replica.release for replica in (await self._collect_status()).replicas}
        last_releases = {name: release or self._releases.get(name, "") for name, release in releases.items()}
        if last_releases != self._releases:
            self._releases = last_releases
            with contextlib.suppress(OSError):  # a full disk must not refuse a write
                write_file_durably(self._path, msgspec.json.encode(last_releases))

    async def poll_releases(self) -> None:
        """Return once every replica has reported this release."""
        while set(self._releases.values()) != {__version__}:
            with contextlib.suppress(FleetgradError):
                await self._collect_releases()
            await asyncio.sleep(_POLL_SECONDS)

    async def check_request(self, request: api.WriteRequest) -> None:
        """Raise an error if a replica may be unable to read the entry. Other writes wait for no replica."""
        if not isinstance(request, _SAME_RELEASE_REQUESTS):
            return
        if isinstance(request, api.AddJobPart) and find_barrier_subject(request.data):
            return
        await self._collect_releases()
        check_releases(self._releases)
        for name, release in self._releases.items():
            if not release:
                raise api.UnavailableError(f"{name} has not reported its release; start or replace it")
