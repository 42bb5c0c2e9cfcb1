"""The administrator's copy of each rollback, device change and rollout change, which outlives the cluster.

A restore applies the receipts that are newer than its backup. They hold no credential.
Each is also copied to the user's state directory, where a move of the cluster directory does not hide it.
"""

import contextlib
import glob
import hashlib
import logging
import os
import re
import zlib
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import msgspec

from fleetgrad.coordinator.entries import Device, Rollout
from fleetgrad.errors import FleetgradError
from fleetgrad.server.files import write_file_durably

RECEIPTS_DIRECTORY = "receipts"
TRIAL_FILE = "trial"
"""Beside the receipts of a cluster that tests a backup. It has the first version of that cluster."""
BUNDLE_PATTERN = "replayed-receipts-*"
"""A bundle is one file beside a restored cluster's receipts directory, with the receipts its restore read."""
_CHECKSUM_SIZE = 16
_UNCHECKED_SUFFIX_LENGTH = 8
"""Before release 0.7.0, a file's stem ended with this many random characters instead of a checksum."""

logger = logging.getLogger(__name__)


class ReceiptWriteError(FleetgradError):
    """A write is committed, but a restore from an earlier backup would lose it."""


class RestoreRecord(msgspec.Struct, frozen=True):
    """How a restored cluster started."""

    server_public_key: bytes
    device_digest: bytes
    """Of every device's name, key, labels and quarantine."""
    skipped_names: list[str] = []
    """Of the receipts that this restore, or one that it continues, skipped with --skip-failed-receipts."""
    is_trial: bool = False
    """If True, the record counts only for a backup that continues this restore."""
    omitted_names: list[str] = []
    """Those of `skipped_names` that were skipped only because their directory was not passed."""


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
    rollout_labels: dict[str, str] | None = None
    """Those that the rollout command named. None before release 0.7.0."""
    restore: RestoreRecord | None = None
    """Set in a restore's own receipt, whose `unix_time` is the latest time known to that restore."""


def _get_cluster_prefix(server_public_key: bytes) -> str:
    return server_public_key[:8].hex()


def _compute_checksum(content: bytes) -> str:
    return hashlib.blake2b(content, digest_size=_CHECKSUM_SIZE).hexdigest()


def _get_copies_root(server_public_key: bytes) -> Path:
    """Raises RuntimeError if the user has no home directory."""
    state_directory = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state")
    return state_directory / "fleetgrad" / "receipt-copies" / _get_cluster_prefix(server_public_key)


def _hash_path(directory: Path) -> str:
    return _compute_checksum(os.fsencode(os.path.abspath(directory)))


def list_copy_directories(server_public_keys: Sequence[bytes], directory: Path | None = None) -> list[Path]:
    """Return this user's copies of the receipts that were written in `directory`, by default in any."""
    name = _hash_path(directory) if directory else "*"
    try:
        roots = [_get_copies_root(key) for key in server_public_keys]
    except RuntimeError:
        return []
    return [root / match for root in roots for match in sorted(glob.glob(name, root_dir=root))]


def is_copy_directory(directory: Path) -> bool:
    """Return True if the name of `directory` is a result of `_hash_path`, for any user."""
    pattern = f"[0-9a-f]{{{2 * _CHECKSUM_SIZE}}}"
    return any(re.fullmatch(pattern, path.name) for path in (directory, directory.resolve()))


def describe_unlistable_copies(server_public_keys: Sequence[bytes]) -> list[str]:
    """Describe the errors that make `list_copy_directories` omit directories."""
    failures = []
    for key in server_public_keys:
        try:
            os.scandir(_get_copies_root(key)).close()
        except (FileNotFoundError, NotADirectoryError, RuntimeError):
            continue
        except OSError as error:
            failures.append(f"cannot list the copies of receipts under XDG_STATE_HOME: {error}")
    return failures


