"""Finding the receipts for a restore, and keeping them for the next one."""

import contextlib
import glob
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from fleetgrad.config.replica import load_administrator_config
from fleetgrad.deployment.backup import BackupSource
from fleetgrad.deployment.receipt_order import order_receipts
from fleetgrad.errors import InputError
from fleetgrad.server.admin.client.receipts import (
    BUNDLE_PATTERN,
    RECEIPTS_DIRECTORY,
    TRIAL_FILE,
    Receipt,
    create_receipt_name,
    describe_unlistable_copies,
    list_copy_directories,
    parse_bundle_version,
    read_receipts,
    write_bundle,
)
from fleetgrad.server.files import write_file_durably
from fleetgrad.server.tls import REPLICA_AUTHORITY_FILE
from fleetgrad.storage.archive import Archive


class ReceiptFiles(NamedTuple):
    receipts: dict[Path, Receipt]
    failures: list[str]
    replayed_names: frozenset[str] = frozenset()
    """The receipts that a restore in the backup's history has applied, or has listed as skipped."""
    omitted_receipts: Mapping[Path, Receipt] = {}
    """This user's copies of the receipts of later restored clusters whose directories were not passed."""


def _is_source_present(source: BackupSource) -> bool:
    """Return False if the directory that took the backup is missing, or is now another cluster's."""
    with contextlib.suppress(InputError, OSError):
        config = load_administrator_config(Path(source.receipts_directory).parent)
        return (config.credentials_path / REPLICA_AUTHORITY_FILE).read_text() == source.replica_authority_pem
    return False


def _list_renamed_directories(path: Path) -> list[Path]:
    """Return the directories whose path differs from `path` in at most one component."""
    parts = [glob.escape(part) for part in path.parts[1:]]
    patterns = ["/".join([*parts[:index], "*", *parts[index + 1 :]]) for index in range(len(parts) - 1)]
    return sorted({match for pattern in patterns for match in Path(path.parts[0]).glob(pattern)})


def _list_later_epochs(archive: Archive, receipts: dict[Path, Receipt]) -> list[list[Receipt]]:
    files = remove_trial_receipts(archive, ReceiptFiles(receipts, []))
    return order_receipts(files.receipts.values(), archive.state)[1]


def _has_unread_changes(
    archive: Archive,
    receipts: dict[Path, Receipt],
    read_items: dict[str, tuple[Path, Receipt]],
    includes_restored_clusters: bool,
) -> bool:
    epochs = _list_later_epochs(archive, {p: r for p, r in receipts.items() if p.name not in read_items})
    read_epochs = _list_later_epochs(archive, dict(read_items.values()))
    devices = {d.name: d for epoch in read_epochs for receipt in epoch for d in receipt.enrolled_devices}
    # A repeated enrolment has a receipt, but changes nothing.
    return bool(epochs[0]) or any(
        not receipt.enrolled_devices or any(devices.get(d.name) != d for d in receipt.enrolled_devices)
        for epoch in (epochs[1:] if includes_restored_clusters else ())
        for receipt in epoch
    )


def _is_bundled(path: Path) -> bool:
    return path.parent.match(BUNDLE_PATTERN)


def _read_directories(
    archive: Archive,
    directories: Sequence[Path],
    public_keys: Sequence[bytes],
    read_paths: Iterable[Path] = (),
) -> ReceiptFiles:
    """Return each receipt once. Its own file has priority over a bundle, and then the last directory.

    A damaged file is no failure if an intact one has its name, here or in `read_paths`.
    """
    results = [read_receipts(path, public_keys) for path in directories]
    receipts = {path: receipt for receipts, _ in results for path, receipt in receipts.items()}
    unique_paths = {path.name: path for path in sorted(receipts, key=lambda path: not _is_bundled(path))}
    versions = {path: parse_bundle_version(path) for path in {path.parent for path in receipts}}
    replayed_paths = {path for path, version in versions.items() if version and archive.has_version(version)}
    intact_paths = [*receipts, *read_paths]
    intact_names = {path.name for path in intact_paths} | {
        p.parent.name for p in intact_paths if _is_bundled(p)
    }
    failures = {path: text for _, texts in results for path, text in texts.items()}
    return ReceiptFiles(
        {path: receipts[path] for path in unique_paths.values()},
        [text for path, text in failures.items() if path.name not in intact_names],
        frozenset(path.name for path in receipts if path.parent in replayed_paths),
    )


def _split_later_paths(archive: Archive, receipts: dict[Path, Receipt]) -> tuple[set[Path], set[Path]]:
    """Return the paths of the receipts after `archive`: those of its own cluster, and of restored ones."""
    paths = {id(receipt): path for path, receipt in receipts.items()}
    own_epoch, *epochs = order_receipts(receipts.values(), archive.state)[1]
    return {paths[id(r)] for r in own_epoch}, {paths[id(r)] for epoch in epochs for r in epoch}


def add_later_public_keys(
    archive: Archive, directories: Sequence[Path], public_keys: Sequence[bytes]
) -> tuple[bytes, ...]:
    """Return `public_keys`, followed by the server keys with which restores have replaced them."""
    files = _read_directories(archive, [*directories, *list_copy_directories(public_keys)], public_keys)
    new_keys = {r.restore.server_public_key for r in files.receipts.values() if r.restore} - set(public_keys)
    all_keys = (*public_keys, *sorted(new_keys))
    return add_later_public_keys(archive, directories, all_keys) if new_keys else all_keys


