"""Reading the position of an etcd member from its write-ahead log (WAL), and creating a new member's.

A segment is a sequence of frames followed by preallocated zeros. A frame is a little-endian 64-bit header
and a protobuf `walpb.Record`, padded to a multiple of 8 bytes. The header's low 56 bits are the record's
length. Each record holds the running CRC-32C of all data. As in etcd, the log ends at the first invalid one.
An unreadable record is invalid too.
"""

import errno
import os
import weakref
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, BinaryIO

import google_crc32c
import msgspec
from google.protobuf import message_factory
from google.protobuf.descriptor_pb2 import FieldDescriptorProto, FileDescriptorProto
from google.protobuf.message import DecodeError

from fleetgrad.durability import create_directory_durably, sync_path
from fleetgrad.storage.commit_log import REMOVAL_KEY_PREFIX, is_append_request
from fleetgrad.storage.etcd_client import MemberIdentity

SEGMENT_BYTES = 64_000_000
DAMAGED_FILE_ERRNOS = (errno.EIO, errno.EBADMSG, errno.EUCLEAN)
"""How a read reports an unreadable sector or a failed checksum of the file system."""

_HEADER_BYTES = 8
_METADATA_TYPE, _ENTRY_TYPE, _STATE_TYPE, _CHECKSUM_TYPE, _SNAPSHOT_TYPE = range(1, 6)


def _define_message(name: str, *field_names: str) -> Any:
    """Return a class for the leading fields of one of etcd's messages. All but `data` are integers."""
    file = FileDescriptorProto(name=name)
    fields = file.message_type.add(name=name).field
    for number, field_name in enumerate(field_names, 1):
        kind = FieldDescriptorProto.TYPE_BYTES if field_name == "data" else FieldDescriptorProto.TYPE_UINT64
        fields.add(name=field_name, number=number, type=kind)
    return message_factory.GetMessages([file])[name]


_Record = _define_message("Record", "type", "checksum", "data")
_Metadata = _define_message("Metadata", "member_id", "cluster_id")
_Entry = _define_message("Entry", "type", "term", "index")
_HardState = _define_message("HardState", "term", "vote", "commit_index")
_Snapshot = _define_message("Snapshot", "index", "term")


class LogPosition(msgspec.Struct, frozen=True):
    """What a member has on disk. `term` and `commit_index` never decrease on an intact disk."""

    term: int = 0
    commit_index: int = 0
    last_entry: tuple[int, int] = (0, 0)
    """(term, index). Raft elects only a member whose pair is the highest of a majority."""


class WalListingError(OSError):
    """The WAL's directory is damaged, or its permissions deny a listing."""


def create_empty_wal(etcd_directory: Path, identity: MemberIdentity) -> None:
    """Write the log with which a joining etcd begins, so that it starts as `identity` and asks no peer.

    Otherwise it takes its ID from the first peer that answers, however outdated, and exits unless it resolves
    the host of every member (journal/decisions/membership.md).
    """
    content, checksum = b"", 0
    for record_type, data in (
        (_CHECKSUM_TYPE, b""),
        (_METADATA_TYPE, _Metadata(**identity._asdict()).SerializeToString()),
        (_SNAPSHOT_TYPE, _Snapshot(index=0, term=0).SerializeToString()),
    ):
        checksum = google_crc32c.extend(checksum, data)
        record = _Record(type=record_type, checksum=checksum, data=data or None).SerializeToString()
        padding_bytes = -len(record) % 8
        header = len(record) | ((0x80 | padding_bytes) << 56 if padding_bytes else 0)
        content += header.to_bytes(_HEADER_BYTES, "little") + record + bytes(padding_bytes)
    create_directory_durably(directory := etcd_directory / "member" / "wal")
    with (directory / f"{0:016x}-{0:016x}.wal").open("xb") as segment:
        os.posix_fallocate(segment.fileno(), 0, SEGMENT_BYTES)
        segment.write(content)
        segment.flush()
        os.fsync(segment.fileno())
    sync_path(directory)


def _update_descriptors(descriptors: dict[Path, int], paths: Sequence[Path]) -> None:
    """Open the `paths` that `descriptors` lacks, and close all others."""
    for path in paths:
        if path not in descriptors:
            descriptors[path] = os.open(path, os.O_RDONLY)
    for path in descriptors.keys() - paths:
        os.close(descriptors.pop(path))


def _read_bytes(segment: BinaryIO, byte_count: int) -> bytes:
    try:
        return segment.read(byte_count)
    except OSError as error:
        if error.errno not in DAMAGED_FILE_ERRNOS:
            raise
        return b""


