"""`replica.log`, to which all processes of a replica append through one inherited descriptor."""

import asyncio
import fcntl
import itertools
import logging
import os
import shutil
import sys
from pathlib import Path

MAX_LOG_BYTES = 16 << 20
ROTATED_LOG_COUNT = 3

_POLL_SECONDS = 1.0

logger = logging.getLogger(__name__)


def get_log_path(config_path: Path) -> Path:
    return config_path.with_name("replica.log")


def rotate_log(path: Path) -> None:
    """Move the content to `path`.1, and that file's to `path`.2. The writers keep their descriptor.

    A line that is written between the last read and the truncation is lost. A pipe would lose none, but then
    a stopped supervisor would block etcd.
    """
    rotated_paths = [path.with_name(f"{path.name}.{n}") for n in range(1, ROTATED_LOG_COUNT + 1)]
    staging_path = path.with_name(f"{path.name}.partial")
    with path.open("r+b") as log_file, staging_path.open("wb") as staging_file:
        shutil.copyfileobj(log_file, staging_file)
        staging_file.flush()
        log_file.truncate(0)
    for source, destination in reversed(list(itertools.pairwise([staging_path, *rotated_paths]))):
        if source.exists():
            source.replace(destination)


async def limit_log_size(path: Path) -> None:
    """Rotate `path` whenever it is full, if standard error goes there. Another destination is not ours."""
    descriptor = sys.stderr.fileno()
    if not (path.exists() and os.path.samestat(path.stat(), os.fstat(descriptor))):
        return
    # Otherwise the next write would go to the offset before the truncation.
    fcntl.fcntl(descriptor, fcntl.F_SETFL, fcntl.fcntl(descriptor, fcntl.F_GETFL) | os.O_APPEND)
    while True:
        try:
            if path.stat().st_size > MAX_LOG_BYTES:
                await asyncio.to_thread(rotate_log, path)
        except OSError as error:
            logger.debug("cannot rotate %s: %s", path, error)
        await asyncio.sleep(_POLL_SECONDS)
