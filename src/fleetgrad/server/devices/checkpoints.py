"""Saving the table's columns, and a document that describes them.

Invariant: the directory always has one whole checkpoint, and a read returns exactly what was saved or
nothing. A segment's file is named by its SHA-256, and never changes. Replacing the manifest is the commit.
"""

import contextlib
import hashlib
from collections.abc import Mapping
from pathlib import Path

import msgspec
import numpy as np

from fleetgrad.server.devices.columns import Columns, create_executor
from fleetgrad.server.files import create_directory_durably, write_file_durably

SEGMENT_ROW_COUNT = 1 << 20
_MANIFEST_NAME = "manifest"
_DIGEST_SIZE = 32


class SavedColumns(msgspec.Struct):
    row_count: int
    file_names: dict[str, list[str]]
    """Those of each column's segments."""


class Manifest(msgspec.Struct):
    document: bytes
    groups: dict[str, SavedColumns]


def _format_file_name(column_name: str, content: bytes | memoryview) -> str:
    return f"{column_name}-{hashlib.sha256(content).hexdigest()}"


def read_manifest(directory: Path) -> Manifest | None:
    """Return None if it is absent or damaged."""
    with contextlib.suppress(OSError):
        content = (directory / _MANIFEST_NAME).read_bytes()
        if hashlib.sha256(content[_DIGEST_SIZE:]).digest() == content[:_DIGEST_SIZE]:
            return msgspec.msgpack.decode(content[_DIGEST_SIZE:], type=Manifest)
    return None


def _read_segment(path: Path, column_name: str) -> bytes | None:
    """Delete a damaged segment, because a later checkpoint would reuse its file."""
    with contextlib.suppress(OSError):
        if _format_file_name(column_name, content := path.read_bytes()) == path.name:
            return content
    path.unlink(missing_ok=True)
    return None


def load_columns(directory: Path, saved: SavedColumns, columns: Columns) -> bool:
    """Fill `columns`. Return False if a segment is absent or damaged, which leaves them incomplete."""
    columns.reserve_rows(saved.row_count)
    is_complete = saved.file_names.keys() == set(columns.names)
    for name in columns.names:
        column, first_row = columns[name], 0
        for file_name in saved.file_names.get(name, ()):
            content = _read_segment(directory / file_name, name)
            is_complete &= content is not None
            segment = np.frombuffer(content or b"", column.dtype)
            if segment.any():  # a page that is never written takes no memory
                column[first_row : first_row + len(segment)] = segment
            first_row += len(segment)
    return is_complete


def _save_columns(directory: Path, columns: Columns) -> SavedColumns:
    """Hashing and writing release the GIL, so the columns are saved in parallel."""

    def save_column(name: str) -> list[str]:
        file_names = []
        for row in range(0, columns.row_count, SEGMENT_ROW_COUNT):
            segment = columns[name][row : row + SEGMENT_ROW_COUNT]
            file_names.append(_format_file_name(name, segment.data))
            if not (path := directory / file_names[-1]).exists():
                write_file_durably(path, segment.tobytes())
        return file_names

    create_directory_durably(directory)
    with create_executor() as executor:
        file_names = dict(zip(columns.names, executor.map(save_column, columns.names), strict=True))
    return SavedColumns(columns.row_count, file_names)


def _delete_unused_files(directory: Path) -> None:
    groups = manifest.groups.values() if (manifest := read_manifest(directory)) else ()
    used_names = {name for group in groups for names in group.file_names.values() for name in names}
    for path in list(directory.glob("*")):
        if path.name != _MANIFEST_NAME and path.name not in used_names:
            path.unlink()


def save_checkpoint(directory: Path, document: bytes, groups: Mapping[str, Columns]) -> None:
    """Write only the segments that have changed. A failure leaves the previous checkpoint."""
    try:
        manifest = Manifest(document, {name: _save_columns(directory, c) for name, c in groups.items()})
        content = msgspec.msgpack.encode(manifest)
        write_file_durably(directory / _MANIFEST_NAME, hashlib.sha256(content).digest() + content)
    finally:
        _delete_unused_files(directory)