def _read_with_source(
    archive: Archive, source: BackupSource, directories: Sequence[Path], public_keys: Sequence[bytes]
) -> ReceiptFiles:
    """Without `directories`, this user's copies complete the directory that took the backup.

    They lack other users' receipts, so they do not excuse an outdated copy in `directories`, or a renamed
    directory.
    """
    source_path = Path(source.receipts_directory)
    copy_paths = list_copy_directories(public_keys, source_path)
    files = _read_directories(archive, [*(directories or copy_paths), source_path], public_keys)
    read_items, failures = {path.name: (path, r) for path, r in files.receipts.items()}, []
    if directories and source.receipt_name and source.receipt_name not in read_items:
        failures.append(
            f"the receipt {source.receipt_name} of {source_path}, which took the backup, is missing, "
            "and so may be later ones" + "".join(f" (there are copies in {path})" for path in copy_paths)
        )
    passed_items = {
        name: item for name, item in read_items.items() if directories or item[0].is_relative_to(source_path)
    }
    expected_items = dict.fromkeys(copy_paths, read_items)
    if _is_source_present(source):
        # A restored cluster that used this path has since been replaced by the backup's own.
        later_paths = _split_later_paths(archive, files.receipts)[1]
        omitted_paths = later_paths - {path for path, _ in passed_items.values()}
        files = files._replace(receipts={p: r for p, r in files.receipts.items() if p not in omitted_paths})
    else:
        failures += describe_unlistable_copies(public_keys)
        expected_items = dict.fromkeys(_list_renamed_directories(source_path), passed_items)
        expected_items |= dict.fromkeys(list_copy_directories(public_keys), read_items)
    for path, items in expected_items.items():
        receipts = read_receipts(path, public_keys)[0]
        receipts = {p: r for p, r in receipts.items() if not _is_bundled(p)}
        if _has_unread_changes(archive, receipts, items, bool(directories)):
            failures.append(
                f"{source_path}, which took the backup, has changed, and {path} has later receipts"
            )
    return files._replace(failures=files.failures + failures)


def collect_receipts(
    archive: Archive, source: BackupSource | None, directories: Sequence[Path], public_keys: Sequence[bytes]
) -> ReceiptFiles:
    """Read `directories`, the directory that took the backup and this user's copies, and report omissions."""
    for directory in directories:
        if not directory.is_dir():
            raise InputError(f"receipts={directory} is not a directory")
    if source is None:
        files = _read_directories(archive, directories, public_keys)
    else:
        files = _read_with_source(archive, source, directories, public_keys)
    read_names = {path.name for path in files.receipts}
    all_keys = add_later_public_keys(archive, (), public_keys)
    copies, copy_failures, *_ = _read_directories(
        archive, list_copy_directories(all_keys), all_keys, files.receipts
    )
    own_paths, restored_paths = _split_later_paths(archive, copies)
    copies = {path: receipt for path, receipt in copies.items() if path.name not in read_names}
    # A restored cluster may have been a test, so only its restore's own receipt, a stop, applies unasked.
    applied_paths = own_paths | {path for path in restored_paths & copies.keys() if copies[path].restore}
    omitted_paths = restored_paths - applied_paths
    return files._replace(
        receipts=files.receipts | {path: r for path, r in copies.items() if path in applied_paths},
        failures=list(dict.fromkeys(files.failures + copy_failures)),
        omitted_receipts={path: r for path, r in copies.items() if path in omitted_paths},
    )


def save_receipts(
    cluster_directory: Path,
    public_key: bytes,
    restore_receipt: Receipt,
    receipts: dict[Path, Receipt],
    omitted_receipts: Mapping[Path, Receipt],
    is_trial: bool,
) -> None:
    """Keep `receipts` with the restored cluster: its own presuppose them, and an older backup lacks them."""
    directory = load_administrator_config(cluster_directory).credentials_path.with_name(RECEIPTS_DIRECTORY)
    if is_trial:
        write_file_durably(directory / TRIAL_FILE, restore_receipt.version.to_bytes(8))
        # In a bundle, the receipts of an earlier trial would lose their mark.
        receipts = {path: r for path, r in receipts.items() if not path.with_name(TRIAL_FILE).exists()}
    else:
        receipts = receipts | {Path(create_receipt_name(public_key, restore_receipt)): restore_receipt}
        # Restores of this cluster's backups read the copies of its path, and must know which were skipped.
        for copy_directory in list_copy_directories([public_key], directory):
            receipts |= {path: r for path, r in omitted_receipts.items() if path.parent == copy_directory}
    if receipts:
        write_bundle(directory, public_key, restore_receipt.version, receipts)


def remove_trial_receipts(archive: Archive, files: ReceiptFiles) -> ReceiptFiles:
    """A trial has the server key of its original and higher versions, so its receipts would apply last."""
    paths = sorted({path.with_name(TRIAL_FILE) for path in files.receipts})
    paths = [
        path for path in paths if path.exists() and not archive.has_version(int.from_bytes(path.read_bytes()))
    ]
    failures = [
        f"the receipts in {path.parent} are of a restore with --allow-running-original; "
        f"delete {path} only if that cluster served the devices"
        for path in paths
    ]
    receipts = {path: r for path, r in files.receipts.items() if path.with_name(TRIAL_FILE) not in paths}
    return files._replace(receipts=receipts, failures=files.failures + failures)
