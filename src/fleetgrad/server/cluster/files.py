"""Durable writes, and exclusive use of a data directory."""

import contextlib
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path


def sync_path(path: Path) -> None:
    """Flush a file's data and metadata, or a directory's entries."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_file_durably(path: Path, content: bytes, mode: int = 0o600) -> None:
    """Replace `path` atomically. After a power loss it has either the old or the new content."""
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    staging_path = path.with_name(f"{path.name}.partial")
    with open(staging_path, "wb", opener=lambda name, flags: os.open(name, flags, mode)) as staging_file:
        staging_file.write(content)
        staging_file.flush()
        os.fsync(staging_file.fileno())
    staging_path.replace(path)
    sync_path(path.parent)


@contextlib.contextmanager
def try_lock_directory(directory: Path) -> Iterator[int | None]:
    """Yield a descriptor that holds an exclusive lock on `directory`, or None if another process has it.

    A child process that inherits the descriptor keeps the lock until it exits.
    """
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            is_locked = False
        else:
            is_locked = True
        yield descriptor if is_locked else None
    finally:
        os.close(descriptor)
