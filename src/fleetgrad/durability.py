"""Flushing files and directory entries to disk."""

import os
from pathlib import Path


def sync_path(path: Path) -> None:
    """Flush a file's data and metadata, or a directory's entries."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory_durably(directory: Path, mode: int = 0o700, creates_parents: bool = True) -> None:
    """Create `directory` and, with `creates_parents`, its missing parents, and flush their entries."""
    missing_paths = [path for path in (directory, *directory.parents) if not path.is_dir()]
    directory.mkdir(mode, parents=creates_parents, exist_ok=True)
    for path in missing_paths:
        sync_path(path.parent)