def write_copy(name: str, content: bytes, directory: Path, server_public_key: bytes) -> None:
    """`directory` is the receipts directory. The copy is optional, since a service may have no home."""
    try:
        write_file_durably(_get_copies_root(server_public_key) / _hash_path(directory) / name, content)
    except (OSError, RuntimeError) as error:
        logger.warning("cannot copy %s (%s); set XDG_STATE_HOME to a writable directory", name, error)


def create_receipt_name(server_public_key: bytes, receipt: Receipt) -> str:
    checksum = _compute_checksum(msgspec.msgpack.encode(receipt))
    return f"{_get_cluster_prefix(server_public_key)}-{receipt.head_index}-{checksum}.msgpack"


def write_receipt(directory: Path, server_public_key: bytes, receipt: Receipt) -> None:
    name, content = create_receipt_name(server_public_key, receipt), msgspec.msgpack.encode(receipt)
    write_file_durably(directory / name, content)
    if not (directory / TRIAL_FILE).exists():
        write_copy(name, content, directory, server_public_key)


def write_bundle(
    directory: Path, server_public_key: bytes, first_version: int, receipts: dict[Path, Receipt]
) -> None:
    """Save `receipts` beside the receipts `directory` of the cluster that starts at `first_version`."""
    content = zlib.compress(msgspec.msgpack.encode({path.name: r for path, r in receipts.items()}))
    name = BUNDLE_PATTERN.replace("*", f"{_get_cluster_prefix(server_public_key)}-version-{first_version}")
    write_file_durably(directory.with_name(name), content)


def parse_bundle_version(path: Path) -> int | None:
    """Return the `first_version` of the bundle at `path`, or None if its name has none."""
    text = path.name.partition("-version-")[2]
    return int(text) if path.match(BUNDLE_PATTERN) and text.isdecimal() else None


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


def _read_bundle(path: Path) -> dict[Path, Receipt]:
    receipts = msgspec.msgpack.decode(zlib.decompress(path.read_bytes()), type=dict[str, Receipt])
    return {path / name: receipt for name, receipt in receipts.items()}


def read_all_receipts(directory: Path) -> tuple[dict[Path, Receipt], dict[Path, str]]:
    """Return the receipts below `directory` by path, and a description of each failure.

    The path of a bundled receipt is that of its bundle, followed by its name.
    """
    errors: list[OSError] = []
    tree = os.walk(directory, onerror=errors.append, followlinks=True) if directory.exists() else ()
    paths = [Path(parent, name) for parent, _, names in tree for name in names]
    if directory.name == RECEIPTS_DIRECTORY:
        paths += directory.parent.glob(BUNDLE_PATTERN)
    failures = {Path(e.filename): f"cannot list the receipts in {e.filename}: {e.strerror}" for e in errors}
    failures |= {path: f"{path} is not a directory" for path in paths if path.name == RECEIPTS_DIRECTORY}
    receipts = {}
    for path in paths:
        is_bundle = path.match(BUNDLE_PATTERN) and not path.suffix
        try:
            if is_bundle:
                receipts.update(_read_bundle(path))
            elif path.match("*-*-*.msgpack"):
                receipts[path] = _read_receipt(path)
        except (OSError, ValueError, zlib.error) as error:
            failures[path] = f"cannot read the {'receipts in' if is_bundle else 'receipt'} {path}: {error}"
    return receipts, failures


def read_receipts(
    directory: Path, server_public_keys: Sequence[bytes]
) -> tuple[dict[Path, Receipt], dict[Path, str]]:
    """Like `read_all_receipts`, but only those of one cluster."""
    receipts, failures = read_all_receipts(directory)
    prefixes = tuple(f"{_get_cluster_prefix(key)}-" for key in server_public_keys)
    own_receipts = {path: r for path, r in receipts.items() if path.name.startswith(prefixes)}
    last_path = max(
        (path for path, receipt in receipts.items() if not receipt.restore),
        key=lambda path: (receipts[path].version, path in own_receipts),
        default=None,
    )
    if last_path and last_path not in own_receipts:
        failures[last_path] = (
            f"the newest receipt {last_path} lacks prefix={prefixes[-1]}, so it is another cluster's, "
            "or the server key was replaced or is damaged"
        )
    return own_receipts, failures
