"""The administrator's copy of each rollback, device change and rollout change, which outlives the cluster.

A restore applies the receipts that are newer than its backup. They hold no secret.
"""

import logging
import secrets
from collections.abc import Iterable
from pathlib import Path

import msgspec

from fleetgrad.coordinator.entries import Device, Rollout
from fleetgrad.errors import InputError
from fleetgrad.server.files import write_file_durably

RECEIPTS_DIRECTORY = "receipts"

logger = logging.getLogger(__name__)


class Receipt(msgspec.Struct, frozen=True):
    version: int
    head_index: int
    enrolled_devices: list[Device] = []
    revoked_names: list[str] = []
    reason: str = ""
    quarantine_names: list[str] = []
    is_release: bool = False
    """True if `quarantine_names` were released."""
    rollout: Rollout | None = None
    """Every share after the change, without the key."""
    rollout_unix_time: float = 0.0
    rollback_source_version: int | None = None

    @property
    def position(self) -> tuple[int, int]:
        """Increases along the log, and also across a restore, which reuses indexes but no version."""
        return self.version, self.head_index


def _get_cluster_prefix(server_public_key: bytes) -> str:
    return server_public_key[:8].hex()


def write_receipt(directory: Path, server_public_key: bytes, receipt: Receipt) -> None:
    """A read-only `directory` must not stop a revocation, so an error is only logged."""
    name = f"{_get_cluster_prefix(server_public_key)}-{receipt.head_index}-{secrets.token_hex(4)}.msgpack"
    try:
        write_file_durably(directory / name, msgspec.msgpack.encode(receipt))
    except OSError as error:
        logger.warning("warning: the change is committed, but has no receipt (%s); take a backup", error)


def read_receipts(directories: Iterable[Path], server_public_key: bytes) -> list[Receipt]:
    """Return the receipts of one cluster, oldest first."""
    pattern = f"{_get_cluster_prefix(server_public_key)}-*.msgpack"
    receipts = []
    for path in {path.name: path for directory in directories for path in directory.rglob(pattern)}.values():
        try:
            receipts.append(msgspec.msgpack.decode(path.read_bytes(), type=Receipt))
        except (OSError, ValueError) as error:
            raise InputError(f"cannot read the receipt {path}: {error}") from error
    return sorted(receipts, key=lambda receipt: receipt.position)
