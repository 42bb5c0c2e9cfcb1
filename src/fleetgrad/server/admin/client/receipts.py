"""The administrator's copy of each rollback, device change and rollout change, which outlives the cluster.

A restore applies the receipts that are newer than its backup. They hold no credential.
"""

import contextlib
import hashlib
import os
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import msgspec

from fleetgrad.coordinator.entries import Device, Rollout
from fleetgrad.errors import FleetgradError
from fleetgrad.server.files import write_file_durably

RECEIPTS_DIRECTORY = "receipts"
_CHECKSUM_SIZE = 16
_UNCHECKED_SUFFIX_LENGTH = 8
"""Before release 0.7.0, a file's stem ended with this many random characters instead of a checksum."""


class ReceiptWriteError(FleetgradError):
    """A write is committed, but a restore from an earlier backup would lose it."""


class Receipt(msgspec.Struct, frozen=True):
    """States what was true after the entry at `head_index`, also if the write changed nothing."""

    version: int
    head_index: int
    unix_time: float = msgspec.field(default=0.0, name="rollout_unix_time")
    """Of the write. Before release 0.7.0, only the receipt of a rollout change had one."""
    enrolled_devices: list[Device] = []
    reuses_keys: bool = False
    revoked_names: list[str] = []
    reason: str = ""
    quarantine_names: list[str] = []
    is_release: bool = False
    """True if `quarantine_names` were released."""
    rollout: Rollout | None = None
    """Every share after the change. Its key is empty before release 0.7.0."""
    rollback_source_version: int | None = None


def _get_cluster_prefix(server_public_key: bytes) -> str:
    return server_public_key[:8].hex()


def _compute_checksum(content: bytes) -> str:
    return hashlib.blake2b(content, digest_size=_CHECKSUM_SIZE).hexdigest()


def write_receipt(directory: Path, server_public_key: bytes, receipt: Receipt) -> None:
    content = msgspec.msgpack.encode(receipt)
    name = f"{_get_cluster_prefix(server_public_key)}-{receipt.head_index}-{_compute_checksum(content)}"
    write_file_durably(directory / f"{name}.msgpack", content)


@contextlib.contextmanager
def defer_write_errors(write: Callable[[Receipt], None]) -> Iterator[Callable[[Receipt], None]]:
    """Yield a wrapper of `write` that fails only at the end, so that a full disk stops no revocation."""
    errors: list[OSError] = []

    def try_write(receipt: Receipt) -> None:
        try:
            write(receipt)
        except OSError as error:
            errors.append(error)

    yield try_write
    if errors:
        raise ReceiptWriteError(
            f"the change is committed, but has no receipt ({errors[0]}); take a backup, or repeat the "
            "command once the directory is writable"
        )


def _read_receipt(path: Path) -> Receipt:
    content, checksum = path.read_bytes(), path.stem.rpartition("-")[2]
    if len(checksum) != _UNCHECKED_SUFFIX_LENGTH and checksum != _compute_checksum(content):
        raise ValueError("the content does not match the checksum in the file's name")
    return msgspec.msgpack.decode(content, type=Receipt)


def read_receipts(
    directory: Path, server_public_keys: Sequence[bytes]
) -> tuple[dict[Path, Receipt], list[str]]:
    """Return one cluster's receipts below `directory` by path, and a description of each failure."""
    errors: list[OSError] = []
    tree = os.walk(directory, onerror=errors.append, followlinks=True)
    paths = [Path(parent, name) for parent, _, names in tree for name in names]
    failures = [f"cannot list the receipts in {error.filename}: {error.strerror}" for error in errors]
    failures += [f"{path} is not a directory" for path in paths if path.name == RECEIPTS_DIRECTORY]
    receipts = {}
    for path in paths:
        try:
            if path.match("*-*-*.msgpack"):
                receipts[path] = _read_receipt(path)
        except (OSError, ValueError) as error:
            failures.append(f"cannot read the receipt {path}: {error}")
    prefixes = tuple(f"{_get_cluster_prefix(key)}-" for key in server_public_keys)
    own_receipts = {path: r for path, r in receipts.items() if path.name.startswith(prefixes)}
    last_path = max(receipts, key=lambda path: (receipts[path].version, path in own_receipts), default=None)
    if last_path and last_path not in own_receipts:
        failures.append(
            f"the newest receipt {last_path} lacks prefix={prefixes[-1]}, so it is another cluster's, "
            "or the server key was replaced or is damaged"
        )
    return own_receipts, failures
