"""Whether a replica may grant leases, given what it knows about the repository.

Invariant: no lease is granted later than `MAX_ISOLATION_SECONDS` after a fence. A contact is the start of an
upload that found no fence, so it precedes the fence. A lost or outdated file can only withhold leases.
A replica stops devices for that reason only after a majority has reported no later contact. Until then it
cannot know, and refuses them, so that they ask another.
"""

import contextlib
import functools
import math
import time
from pathlib import Path

import msgspec

from fleetgrad.coordinator.entries import MAX_ISOLATION_SECONDS
from fleetgrad.coordinator.state import State
from fleetgrad.server.files import get_staging_path

_MAX_CHECK_AGE_SECONDS = 30.0


class _Contact(msgspec.Struct, frozen=True):
    boot_id: str = ""
    boot_time: float = 0.0
    unix_time: float = -math.inf
    check_boot_time: float | None = None
    """When a majority of the archivers last reported no later contact."""


@functools.cache
def _read_boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text()


def get_boot_time() -> float:
    """Return a monotonic clock that all processes share, and that runs during a suspension."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class RepositoryContact:
    """The archiver writes the file at `path`, and the replica's other processes read it."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._contact = _Contact()

    def save_contact(self, boot_time: float, check_boot_time: float | None = None) -> None:
        unix_time = time.time() - (get_boot_time() - boot_time)
        contact = _Contact(_read_boot_id(), boot_time, unix_time, check_boot_time)
        staging_path = get_staging_path(self._path)
        with contextlib.suppress(OSError):
            staging_path.write_bytes(msgspec.json.encode(contact))
            staging_path.replace(self._path)

    def _get_age_seconds(self, state: State) -> float:
        if state.repository is None:
            return 0.0
        if self._contact.boot_id == _read_boot_id():
            return get_boot_time() - self._contact.boot_time
        return abs(time.time() - max(self._contact.unix_time, state.repository.unix_time))

    def read_age_seconds(self, state: State) -> float:
        with contextlib.suppress(OSError, ValueError):
            self._contact = msgspec.json.decode(self._path.read_bytes(), type=_Contact)
        return self._get_age_seconds(state)

    def may_grant_leases(self, state: State) -> bool:
        """This reads the file only once the last contact that it has read is too old."""
        max_age_seconds = MAX_ISOLATION_SECONDS / state.config.time_scale
        return not state.fence_reason and (
            self._get_age_seconds(state) < max_age_seconds or self.read_age_seconds(state) < max_age_seconds
        )

    def is_undecided(self, state: State) -> bool:
        """Return whether this replica has no recent contact, but a peer may have one."""
        if state.fence_reason or self.may_grant_leases(state):
            return False
        check_time = self._contact.check_boot_time if self._contact.boot_id == _read_boot_id() else None
        return check_time is None or get_boot_time() - check_time > _MAX_CHECK_AGE_SECONDS
