"""The etcd directory of a replica: its write-ahead log (WAL), and the marker that vouches for it."""

import asyncio
import contextlib
import shutil
import time

from msgspec.structs import replace

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.server.devices.contact_ring import clear_closed_flags, set_missing_owners
from fleetgrad.server.files import sync_path
from fleetgrad.server.supervisor.markers import Marker, MarkerStore
from fleetgrad.storage.etcd_client import MemberIdentity
from fleetgrad.storage.etcd_wal import LogPosition, WalListingError, WalReader, create_empty_wal

_MARKER_INTERVAL_SECONDS = 1.0
_REPLACED_WAL_DEFECT = "etcd's write-ahead log was replaced while etcd ran"


class MemberDisk:
    """The peers see `marker`, `position` and `last_required_entry` as soon as they change."""

    def __init__(self, config: ReplicaConfig, cluster_id: str) -> None:
        self._name, self._etcd_path, self._devices_path = config.name, config.etcd_path, config.devices_path
        self._store = MarkerStore(config, cluster_id)
        self._saved_inodes = self._store.read_segment_inodes()
        self._save_time = -float("inf")
        self._retained_inodes: dict[str, int] | None = None
        """Of the previous directory, while a rejoin is provisional. A later supervisor discards it."""
        self._saved_marker = self.marker = self._store.load_marker()
        self.reopen_wal()
        self.position: LogPosition | None = None
        with contextlib.suppress(WalListingError):
            self.position = self.wal.read_position()
        self.last_required_entry = self.wal.last_required_entry
        self.set_owner(owner.replica_name if (owner := self._store.read_owner()) else "")
        with contextlib.suppress(OSError):  # a run without an owner only leaves a gap
            set_missing_owners(self._devices_path, self.owner_name)

    @property
    def belongs_to_peer(self) -> bool:
        return self.owner_name not in ("", self._name)

    @property
    def is_provisional(self) -> bool:
        return self._retained_inodes is not None

    def set_owner(self, name: str) -> None:
        """A peer's directory counts as empty. It is unchanged until a rejoin, so it can be returned."""
        self.owner_name = name
        if self.belongs_to_peer:
            self.marker = Marker(
                defect=f"the data directory belongs to {name}", progress=self.marker.progress
            )
            self.position = None

    def reopen_wal(self) -> None:
        """Call it whenever etcd exits or starts: the files of a stopped member may be replaced."""
        self.wal = WalReader(self._etcd_path)

    async def read_position(self) -> None:
        if not self.belongs_to_peer:
            self.position = await asyncio.to_thread(self.wal.read_position)
            self.last_required_entry = self.wal.last_required_entry

    def compare_files(self, is_running: bool) -> None:
        """Set a defect if the directory, or a stopped member's WAL, is not the one that was recorded."""
        self._saved_marker = self._store.load_marker()
        if self._saved_marker.disk_id != self.marker.disk_id and self._save_time > -float("inf"):
            self.marker = self._saved_marker
            self._saved_marker = Marker()  # The disk has no valid marker, so the next save is due.
        inodes = self.wal.segment_inodes
        if not is_running and any(self._saved_inodes.get(name, n) != n for name, n in inodes.items()):
            self.marker = replace(self.marker, defect=self.marker.defect or _REPLACED_WAL_DEFECT)

    async def save_changes(self, is_running: bool) -> None:
        """Without a newer marker the old one stays valid. etcd starts only after a successful save."""
        is_due = time.monotonic() - self._save_time >= _MARKER_INTERVAL_SECONDS
        is_due = is_due or self.marker.defect != self._saved_marker.defect
        inodes = self.wal.segment_inodes if is_running else self._saved_inodes
        has_changes = (self.marker != self._saved_marker and is_due) or inodes != self._saved_inodes
        if has_changes and not self.belongs_to_peer:
            with contextlib.suppress(OSError):
                await self.save_marker(self.marker, inodes)

    async def save_marker(self, marker: Marker, inodes: dict[str, int] | None = None) -> None:
        inodes = self._saved_inodes if inodes is None else inodes
        if self.marker.defect and not marker.defect:
            await asyncio.to_thread(clear_closed_flags, self._devices_path)
        await asyncio.to_thread(self._store.save_marker, marker, bool(self.owner_name), inodes)
        self._saved_marker = self.marker = marker
        self._saved_inodes, self._save_time = inodes, time.monotonic()

    async def save_provisional_defect(self) -> None:
        """A later supervisor could not identify the files that etcd has open. `save_changes` clears it."""
        with contextlib.suppress(OSError):
            if not (saved := self._store.load_marker()).defect:
                saved = replace(saved, defect=_REPLACED_WAL_DEFECT, progress=self.marker.progress)
                await asyncio.to_thread(
                    self._store.save_marker, saved, bool(self.owner_name), self._saved_inodes
                )

    async def report_replaced_wal(self, original: WalReader) -> None:
        """The peers order suspect disks by position, so it must not rise after the defect is reported."""
        with contextlib.suppress(OSError):
            await asyncio.to_thread(original.complete_copied_segments)
        with contextlib.suppress(OSError):
            await self.read_position()
        self.marker = replace(self.marker, defect=_REPLACED_WAL_DEFECT)

    async def reset_directory(self, identity: MemberIdentity | None) -> None:
        """Set the member aside, and with `identity` prepare its successor. An intact one is retained."""
        await asyncio.to_thread(clear_closed_flags, self._devices_path)
        is_intact = not self.marker.defect and self.position is not None
        self.position, self._retained_inodes = None, self._saved_inodes if is_intact else None
        await asyncio.to_thread(self._move_directory, "member", "previous")
        if not is_intact:
            await self.discard_previous_directory()
        if identity:
            await asyncio.to_thread(create_empty_wal, self._etcd_path, identity)
        self.owner_name = self._name
        self.reopen_wal()

    async def discard_previous_directory(self) -> None:
        self._retained_inodes = None
        await asyncio.to_thread(shutil.rmtree, self._etcd_path / "previous", ignore_errors=True)

    async def restore_previous_directory(self) -> None:
        """Abandon a provisional rejoin, whose member must be stopped. It has never voted."""
        assert self._retained_inodes is not None
        await asyncio.to_thread(self._move_directory, "previous", "member")
        self.reopen_wal()
        self.position = None
        with contextlib.suppress(OSError):
            self.position = self.wal.read_position()  # Peers must never see this disk as absent.
        self._saved_inodes, self._retained_inodes = self._retained_inodes, None

    def _move_directory(self, source_name: str, target_name: str) -> None:
        """Renames are atomic, so a crash cannot leave a partial directory that passes for a whole one."""
        source, target, discarded = (
            self._etcd_path / name for name in (source_name, target_name, "discarded")
        )
        if source.exists():
            shutil.rmtree(discarded, ignore_errors=True)
            if target.exists():
                shutil.rmtree(target.rename(discarded))
            sync_path(source.rename(target).parent)
