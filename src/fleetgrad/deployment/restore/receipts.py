"""Reading receipts: the files in which releases 0.5.0 to 0.7.0 recorded each operator's changes."""

import hashlib
import os
import zlib
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from fleetgrad.coordinator.entries import Device, Rollout
from fleetgrad.deployment.backup import RECEIPTS_DIRECTORY, BackupSource
from fleetgrad.deployment.restore.history import get_key_prefix, get_state_directory
from fleetgrad.errors import InputError

_TEST_MARKER_FILE = "trial"
_BUNDLE_PATTERN = "replayed-receipts-*"
"""One file beside a restored cluster's receipts directory, with the receipts that its restore read."""
_UNCHECKED_SUFFIX_LENGTH = 8
"""Before release 0.7.0, a file's stem ended with this many random characters instead of a checksum."""


class RestoreRecord(msgspec.Struct, frozen=True):
    server_public_key: bytes
    is_trial: bool = False


class Receipt(msgspec.Struct, frozen=True):
    """States what was true after the entry at `head_index`, also if the write changed nothing."""

    version: int
    head_index: int
    unix_time: float = msgspec.field(default=0.0, name="rollout_unix_time")
    """Before release 0.7.0, only the receipt of a rollout change had one."""
    enrolled_devices: list[Device] = []
    reuses_keys: bool = False
    revoked_names: list[str] = []
    reason: str = ""
    quarantine_names: list[str] = []
    is_release: bool = False
    """True if `quarantine_names` were released."""
    rollout: Rollout | None = None
    """Every share after the change."""
    rollback_source_version: int | None = None
    rollout_labels: dict[str, str] | None = None
    """Those that the rollout command named. None before release 0.7.0."""
    restore: RestoreRecord | None = None


class ReceiptFile(NamedTuple):
    path: Path
    """That of a bundled receipt is its bundle's, followed by its name."""
    receipt: Receipt
    caution: str
    """Set if the receipt is known to be from another cluster."""


class Receipts(NamedTuple):
    files: list[ReceiptFile]
    """By version and index. Among the receipts of one cluster, that is the order of their changes."""
    failures: list[str]
    key_replacement_version: int
    """Of the last restore that gave the cluster a server key which the backup does not know, or 0."""


def _read_file(path: Path) -> dict[Path, Receipt]:
    if path.match(_BUNDLE_PATTERN) and not path.suffix:
        receipts = msgspec.msgpack.decode(zlib.decompress(path.read_bytes()), type=dict[str, Receipt])
        return {path / name: receipt for name, receipt in receipts.items()}
    if not path.match("*-*-*.msgpack"):
        return {}
    content, checksum = path.read_bytes(), path.stem.rpartition("-")[2]
    if (
        len(checksum) != _UNCHECKED_SUFFIX_LENGTH
        and checksum != hashlib.blake2b(content, digest_size=16).hexdigest()
    ):
        raise ValueError("the content does not match the checksum in the file's name")
    return {path: msgspec.msgpack.decode(content, type=Receipt)}


def _read_directories(directories: Iterable[Path], failures: dict[Path, str]) -> dict[Path, Receipt]:
    def record_error(error: OSError) -> None:
        if not isinstance(error, FileNotFoundError | NotADirectoryError):
            failures[Path(error.filename)] = f"cannot list the receipts in {error.filename}: {error.strerror}"

    receipts = {}
    for directory in directories:
        tree = os.walk(directory, onerror=record_error, followlinks=True)
        paths = [Path(parent, name) for parent, _, names in tree for name in names]
        if directory.name == RECEIPTS_DIRECTORY:
            paths += directory.parent.glob(_BUNDLE_PATTERN)
        for path in paths:
            try:
                receipts.update(_read_file(path))
            except (OSError, ValueError, zlib.error) as error:
                failures[path] = f"cannot read {path}: {error}"
    return receipts


def read_receipts(
    source: BackupSource | None, directories: Sequence[Path], public_keys: Sequence[bytes]
) -> Receipts:
    """Read `directories`, the directory that took the backup, and this user's copies from 0.7.0."""
    for directory in directories:
        if not directory.is_dir():
            raise InputError(f"receipts={directory} is not a directory")
    if source:
        directories = [*directories, Path(source.receipts_directory)]
    failures: dict[Path, str] = {}
    receipts, read_keys = _read_directories(directories, failures), set[bytes]()
    while (
        keys := {*public_keys, *(r.restore.server_public_key for r in receipts.values() if r.restore)}
        - read_keys
    ):
        receipts |= _read_directories((get_state_directory("receipt-copies", key) for key in keys), failures)
        read_keys |= keys
    prefixes = tuple(f"{get_key_prefix(key)}-" for key in read_keys)
    paths = {path.name: path for path in reversed(receipts)}
    files, key_replacement_version = [], 0
    for path in sorted(paths.values(), key=lambda p: (receipts[p].version, receipts[p].head_index, p.name)):
        receipt, caution = receipts[path], ""
        if not path.name.startswith(prefixes):
            caution = "it is from a cluster with another server key"
        elif os.path.exists(path.with_name(_TEST_MARKER_FILE)):
            caution = "it is from a test with --allow-running-original"
        if receipt.restore is None:
            files.append(ReceiptFile(path, receipt, caution))
        elif not (caution or receipt.restore.is_trial or receipt.restore.server_public_key in public_keys):
            key_replacement_version = receipt.version
    descriptions = [description for path, description in failures.items() if path.name not in paths]
    return Receipts(files, descriptions, key_replacement_version)
