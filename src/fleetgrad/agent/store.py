"""Durable storage of an agent's state."""

import contextlib
import errno
import hashlib
import json
import math
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Protocol, runtime_checkable

from fleetgrad.durability import sync_path
from fleetgrad.errors import FleetgradError

STATE_FORMAT_VERSION = 1
_CHECKSUM_SIZE = 16
_MAX_WRITE_SECONDS = 30.0
_SLOT_SIZE, _SLOT_COUNT = 32_768, 2

Document = dict[str, Any]


class StateStore(Protocol):
    def write(self, name: str, document: Document) -> None:
        """Replace a JSON-compatible document atomically. It must survive a power cut once this returns.

        An empty `document` deletes the saved one, which must succeed without free space. Raises OSError.
        """

    def read(self, name: str) -> Document | None:
        """Return the document, or None if it is absent or damaged. The agent recovers from either."""


@runtime_checkable
class PreallocatingStore(StateStore, Protocol):
    """A store that can reserve the space of a document, and replace it there on a full disk."""

    def preallocate(self, name: str) -> None:
        """Reserve the space unless it exists. Raises OSError."""

    def overwrite(self, name: str, document: Document) -> None:
        """Like `write`, but within the reserved space."""

    def read_overwritten(self, name: str) -> Document | None: ...


def write_private_file(path: Path, data: bytes) -> None:
    """Replace `path` atomically and durably with a file of mode 0600."""
    temporary_path = path.with_name(f".{path.name}.tmp")
    _delete_regular_file(temporary_path)  # an existing file would keep its owner and mode
    try:
        with open(temporary_path, "xb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)
    except OSError:
        _delete_regular_file(temporary_path)  # a partial file would keep the disk full
        raise
    sync_path(path.parent)


def _delete_regular_file(path: Path) -> None:
    if path.is_file():
        path.unlink(missing_ok=True)


def _compute_checksum(data: bytes) -> bytes:
    return hashlib.blake2b(data, digest_size=_CHECKSUM_SIZE).digest()


class FileStore:
    """One file per document: a checksum, then JSON."""

    def __init__(self, directory: Path) -> None:
        with contextlib.suppress(OSError):  # each write reports it
            if not directory.is_dir():  # on a frozen file system, `mkdir` blocks even if it exists
                directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._directory = directory

    def write(self, name: str, document: Document) -> None:
        if not document:
            (self._directory / name).unlink(missing_ok=True)
            sync_path(self._directory)
            return
        data = json.dumps([STATE_FORMAT_VERSION, document], separators=(",", ":")).encode()
        write_private_file(self._directory / name, _compute_checksum(data) + data)

    def preallocate(self, name: str) -> None:
        path = self._directory / name
        if not path.is_file() or path.stat().st_size != _SLOT_COUNT * _SLOT_SIZE:
            write_private_file(path, b" " * (_SLOT_COUNT * _SLOT_SIZE))

    def overwrite(self, name: str, document: Document) -> None:
        """Writes alternate between two slots, so that a power cut keeps the previous document."""
        number = self._read_latest_slot(name)[0] + 1
        data = json.dumps([number, document], separators=(",", ":")).encode()
        data = data.ljust(_SLOT_SIZE - _CHECKSUM_SIZE)
        if (size := _CHECKSUM_SIZE + len(data)) > _SLOT_SIZE:
            raise OSError(errno.EFBIG, f"name={name!r} has size={size}, above the reserved {_SLOT_SIZE}")
        with open(self._directory / name, "r+b") as file:
            file.seek(number % _SLOT_COUNT * _SLOT_SIZE)
            file.write(_compute_checksum(data) + data)
            file.flush()
            os.fsync(file.fileno())

    def read_overwritten(self, name: str) -> Document | None:
        try:
            return self._read_latest_slot(name)[1]
        except OSError:
            return None

    def _read_latest_slot(self, name: str) -> tuple[int, Document | None]:
        content, slots = (self._directory / name).read_bytes(), [(0, None)]
        for offset in range(0, len(content), _SLOT_SIZE):
            data = content[offset + _CHECKSUM_SIZE : offset + _SLOT_SIZE]
            if content[offset : offset + _CHECKSUM_SIZE] == _compute_checksum(data):
                slots.append(tuple(json.loads(data)))
        return max(slots, key=lambda slot: slot[0])

    def read_change_time(self, name: str) -> int | None:
        """Return the file's `st_ctime_ns`, which no copy preserves, or None if it is unavailable."""
        try:
            return (self._directory / name).stat().st_ctime_ns
        except OSError:
            return None

    def read(self, name: str) -> Document | None:
        path = self._directory / name
        try:
            content = path.read_bytes()
        except OSError:
            return None
        checksum, data = content[:_CHECKSUM_SIZE], content[_CHECKSUM_SIZE:]
        if checksum != _compute_checksum(data):
            return None
        try:
            format_version, document = json.loads(data)
        except ValueError:  # the C program's files have the same names and checksum
            return None
        if format_version != STATE_FORMAT_VERSION:
            raise FleetgradError(
                f"{path} has format {format_version}; this release reads {STATE_FORMAT_VERSION}"
            )
        return dict(document)


class MonitoredFileStore(FileStore):
    """Shows other threads whether a write blocks."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self._deadline = math.inf

    @property
    def has_timed_out(self) -> bool:
        """True once a write has exceeded `_MAX_WRITE_SECONDS`, until `clear_timeout`."""
        return time.monotonic() > self._deadline

    def clear_timeout(self) -> None:
        self._deadline = math.inf

    def write(self, name: str, document: Document) -> None:
        with self._monitor_write():
            super().write(name, document)

    def preallocate(self, name: str) -> None:
        with self._monitor_write():
            super().preallocate(name)

    def overwrite(self, name: str, document: Document) -> None:
        with self._monitor_write():
            super().overwrite(name, document)

    @contextlib.contextmanager
    def _monitor_write(self) -> Iterator[None]:
        self._deadline = min(self._deadline, time.monotonic() + _MAX_WRITE_SECONDS)
        try:
            yield
        finally:
            if not self.has_timed_out:
                self.clear_timeout()
