"""Durable writes, and exclusive use of a data directory."""

import contextlib
import errno
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.durability import create_directory_durably as create_directory_durably
from fleetgrad.durability import sync_path as sync_path
from fleetgrad.errors import InputError


def sync_replica_files(config: ReplicaConfig, config_path: Path) -> None:
    """Flush what an operator copied to this machine, since a voter must be able to restart from it."""
    paths = {config_path, config.data_path, *config.credentials_path.glob("*"), config.archive_path}
    paths = {form for path in paths for form in (path.absolute(), path.resolve())}
    for path in paths.union(*(path.parents for path in paths)):
        try:
            sync_path(path)
        except OSError as error:
            # An absent archive, another user's parent directory and a read-only mount need no flush.
            if error.errno not in (errno.ENOENT, errno.EACCES, errno.EINVAL, errno.EROFS):
                raise InputError(f"cannot flush {path} to disk: {error}") from error


def get_staging_path(path: Path) -> Path:
    """Return the file that an interrupted write of `path` leaves behind."""
    return path.with_name(f"{path.name}.partial")


def write_file_durably(path: Path, content: bytes | memoryview, mode: int = 0o600) -> None:
    """Replace `path` atomically. After a power loss it has either the old or the new content."""
    create_directory_durably(path.parent)
    staging_path = get_staging_path(path)
    staging_path.unlink(missing_ok=True)  # an existing file would keep its owner and mode
    with open(staging_path, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as staging_file:
        staging_file.write(content)
        staging_file.flush()
        os.fsync(staging_file.fileno())
    staging_path.replace(path)
    sync_path(path.parent)


@contextlib.contextmanager
def try_lock_directory(directory: Path, lock_type: int = fcntl.LOCK_EX) -> Iterator[int | None]:
    """Yield a descriptor that holds a lock on `directory`, or None if another process has it.

    A child process that inherits the descriptor keeps the lock until it exits.
    """
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        try:
            fcntl.flock(descriptor, lock_type | fcntl.LOCK_NB)
        except BlockingIOError:
            is_locked = False
        else:
            is_locked = True
        yield descriptor if is_locked else None
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Wait for an exclusive lock on `directory`, so that commands which change it run one at a time."""
    try:
        descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    except OSError as error:
        raise InputError(f"cannot open directory={directory}: {error}") from error
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


def is_directory_locked(directory: Path) -> bool:
    """Return whether a process holds the exclusive lock. Concurrent calls do not see each other."""
    with try_lock_directory(directory, fcntl.LOCK_SH) as descriptor:
        return descriptor is None
