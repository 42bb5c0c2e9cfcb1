"""The supervisor's durable record of what this replica's etcd disk must contain.

Each save creates a new sentinel file in the etcd directory, and records its times. A copy cannot preserve a
file's ctime or its birth time, so a directory that was restored from a copy no longer matches its own marker.
A change of owner or mode, which Kubernetes makes at each mount, sets the ctime but keeps the birth time.
"""

import ctypes
import os
import secrets
import struct
import zlib
from pathlib import Path
from typing import Literal

import msgspec

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.server.files import sync_path, write_file_durably
from fleetgrad.storage.etcd_wal import DAMAGED_FILE_ERRNOS

_SENTINEL_NAMES = ("sentinel-0", "sentinel-1")
_AT_FDCWD, _STATX_BTIME = -100, 0x800
_STATX = struct.Struct("I76xqI164x")
"""The fields `stx_mask` and `stx_btime` of Linux's `struct statx`."""


class RaftProgress(msgspec.Struct, frozen=True):
    """A Raft term and commit index that a replica is known to have synced to disk."""

    term: int = 0
    commit_index: int = 0

    def compute_maximum(self, other: "RaftProgress") -> "RaftProgress":
        return RaftProgress(max(self.term, other.term), max(self.commit_index, other.commit_index))


class Marker(msgspec.Struct, frozen=True):
    disk_id: str = msgspec.field(default_factory=lambda: secrets.token_hex(8))
    """Changes whenever the data directory is found empty or restored."""
    defect: str = ""
    """Why the etcd directory must not vote. It stays set until the member is replaced or reinstated."""
    progress: dict[str, RaftProgress] = {}
    """The highest progress seen for each replica, including this one."""
    initial_member_disk_ids: list[str] = msgspec.field(default_factory=list, name="founding_disk_ids")
    """The disks that were present when the cluster was created."""
    deferral_number: int | msgspec.UnsetType = msgspec.UNSET
    """See `recovery.defer_disk`. While it is unset, the checksum is that of release 0.7.0."""


class DiskOwner(msgspec.Struct, frozen=True):
    cluster_id: str = ""
    replica_name: str = ""

    def compute_checksum(self) -> int:
        return zlib.crc32(f"{self.cluster_id}{self.replica_name}".encode())


class _MarkerFile(msgspec.Struct):
    format_version: Literal[1]
    marker: Marker
    sentinel_name: str
    sentinel_ctime_ns: int
    marker_checksum: int
    """Peers copy `progress` and keep the maximum, so a corrupt value must not be loaded."""
    owner: DiskOwner = DiskOwner()
    """Empty before release 0.7.0."""
    owner_checksum: int = 0
    segment_inodes: dict[str, int] = {}
    """The WAL files that etcd last had open. A copy that has replaced one may lack acknowledged entries."""
    sentinel_identity: tuple[int, int] | None = None
    """See `_read_identity`."""


def _compute_checksum(marker: Marker) -> int:
    return zlib.crc32(msgspec.json.encode(marker))


def _read_identity(path: Path) -> tuple[int, int] | None:
    """Return the birth time and the mtime in nanoseconds, or None if the file system has no birth times."""
    buffer = ctypes.create_string_buffer(_STATX.size)
    ctypes.CDLL(None).statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, buffer)
    mask, seconds, nanoseconds = _STATX.unpack(buffer.raw)
    return (
        (seconds * 10**9 + nanoseconds, path.stat().st_mtime_ns) if mask & _STATX_BTIME and seconds else None
    )


def _is_original(sentinel_path: Path, saved: _MarkerFile) -> bool:
    return sentinel_path.exists() and (
        sentinel_path.stat().st_ctime_ns == saved.sentinel_ctime_ns
        or (saved.sentinel_identity is not None and _read_identity(sentinel_path) == saved.sentinel_identity)
    )


class MarkerStore:
    def __init__(self, config: ReplicaConfig, cluster_id: str = "") -> None:
        """`cluster_id` is recorded if `config` has none."""
        self._path = config.marker_path
        self._etcd_path = config.etcd_path
        self._owner = DiskOwner(config.cluster_id or cluster_id, config.name)

    def read_owner(self) -> DiskOwner | None:
        """Return who saved the marker, or None if it is missing or unreadable."""
        return saved.owner if (saved := self._read_file()) else None

    def read_segment_inodes(self) -> dict[str, int]:
        return saved.segment_inodes if (saved := self._read_file()) else {}

    def load_marker(self) -> Marker:
        """Return the saved marker, with a new `disk_id` and a `defect` if the disk does not match it."""
        if (saved := self._read_file()) is None:
            return Marker(defect=f"{self._path.name} is missing or unreadable")
        if _is_original(self._etcd_path / saved.sentinel_name, saved):
            return saved.marker
        return Marker(defect="the etcd directory was copied or replaced", progress=saved.marker.progress)

    def save_marker(
        self, marker: Marker, is_own_member: bool = True, segment_inodes: dict[str, int] | None = None
    ) -> None:
        """A crash or a full disk at any point leaves either the old or the new marker valid.

        Args:
            is_own_member: Whether the etcd directory is known to be this replica's, and not a peer's.
        """
        owner = self._owner if is_own_member else DiskOwner(self._owner.cluster_id)
        self._etcd_path.mkdir(mode=0o700, parents=True, exist_ok=True)
        saved = self._read_file()
        index = int(bool(saved and saved.sentinel_name == _SENTINEL_NAMES[0]))
        sentinel_path = self._etcd_path / _SENTINEL_NAMES[index]
        sentinel_path.unlink(missing_ok=True)
        sentinel_path.touch()
        sync_path(sentinel_path)
        sync_path(self._etcd_path)
        saved = _MarkerFile(
            1,
            marker,
            sentinel_path.name,
            sentinel_path.stat().st_ctime_ns,
            _compute_checksum(marker),
            owner,
            owner.compute_checksum(),
            segment_inodes or {},
            _read_identity(sentinel_path),
        )
        write_file_durably(self._path, msgspec.json.encode(saved))
        # Otherwise a copy of the previous marker would stay valid.
        (self._etcd_path / _SENTINEL_NAMES[1 - index]).unlink(missing_ok=True)

    def _read_file(self) -> _MarkerFile | None:
        try:
            saved = msgspec.json.decode(self._path.read_bytes(), type=_MarkerFile)
        except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            return None
        except OSError as error:
            if error.errno not in DAMAGED_FILE_ERRNOS:
                raise
            return None
        checksums = (_compute_checksum(saved.marker), saved.owner.compute_checksum())
        return saved if (saved.marker_checksum, saved.owner_checksum) == checksums else None