class WalReader:
    """Each call parses only the frames added since the previous one. Use a new reader after etcd exits."""

    def __init__(self, etcd_directory: Path) -> None:
        self._directory = etcd_directory / "member" / "wal"
        self._segment_name = ""
        self._offset = self._checksum = 0
        self._state = _HardState()
        self._last_entry = self._last_snapshot = (0, 0)
        self.member_id = 0
        """Known after `read_position`."""
        self.last_required_entry = (0, 0)
        """Later entries have the same term, and are neither appends nor changes of membership."""
        self._descriptors: dict[Path, int] = {}
        """Of the last two segments. While a file is open, no copy can reuse its inode number."""
        weakref.finalize(self, _update_descriptors, self._descriptors, ())
        self.segment_inodes: dict[str, int] = {}
        """Of those segments, by name."""
        self._last_frames: dict[Path, tuple[int, bytes]] = {}
        """The offset and bytes of the last valid frame of those segments. etcd never rewrites one."""
        self.has_replaced_segment = False
        """A running etcd then writes to a file that is no longer in its directory, or that lacks records."""

    def read_position(self) -> LogPosition | None:
        """Return a position that is synced to disk, or None if there is no WAL.

        Raises:
            OSError: The WAL is unreadable, or a segment was removed or replaced. See `verify_segments`.
        """
        segments = self._list_segments()[-2:]  # A new segment repeats the state, but not the last entry.
        if (segments[-1].name if segments else "") < self._segment_name:
            raise FileNotFoundError(f"segment={self._segment_name} is missing from {self._directory}")
        if not segments:
            return None
        _update_descriptors(self._descriptors, segments)
        self._last_frames = {path: frame for path, frame in self._last_frames.items() if path in segments}
        self.segment_inodes = {path.name: os.fstat(self._descriptors[path]).st_ino for path in segments}
        self._compare_segments()
        if self.has_replaced_segment:
            raise OSError(f"a segment in {self._directory} was replaced")
        for segment in segments:
            if segment.name > self._segment_name:
                self._segment_name, self._offset = segment.name, 0
            if segment.name == self._segment_name:
                self._read_segment(segment)
        last_entry = max(self._last_entry, self._last_snapshot)
        return LogPosition(self._state.term, self._state.commit_index, last_entry)

    def verify_segments(self) -> bool:
        """Return whether the segments last read are certainly at their paths. It needs no listing."""
        try:
            self._compare_segments()
        except OSError:
            return False
        return not self.has_replaced_segment

    def complete_copied_segments(self) -> None:
        """Append the missing records to each copy that replaced a segment. etcd must have exited."""
        for path, descriptor in self._descriptors.items():
            with path.open("r+b") as copy:
                if os.path.sameopenfile(copy.fileno(), descriptor):
                    continue
                content = os.pread(descriptor, os.fstat(descriptor).st_size, 0)
                if content.startswith(prefix := copy.read().rstrip(b"\0")):
                    copy.seek(len(prefix))
                    copy.write(memoryview(content)[len(prefix) :])
                    copy.truncate()
                    os.fsync(copy.fileno())

    def _compare_segments(self) -> None:
        """A replacement changes the inode. An overwrite in place with an older copy erases the last frame."""
        for path, descriptor in self._descriptors.items():
            self.has_replaced_segment |= not os.path.samestat(path.stat(), os.fstat(descriptor))
            offset, frame = self._last_frames.get(path, (0, b""))
            try:
                self.has_replaced_segment |= os.pread(descriptor, len(frame), offset) != frame
            except OSError as error:
                if error.errno not in DAMAGED_FILE_ERRNOS:
                    raise

    def _list_segments(self) -> list[Path]:
        """`Path.glob` would suppress errors."""
        try:
            return sorted(path for path in self._directory.iterdir() if path.suffix == ".wal")
        except (FileNotFoundError, NotADirectoryError):
            return []
        except OSError as error:
            if error.errno in (errno.EACCES, *DAMAGED_FILE_ERRNOS):
                raise WalListingError(error.errno, error.strerror, str(self._directory)) from error
            raise

    def _read_segment(self, path: Path) -> None:
        last_data: dict[int, bytes] = {}
        with path.open("rb") as segment:
            for record_type, data in self._iterate_valid_records(path, segment):
                last_data[record_type] = data
                if record_type == _SNAPSHOT_TYPE:
                    snapshot = _Snapshot.FromString(data)
                    self._last_snapshot = max(self._last_snapshot, (snapshot.term, snapshot.index))
                    self.last_required_entry = max(self.last_required_entry, self._last_snapshot)
                elif record_type == _ENTRY_TYPE:
                    self._record_entry(data)
            if _METADATA_TYPE in last_data:
                self.member_id = _Metadata.FromString(last_data[_METADATA_TYPE]).member_id
            if _STATE_TYPE in last_data:
                self._state = _HardState.FromString(last_data[_STATE_TYPE])
            if last_data:
                os.fdatasync(segment.fileno())

    def _record_entry(self, data: bytes) -> None:
        """A nonzero type is a change of membership."""
        entry = _Entry.FromString(data)
        is_new_term = entry.term != self._last_entry[0]
        self._last_entry = (entry.term, entry.index)
        if is_new_term or entry.type or is_append_request(data) or REMOVAL_KEY_PREFIX in data:
            self.last_required_entry = max(self.last_required_entry, self._last_entry)

    def _iterate_valid_records(self, path: Path, segment: BinaryIO) -> Iterator[tuple[int, bytes]]:
        """Yield (type, data). The next call reads an invalid record again, as etcd may be writing it."""
        record = _Record()
        segment.seek(self._offset)
        while (
            0 < (length := int.from_bytes(_read_bytes(segment, _HEADER_BYTES)[:-1], "little")) < SEGMENT_BYTES
        ):
            padded_length = length + -length % 8
            try:
                record.ParseFromString(frame := _read_bytes(segment, padded_length)[:length])
            except DecodeError:
                return
            data = record.data
            # A segment's first record carries the checksum over from the previous segment.
            checksum = google_crc32c.extend(self._checksum, data) if self._offset else record.checksum
            if checksum != record.checksum or not 1 <= record.type <= _SNAPSHOT_TYPE:
                return
            self._last_frames[path] = self._offset + _HEADER_BYTES, frame
            self._offset += _HEADER_BYTES + padded_length
            self._checksum = checksum
            yield record.type, data
