"""This account's record of the clusters that it restored from a backup without its repository.

The backup does not show that such a cluster exists, and a lost repository never gets the record of the fork.
"""

import logging
import os
from collections.abc import Iterable
from pathlib import Path

import msgspec

from fleetgrad.repository.forks import ForkRecord
from fleetgrad.server.files import write_file_durably

logger = logging.getLogger(__name__)


def get_state_directory(name: str, server_public_key: bytes) -> Path:
    root = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return Path(root, "fleetgrad", name, get_key_prefix(server_public_key))


def get_key_prefix(server_public_key: bytes) -> str:
    return server_public_key[:8].hex()


def record_restore(server_public_key: bytes, restore: ForkRecord) -> None:
    """An account without a home directory must still be able to restore, so an error is only logged."""
    path = get_state_directory("restores", server_public_key) / f"{restore.version}.json"
    try:
        write_file_durably(path, msgspec.json.encode(restore))
    except OSError as error:
        logger.warning("warning: cannot record this restore under XDG_STATE_HOME: %s", error)


def list_earlier_restores(server_public_keys: Iterable[bytes]) -> list[ForkRecord]:
    restores = []
    for public_key in server_public_keys:
        for path in sorted(get_state_directory("restores", public_key).glob("*.json")):
            try:
                restores.append(msgspec.json.decode(path.read_bytes(), type=ForkRecord))
            except (OSError, ValueError) as error:
                logger.warning("warning: cannot read the record of a restore in %s: %s", path, error)
    return restores
