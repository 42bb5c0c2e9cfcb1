"""Reading the position of an etcd member from its write-ahead log (WAL), running or not.

A segment is a sequence of frames followed by preallocated zeros. A frame is a little-endian 64-bit header
and a protobuf `walpb.Record`. The header's low 56 bits are the record's length; if its top bit is set, the
low three bits of its top byte are the padding length. Each record holds the running CRC-32C of all data.
"""

import contextlib
import os
import struct
from collections import deque
from pathlib import Path

import msgspec

SEGMENT_BYTES = 64_000_000

_FRAME_HEADER = struct.Struct("<QBB")  # the header, then the tag and the value of `Record.type`
_HEADER_BYTES = 8
_CHUNK_BYTES = 1 << 16
_RECORD_PREFIX_BYTES = 1024
_ENTRY_TYPE, _STATE_TYPE, _SNAPSHOT_TYPE = 2, 3, 5


class LogPosition(msgspec.Struct, frozen=True):
    """What a member has on disk. `term` and `commit_index` never decrease on an intact disk."""

    term: int = 0
    commit_index: int = 0
    last_entry: tuple[int, int] = (0, 0)
    """(term, index). Raft elects only a member whose pair is the highest of a majority."""


def _decode_varint(data: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while data[offset] & 0x80:
        value |= (data[offset] & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
    return value | data[offset] << shift, offset + 1


def _decode_leading_integers(data: bytes) -> tuple[dict[int, int], bytes]:
    """Return a message's integer fields up to its first length-delimited field, and that field's bytes."""
    fields: dict[int, int] = {}
    offset = 0
    with contextlib.suppress(IndexError):  # the end of the message, or of a torn record
        while tag := data[offset]:
            value, offset = _decode_varint(data, offset + 1)
            if tag & 7:
                return fields, data[offset : offset + value]
            fields.setdefault(tag >> 3, value)  # A record without data is followed by the next frame.
    return fields, b""


def _update_checksum(checksum: int, data: bytes) -> int:
    """Continue a CRC-32C, which the standard library lacks."""
    checksum ^= 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def _read_record(descriptor: int, frame_offset: int) -> tuple[int, bytes]:
    """Return the checksum of a `walpb.Record` and the beginning of its data."""
    fields, data = _decode_leading_integers(
        os.pread(descriptor, _RECORD_PREFIX_BYTES, frame_offset + _HEADER_BYTES)
    )
    return fields.get(2, 0), data


class WalReader:
    """Each call parses only the frames added since the previous one. Use a new reader after etcd exits."""

    def __init__(self, etcd_directory: Path) -> None:
        self._directory = etcd_directory / "member" / "wal"
        self._segment_name = ""
        self._last_frame = (0, 0)
        self._term = self._commit_index = 0
        self._last_entry = self._last_snapshot = (0, 0)

    def read_position(self) -> LogPosition | None:
        """Return a position that is synced to disk, or None if there is no WAL."""
        segments = sorted(self._directory.glob("*.wal"))
        if not segments:
            return None
        # A new segment repeats the state, but not the last entry.
        for segment in segments[-2:]:
            if segment.name > self._segment_name:
                self._segment_name, self._last_frame = segment.name, (0, 0)
            if segment.name == self._segment_name:
                self._read_segment(segment)
        return LogPosition(self._term, self._commit_index, max(self._last_entry, self._last_snapshot))

    def _read_segment(self, path: Path) -> None:
        with path.open("rb", buffering=0) as segment:
            for record_type, frames in self._find_last_frames(segment.fileno()).items():
                for previous_offset, offset in frames:
                    previous_checksum, _ = _read_record(segment.fileno(), previous_offset)
                    checksum, data = _read_record(segment.fileno(), offset)
                    # A corrupt state would become a record that this replica can never reach again.
                    # Entries are too long to verify in Python, and are not recorded.
                    if record_type == _ENTRY_TYPE or _update_checksum(previous_checksum, data) == checksum:
                        self._apply_record(record_type, _decode_leading_integers(data)[0])
            os.fdatasync(segment.fileno())

    def _find_last_frames(self, descriptor: int) -> dict[int, deque[tuple[int, int]]]:
        """Return the last two frames of each type, as the last may be torn, with their predecessors."""
        frames = {
            kind: deque[tuple[int, int]](maxlen=2) for kind in (_ENTRY_TYPE, _STATE_TYPE, _SNAPSHOT_TYPE)
        }
        file_bytes = os.fstat(descriptor).st_size
        previous_offset, offset = self._last_frame
        chunk_offset, chunk = 0, b""
        while offset + _FRAME_HEADER.size <= file_bytes:
            if offset + _FRAME_HEADER.size > chunk_offset + len(chunk):
                chunk_offset = offset
                chunk = os.pread(descriptor, _CHUNK_BYTES, offset).ljust(_FRAME_HEADER.size, b"\0")
            header, _, record_type = _FRAME_HEADER.unpack_from(chunk, offset - chunk_offset)
            if header == 0:
                break
            self._last_frame = (
                previous_offset,
                offset,
            )  # The next call reads it again: it may be incomplete.
            if record_type in frames:
                frames[record_type].append(self._last_frame)
            previous_offset = offset
            offset += _HEADER_BYTES + (header & (1 << 56) - 1) + (header >> 56 & 7 if header >> 63 else 0)
        return frames

    def _apply_record(self, record_type: int, fields: dict[int, int]) -> None:
        if record_type == _ENTRY_TYPE and 3 in fields:  # raftpb.Entry: type, term, index
            self._last_entry = (fields.get(2, 0), fields[3])
        elif record_type == _STATE_TYPE:  # raftpb.HardState: term, vote, commit
            self._term = max(self._term, fields.get(1, 0))
            self._commit_index = max(self._commit_index, fields.get(3, 0))
        elif record_type == _SNAPSHOT_TYPE:  # walpb.Snapshot: index, term
            self._last_snapshot = max(self._last_snapshot, (fields.get(2, 0), fields.get(1, 0)))
