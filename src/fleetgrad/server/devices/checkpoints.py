"""Saving the table's columns, and a document that describes them.

Invariant: the directory always has one whole checkpoint, and a read returns exactly what was saved or
nothing. A segment's file is named by its SHA-256, and never changes. Replacing the manifest is the commit.
"""

import contextlib
import hashlib
from collections.abc import Mapping
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path

import msgspec
import numpy as np

from fleetgrad.server.devices.columns import Column, Columns, Segment, create_executor
from fleetgrad.server.files import write_file_durably

_MANIFEST_NAME = "manifest"
_DIGEST_SIZE = 32


class SavedColumns(msgspec.Struct):
    row_count: int
    file_names: dict[str, dict[int, str]]
    """By column and segment number. The other segments are zero."""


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

    def load_segment(segment: Segment) -> bool:
        name, first_row = segment.column_name, segment.rows.start
        file_name, future = saved.file_names[name][segment.number], Future[str]()
        if (content := _read_segment(directory / file_name, name)) is None:
            return False
        values = np.frombuffer(content, columns[name].dtype)
        columns.set_values(name, slice(first_row, first_row + len(values)), values)
        future.set_result(file_name)
        columns.file_names[segment] = future
        return True

    columns.reserve_rows(saved.row_count)
    if saved.file_names.keys() != set(columns.names):
        return False
    segments = [Segment(name, number) for name, numbers in saved.file_names.items() for number in numbers]
    with create_executor() as executor:  # reading, hashing and copying release the GIL
        return False not in set(executor.map(load_segment, segments))


def _delete_unused_files(directory: Path) -> None:
    groups = manifest.groups.values() if (manifest := read_manifest(directory)) else ()
    used_names = {name for group in groups for names in group.file_names.values() for name in names.values()}
    for path in list(directory.glob("*")):
        if path.name != _MANIFEST_NAME and path.name not in used_names:
            path.unlink()


class CheckpointWriter:
    """Copies the changed segments in the caller's thread, and hashes and writes them in its own."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._executor = ThreadPoolExecutor(1, "checkpoint")
        self._futures: list[Future[None]] = []

    @property
    def is_writing(self) -> bool:
        return not all(future.done() for future in self._futures)

    def wait_for_checkpoint(self) -> None:
        wait(self._futures)

    def _write_segment(self, column_name: str, copies: list[Column]) -> str:
        """`copies` has one item. The traceback of a failure must not keep it in memory."""
        content = copies.pop().data
        try:
            if not (path := self._directory / _format_file_name(column_name, content)).exists():
                write_file_durably(path, content)
        finally:
            content.release()
        return path.name

    def _is_saved(self, file_name: Future[str] | None) -> bool:
        return bool(
            file_name and not file_name.exception() and (self._directory / file_name.result()).exists()
        )

    def _copy_segments(self, columns: Columns) -> dict[Segment, Future[str]]:
        def copy_segment(segment: Segment) -> Future[str]:
            file_name = columns.file_names[segment]
            if file_name is None or not self._is_saved(file_name):
                copies = [columns[segment.column_name][segment.rows].copy()]
                file_name = self._executor.submit(self._write_segment, segment.column_name, copies)
                columns.file_names[segment] = file_name
            return file_name

        segments = list(columns.file_names)
        with create_executor() as executor:
            return dict(zip(segments, executor.map(copy_segment, segments), strict=True))

    def start_checkpoint(self, document: bytes, groups: Mapping[str, Columns]) -> Future[None]:
        """`groups` may change once this returns. A failure leaves the previous checkpoint."""
        self.wait_for_checkpoint()
        file_names = {name: self._copy_segments(columns) for name, columns in groups.items()}
        saved = {name: SavedColumns(c.row_count, {n: {} for n in c.names}) for name, c in groups.items()}

        def write_manifest() -> None:
            try:
                for name, futures in file_names.items():
                    for segment, future in futures.items():
                        saved[name].file_names[segment.column_name][segment.number] = future.result()
                content = msgspec.msgpack.encode(Manifest(document, saved))
                write_file_durably(
                    self._directory / _MANIFEST_NAME, hashlib.sha256(content).digest() + content
                )
            finally:
                _delete_unused_files(self._directory)

        self._futures = [self._executor.submit(write_manifest)]
        return self._futures[0]
