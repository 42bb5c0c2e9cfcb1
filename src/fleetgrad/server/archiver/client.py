"""The internal API of a replica's archiver."""

import asyncio
import enum
import math
from pathlib import Path
from urllib.parse import urlencode

import aiohttp
import msgspec

from fleetgrad.config.replica import Membership, ReplicaConfig
from fleetgrad.server.connections import fetch_document
from fleetgrad.storage.archive_schema import ARCHIVE_FORMAT_VERSION

STATUS_PATH = "/v1/status"
ENTRIES_PATH = "/v1/entries"
FILE_PATH = "/v1/file"
UPLOAD_PATH = "/v1/upload"
CONFIRMATION_PATH = "/v1/confirmation"
DESCRIPTOR_PATH = "/v1/repository-descriptor"
SERVER_KEY_PATH = "/v1/server-key"
KEY_READINESS_PATH = "/v1/key-readiness"
CONFIRMATION_TIMEOUT_SECONDS = 8.0
STALL_TIMEOUT_SECONDS = 30.0
DOWNLOAD_TIMEOUT = aiohttp.ClientTimeout(sock_connect=STALL_TIMEOUT_SECONDS, sock_read=STALL_TIMEOUT_SECONDS)
"""A transfer that makes progress has no time limit."""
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
    """Of the archive."""
    is_damaged: bool = False
    """It failed a verification, and stays in use only until a peer delivers an intact copy."""
    first_index: int = 1
    """The archive has pruned the rounds before it."""
    membership: Membership | None = None
    """As of `head_index`."""

    @property
    def has_later_format(self) -> bool:
        return self.format_version > ARCHIVE_FORMAT_VERSION


class UploadStatus(msgspec.Struct, frozen=True):
    """The result of an archiver's last upload."""

    repository_id: str = ""
    stored_index: int = 0
    is_confirmed: bool = False
    """The upload started after the request, and a witness covers `stored_index`."""
    error: str = ""
    fence_reason: str = ""
    contact_age_seconds: float = math.inf
    closed_change_index: int = 0
    """The last `RepositoryChange` entry that the previous repository is known to hold."""
    head_index: int | None = None
    """Of the archive. Release 0.8.0 omits it."""


class KeyReadiness(enum.StrEnum):
    UNREACHABLE = "unreachable"
    MISSING = "missing"
    PREPARING = "preparing"
    """The key is on the replica's disk, and the devices' session keys are being derived."""
    READY = "ready"

    @property
    def has_key(self) -> bool:
        return self in (KeyReadiness.PREPARING, KeyReadiness.READY)


class ArchiverClient:
    """Each method returns None if the archiver does not answer in time."""

    def __init__(self, session: aiohttp.ClientSession, url: str) -> None:
        self._session = session
        self.url = url

    async def fetch_status(self, timeout_seconds: float = 1.0) -> ArchiveStatus | None:
        return await fetch_document(self._session, self.url + STATUS_PATH, ArchiveStatus, timeout_seconds)

    async def fetch_upload_status(self, timeout_seconds: float = 0.5) -> UploadStatus | None:
        return await fetch_document(self._session, self.url + UPLOAD_PATH, UploadStatus, timeout_seconds)

    async def confirm_upload(self) -> UploadStatus | None:
        url = self.url + CONFIRMATION_PATH
        return await fetch_document(self._session, url, UploadStatus, CONFIRMATION_TIMEOUT_SECONDS)

    async def fetch_descriptor(self, repository_url: str, timeout_seconds: float = 3.0) -> bytes | None:
        """Return `repository.json` as the archiver's host sees it. It is empty if that cannot read it."""
        url = f"{self.url}{DESCRIPTOR_PATH}?{urlencode({'url': repository_url})}"
        return await fetch_document(self._session, url, bytes, timeout_seconds)

    async def fetch_server_key(self, digest: str, timeout_seconds: float = 5.0) -> bytes | None:
        url = f"{self.url}{SERVER_KEY_PATH}/{digest}"
        return await fetch_document(self._session, url, bytes, timeout_seconds)

    async def fetch_key_readiness(self, digest: str, timeout_seconds: float = 1.0) -> KeyReadiness:
        url = f"{self.url}{KEY_READINESS_PATH}/{digest}"
        readiness = await fetch_document(self._session, url, KeyReadiness, timeout_seconds)
        return readiness or KeyReadiness.UNREACHABLE

    async def fetch_entries(
        self, first_index: int, timeout_seconds: float | None = None
    ) -> list[bytes] | None:
        """Return one batch of consecutive entries from `first_index` on. By default, only a stall ends it."""
        url = f"{self.url}{ENTRIES_PATH}/{first_index}"
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                self._session.get(url, timeout=DOWNLOAD_TIMEOUT, raise_for_status=True) as response,
            ):
                return msgspec.msgpack.decode(await response.read(), type=list[bytes])
        except (aiohttp.ClientError, OSError, msgspec.DecodeError):
            return None


def create_peer_clients(config: ReplicaConfig, session: aiohttp.ClientSession) -> list[ArchiverClient]:
    return [ArchiverClient(session, peer.format_url(peer.archiver_port)) for peer in config.peers]
