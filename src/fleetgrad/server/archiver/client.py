"""The internal API of a replica's archiver."""

from pathlib import Path

import aiohttp
import msgspec

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.server.connections import fetch_document
from fleetgrad.storage.archive_schema import ARCHIVE_FORMAT_VERSION

STATUS_PATH = "/v1/status"
ENTRIES_PATH = "/v1/entries"
FILE_PATH = "/v1/file"
DAMAGED_ARCHIVE_EXIT_CODE = 3
"""The archive is damaged, and a verified copy of a peer's is at `get_replacement_path`."""


def get_replacement_path(config: ReplicaConfig) -> Path:
    return config.data_path / "replacement-archive" / config.archive_path.name


class ArchiveStatus(msgspec.Struct, frozen=True):
    head_index: int
    """The last entry that this archive has synced to disk."""
    head_hash: bytes
    trim_index: int
    """The highest index that this replica knows to be trimmed from etcd."""
    file_inode: int = 0
    """Identifies the database file that the archiver has open."""
    corrupt_read_time: float = -float("inf")
    """When a read from the local etcd member last failed its checksum, on this machine's monotonic clock."""
    error: str = ""
    """Why the last attempt to follow the log failed."""
    format_version: int = 0
    """Of the archive. 0 before release 0.6.0."""
    is_damaged: bool = False
    """It failed a verification, and stays in use only until a peer delivers an intact copy."""

    @property
    def has_later_format(self) -> bool:
        return self.format_version > ARCHIVE_FORMAT_VERSION


class ArchiverClient:
    """Each method returns None if the archiver does not answer in time."""

    def __init__(self, session: aiohttp.ClientSession, url: str) -> None:
        self._session = session
        self.url = url

    async def fetch_status(self, timeout_seconds: float = 1.0) -> ArchiveStatus | None:
        return await fetch_document(self._session, self.url + STATUS_PATH, ArchiveStatus, timeout_seconds)

    async def fetch_entries(self, first_index: int, timeout_seconds: float = 30.0) -> list[bytes] | None:
        """Return one batch of consecutive entries from `first_index` on."""
        url = f"{self.url}{ENTRIES_PATH}/{first_index}"
        return await fetch_document(self._session, url, list[bytes], timeout_seconds)


def create_peer_clients(config: ReplicaConfig, session: aiohttp.ClientSession) -> list[ArchiverClient]:
    return [ArchiverClient(session, peer.format_url(peer.archiver_port)) for peer in config.peers]
